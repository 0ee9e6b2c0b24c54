//! Cuts off a node that may be serving reads, and keeps reading through it while the others move on
//! and take writes. Its clock may be wrong, and its last messages from the others may come late.

use super::Context;
use crate::expand::{Moment, Mutator};
use reprise_plan::{Action, FaultKind, NodeId, Pick, Plan, Span, Target, Trigger};

/// The share of plans in which the reader is cut off as a failover begins for some other reason.
/// Its lease is then as fresh as it can be, where one that causes the failover has had time to
/// expire.
const DURING_FAILOVER_PERCENT: u32 = 50;
/// The share of the other plans in which a rival is already waiting to take over.
const RIVAL_PERCENT: u32 = 35;

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let entry = context.rare_feature()?;
    let (mut mutator, moment) = (context.mutate(&entry), entry.moment);
    let reader = moment.local_reader.filter(|_| mutator.rng.percent(85));
    let reader = reader.unwrap_or_else(|| mutator.node_to_isolate(&moment));
    match mutator.rng.percent(DURING_FAILOVER_PERCENT) && !context.catalog.roles.is_empty() {
        true => cut_off_during_failover(mutator, reader, &moment, &context.catalog.roles),
        false => cut_off_at_once(mutator, reader, &moment),
    }
}

fn cut_off_during_failover(
    mut mutator: Mutator<'_>,
    reader: NodeId,
    moment: &Moment,
    roles: &[String],
) -> Option<Plan> {
    mutator.cut_back(moment.at);
    if mutator.rng.percent(60) {
        mutator.add_a_few_faults(moment);
    }
    // Another node may be the reader by then, so the fault aims at the role that the reader alone
    // has.
    let holders =
        |bit: usize| moment.conditions.iter().filter(|it| it.roles >> bit & 1 == 1).count();
    let is_readers =
        |&bit: &usize| moment.conditions[reader.index()].roles >> bit & 1 == 1 && holders(bit) == 1;
    let bits = 0..roles.len().min(32);
    let target = bits
        .clone()
        .find(is_readers)
        .map_or(Target::Nodes(vec![reader]), |bit| Target::Role(roles[bit].clone()));
    // A failover begins with the rarest role, such as candidate.
    let rarest = bits
        .filter(|bit| !is_readers(bit))
        .min_by_key(|&bit| (holders(bit) > 1, mutator.rng.below(3) + holders(bit) as u64))?;

    let delay = if mutator.rng.percent(50) { Span::ZERO } else { mutator.reaction_times(0, 25) };
    let on = Trigger { role: Some(roles[rarest].clone()), delay, ..Trigger::default() };
    let (away, lasts) = (mutator.plain(&[FaultKind::Partition])?, mutator.reaction_times(40, 100));
    mutator.add_on(moment.at.min(mutator.plan.calm_at), Some(on), lasts, target, away);
    Some(mutator.close(moment.at + lasts / 2))
}

fn cut_off_at_once(mut mutator: Mutator<'_>, reader: NodeId, moment: &Moment) -> Option<Plan> {
    let delay = if mutator.rng.percent(50) { Span::ZERO } else { mutator.reaction_times(0, 50) };
    let moment = Moment { at: moment.at + Span::micros(1) + delay, ..*moment };
    mutator.keep_until(moment.at);
    if mutator.rng.percent(50) {
        mutator.hand_over(moment.at, moment.at, moment.at);
    }
    let moment = match mutator.rng.percent(RIVAL_PERCENT) {
        true => Moment { at: raise_rival(&mut mutator, reader, moment.at)?, ..moment },
        false => moment,
    };
    let mut side = vec![reader];
    while side.len() < mutator.nodes().count() / 2 && mutator.rng.percent(35) {
        let node = mutator.any_node();
        side.extend((!side.contains(&node)).then_some(node));
    }
    let lasts = mutator.reaction_times(60, 150);
    let away = mutator.plain(&[FaultKind::Partition])?;
    mutator.add(moment.at, lasts, Target::Nodes(side), away);
    while mutator.rng.percent(50) {
        mislead(&mut mutator, reader, &moment, lasts);
    }
    Some(mutator.close(moment.at + lasts / 2))
}

/// Has a minority lose touch with the reader alone, until they want it replaced. Then the nodes that
/// have stood by it often restart. Returns when that is.
fn raise_rival(mutator: &mut Mutator<'_>, reader: NodeId, at: Span) -> Option<Span> {
    mutator.can_shift_quorum().then_some(())?;
    let ((rivals, mut loyal), lasts) = (mutator.minority_without(reader), mutator.reaction_times(40, 120));
    let cut = Action::Partition { from: Some(Target::Nodes(rivals)), one_way: false, clients: false };
    mutator.add(at, lasts, Target::Nodes(vec![reader]), cut);
    loyal.retain(|&node| node != reader);
    if let Some(action) = mutator.plain(&[FaultKind::Crash, FaultKind::PowerLoss]).filter(|_| mutator.rng.percent(70)) {
        let down_for = mutator.reaction_times(0, 2);
        mutator.add(at + lasts, down_for, Target::Nodes(loyal), action);
    }
    Some(at + lasts)
}

/// Adds a fault that makes the reader believe that its lease lasts longer, or makes the other nodes
/// fail over sooner.
fn mislead(mutator: &mut Mutator<'_>, reader: NodeId, moment: &Moment, lasts: Span) {
    let (at, only_reader) = (moment.at, Target::Nodes(vec![reader]));
    let before = at.saturating_sub(mutator.reaction_times(0, 25));
    match mutator.rng.below(4) {
        0 => {
            let Some(action) = mutator.plain(&[FaultKind::Pause, FaultKind::Suspend, FaultKind::Suspend, FaultKind::Freeze]) else { return };
            let frozen_for = mutator.share_of(lasts, 30, 100);
            mutator.add(at, frozen_for, only_reader, action);
        }
        1 => {
            let kinds = [FaultKind::ClockOffset, FaultKind::ClockDrift, FaultKind::ClockBreak];
            let Some(action) = mutator.plain(&kinds) else { return };
            let from =
                if mutator.rng.percent(50) { before } else { at + mutator.share_of(lasts, 0, 50) };
            let target =
                if mutator.rng.percent(65) { only_reader } else { mutator.target(moment) };
            mutator.add(from, lasts * 2, target, action);
        }
        2 => {
            let pick = Pick { to: Some(only_reader), ..Pick::ALL };
            let Some(action) = mutator.on_messages(pick) else { return };
            let held_for = at - before + mutator.share_of(lasts, 0, 120);
            mutator.add(before, held_for, Target::All, action);
        }
        _ => {
            // A node that restarts may forget what it had promised the reader.
            let Some(action) = mutator.plain(&[FaultKind::Crash, FaultKind::PowerLoss]) else { return };
            let mut nodes = mutator.victims(moment, 50);
            nodes.retain(|&node| node != reader);
            let (after, down_for) = (mutator.reaction_times(0, 30), mutator.reaction_times(0, 5));
            if !nodes.is_empty() {
                mutator.add(at + after, down_for, Target::Nodes(nodes), action);
            }
        }
    }
}
