//! Draws a seed's workload, and places its bursts where the faults are.

use super::{Expansion, rounded};
use crate::profile::Range;
use reprise_plan::{Action, Burst, Fault, FaultKind, Span, Workload};
use std::collections::BTreeMap;

fn ends_process(fault: &Fault) -> bool {
    matches!(
        fault.action,
        Action::Crash
            | Action::Upgrade
            | Action::Downgrade
            | Action::PowerLoss
            | Action::Wipe
            | Action::Reconfigure(_)
            | Action::Spare { .. }
            | Action::LoadDisk(_)
            | Action::Rollback { .. }
    )
}

/// Whether it limits something that an idle system hardly uses.
pub(super) fn needs_load(action: &Action) -> bool {
    use FaultKind::*;
    matches!(
        action.kind(),
        Throttle | ThrottleClients | ThrottleDisk | ReadSlow | CpuSlow | DiskNearlyFull
    )
}

/// Whether the others may notice a node's absence, and its return.
fn takes_node_away(fault: &Fault) -> bool {
    let silences = matches!(
        fault.action,
        Action::Pause
            | Action::Suspend
            | Action::Freeze
            | Action::Partition { .. }
            | Action::DiskStall
    );
    ends_process(fault) || silences && fault.lasts >= Span::millis(500)
}

impl Expansion<'_> {
    pub(super) fn workload(&self, faults: &[Fault]) -> Workload {
        let rules = &self.rules.workload;
        let draw = |name, range: Range<u32>| range.log_uniform(&mut self.rng("workload", name));
        let value_bytes_min = draw("value_bytes_min", rules.value_bytes_min);
        let mut bursts = [self.bursts(faults), self.load_windows(faults)].concat();
        bursts.sort_by_key(|burst| burst.at);
        Workload {
            clients: draw("clients", rules.clients),
            skip_clients: Vec::new(),
            mix: self.mix(),
            skip_operations: Vec::new(),
            keys: draw("keys", rules.keys),
            key_skew: rules.key_skew.uniform(&mut self.rng("workload", "key_skew")),
            zipf: self.rng("workload", "zipf").percent(rules.zipf_percent),
            hot_keys_move_every: rules
                .hot_keys_move_every
                .log_uniform(&mut self.rng("workload", "hot_keys")),
            value_bytes_min,
            value_bytes_max: draw("value_bytes_max", rules.value_bytes_max).max(value_bytes_min),
            rate: draw("rate", rules.rate),
            bursts,
            only_during: None,
            read_after_write: None,
            visit: None,
            environment: Default::default(),
            choices: self.choices(),
        }
    }

    fn mix(&self) -> BTreeMap<String, u32> {
        let rules = &self.rules.workload;
        let weigh = |name: &String| {
            let weight = if rules.mix.is_empty() { 10 } else { *rules.mix.get(name)? };
            let factor = self.rng("weight", name).between(1, rules.mix_spread.into()) as u32;
            (weight > 0).then(|| (name.clone(), weight * factor))
        };
        let whole: BTreeMap<String, u32> =
            self.catalog.operations.iter().filter_map(weigh).collect();
        let mut kept = whole.clone();
        kept.retain(|name, _| {
            rules.essential.contains(name) || !self.rng("omit", name).percent(rules.omit_percent)
        });
        if kept.is_empty() { whole } else { kept }
    }

    /// An aimed burst begins just before a fault, so that operations are at every stage when it
    /// strikes.
    fn bursts(&self, faults: &[Fault]) -> Vec<Burst> {
        let (rules, mut rng) = (&self.rules.bursts, self.rng("bursts", ""));
        let mut marks: Vec<&Fault> = faults.iter().filter(|fault| fault.on.is_none()).collect();
        rng.shuffle(&mut marks);
        marks.sort_by_key(|fault| ends_process(fault) || needs_load(&fault.action));
        let duration = self.rules.duration.as_micros();
        let place = |_| {
            let lasts = rules.lasts.log_uniform(&mut rng);
            let at = match marks.pop_if(|_| rng.percent(rules.aimed_percent)) {
                Some(fault) if needs_load(&fault.action) => {
                    fault.at + rounded(fault.lasts * rng.below(50) / 100)
                }
                Some(fault) => fault.at.saturating_sub(lasts * rng.between(10, 100) / 100),
                None => rounded(Span::micros(rng.between(duration / 100, duration))),
            };
            Burst::new(at, lasts, rules.rate.log_uniform(&mut rng))
        };
        (0..rules.count.uniform(&mut self.rng("bursts", "count"))).map(place).collect()
    }

    fn load_windows(&self, faults: &[Fault]) -> Vec<Burst> {
        // The topic's name keys the draws, so changing it would change what every seed means.
        let (rules, mut rng) = (&self.rules.load_windows, self.rng("spells", ""));
        let upheavals = faults.iter().filter(|fault| takes_node_away(fault));
        let mut starts: Vec<Span> =
            upheavals.flat_map(|fault| [fault.at, fault.at + fault.lasts]).collect();
        starts.retain(|&at| at < self.rules.duration && rng.percent(rules.percent));
        starts.sort();

        let rate = rules.rate.log_uniform(&mut rng);
        let mut load_windows: Vec<Burst> = Vec::new();
        for at in starts {
            let until = (at + rounded(rules.lasts.uniform(&mut rng))).min(self.rules.duration);
            match load_windows.last_mut().filter(|last| at <= last.at + last.lasts) {
                Some(last) => last.lasts = last.lasts.max(until - last.at),
                None => load_windows.push(Burst::new(at, until - at, rate)),
            }
        }
        load_windows
    }
}
