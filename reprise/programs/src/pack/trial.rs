//! The trial run of a new build, which has no faults and comes before any hunt.
//!
//! If it fails, the TOML file is most likely wrong, and one clear error serves the user better than
//! a hunt in which every seed fails. It also lists the build's probes, since an Antithesis SDK
//! declares all its assertions when the program starts, and the machines that print a history.
//! And it shows how to tell when the system is ready, and which installed files it uses.

use super::PackError;
use super::installed::Installed;
use super::survey::{Sought, Survey};
use crate::bundle::Bundle;
use crate::checks::assertions::{Assertion, announced_language, completes_setup};
use crate::checks::replies::UsualReplies;
use crate::checks::{keys, liveness};
use crate::composer;
use crate::description::{Description, Machine, Trial};
use crate::loaded::{self, loaded};
use crate::system::Programs;
use reprise::registers::LINEARIZABILITY;
use reprise::{Inspector, NodeId, Profile, Span};
use reprise_plan::{Outcome, Plan, Seed, Violation};
use serde::{Deserialize, Serialize};
use std::sync::{Arc, Mutex, OnceLock};
use xxhash_rust::xxh3::xxh3_128;

/// The build's command that makes the run, and prints what it saw as JSON.
pub const COMMAND: &str = "trial";

/// A system that has had so many events is at work, and not waiting to be set up.
const WAITING_EVENTS_MAX: u64 = 20_000;

/// With so few keys, even a short run reads and swaps what it has written.
const TRIED_KEYS: u32 = 2;

/// `None` except during a trial, so that an ordinary run leaves this as it found it.
static SEEN: Mutex<Option<Trial>> = Mutex::new(None);

static SURVEY: OnceLock<Arc<Survey>> = OnceLock::new();

/// What `pack` tells the trial run.
#[derive(Serialize, Deserialize)]
pub struct Request {
    pub installed: Installed,
    /// A command to run alone, only to see which files it uses and which hooks it has.
    pub rehearsed: Option<Machine>,
}

/// The commands that only faults start: the operator's, and later versions of the programs.
pub fn untried_commands(description: &Description) -> Vec<Machine> {
    let tools = description.runbook.iter().flat_map(|it| it.commands()).filter_map(|it| it.first());
    let mut commands = Vec::from_iter(tools.cloned());
    for machine in &description.machines {
        for later in &machine.programs {
            if *later != machine.programs[0] && commands.iter().all(|it| it.programs[0] != *later) {
                commands.push(Machine {
                    programs: vec![later.clone(); machine.programs.len()],
                    ..machine.clone()
                });
            }
        }
    }
    commands
}

/// All that the trial run tells `pack`.
#[derive(Serialize, Deserialize)]
pub struct Findings {
    pub seen: Trial,
    pub sought: Sought,
    /// What the description might add, to find more.
    pub suggestions: Vec<String>,
    /// The name and the hash of each executable or library that was loaded, but not expected.
    pub loaded: Vec<(String, u128)>,
}

/// Notes or looks up what has been seen, if this is a trial.
pub fn note<T>(note: impl FnOnce(&mut Trial) -> T) -> Option<T> {
    SEEN.lock().expect("only one thread runs the simulation").as_mut().map(note)
}

pub fn is_running() -> bool {
    note(|_| ()).is_some()
}

/// Notes what a line from an SDK declares, if this is a trial.
pub fn note_sdk_line(machine: NodeId, process: Option<u32>, line: &str) {
    note(|trial| {
        if let Some(language) = announced_language(line) {
            trial.sdks.insert((machine.0, language.clone()));
            trial.languages.insert((machine.0, process), language);
        }
        let assertion = Assertion::parse(line);
        if assertion.as_ref().is_ok_and(|it| !it.hit)
            && let Some(language) = trial.languages.get(&(machine.0, process))
        {
            trial.listing_sdks.insert((machine.0, language.clone()));
        }
        match assertion {
            Ok(it) if it.is_probe() => {
                trial.probes.insert(it.message.clone(), it.location());
            }
            Ok(it) if !it.hit => _ = trial.assertions.insert(it.message),
            _ => {}
        }
        trial.uses_sdk = true;
        trial.completed_setup |= completes_setup(line);
    });
}

