//! Builds of the executables that a TOML file describes.
//!
//! The driver knows nothing of that file. It gets hold of the runtime, `reprise-programs`, which
//! reads the file and makes a copy of itself with every program and library inside.

use crate::{Context, installation};
use anyhow::{Context as _, Result, bail};
use reprise_driver::runner::{Build, Mode, Source};
use reprise_driver::runner::{BuildId, Provenance};
use std::path::{Path, PathBuf};
use std::process::Command;

const RUNTIME: &str = "reprise-programs";
/// Names a runtime made earlier, for a machine that has no Rust compiler.
pub const RUNTIME_VARIABLE: &str = "REPRISE_RUNTIME";
/// A build's file name while it is packed, and during its trial run.
pub const ON_TRIAL: &str = "reprise-build";

pub fn make(cx: &Context, file: &Path) -> Result<Build> {
    // Before the runtime, which may take a minute to compile.
    std::fs::read(file).with_context(|| format!("--system: cannot read {}", file.display()))?;
    let (runtime, scratch) = (runtime(cx)?, tempfile::tempdir()?);
    let build = scratch.path().join(ON_TRIAL);
    let mut pack = Command::new(&runtime);
    pack.arg("pack").args([file, &build, &cx.directory().join("probes")]);
    // The `build` command's progress goes to standard error, and a refusal to standard output.
    let packed = pack.stderr(std::process::Stdio::inherit()).output();
    let packed = packed.with_context(|| format!("cannot run {}", runtime.display()))?;
    if !packed.status.success() {
        let problem = String::from_utf8_lossy(&packed.stdout);
        bail!("{}: {}", file.display(), problem.trim_end());
    }
    let file = std::fs::File::open(&build)?;
    Ok(cx.builds().keep_stream(BuildId::of_stream(&file)?, file, Provenance::Local)?)
}

pub fn runtime(cx: &Context) -> Result<PathBuf> {
    if let Some(path) = std::env::var_os(RUNTIME_VARIABLE) {
        return Ok(std::path::absolute(path)?);
    }
    let given = std::env::var_os("REPRISE_CHECKOUT").map(PathBuf::from);
    if let Some(path) = installation::released_runtime().filter(|_| given.is_none()) {
        return Ok(path);
    }
    let checkout = installation::checkout(given.as_deref()).ok().with_context(|| {
        format!(
            "--system needs a release's `reprise-runtime` beside this program. Or else set \
             REPRISE_CHECKOUT to a checkout of reprise, or {RUNTIME_VARIABLE} to what \
             `reprise build --package {RUNTIME}` made in one"
        )
    })?;
    // It is compiled once, however often the programs change, so it may as well be fast.
    let source = Source {
        package: Some(RUNTIME.into()),
        show_progress: true,
        mode: Mode::Optimised,
        ..Source::new(checkout)
    };
    Ok(cx.builds().make(&source)?.path().into())
}
