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
        extend_report(self.read_file()?, "properties", &self.properties)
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

/// Adds to a list in the profile's `[report]` table. From there it reaches every plan, a farm's
/// workers and the campaign's stored profile, so that a seed replays as it was hunted.
pub fn extend_report(
    profile: Option<Profile>,
    list: &str,
    items: &[impl serde::Serialize],
) -> Result<Option<Profile>> {
    if items.is_empty() {
        return Ok(profile);
    }
    let Profile { name, toml } =
        profile.unwrap_or(Profile { name: "reference".into(), toml: String::new() });
    let mut table: toml::Table = toml.parse()?;
    let entries = (table.entry("report").or_insert(toml::Table::new().into()).as_table_mut())
        .and_then(|report| report.entry(list).or_insert(toml::Value::Array(vec![])).as_array_mut())
        .with_context(|| format!("profile {name}: `report.{list}` must be a list"))?;
    for item in items {
        entries.push(toml::Value::try_from(item)?);
    }
    Ok(Some(Profile { name, toml: table.to_string() }))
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
