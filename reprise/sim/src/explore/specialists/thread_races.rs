//! Stalls an executable's threads where they share memory, in a system that is otherwise well.
//!
//! Some plans let the fault find its own sites, and so teach the search. The others name sites that
//! earlier runs found, mostly ones that no lock guards. Those strike from a process's first
//! instruction, so with restarts they also find races that happen once in its life. A kill during
//! the stalls finds a thread half way through what another has already taken for done.

use super::Context;
use reprise_plan::{Action, FaultKind, Plan, Span, Target};

const LEARNING_PERCENT: u32 = 30;
const CONTESTED_PERCENT: u32 = 70;
const NAMED_SITES_MAX: u64 = 128;
const KILLS_PERCENT: u32 = 40;
const KILLS_MAX: u64 = 12;

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let known = &mut context.features.sites;
    if known.is_empty() {
        // A program whose threads share nothing gets ever fewer such plans.
        (context.rng.below(1 + known.searches * known.searches) == 0).then_some(())?;
        known.searches += 1;
    }
    let mut mutator = context.new_plan();
    let kind = mutator.one_of(&[FaultKind::AccessStall])?;
    let (_, mut action) = mutator.of_kind(kind, Target::All);
    let rng = &mut mutator.rng;
    if let Action::AccessStall { sites, .. } = &mut action
        && !rng.percent(LEARNING_PERCENT)
    {
        let (count, contested) = (rng.log_uniform(2, NAMED_SITES_MAX), rng.percent(CONTESTED_PERCENT));
        *sites = context.features.sites.pick(count, contested, rng);
    }
    let lasts = mutator.reaction_times(100, 600);
    mutator.add(Span::ZERO, lasts, Target::All, action);

    if mutator.rng.percent(KILLS_PERCENT) {
        for _ in 0..mutator.rng.log_uniform(1, KILLS_MAX) {
            let Some(kill) = mutator.plain(&[FaultKind::Crash, FaultKind::PowerLoss]) else { break };
            let (at, down_for) = (mutator.share_of(lasts, 1, 99), mutator.reaction_times(0, 10));
            let node = mutator.any_node();
            mutator.add(at, down_for, Target::Nodes(vec![node]), kill);
        }
    }
    let end = lasts.saturating_sub(mutator.reaction_time() / 2);
    Some(mutator.close(end))
}
