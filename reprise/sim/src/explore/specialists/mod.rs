//! A *specialist* is one way of making the next plan, aimed at one kind of bug. Each run comes from
//! one specialist, and all of them learn from every run through the shared [`FeatureMap`].
//!
//! To add one, write a file with a `propose` function (`rare_features.rs` is a short example) and
//! add its line below and in `docs/concepts/search.md`. Shares are weights, and need not total 100.
//! `propose` gets a [`Mutator`] from its [`Context`], adds faults with the helpers in
//! `expand/mutate/draws.rs`, and ends with `close`.
//!
//! Each variant of the profile has shares of its own. In a variant's turn, the context has its rules
//! and no features, so only new plans are made. Those are later mutated like any others.
//!
//! To try it, set the other shares to 0 under `[guided.shares]` in a profile, and run
//! `hunt --guided`. Some plans are random even then. `--full` lists what each specialist cost and
//! found.

use super::cues::Cue;
use super::feature_map::{Entry, FeatureMap};
use crate::Rng;
use crate::expand::Mutator;
use crate::profile::{Rules, Signal};
use reprise_plan::{Catalog, Plan, Seed, Span, Trigger};

/// Declares each specialist's module, and lists it with its base shares of the CPU: under the
/// profile itself, and under a variant.
macro_rules! specialists {
    ($($name:ident: [$share:literal, $variants:literal],)*) => {
        $(mod $name;)*
        pub(crate) const SPECIALISTS: &[Specialist] = &[$(Specialist {
            name: stringify!($name),
            share: $share,
            share_in_variants: $variants,
            propose: $name::propose,
        }),*];
    };
}

specialists! {
    random: [19, 40],
    extreme_settings: [10, 15],
    unreliable_cluster: [5, 5],
    rare_features: [22, 0],
    role_changes: [5, 0],
    operators: [12, 8],
    interrupted_steps: [70, 0],
    message_races: [6, 0],
    stale_reads: [6, 0],
    near_misses: [7, 0],
    crash_points: [6, 0],
    lost_writes: [12, 0],
    long_faults: [8, 20],
    cycles: [22, 30],
    reflexes: [12, 0],
    regroupings: [25, 0],
    held_steps: [22, 0],
    blackouts: [7, 0],
    one_failure: [12, 0],
    under_pressure: [8, 0],
    comebacks: [8, 0],
    client_shapes: [12, 0],
    seeds: [2, 20],
    // These are for executables, whose profile gives them shares.
    thread_races: [0, 0],
    site_stalls: [0, 0],
    broken_promises: [0, 0],
    site_kills: [0, 0],
    slow_threads: [0, 0],
}

/// Those whose plans are made for the check of service. They have few faults and much load.
pub(super) const FOR_SERVICE: [&str; 4] =
    ["one_failure", "under_pressure", "comebacks", "client_shapes"];

/// Those that force long chains of coincidences, which is what a wrong answer most often needs.
pub(super) const FOR_SAFETY: [&str; 4] = ["cycles", "regroupings", "held_steps", "blackouts"];

/// One that has no share unless the profile allows steps of a runbook.
pub(super) const FOR_RUNBOOKS: &str = "interrupted_steps";

type Propose = fn(&mut Context<'_>) -> Option<Plan>;

/// Those that can work on a lead in place of a rare feature.
pub(super) const FOLLOWING_LEADS: [Propose; 5] = [
    rare_features::propose,
    stale_reads::propose,
    lost_writes::propose,
    reflexes::once_more,
    reflexes::on_more_nodes,
];

pub(crate) struct Specialist {
    pub name: &'static str,
    pub(super) share: u32,
    pub(super) share_in_variants: u32,
    /// Makes a plan, unless it has nothing to work on.
    pub(super) propose: Propose,
}

/// What a specialist works with.
pub(super) struct Context<'a> {
    pub rules: &'a Rules,
    pub catalog: &'a Catalog,
    pub features: &'a mut FeatureMap,
    pub rng: &'a mut Rng,
    /// A run with hidden damage, which stands in for any rare feature.
    pub lead: Option<Entry>,
}