/// How much longer to go on, if this is a trial. It must not miss the end of a set-up that outlasts
/// its plan.
pub fn wait_for_set_up(world: &dyn Inspector, is_all_tested: bool) -> Option<Span> {
    let (description, since_boot) = (&loaded().description, world.since_boot());
    // A program may hide the SDK's name, so any system gets the time while that is cheap. But that
    // time must not let the trial test what other runs cannot.
    let is_cheap = world.event_number() < WAITING_EVENTS_MAX;
    let may_hide_it = |trial: &Trial| is_cheap && (is_all_tested || trial.first_success.is_none());
    let left = description.ready_within.saturating_sub(since_boot);
    note(|trial| {
        let may_yet_call =
            !trial.completed_setup && description.setup_complete.is_none() && left > Span::ZERO;
        let waits = may_yet_call && (trial.uses_sdk || has_sought_sdk() || may_hide_it(trial));
        trial.may_miss_set_up = may_yet_call && !waits;
        waits.then(|| left.min(since_boot))
    })?
}

fn sought() -> Sought {
    SURVEY.get().expect("a trial begins with its survey").sought()
}

/// An SDK that is installed on this machine is not in the build yet.
fn has_sought_sdk() -> bool {
    sought().places.iter().any(|place| place.contains("antithesis"))
}

/// Whether the build may hold an SDK, which need write nothing before its `setup_complete`. It must
/// name its variable or its message somewhere, and an archive has the SDK's name uncompressed.
fn mentions_sdk() -> bool {
    let bundle = crate::bundle::own().expect("only a build makes a trial run");
    let arguments = bundle.description.machines.iter().flat_map(|it| &it.arguments);
    let mut texts = bundle.blobs.iter().copied().chain(arguments.map(String::as_bytes));
    let names = ["ANTITHESIS_", "antithesis_", "antithesis/"].map(memchr::memmem::Finder::new);
    texts.any(|text| names.iter().any(|name| name.find(text).is_some()))
}

/// `request` is in JSON.
pub fn run_and_print(mut bundle: Bundle, request: &str) -> Result<(), PackError> {
    let Request { installed, rehearsed } =
        serde_json::from_str(request).map_err(PackError::invalid)?;
    let is_rehearsal = rehearsed.is_some();
    if let Some(command) = rehearsed {
        let alone = &mut bundle.description;
        let (mounts, before_start, after_start) = Default::default();
        let command = Machine { ready: None, mounts, before_start, after_start, ..command };
        (alone.machines, alone.nodes) = (vec![command], 1);
        alone.test_commands.clear();
        (alone.setup_complete, alone.recover_within) = (Some(false), Span::ZERO);
    }
    let survey = SURVEY.get_or_init(|| Arc::new(Survey::begin(bundle.roots(), installed)));
    let mut image = loaded::image(&bundle, survey.clone())?;
    image.keep_unexpected_code();
    loaded::load(bundle, image);

    let profile = Profile::parse::<Programs>("").map_err(|error| {
        let problem = error.problem.trim_start_matches("in the reference profile: ");
        PackError::Invalid(format!("field `profile.{}`: {problem}", error.field))
    })?;
    let mut plan = reprise::expand::<Programs>(&profile, Seed(0));
    plan.faults.clear();
    // A seed leaves some operations out, and each of the user's templates must be tried.
    if let Some(clients) =
        loaded().description.ready_made.as_ref().filter(|clients| clients.has_templates())
    {
        plan.workload.mix = clients.operations().iter().map(|&name| (name.into(), 1)).collect();
        plan.workload.keys = TRIED_KEYS;
    }

    let seen = Trial { uses_sdk: mentions_sdk(), ..Trial::default() };
    *SEEN.lock().expect("no run has begun") = Some(seen);
    // One run has only some of the test commands, and all must show what they use.
    let schedules = if is_rehearsal { 1 } else { composer::covering_schedules().max(1) };
    let plans = (0..schedules).rev().map(|schedule| {
        if composer::covering_schedules() > 0 {
            plan.settings.insert(composer::SCHEDULE.into(), schedule);
        }
        plan.clone()
    });
    let mut plans = Vec::from_iter(plans);
    let luck = reprise::expand::<Programs>(&profile, Seed(1)).luck;
    plans.extend(plans.clone().into_iter().map(|plan| Plan { luck, ..plan }));
    reprise::run_supervised::<Programs>(plans, move |outcomes| {
        let judge = |outcome| if is_rehearsal { Ok(()) } else { check(outcome) };
        let mut first_runs = outcomes.take(schedules as usize);
        let verdict = first_runs.try_for_each(|it| it.map_err(PackError::invalid).and_then(judge));
        crate::exit_status(verdict.map(|()| {
            learn_what_is_fixed(|| outcomes.for_each(drop));
            print_seen()
        }))
    })
    .map(drop)
    .map_err(PackError::invalid)
}

