//! Every feature that an expedition has seen, each with a way back to it.

use super::scout::Sighting;
use crate::Dice;
use crate::expand::Moment;
use crate::luck::mix;
use crate::profile::Signal;
use reprise_plan::Plan;
use std::collections::BTreeMap;
use std::rc::Rc;

/// What a run costs apart from its events, in events.
const OVERHEAD: u64 = 1_000;
/// Beyond this many features of one signal, new ones are ignored. It bounds the memory.
const CELLS_MAX: usize = 20_000;

/// One feature.
pub(super) struct Cell {
    /// A plan that shows it, where it does, and after how many events.
    pub plan: Rc<Plan>,
    pub moment: Moment,
    events: u64,
    /// The runs that showed it, and the branches that were made from it.
    visits: u64,
    latest_run: u64,
}

#[derive(Default)]
pub(super) struct Archive {
    signals: BTreeMap<Signal, Vec<Cell>>,
    places: BTreeMap<(Signal, u64), usize>,
    runs: u64,
}

impl Archive {
    /// Returns the features that were new.
    pub fn add(&mut self, plan: Plan, sightings: Vec<Sighting>, dice: &mut Dice) -> Vec<u64> {
        let mut new = Vec::new();
        self.runs += 1;
        let (plan, latest_run) = (Rc::new(plan), self.runs);
        for Sighting { signal, feature, moment, events } in sightings {
            let cells = self.signals.entry(signal).or_default();
            let Some(&place) = self.places.get(&(signal, feature)) else {
                if cells.len() < CELLS_MAX {
                    new.push(mix(signal as u64, feature));
                    self.places.insert((signal, feature), cells.len());
                    cells.push(Cell { plan: plan.clone(), moment, events, visits: 1, latest_run });
                }
                continue;
            };
            let cell = &mut cells[place];
            if std::mem::replace(&mut cell.latest_run, latest_run) == latest_run {
                continue;
            }
            cell.visits += 1;
            // A quicker way always wins. A slower one sometimes does, or the first settings and
            // workload to get there would be the only ones ever tried.
            if events < cell.events || dice.below(2 * events * events) < cell.events * cell.events {
                (cell.plan, cell.moment, cell.events) = (plan.clone(), moment, events);
            }
        }
        new
    }

    /// A feature that has had little attention, and is cheap to get back to.
    pub fn choose(&mut self, dice: &mut Dice) -> Option<(Signal, &Cell)> {
        // Signals take turns by weight, so that one with countless features cannot drown the rest.
        let turns = self.signals.keys().flat_map(|&it| std::iter::repeat_n(it, weight(it)));
        let signal = *dice.pick(&turns.collect::<Vec<_>>())?;
        let cells = self.signals.get_mut(&signal)?;
        let contestants = (0..contestants(signal)).map(|_| dice.below(cells.len() as u64) as usize);
        let spent = |&place: &usize| cells[place].visits * (OVERHEAD + cells[place].events);
        let place = contestants.min_by_key(spent)?;
        cells[place].visits += 1;
        Some((signal, &cells[place]))
    }
}

fn weight(signal: Signal) -> usize {
    match signal {
        Signal::Probes | Signal::Standings | Signal::Ignorance => 4,
        Signal::Sequences | Signal::Disks => 3,
        Signal::Echoes => 2,
        Signal::States => 1,
    }
}

/// How many features are drawn, for the rarest of them to be chosen.
fn contestants(signal: Signal) -> usize {
    match signal {
        // A step that only some nodes have taken is a good place to divide them, however common.
        Signal::Echoes => 1,
        // There are few of these, and the next step from one takes hundreds of branches.
        Signal::Ignorance => 64,
        _ => 16,
    }
}
