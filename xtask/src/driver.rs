//! Running the `reprise` program and reading its JSON answers.

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value;
use std::ffi::OsStr;
use std::path::PathBuf;
use std::process::Command;

/// Which `reprise` to run.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "driver_choice")]
pub struct Choice {
    /// The `reprise` program to measure [default: this tree's, compiled first]
    #[arg(long, value_name = "PATH")]
    driver: Option<PathBuf>,
}

impl Choice {
    pub fn get(&self) -> Result<Driver> {
        let path = match &self.driver {
            Some(path) => path.clone(),
            None => {
                let mut cargo = Command::new("cargo");
                cargo.args(["build", "--release", "--quiet", "--package", "reprise-cli"]);
                ensure!(cargo.status()?.success(), "the driver does not compile");
                "target/release/reprise".into()
            }
        };
        let path =
            path.canonicalize().with_context(|| format!("no driver at {}", path.display()))?;
        Ok(Driver { path, directory: ".".into() })
    }
}

/// A `reprise` program, and the directory in which it runs.
#[derive(Clone, Debug)]
pub struct Driver {
    pub path: PathBuf,
    pub directory: PathBuf,
}

impl Driver {
    /// Runs one command with `--json`. Finding a failure is an answer, and not an error.
    pub fn json(&self, arguments: &[impl AsRef<OsStr>]) -> Result<Value> {
        self.json_unless(arguments, |status| !matches!(status, 0 | 1 | 3))
    }

    /// Runs a hunt, whose verdict is an answer even if it is `unsupported`.
    pub fn hunt(&self, arguments: &[impl AsRef<OsStr>]) -> Result<Value> {
        let hunt = self.json_unless(arguments, |status| status > 3)?;
        ensure!(hunt["findings"].is_array(), "the hunt has no verdict: {hunt}");
        Ok(hunt)
    }

    fn json_unless(
        &self,
        arguments: &[impl AsRef<OsStr>],
        is_error: fn(i32) -> bool,
    ) -> Result<Value> {
        let mut command = Command::new(&self.path);
        command.current_dir(&self.directory).args(arguments).arg("--json");
        let output = command.output().with_context(|| format!("cannot start {command:?}"))?;
        if output.status.code().is_none_or(is_error) {
            bail!("{command:?} failed:\n{}", String::from_utf8_lossy(&output.stderr));
        }
        let text = String::from_utf8_lossy(&output.stdout);
        serde_json::from_str(text.lines().last().unwrap_or_default())
            .with_context(|| format!("{command:?} printed no JSON"))
    }
}
