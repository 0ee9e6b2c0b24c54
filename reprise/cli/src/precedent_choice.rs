//! The option that says where a system keeps the plans of its earlier bugs.

use crate::build_choice::BuildChoice;
use anyhow::{Result, ensure};
use reprise_campaign::guided::{Entry, read_precedents};
use reprise_driver::runner::REGRESSIONS;
use std::path::{Path, PathBuf};

#[derive(Clone, Debug, clap::Args)]
pub struct PrecedentChoice {
    /// A folder with the plans of earlier bugs, which the guided search varies to find their siblings;
    /// may be repeated [default: `regressions`, beside the package's manifest or the --system file]
    #[arg(long = "precedents", value_name = "DIR", conflicts_with_all = ["blind", "isolated"])]
    folders: Vec<PathBuf>,
}

impl PrecedentChoice {
    /// The plans in those folders. A planted bug's own plan, which lies beside its patch, is left out.
    pub fn read(&self, build: &BuildChoice) -> Result<Vec<Entry>> {
        for folder in &self.folders {
            ensure!(folder.is_dir(), "--precedents: {} is not a folder", folder.display());
        }
        let folders = match build {
            _ if !self.folders.is_empty() => self.folders.clone(),
            BuildChoice { system: Some(file), .. } => vec![file.with_file_name(REGRESSIONS)],
            // A hunt may be resumed where its build has no sources.
            BuildChoice { package: Some(_), .. } => {
                build.source()?.precedents().unwrap_or_default()
            }
            _ => Vec::new(),
        };
        let own_plans = build.patches.iter().map(|patch| patch.with_extension("plan.json"));
        let own_plans = Vec::from_iter(own_plans);
        let is_other =
            |plan: &Path| own_plans.iter().all(|own| own.file_name() != plan.file_name());
        Ok(folders.iter().flat_map(|folder| read_precedents(folder, is_other)).collect())
    }
}
