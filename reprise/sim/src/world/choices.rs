//! Answers the programs that take their choices from the simulator. See journal/steered-workloads.md.

use super::{NEVER, World};
use crate::Rng;
use crate::luck::{Purpose, mix};
use reprise_host::NodeId;
use reprise_plan::{Bias, Seed, Span, Turn};
use std::collections::BTreeMap;

/// A failing run reports no more choices than this.
const RECORDED_MAX: usize = 100_000;

#[derive(Default)]
pub(crate) struct Chooser {
    machines: BTreeMap<NodeId, Taker>,
    /// The turns that clients have taken, of those that a plan could name.
    pub taken: Vec<Turn>,
    recorded: usize,
}

#[derive(Clone, Copy, Default)]
struct Taker {
    /// How many turns the machine has begun. Unlike other luck, choices are keyed by this and not by
    /// the time, so that a client makes the same requests when a fault no longer delays it.
    turns: u64,
    /// Where in the plan's list to look for its next turn.
    next_planned: usize,
    turn: Option<OpenTurn>,
}

#[derive(Clone, Copy)]
struct OpenTurn {
    thread: u32,
    at: u64,
    choices: usize,
    /// Its places in the plan's list and in [`Chooser::taken`].
    planned: Option<usize>,
    recorded: Option<usize>,
}

impl World<'_> {
    /// A thread's next choice, or how long it must wait before it asks again.
    pub(super) fn choose(&mut self, machine: NodeId, thread: u32) -> Result<u64, Span> {
        let (now, choices) = (self.machine(machine).local_time, &self.plan.workload.choices);
        let mut taker = self.chooser.machines.get(&machine).copied().unwrap_or_default();
        let turn = match taker.turn {
            Some(turn) if (turn.thread, turn.at) == (thread, now) => turn,
            _ => self.begin_turn(machine, thread, &mut taker)?,
        };
        let planned = choices.only.as_ref().zip(turn.planned);
        let value = match planned.and_then(|(turns, place)| turns[place].values.get(turn.choices)) {
            Some(value) => value.0,
            None => {
                let key = self.key(Purpose::Choice, machine.0.into());
                let bits = mix(mix(key, taker.turns), turn.choices as u64);
                let bias = choices.biases.iter().rfind(|it| it.from <= self.plan_time(now));
                bias.map_or(bits, |bias| biased(bits, bias, turn.choices as u64))
            }
        };
        if let Some(place) = turn.recorded.filter(|_| self.chooser.recorded < RECORDED_MAX) {
            self.chooser.taken[place].values.push(Seed(value));
            self.chooser.recorded += 1;
        }
        taker.turn = Some(OpenTurn { choices: turn.choices + 1, ..turn });
        self.chooser.machines.insert(machine, taker);
        Ok(value)
    }

    fn begin_turn(
        &mut self,
        machine: NodeId,
        thread: u32,
        taker: &mut Taker,
    ) -> Result<OpenTurn, Span> {
        let now = self.machine(machine).local_time;
        let mut turn = OpenTurn { thread, at: now, choices: 0, planned: None, recorded: None };
        // Final commands, which start after the calm, choose freely.
        let end = self.calm_at.saturating_add(self.plan.calm_for.as_micros() + 1);
        // A node that waited for a turn would be paused, which only a fault may do.
        if machine.0 >= self.node_count && end != NEVER && now < end && !self.is_replaced(machine) {
            if let Some(only) = &self.plan.workload.choices.only {
                let next = (taker.next_planned..only.len()).find(|&it| only[it].machine == machine);
                let due = next.map_or(end, |it| only[it].at.as_micros() + self.delay()).min(end);
                let next = next.filter(|_| due <= now).ok_or_else(|| Span::micros(due - now))?;
                (turn.planned, taker.next_planned) = (Some(next), next + 1);
            }
            if self.chooser.recorded < RECORDED_MAX {
                turn.recorded = Some(self.chooser.taken.len());
                let at = self.plan_time(now);
                self.chooser.taken.push(Turn { at, machine, values: Vec::new() });
            }
        }
        taker.turns += 1;
        Ok(turn)
    }
}

/// Perhaps makes a value agree with a favourite of its place in the turn, in those parts from which
/// programs pick one of a few things. The rest stays random, since it may be used as a unique ID.
fn biased(bits: u64, bias: &Bias, place: u64) -> u64 {
    /// Every number up to 16 divides this.
    const MODULUS: u64 = 720_720;
    /// The top bits of the number, and those of a double that is made from its low 53.
    const LEADING: u64 = 0xf << 60 | 0x7 << 50;
    let mut rng = Rng::new(mix(bits, bias.luck.0));
    // A turn may hold many requests, so the favourites repeat.
    let luck = reprise_plan::salted(bias.luck.0);
    let key = mix(luck, place % (1 + luck % 12));
    let value = rng.next_u64();
    if !rng.percent(bias.percent) || key.is_multiple_of(3) {
        return value;
    }
    let favourite = mix(key, rng.below(bias.favourites.into()));
    let value = value & !LEADING | favourite & LEADING;
    (value - value % MODULUS).saturating_add(favourite % MODULUS)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn a_bias_skews_small_choices_and_keeps_whole_values_distinct() {
        let reductions: [fn(u64) -> u64; 3] = [|it| it % 7, |it| it >> 61, |it| it << 11 >> 62];
        let is_skewed = |luck| {
            let bias = Bias { from: Span::ZERO, luck: Seed(luck), favourites: 1, percent: 100 };
            let values = BTreeSet::from_iter((0..2_000).map(|bits| biased(bits, &bias, 0)));
            assert_eq!(values.len(), 2_000);
            reductions
                .iter()
                .all(|it| BTreeSet::from_iter(values.iter().copied().map(it)).len() == 1)
        };
        assert!((50..85).contains(&(0..100).filter(|&luck| is_skewed(luck)).count()));
    }
}
