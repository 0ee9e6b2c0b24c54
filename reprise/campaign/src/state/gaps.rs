//! The files that hold the plans of a campaign's gaps.

use super::{State, replace_file};
use crate::{CampaignId, Error};
use reprise_plan::Plan;
use std::path::PathBuf;

impl State {
    /// The file with the plan that shows one of a campaign's [gaps](crate::Gaps). It is written if need be.
    pub fn gap_file(&self, campaign: CampaignId, plan: &Plan) -> Result<PathBuf, Error> {
        let text = plan.to_json();
        let name = format!("{:08x}.json", xxhash_rust::xxh3::xxh3_64(text.as_bytes()) as u32);
        let path = self.folder(campaign).join("gaps").join(name);
        if !path.exists() {
            replace_file(&path, &text)?;
        }
        Ok(path)
    }
}
