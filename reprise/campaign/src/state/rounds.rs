//! A hunt with a base is a series of campaigns, its *rounds*. The last one's report covers them all.

use super::{State, replace_file};
use crate::{CampaignId, Error};
use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;

impl State {
    /// Records that the findings of a campaign, and of its earlier rounds, have all been compared with
    /// the base.
    pub fn conclude(&self, last: CampaignId, earlier: &[CampaignId]) -> Result<(), Error> {
        let names = String::from_iter(earlier.iter().map(|round| format!("{round}\n")));
        replace_file(&self.rounds_file(last), &names)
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
