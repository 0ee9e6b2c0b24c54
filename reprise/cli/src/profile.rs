//! Reading `--profile`.

use anyhow::{Context as _, Result};
use reprise_campaign::Profile;
use reprise_driver::runner::{Build, RunError, Runner};
use reprise_plan::{Plan, Seed};
use std::path::{Path, PathBuf};

/// What gives seeds their meaning.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct ProfileChoice {
    /// A TOML file that says what seeds do [default: the build's reference profile]
    #[arg(long, value_name = "FILE")]
    pub profile: Option<PathBuf>,
    /// Report only these properties, besides crashes, hangs, failed assertions and nondeterminism
    #[arg(long, value_name = "A,B", value_delimiter = ',')]
    pub properties: Vec<String>,
}

impl ProfileChoice {
    /// The profile, with `--properties` written into it. Only a build can check its fields.
    pub fn read(&self) -> Result<Option<Profile>> {
        let profile = self.read_file()?;
        if self.properties.is_empty() {
            return Ok(profile);
        }
        Ok(Some(Profile::with_report_list(profile, "properties", &self.properties)))
    }

    fn read_file(&self) -> Result<Option<Profile>> {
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

fn blame(plan: Result<Plan, RunError>, profile: &Option<Profile>) -> Result<Plan> {
    match (plan, profile) {
        (Err(RunError::Invalid(error)), Some(Profile { name, .. })) => {
            Err(error).context(format!("profile {name}"))
        }
        (plan, _) => Ok(plan?),
    }
}
