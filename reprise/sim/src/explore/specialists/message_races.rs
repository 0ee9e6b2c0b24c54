//! Delays, repeats or loses one particular message, and changes the cluster before it arrives. That
//! finds handlers that take a message from an earlier term, session or process for a current one.
//!
//! Every kind of message between every pair of roles gets its turn, however common it is.

use super::Context;
use crate::expand::{Moment, Mutator};
use crate::explore::features::Detail;
use crate::profile::Signal;
use reprise_plan::{FaultKind, Action, NodeId, Pick, Plan, Span, Target};

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let entry = match context.rng.percent(50) {
        true => context.features.rare(Signal::Messages, 4, context.rng)?,
        false => context.features.least_tried(Signal::Messages, 2, context.rng)?,
    };
    let &Detail::Message { from, ref kind, sent_at } = &entry.detail else { return None };
    let (mut mutator, to) = (context.mutate(&entry), entry.moment.node);
    mutator.cut_back(sent_at);

    let kind = context.nameable(kind);
    let (senders, receivers) = match mutator.rng.below(4) {
        0 => (Target::All, Some(Target::Nodes(vec![to]))),
        1 => (Target::Nodes(vec![from]), None),
        _ => (Target::Nodes(vec![from]), Some(Target::Nodes(vec![to]))),
    };
    let pick = Pick { to: receivers, kind, ..Pick::ALL };
    let changed_at = change_cluster(&mut mutator, &entry.moment, [from, to]);
    // The message should arrive just as the change is complete, while requests are still pending.
    let delay = changed_at.saturating_sub(sent_at) + mutator.reaction_times(0, 60);
    let (lasts, action) = match mutator.one_of(&[FaultKind::Clog, FaultKind::Clog, FaultKind::Reorder, FaultKind::Duplicate, FaultKind::Loss])? {
        FaultKind::Clog => (delay, Action::Clog(pick)),
        FaultKind::Reorder => (mutator.reaction_times(0, 25), Action::reorder(pick, delay * 2)),
        FaultKind::Duplicate => (delay * 2, Action::Duplicate(pick)),
        _ => (delay, Action::Loss(pick)),
    };
    mutator.add(sent_at.max(mutator.plan.starts_at), lasts, senders, action);
    mutator.add_load(sent_at + delay, 2);
    Some(mutator.close(sent_at + delay))
}

/// Restarts or removes the message's sender, its receiver or a leader. Returns when that ends.
fn change_cluster(mutator: &mut Mutator<'_>, moment: &Moment, ends: [NodeId; 2]) -> Span {
    let mut at = moment.at;
    for _ in 0..mutator.rng.log_uniform(0, 3) {
        let kinds = [FaultKind::Crash, FaultKind::Crash, FaultKind::Crash, FaultKind::PowerLoss, FaultKind::Pause, FaultKind::Partition, FaultKind::Partition];
        let Some(action) = mutator.plain(&kinds) else { break };
        let node = match mutator.rng.below(5) as usize {
            end @ 0..4 => ends[end % 2],
            _ => mutator.node_to_isolate(moment),
        };
        let (starts, lasts) = (at + mutator.reaction_times(0, 25), mutator.time_away(&action));
        mutator.add(starts, lasts, Target::Nodes(vec![node]), action);
        at = starts + lasts;
    }
    at
}
