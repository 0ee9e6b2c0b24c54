//! Findings, as they are recorded.

use crate::{CampaignId, Profile};
use reprise_plan::{Failure, Plan, Seed};
use reprise_runner::{BuildId, RunError, Runner};
use reprise_triage::{Cause, Class, FindingId};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

/// The seeds of one campaign that fail for one cause.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finding {
    /// Its name, which it keeps from build to build.
    pub id: FindingId,
    /// Whether an earlier campaign had seen it.
    pub label: Label,
    /// How many seeds failed for it.
    pub seeds: u64,
    /// The one that `plan` came from.
    pub example_seed: Seed,
    /// The smallest plan known to show it.
    pub plan: Plan,
    /// How that plan fails.
    pub failure: Failure,
    /// Whether a fresh process has repeated that failure.
    pub replayed: bool,
    /// The number of faults in the example seed's own plan.
    pub faults_before: usize,
    /// Whether `plan` has been shrunk. If not, it is the example seed's own.
    pub shrunk: bool,
    /// What later campaigns know it by.
    pub cause: Cause,
}

impl Finding {
    /// Runs its plan on another build. Gives what that showed, if anything, and its CPU time.
    pub fn recheck(&self, runner: &mut Runner) -> Result<(Option<Recheck>, Duration), RunError> {
        let run = match runner.check_again(&self.plan, Some(&self.failure)) {
            // The plan names something that this build no longer has, so it can show nothing.
            Err(RunError::Invalid(_)) => return Ok((None, Duration::ZERO)),
            run => run?,
        };
        // Another kind of failure may have cut the run short, which says nothing either way.
        let tells =
            run.failure.as_ref().is_none_or(|it| self.cause.classes.contains(&Class::of(it)));
        let recheck = Recheck { id: self.id.clone(), still_fails: run.failure.is_some() };
        Ok((tells.then_some(recheck), run.cpu))
    }
}

/// How a finding stands in relation to earlier campaigns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Label {
    /// It had not been seen before.
    New,
    /// It had been seen before, and is still there.
    Known,
    /// It was seen on another build. On this one its plan passes, and no seed hit it.
    Gone,
}

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Label::New => "new",
            Label::Known => "known",
            Label::Gone => "gone",
        })
    }
}

/// A finding, with all that it takes to replay it.
#[derive(Clone, Debug)]
pub struct Sighting {
    /// The finding.
    pub finding: Finding,
    /// The campaign that saw it.
    pub campaign: CampaignId,
    /// That campaign's build.
    pub build_id: BuildId,
    /// That campaign's profile, which gives the example seed its meaning.
    pub profile: Option<Profile>,
    /// A copy of the finding's plan, for people to read and keep.
    pub plan_file: PathBuf,
}

/// The result of running another build's finding on a campaign's build.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recheck {
    /// The finding.
    pub id: FindingId,
    /// Whether its plan still fails.
    pub still_fails: bool,
}

impl Recheck {
    /// The most that one campaign makes, so that a long history cannot crowd out a short hunt.
    pub const MAX: usize = 32;
}
