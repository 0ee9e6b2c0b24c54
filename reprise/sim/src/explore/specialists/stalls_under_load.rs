//! Makes a brief, rare state last, and keeps clients busy meanwhile. A race between a background
//! activity and ordinary work, such as a checkpoint during a snapshot transfer, needs the two to
//! overlap. In a short run with light load they seldom do.

use super::Context;
use crate::expand::{Moment, Mutator};
use reprise_plan::{Action, Chance, Pick, Plan, Span, Target};

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let (_, entry) = context.rare_feature()?;
    let (mut mutator, moment) = (context.mutate(&entry), entry.moment);
    mutator.cut_back(moment.at);
    let (at, lasts) = (moment.at.saturating_sub(Span::micros(1)), mutator.reaction_times(5, 80));
    slow_down(&mut mutator, Target::Nodes(vec![moment.node]), at, lasts)?;
    mutator.add_steady_load(at, lasts + lasts / 4);
    if mutator.dice.percent(50) {
        let at = at + mutator.share_of(lasts, 20, 110);
        mutator.add_a_few_faults(&Moment { at, probe: None, ..moment });
    }
    Some(mutator.close(at + lasts / 2))
}

/// Slows the jobs, the disk or the messages of some nodes.
pub(super) fn slow_down(
    mutator: &mut Mutator<'_>,
    nodes: Target,
    at: Span,
    lasts: Span,
) -> Option<()> {
    let kinds = ["job_stall", "job_stall", "disk_slow", "disk_stall", "clog", "reorder", "reorder"];
    let (kind, by) = (mutator.one_of(&kinds)?, mutator.share_of(lasts, 3, 25));
    let (senders, to) = match mutator.dice.percent(50) {
        true => (nodes.clone(), None),
        false => (Target::All, Some(nodes.clone())),
    };
    let pick = Pick { per_million: Chance::CERTAIN, to, kind: None };
    let (target, action) = match kind {
        "job_stall" => (nodes, Action::JobStall),
        "disk_slow" => (nodes, Action::DiskSlow { by }),
        "disk_stall" => (nodes, Action::DiskStall),
        "clog" => (senders, Action::Clog(pick)),
        _ => (senders, Action::Reorder { pick, by }),
    };
    mutator.add(at, lasts, target, action);
    Some(())
}
