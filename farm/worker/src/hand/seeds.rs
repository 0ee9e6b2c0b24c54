//! Checking a range of seeds.

use super::process::{Report, Trouble, is_winding_up};
use reprise_campaign::{Goal, Profile, SeedRange};
use reprise_farm_api::Witness;
use reprise_plan::{Failure, Seed};
use reprise_runner::{Run, Runner};
use reprise_triage::Class;

/// A panic's message may hold a whole data structure. A replay shows all of it.
const EVIDENCE_LINES_MAX: usize = 100;
const LINE_BYTES_MAX: usize = 1000;

pub fn check(
    runner: &mut Runner,
    goal: &Goal,
    seeds: SeedRange,
    known: &[Class],
    report: &mut Report,
) -> Result<(), Trouble> {
    let catalog = runner.catalog()?;
    for seed in seeds.numbers().map(Seed).take_while(|_| !is_winding_up()) {
        let run = match goal.guided {
            true => explore(runner, goal, seed, report),
            false => goal.check(runner, seed).map(Some).map_err(Trouble::from),
        };
        let Some(mut run) = run.map_err(|error| format!("seed {seed}: {error}"))? else { break };
        match &mut run.failure {
            Some(failure) => {
                abridge(failure);
                if !known.contains(&Class::of(failure)) {
                    report.piece.plans.insert(seed, goal.plan(runner, seed)?);
                }
            }
            None => report.piece.witness = Some(Witness { seed, trace_hash: run.trace_hash }),
        }
        report.piece.batch.add(&catalog, seed, run);
        report.send_if_due()?;
    }
    Ok(())
}

/// Checks a guided seed. That takes so long that its cost is reported as it goes, and that it is
/// called off, with no result, when the lease is wound up.
fn explore(
    runner: &mut Runner,
    goal: &Goal,
    seed: Seed,
    report: &mut Report,
) -> Result<Option<Run>, Trouble> {
    let mut expedition = runner.explore(seed, Profile::text(&goal.profile));
    while expedition.advance()? {
        report.charge(expedition.take_cpu());
        if is_winding_up() {
            report.piece.batch.tally.add_called_off(expedition.runs());
            return Ok(None);
        }
        report.send_if_due()?;
    }
    Ok(Some(expedition.finish()?))
}

/// Cuts a failure's particulars to what a farm keeps. Its class stays as it is.
pub fn abridge(failure: &mut Failure) {
    failure.evidence.truncate(EVIDENCE_LINES_MAX);
    for line in failure.evidence.iter_mut().chain([&mut failure.summary]) {
        line.truncate(line.floor_char_boundary(LINE_BYTES_MAX));
    }
}
