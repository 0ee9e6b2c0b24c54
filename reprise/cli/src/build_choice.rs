//! Which build a command uses.

use crate::Context;
use anyhow::{Context as _, Result, ensure};
use reprise_driver::runner::{Build, Mode, Source};
use std::path::PathBuf;

/// The working tree, a patched copy of it, a system of executables, or a build made earlier.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct BuildChoice {
    /// Apply this patch to a copy of the working tree; may be repeated
    #[arg(long = "patch", value_name = "FILE")]
    pub patches: Vec<PathBuf>,
    /// Use an earlier build, by its ID, the start of that, or its executable's path
    #[arg(long, value_name = "ID", conflicts_with_all = ["patches", "package"])]
    pub build: Option<String>,
    /// Test the executables that this TOML file describes
    #[arg(long, value_name = "FILE", conflicts_with_all = ["patches", "package", "build"])]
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

impl BuildChoice {
    /// Whether the user asked for anything but the default.
    pub fn is_explicit(&self) -> bool {
        self.build.is_some() || self.system.is_some() || !self.patches.is_empty()
    }

    /// The same choice, but of the package that `earlier` was made from, unless it names another.
    pub fn like(&self, earlier: Option<&Build>) -> BuildChoice {
        let compiles = self.build.is_none() && self.system.is_none();
        let package = self.package.clone().or_else(|| earlier.filter(|_| compiles)?.package());
        BuildChoice { package, ..self.clone() }
    }

    /// Finds or compiles the build.
    pub fn get(&self, cx: &Context) -> Result<Build> {
        match (&self.build, &self.system) {
            (Some(path), _) if path.contains('/') => {
                cx.confined(cx.builds().import(path.as_ref()).context("--build")?)
            }
            (Some(id), _) => cx.find_build(id).context("--build"),
            (None, Some(file)) => crate::system_file::make(cx, file),
            (None, None) => Ok(cx.builds().make(&self.source()?)?),
        }
    }

    /// What would be compiled.
    pub fn source(&self) -> Result<Source> {
        ensure!(self.system.is_none(), "this needs a cargo package, and cannot use --system");
        for patch in &self.patches {
            std::fs::read(patch)
                .with_context(|| format!("--patch: cannot read {}", patch.display()))?;
        }
        Ok(Source {
            package: self.package.clone(),
            patches: self.patches.clone(),
            show_progress: true,
            mode: if self.optimised { Mode::Optimised } else { Mode::Incremental },
            ..Source::new(".")
        })
    }
}
