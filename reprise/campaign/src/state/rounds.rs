//! Notes that a campaign has been compared with its base. In an earlier version, such a hunt was a series of
//! campaigns, its *rounds*, and the last one's note names the others.

use super::{State, replace_file};
use crate::{CampaignId, Error};
use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;

impl State {
    /// Records that a campaign's failures have all been compared.
    pub fn conclude(&self, campaign: CampaignId) -> Result<(), Error> {
        replace_file(&self.rounds_file(campaign), "")
    }

    /// A campaign's earlier rounds, or `None` if it was not concluded.
    pub(crate) fn earlier_rounds(&self, last: CampaignId) -> Option<Vec<CampaignId>> {
        let names = fs::read_to_string(self.rounds_file(last)).ok()?;
        names.lines().map(|name| name.parse().ok()).collect()
    }

    pub(super) fn forget_conclusion(&self, last: CampaignId) -> Result<(), Error> {
        let path = self.rounds_file(last);
        match fs::remove_file(&path) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(Error::File(path, error)),
            _ => Ok(()),
        }
    }

    fn rounds_file(&self, campaign: CampaignId) -> PathBuf {
        self.folder(campaign).join("rounds")
    }
}
