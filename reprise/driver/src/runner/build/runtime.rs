//! Finds or compiles the *runtime*: the simulator for executables, which also packs their builds.

use super::error::At;
use super::{BuildCache, BuildError, Mode, Source};
use std::path::{Path, PathBuf};

const PACKAGE: &str = "reprise-programs";
/// Names a runtime made earlier, for a machine that has no Rust compiler.
pub const RUNTIME_VARIABLE: &str = "REPRISE_RUNTIME";

/// The runtime that a release has beside this program.
pub fn released_runtime() -> Option<PathBuf> {
    let beside = std::env::current_exe().ok()?.with_file_name("reprise-runtime");
    beside.is_file().then_some(beside)
}

impl BuildCache {
    /// The runtime's path. If it has to be compiled, it is kept here.
    pub fn runtime(&self) -> Result<PathBuf, BuildError> {
        if let Some(path) = std::env::var_os(RUNTIME_VARIABLE) {
            return std::path::absolute(&path).at(path);
        }
        let given = std::env::var_os("REPRISE_CHECKOUT").map(PathBuf::from);
        if let Some(path) = released_runtime().filter(|_| given.is_none()) {
            return Ok(path);
        }
        let directory = source_folder(given.as_deref()).ok_or_else(|| {
            BuildError::Workspace(format!(
                "executables need a release's `reprise-runtime` beside this program, or the source \
                 of {PACKAGE}. Set REPRISE_CHECKOUT to a checkout of reprise, or {RUNTIME_VARIABLE} \
                 to what `reprise build --package {PACKAGE}` made in one. If reprise came from a \
                 registry, `cargo info {PACKAGE}@{}` fetches that source from it",
                env!("CARGO_PKG_VERSION")
            ))
        })?;
        // It is compiled once, however often the programs change, so it may as well be fast.
        let source = Source {
            package: Some(PACKAGE.into()),
            show_progress: true,
            mode: Mode::Optimised,
            ..Source::new(directory)
        };
        Ok(self.make(&source)?.path().into())
    }
}

/// The checkout that the user names, or else the source that lies beside this crate's own.
fn source_folder(checkout: Option<&Path>) -> Option<PathBuf> {
    let own = Path::new(env!("CARGO_MANIFEST_DIR"));
    let unpacked = format!("{PACKAGE}-{}", env!("CARGO_PKG_VERSION"));
    let candidates = match checkout {
        Some(checkout) => vec![checkout.join("reprise/programs")],
        None => ["programs", &unpacked, PACKAGE].map(|name| own.with_file_name(name)).into(),
    };
    candidates.into_iter().find(|folder| folder.join("Cargo.toml").is_file())
}
