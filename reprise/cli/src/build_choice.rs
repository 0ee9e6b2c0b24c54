//! Which build a command uses.

use crate::Context;
use anyhow::{Context as _, Result};
use clap::builder::{ArgPredicate, IntoResettable, OsStr, Resettable};
use clap::parser::ValueSource;
use reprise_driver::runner::{Build, DEFAULT_SYSTEM, Mode, Source, implies_system};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

/// The working tree, a patched copy of it, a system of executables, or a build made earlier.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct BuildChoice {
    /// Apply this patch to a copy of the working tree; may be repeated
    #[arg(long = "patch", value_name = "FILE")]
    pub patches: Vec<PathBuf>,
    /// Use an earlier build, by its ID, the start of that, or its executable's path
    #[arg(long, value_name = "ID", conflicts_with_all = ["patches", "package"])]
    pub build: Option<String>,
    // Before `system`, whose source is forgotten once its value is taken.
    #[command(flatten)]
    pub named: NamedSystem,
    /// Test the executables that this TOML or compose file describes. A reprise.toml in this folder
    /// needs no naming
    #[arg(long, value_name = "FILE", conflicts_with_all = ["package", "build"])]
    #[arg(default_value = implied_system(), hide_default_value = true)]
    #[arg(default_value_ifs = ["package", "build"].map(|other| (other, ArgPredicate::IsPresent, None)))]
    pub system: Option<PathBuf>,
    /// The cargo package to build, if the workspace has several [env: REPRISE_PACKAGE]
    #[arg(long, value_name = "NAME")]
    pub package: Option<String>,
    /// Compile for longer, to make runs cheaper [default: for a long hunt]
    // Link-time optimisation makes seeds 5% cheaper. Off because each edit then costs minutes of CPU,
    // and not seconds. Use it for benchmarks, or for a build ID that another machine can reproduce.
    // See journal/compiler-counts.md.
    #[arg(long, alias = "optimized", conflicts_with = "build")]
    pub optimised: bool,
}

/// The description that is meant when no build is named, if this folder has one.
pub fn implied_system() -> Resettable<OsStr> {
    static IS_IMPLIED: LazyLock<bool> = LazyLock::new(|| {
        std::env::var_os("REPRISE_PACKAGE").is_none() && implies_system(Path::new("."))
    });
    IS_IMPLIED.then_some(DEFAULT_SYSTEM).into_resettable()
}

/// Whether `--system` is on the command line, and not merely implied.
#[derive(Clone, Copy, Debug, Default)]
pub struct NamedSystem(bool);

impl clap::FromArgMatches for NamedSystem {
    fn from_arg_matches(matches: &clap::ArgMatches) -> Result<NamedSystem, clap::Error> {
        Ok(NamedSystem(matches.value_source("system") == Some(ValueSource::CommandLine)))
    }

    fn update_from_arg_matches(&mut self, matches: &clap::ArgMatches) -> Result<(), clap::Error> {
        NamedSystem::from_arg_matches(matches).map(|named| *self = named)
    }
}

impl clap::Args for NamedSystem {
    fn augment_args(command: clap::Command) -> clap::Command {
        command
    }

    fn augment_args_for_update(command: clap::Command) -> clap::Command {
        command
    }
}

impl BuildChoice {
    /// Whether the user asked for anything but the default.
    pub fn is_explicit(&self) -> bool {
        self.build.is_some() || self.named.0 || !self.patches.is_empty()
    }

    /// The same choice, but of the package that `earlier` was made from, unless it names another.
    pub fn like(&self, earlier: Option<&Build>) -> BuildChoice {
        let compiles = self.build.is_none() && self.system.is_none();
        let package = self.package.clone().or_else(|| earlier.filter(|_| compiles)?.package());
        BuildChoice { package, ..self.clone() }
    }

    /// Finds or compiles the build.
    pub fn get(&self, cx: &Context) -> Result<Build> {
        match &self.build {
            Some(path) if path.contains('/') => {
                cx.confined(cx.builds().import(path.as_ref()).context("--build")?)
            }
            Some(id) => cx.find_build(id).context("--build"),
            None => Ok(cx.builds().make(&self.source()?)?),
        }
    }

    /// What would be compiled.
    pub fn source(&self) -> Result<Source> {
        if let Some(file) = &self.system {
            std::fs::read(file)
                .with_context(|| format!("--system: cannot read {}", file.display()))?;
        }
        for patch in &self.patches {
            std::fs::read(patch)
                .with_context(|| format!("--patch: cannot read {}", patch.display()))?;
        }
        Ok(Source {
            system: self.system.clone(),
            package: self.package.clone(),
            patches: self.patches.clone(),
            show_progress: true,
            mode: if self.optimised { Mode::Optimised } else { Mode::Incremental },
            ..Source::new(".")
        })
    }
}