/// The signals whose rare features are worth going back to.
const RARE_SIGNALS: [Signal; 2] = [Signal::Probes, Signal::Sequences];
/// The rarest of this many features is taken.
const DRAWS: usize = 16;
/// The shares of brisk plans that have each of their traits.
const QUICK_MACHINES_PERCENT: u32 = 70;
const SHORT_TIMEOUTS_PERCENT: u32 = 70;
const FEW_KEYS_PERCENT: u32 = 75;
const SIZES_AT_LIMITS_PERCENT: u32 = 20;

impl<'a> Context<'a> {
    /// Begins a plan with new settings, a new workload and no faults.
    pub fn new_plan(&mut self) -> Mutator<'a> {
        Mutator::new(self.rules, self.catalog, Seed(self.rng.next_u64()), None)
    }

    /// Begins a plan of many steps, each of which must end in time and be seen. So most have quick
    /// machines, timeouts at their limits, and few keys.
    pub fn brisk_plan(&mut self) -> Mutator<'a> {
        let mut mutator = self.new_plan();
        if mutator.rng.percent(SIZES_AT_LIMITS_PERCENT) {
            extreme_settings::move_to_limits(&mut mutator, 75);
            mutator.make_well(100);
        } else if mutator.rng.percent(QUICK_MACHINES_PERCENT) {
            mutator.make_well(75);
        }
        mutator.read_after_write_from(Span::ZERO);
        if mutator.rng.percent(SHORT_TIMEOUTS_PERCENT) {
            extreme_settings::move_settings(&mut mutator, 85, |name, rule| {
                name.ends_with("_ms") && rule.guided.is_none()
            });
        }
        if mutator.rng.percent(FEW_KEYS_PERCENT) {
            mutator.plan.workload.keys = self.rules.workload.keys.low;
        }
        mutator
    }

    /// Begins a plan as a copy of the one that shows a feature, with reads after writes from then
    /// on.
    pub fn mutate(&mut self, entry: &Entry) -> Mutator<'a> {
        let mut mutator = self.mutate_plan(&entry.plan);
        mutator.read_after_write_from(entry.moment.at);
        mutator
    }

    pub fn mutate_plan(&mut self, parent: &Plan) -> Mutator<'a> {
        Mutator::new(self.rules.of(parent), self.catalog, Seed(self.rng.next_u64()), Some(parent))
    }

    /// A kind of message, if a plan can name it.
    pub fn nameable(&self, kind: &str) -> Option<String> {
        let is_declared = self.catalog.message_kinds.iter().any(|known| known == kind);
        (is_declared || reprise_plan::is_stream_kind(kind)).then(|| kind.into())
    }

    /// Something that the system does, for a fault to wait for. What happens all the time, such as a
    /// heartbeat, is seldom chosen, and so is what hardly any run reaches.
    pub fn cue(&mut self) -> Option<Trigger> {
        let (catalog, none) = (self.catalog, Trigger::default());
        let cue = self.features.cues.pick(self.rng).filter(|_| !self.rng.percent(20));
        Some(match cue {
            Some(Cue::Message(kind)) => Trigger { sent: Some(kind.into()), ..none },
            Some(Cue::Probe(probe)) => {
                let after_calls = self.rng.log_uniform(0, 40) as u32;
                Trigger { probe: catalog.probes[probe].name.clone(), after_calls, ..none }
            }
            None => Trigger { role: Some(self.rng.pick(&catalog.roles)?.clone()), ..none },
        })
    }

    /// A feature that few runs have shown. Signals take turns, so that one with countless features
    /// cannot crowd out the rest.
    pub fn rare_feature(&mut self) -> Option<Entry> {
        if self.lead.is_some() {
            return self.lead.clone();
        }
        let known = RARE_SIGNALS.into_iter().filter(|&signal| self.features.count(signal) > 0);
        let signal = *self.rng.pick(&known.collect::<Vec<_>>())?;
        self.features.rare(signal, DRAWS, self.rng)
    }
}
