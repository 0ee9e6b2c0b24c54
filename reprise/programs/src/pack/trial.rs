//! The trial run of a new build, which has no faults and comes before any hunt.
//!
//! If it fails, the TOML file is most likely wrong, and one clear error serves the user better than
//! a hunt in which every seed fails. It also lists the build's probes, since an Antithesis SDK
//! declares all its assertions when the program starts.

use super::PackError;
use crate::checks::assertions::Assertion;
use crate::checks::history;
use crate::system::Programs;
use reprise::Profile;
use reprise_plan::{Outcome, PlanError, Seed, Violation};
use std::collections::BTreeMap;
use std::sync::Mutex;

/// The build's command that makes the run, and prints the probes as JSON.
pub const COMMAND: &str = "trial";

/// `None` except during a trial, so that an ordinary run leaves this as it found it.
static PROBES: Mutex<Option<BTreeMap<String, (String, u32)>>> = Mutex::new(None);

/// Notes the probe that a line from an SDK declares, if this is a trial.
pub fn note_assertion(line: &str) {
    if let Some(probes) = &mut *PROBES.lock().expect("only one thread runs the simulation") {
        let assertion = Assertion::parse(line).filter(Assertion::is_probe);
        probes.extend(assertion.map(|it| (it.message, (it.location.file, it.location.begin_line))));
    }
}

pub fn run_and_print() -> Result<(), PackError> {
    let profile = Profile::parse::<Programs>("").map_err(|error| {
        let problem = error.problem.trim_start_matches("in the reference profile: ");
        PackError::Invalid(format!("field `profile.{}`: {problem}", error.field))
    })?;
    let mut plan = reprise::expand::<Programs>(&profile, Seed(0));
    plan.faults.clear();

    *PROBES.lock().expect("no run has begun") = Some(BTreeMap::new());
    let finish = |outcome: Result<Outcome, PlanError>| {
        crate::exit_status(outcome.map_err(PackError::invalid).and_then(print_probes))
    };
    reprise::run_supervised::<Programs>(plan, finish).map(drop).map_err(PackError::invalid)
}

fn print_probes(outcome: Outcome) -> Result<(), PackError> {
    if let Some(violation) = outcome.violation.filter(is_bad_setup) {
        return Err(PackError::TrialFailed(Box::new(violation)));
    }
    let probes = PROBES.lock().expect("the run is over").take();
    println!("{}", serde_json::to_string(&probes).expect("it is plain data"));
    Ok(())
}

/// Other failures without faults, such as an endless loop, are bugs, which the hunt will report.
fn is_bad_setup(violation: &Violation) -> bool {
    let properties = [Violation::FAILED_START, Violation::UNSUPPORTED, history::LIVENESS.0];
    properties.contains(&&*violation.property)
}
