//! Why a campaign could not go on.

use crate::CampaignId;
use reprise_driver::runner::RunError;
use reprise_plan::Seed;
use std::path::PathBuf;

/// A failure of the tester, as opposed to one of the system under test.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// A file in the state directory could not be used.
    #[error("cannot use {0}: {1}; check its permissions and the free space")]
    File(PathBuf, std::io::Error),
    /// The database refused, or holds something unreadable.
    #[error(
        "cannot use the state directory's database: {0}; check the free space, or try another --state"
    )]
    Database(rusqlite::Error),
    /// Another process has kept the database locked.
    #[error(
        "{0} keeps the state directory locked; if it is paused, continue or end it, or else use \
         another --state"
    )]
    Locked(String),
    /// The database has another layout.
    #[error("{0} has layout {1}, from another version of reprise; use another --state")]
    Layout(PathBuf, u32),
    /// No campaign has that name.
    #[error("campaign {0} is unknown; `reprise campaigns` lists those in this state directory")]
    UnknownCampaign(CampaignId),
    /// Another process is hunting in that campaign.
    #[error("campaign {0} is still running in another process")]
    Running(CampaignId),
    /// A seed was about to get a second result. Nothing was recorded.
    #[error("seed {1} already has a result in campaign {0}")]
    Repeated(CampaignId, Seed),
    /// The build gave no result for a seed.
    #[error("seed {0} could not be run: {1}")]
    Seed(Seed, RunError),
    /// The build could not be used.
    #[error(transparent)]
    Run(#[from] RunError),
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Error {
        Error::Database(error)
    }
}
