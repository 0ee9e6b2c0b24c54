//! Why there is no build.

use crate::runner::BuildId;
use std::io;
use std::path::{Path, PathBuf};

/// Why there is no build. Each message says what to do.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum BuildError {
    /// The text is neither an ID nor the start of one.
    #[error("`{0}` is not a build ID; give its hex digits, or at least the first four")]
    Malformed(String),
    /// No cached build has that ID.
    #[error(
        "there is no build {prefix} in {directory}; check the state directory, or check out that \
         build's commit and make it again"
    )]
    Unknown {
        /// What was asked for.
        prefix: String,
        /// Where it was looked for.
        directory: PathBuf,
    },
    /// Several cached builds start with those digits.
    #[error("several builds start with {0}; give more digits")]
    Ambiguous(String),
    /// The cached file is not the build that it claims to be.
    #[error(
        "build {id} is damaged: {path} no longer matches its ID. Make it again from the same \
         source, or give that path in place of the ID to run the file as it is"
    )]
    Damaged {
        /// The ID that it should have.
        id: BuildId,
        /// The file.
        path: PathBuf,
    },
    /// The workspace or its simulation package could not be found.
    #[error("{0}")]
    Workspace(String),
    /// The executables of a description could not be built or packed.
    #[error("{file}: {problem}")]
    Description {
        /// The description.
        file: PathBuf,
        /// What is wrong with it, or with its programs.
        problem: String,
    },
    /// A patch could not be applied.
    #[error("patch {patch} does not apply to this tree; bring it up to date\n{problem}")]
    Patch {
        /// The patch file.
        patch: PathBuf,
        /// What git said.
        problem: String,
    },
    /// A patch changes a file, but the compilation would read the unpatched one.
    #[error("a patch changes {file}, but the build would not have that change: {reason}")]
    Unpatched {
        /// The file, from the workspace's root.
        file: PathBuf,
        /// Why, and what to do.
        reason: String,
    },
    /// A patched compilation could not be traced.
    #[error(
        "cannot trace the compilation, to see that the patch reaches all of it: {0}; allow ptrace \
         of child processes and run under no other tracer, or apply the patch with `git apply`"
    )]
    Untraceable(io::Error),
    /// A source file changed during each of several compilations.
    #[error(
        "{0} keeps changing while it is compiled; try again when the edits are over, or have the \
         build script that writes it use OUT_DIR"
    )]
    Unsettled(PathBuf),
    /// The compiler's counts could not be made.
    #[error("cannot train the build: {0}")]
    Training(String),
    /// The code does not compile.
    #[error("package `{package}` does not compile\n{messages}")]
    Compile {
        /// The simulation package.
        package: String,
        /// What the compiler said, unless it has been shown already.
        messages: String,
    },
    /// A file or program could not be used.
    #[error("{path}: {problem}")]
    Io {
        /// The file or program.
        path: PathBuf,
        /// What went wrong.
        problem: io::Error,
    },
}

/// Names the file in an IO error.
pub(super) trait At<T> {
    fn at(self, path: impl AsRef<Path>) -> Result<T, BuildError>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: impl AsRef<Path>) -> Result<T, BuildError> {
        self.map_err(|problem| BuildError::Io { path: path.as_ref().into(), problem })
    }
}
