//! Why a test does not pass.

use crate::runner::{BuildError, RunError};
use crate::triage::TriageError;
use reprise_plan::PlanError;
use std::path::{Path, PathBuf};

/// Why a test does not pass.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says what its case is")]
pub enum Error {
    /// The system failed. This is the whole report.
    #[error("{0}")]
    Failed(String),
    /// The simulator could not finish a run. This is the whole report.
    #[error("{0}")]
    Unsupported(String),
    #[error(
        "cargo's record of this test's features is not at hand; name those of `{0}` with \
         `Simulation::features`"
    )]
    UnknownFeatures(String),
    /// Every run passed, but without doing what the test is about.
    #[error("the test proves nothing, since {0}")]
    Vacuous(String),
    /// A story did not see what it expected.
    #[error("{0}")]
    Unmet(String),
    #[error("the story cannot be told, since {0}")]
    Story(String),
    #[error("the run ended before the story did")]
    RunEnded,
    #[error("{0} cannot be run: {1}")]
    Invalid(String, PlanError),
    #[error("{0} cannot be read: {1}")]
    Unreadable(String, String),
    #[error("{0}: {1}")]
    Io(PathBuf, std::io::Error),
    #[error(transparent)]
    Build(#[from] BuildError),
    #[error(transparent)]
    Run(#[from] RunError),
    #[error(transparent)]
    Triage(#[from] TriageError),
}

impl Error {
    pub(super) fn at(path: &Path) -> impl FnOnce(std::io::Error) -> Error {
        move |error| Error::Io(std::path::absolute(path).unwrap_or(path.into()), error)
    }

    /// Says whose plan or profile it was that the build refused.
    pub(super) fn blaming(name: &str) -> impl FnOnce(RunError) -> Error {
        move |error| match error {
            RunError::Invalid(error) => Error::Invalid(name.into(), error),
            other => other.into(),
        }
    }
}
