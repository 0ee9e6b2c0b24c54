//! Builds of the executables that a description names.
//!
//! The driver knows nothing of that file. The runtime reads it, runs its `build` command, and makes a
//! copy of itself with every program and library inside.

use super::described_copy::DescribedCopy;
use super::error::At;
use super::{Build, BuildCache, BuildError, BuildId, Provenance, Source};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

/// The description that is meant in a folder, if nothing else is named.
pub const DEFAULT_SYSTEM: &str = "reprise.toml";
/// A build's file name while it is packed, and during its trial run.
pub const ON_TRIAL: &str = "reprise-build";

/// Whether a folder means its [`DEFAULT_SYSTEM`]. One that has a simulation of handlers means that.
pub fn implies_system(folder: &Path) -> bool {
    let has_handlers =
        || folder.join("Cargo.toml").is_file() && super::workspace::has_simulation(folder);
    folder.join(DEFAULT_SYSTEM).is_file() && !has_handlers()
}

/// The real path of the folder that holds a description.
pub(super) fn folder_of(file: &Path) -> Result<PathBuf, BuildError> {
    let folder = std::path::absolute(file).at(file)?.with_file_name("");
    folder.canonicalize().at(file)
}

pub(super) fn make(cache: &BuildCache, source: &Source, file: &Path) -> Result<Build, BuildError> {
    // Before the runtime, which may take minutes to compile.
    fs::read(file).at(file)?;
    let mut copy = match source.patches[..] {
        [] => None,
        _ => Some(DescribedCopy::make(file, &source.patches, cache.state())?),
    };
    let (runtime, scratch) = (cache.runtime()?, tempfile::tempdir().at("a temporary folder")?);
    let [build, answer] = [ON_TRIAL, "answer"].map(|name| scratch.path().join(name));
    let pack = |mut runtime: Command, file: &Path| {
        runtime.arg("pack").args([file, &build, &cache.state().join("probes")]);
        // The `build` command's progress goes to standard error, and a refusal to standard output.
        runtime.stderr(Stdio::inherit()).stdout(File::create(&answer).at(&answer)?);
        Ok(runtime)
    };
    let status = match &mut copy {
        None => pack(Command::new(&runtime), file)?.stdin(Stdio::null()).status().at(&runtime)?,
        Some(copy) => copy.pack(&runtime, pack)?,
    };
    if !status.success() {
        let problem = String::from_utf8_lossy(&fs::read(&answer).at(&answer)?).trim_end().into();
        return Err(BuildError::Description { file: file.into(), problem });
    }
    let packed = File::open(&build).at(&build)?;
    cache.keep_stream(BuildId::of_stream(&packed).at(&build)?, packed, Provenance::Local)
}
