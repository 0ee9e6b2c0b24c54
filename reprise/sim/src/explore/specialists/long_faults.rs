//! Keeps one fault going for a long time, under load: a shortage of something, a node with two
//! machines, or an operator's step. These take time to show, and other plans end too soon for that.

use super::Context;
use crate::expand::Moment;
use reprise_plan::{Chance, FaultKind, Plan};

const KINDS: [FaultKind; 14] = {
    use FaultKind::*;
    [
        Throttle, Throttle, ThrottleClients, ThrottleDisk, ReadSlow, CpuSlow, DiskNearlyFull,
        FewDescriptors, Loss, Spare, Spare, Operator, Operator, Operator,
    ]
};

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let entry = context.rng.percent(30).then(|| context.rare_feature()).flatten();
    let mut mutator = match &entry {
        Some(entry) => context.mutate(entry),
        None => context.new_plan(),
    };
    let moment = match entry {
        Some(entry) => entry.moment,
        None => Moment::plain(mutator.reaction_times(60, 150), mutator.any_node()),
    };
    mutator.keep_until(moment.at);

    let (kind, victims) = (mutator.one_of(&KINDS)?, mutator.target(&moment));
    let rule = &mutator.rules().faults[&kind];
    let (target, mut action) = mutator.of_kind(kind, victims);
    if let Some(pick) = action.pick_mut() {
        let length = rule.longer_than.log_uniform(&mut mutator.rng);
        (pick.per_million, pick.kind, pick.longer_than) = (Chance::CERTAIN, None, Some(length));
    }
    let lasts = rule.lasts.clamp(mutator.reaction_times(150, 600));
    mutator.add(moment.at, lasts, target, action);
    for _ in 0..3 {
        let at = moment.at + mutator.share_of(lasts, 0, 80);
        mutator.add_load(at, 4);
    }

    // A node that must catch up needs far more than one that keeps up.
    if mutator.rng.percent(50) {
        let at = moment.at + mutator.share_of(lasts, 0, 60);
        mutator.add_a_few_faults(&Moment { at, probe: None, ..moment });
    }
    Some(mutator.close(moment.at + lasts))
}
