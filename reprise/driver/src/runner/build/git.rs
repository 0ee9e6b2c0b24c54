//! The one place that starts git.
//!
//! Git tells a hook where its repository is through the environment. A command that inherited those
//! variables would use that repository, though it was meant for a subfolder, a submodule or a copy.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::Command;

/// Those of `git rev-parse --local-env-vars`, but for the settings, which git too passes to submodules.
const REPOSITORY_VARIABLES: [&str; 13] = [
    "GIT_ALTERNATE_OBJECT_DIRECTORIES",
    "GIT_COMMON_DIR",
    "GIT_CONFIG",
    "GIT_DIR",
    "GIT_GRAFT_FILE",
    "GIT_IMPLICIT_WORK_TREE",
    "GIT_INDEX_FILE",
    "GIT_NO_REPLACE_OBJECTS",
    "GIT_OBJECT_DIRECTORY",
    "GIT_PREFIX",
    "GIT_REPLACE_REF_BASE",
    "GIT_SHALLOW_FILE",
    "GIT_WORK_TREE",
];

/// Git, for the repository that holds the absolute path `directory`. The environment says which that is
/// only if no folder around it does.
pub fn git(directory: &Path) -> Command {
    let mut git = Command::new("git");
    git.current_dir(directory).arg("--no-optional-locks");
    if directory.ancestors().any(|it| it.join(".git").exists()) {
        forget_repository(&mut git);
    }
    git
}

/// Has any git that `command` starts find its repository by its own directory.
pub fn forget_repository(command: &mut Command) {
    for name in REPOSITORY_VARIABLES {
        command.env_remove(name);
    }
}

/// The files under `directory` that git tracks, by paths from there.
pub fn tracked(directory: &Path) -> Vec<PathBuf> {
    let listing = git(directory).args(["ls-files", "-z", "--recurse-submodules"]).output();
    let names = listing.map(|it| it.stdout).unwrap_or_default();
    let files = names.split(|byte| *byte == 0).map(|name| PathBuf::from(OsStr::from_bytes(name)));
    files.filter(|it| directory.join(it).symlink_metadata().is_ok_and(|it| !it.is_dir())).collect()
}
