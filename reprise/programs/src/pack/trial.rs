//! Trial runs of a new build, before any hunt.
//!
//! The first has no faults. If it fails, the TOML file is most likely wrong, and one clear error
//! serves the user better than a hunt in which every seed fails. All of them collect the probes.

use super::PackError;
use crate::checks::assertions::Assertion;
use crate::checks::{history, probes};
use crate::loaded::loaded;
use crate::system::Programs;
use reprise_host::NodeId;
use reprise_linux::Stream;
use reprise_plan::{Seed, Violation};
use reprise_sim::Profile;
use std::collections::BTreeMap;
use std::sync::Mutex;

/// The build's command that makes the runs, and prints the probes as JSON.
pub const COMMAND: &str = "trial";
/// Far from any that a hunt is likely to use.
const SEEDS: std::ops::Range<u64> = 1 << 62..(1 << 62) + 4;
/// A program that logs its data has no end of shapes.
const LOG_PROBES_MAX: usize = 256;

pub type ProbeList = BTreeMap<String, (String, u32)>;

/// `None` except during a trial, so that an ordinary run leaves this as it found it.
static SEEN: Mutex<Option<ProbeList>> = Mutex::new(None);

/// Notes the probe that a line declares or hits, if this is a trial.
pub fn note_line(node: NodeId, stream: Stream, text: &str) {
    let mut seen = SEEN.lock().expect("only one thread runs the simulation");
    let Some(seen) = &mut *seen else { return };
    if stream == Stream::Sdk {
        let assertion = Assertion::parse(text).filter(Assertion::is_probe);
        seen.extend(assertion.map(|it| (it.message, (it.location.file, it.location.begin_line))));
    } else if node.0 < loaded().description.nodes
        && seen.len() < LOG_PROBES_MAX
        && !text.starts_with(history::PREFIX)
    {
        seen.extend(probes::of_log_line(text).map(|name| (name, ("log".into(), 0))));
    }
}

pub fn run_and_print() -> Result<(), PackError> {
    let profile = Profile::parse::<Programs>("").map_err(|error| {
        let problem = error.problem.trim_start_matches("in the reference profile: ");
        PackError::Invalid(format!("field `profile.{}`: {problem}", error.field))
    })?;
    *SEEN.lock().expect("no run has begun") = Some(ProbeList::new());
    for seed in SEEDS {
        let mut plan = reprise_sim::expand::<Programs>(&profile, Seed(seed));
        let is_first = seed == SEEDS.start;
        if is_first {
            plan.faults.clear();
            plan.settings.clear();
        }
        let outcome = reprise_sim::run::<Programs>(&plan, &mut ()).map_err(PackError::invalid)?;
        if let Some(violation) = outcome.violation.filter(|it| is_first && is_bad_setup(it)) {
            return Err(PackError::TrialFailed(Box::new(violation)));
        }
    }
    let seen = SEEN.lock().expect("the runs are over").take();
    println!("{}", serde_json::to_string(&seen).expect("it is plain data"));
    Ok(())
}

/// Other failures without faults are bugs, and the hunt will report them as such.
fn is_bad_setup(violation: &Violation) -> bool {
    let properties = [Violation::FAILED_START, Violation::UNSUPPORTED, history::LIVENESS.0];
    properties.contains(&&*violation.property)
}
