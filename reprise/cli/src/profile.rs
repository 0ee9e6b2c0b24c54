//! Reading `--profile`.

use crate::show::spinner;
use anyhow::{Context as _, Result};
use reprise_campaign::Profile;
use reprise_plan::{Plan, Seed};
use reprise_runner::{Build, RunError, Runner};
use std::path::{Path, PathBuf};

/// What gives seeds their meaning.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct ProfileChoice {
    /// A TOML file that says what seeds do [default: the build's reference profile]
    #[arg(long, value_name = "FILE")]
    pub profile: Option<PathBuf>,
    /// Let a seed stand for an expedition: thousands of short runs, dense with faults, that branch
    /// from each other's rarest moments. It finds deep bugs far sooner
    #[arg(long)]
    pub guided: bool,
}

impl ProfileChoice {
    /// Reads the file and checks its syntax. Only a build can check its fields.
    pub fn read(&self) -> Result<Option<Profile>> {
        let Some(path) = &self.profile else { return Ok(None) };
        if path == Path::new("reference") && !path.exists() {
            return Ok(None);
        }
        let name = path.display().to_string();
        let toml = std::fs::read_to_string(path)
            .with_context(|| format!("--profile: cannot read {name}"))?;
        toml.parse::<toml::Table>().with_context(|| format!("profile {name}"))?;
        Ok(Some(Profile { name, toml }))
    }
}

/// A seed's plan. If the build refuses the profile, the error names the file and the field.
pub fn expand(build: &Build, seed: Seed, profile: &Option<Profile>) -> Result<Plan> {
    blame(Runner::new(build).expand(seed, Profile::text(profile)), profile)
}

/// The plan with which a guided seed's expedition ends.
pub fn explore(build: &Build, seed: Seed, profile: &Option<Profile>) -> Result<Plan> {
    let _spinner = spinner("Exploring", format!("seed {seed}, to find its last plan"));
    blame(Runner::new(build).last_plan_of(seed, Profile::text(profile)), profile)
}

fn blame(plan: Result<Plan, RunError>, profile: &Option<Profile>) -> Result<Plan> {
    match (plan, profile) {
        (Err(RunError::Invalid(error)), Some(Profile { name, .. })) => {
            Err(error).context(format!("profile {name}"))
        }
        (plan, _) => Ok(plan?),
    }
}