/// Tells the fixed parts of keys and replies from random IDs, by further runs of which nothing else
/// is kept.
fn learn_what_is_fixed(run_with_other_luck: impl FnOnce()) {
    let mut first = note(|trial| trial.clone()).expect("this is a trial");
    let (mut other_keys, mut other_replies) = (first.keys.clone(), first.seen_replies.clone());
    if keys::may_differ(&first.keys) || !first.proofs.is_empty() {
        note(|trial| (trial.keys, trial.seen_replies) = Default::default());
        run_with_other_luck();
        let other = note(std::mem::take).expect("this is a trial");
        // A run that fails has nothing to show, and then every word must count as fixed.
        if !other.keys.is_empty() {
            other_keys = other.keys;
        }
        if !other.seen_replies.is_empty() {
            other_replies = other.seen_replies;
        }
    }
    keys::note_families(&mut first, &other_keys);
    if !first.proofs.is_empty() {
        first.replies = UsualReplies::learn([&first.seen_replies, &other_replies]);
    }
    note(|trial| *trial = first);
}

fn check(outcome: Outcome) -> Result<(), PackError> {
    // A run that ended early may not have given each template its chance.
    let is_whole = |violation: &Violation| {
        [liveness::LIVENESS.0, LINEARIZABILITY.0].contains(&&*violation.property)
    };
    if outcome.violation.as_ref().is_none_or(is_whole) {
        note(|trial| trial.answers.check()).transpose().map_err(PackError::Invalid)?;
    }
    if outcome.violation.is_none() {
        note(|trial| super::roles::check_trial(&loaded().description, trial)).transpose()?;
    }
    if let Some(violation) = outcome.violation.filter(is_bad_setup) {
        let refusal =
            crate::checks::sanitizers::refusal(&violation.evidence).map(PackError::Invalid);
        return Err(refusal.unwrap_or_else(|| PackError::TrialFailed(Box::new(violation))));
    }
    Ok(())
}

fn print_seen() {
    let seen = SEEN.lock().expect("the run is over").take().expect("this is a trial");
    let suggestions = seen.log.suggestions(&loaded().description);
    let code = loaded().image.unexpected_code().into_iter();
    let loaded = code.map(|(name, bytes)| (name, xxh3_128(bytes)));
    let mut findings = Findings { seen, suggestions, sought: sought(), loaded: loaded.collect() };
    findings.loaded.sort();
    println!("{}", serde_json::to_string(&findings).expect("it is plain data"));
}

/// Other failures without faults, such as an endless loop, are bugs, which the hunt will report.
/// A system that shows no work can still be built, so that one can read its output in a replay.
fn is_bad_setup(violation: &Violation) -> bool {
    let properties = [Violation::FAILED_START, Violation::UNSUPPORTED, liveness::LIVENESS.0];
    properties.contains(&&*violation.property) && violation.symptom != liveness::NO_WORK
}
