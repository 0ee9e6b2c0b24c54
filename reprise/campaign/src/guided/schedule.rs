//! Chooses the source of each short run: the corpus, or the build's own mutations.
//!
//! Every choice depends on counts and never on a clock, so one core that starts from the same
//! corpus and seed makes the same search every time.

use super::corpus::{Corpus, Entry, EntryId};
use fastrand::Rng;
use reprise_plan::RunPoint;
use std::collections::HashSet;
use std::sync::Arc;

/// The share of steps that replay a plan which has not run on this build, while there is one.
const FIRST_REPLAY_PERCENT: usize = 70;
/// After the warm-up, that share falls towards this one as more of the runs turn out to have
/// changed. A plan whose luck has shifted no longer reaches its rare state, and is only a good
/// random plan.
const SHIFTED_REPLAY_PERCENT: usize = 15;
/// The share of steps that mutate a plan where the edit changed its run, if it changed few runs.
const DIVERGED_PERCENT: usize = 50;
/// That share halves once each changed plan has had this many mutations.
const MUTATIONS_PER_DIVERGED: usize = 200;
/// A new process replays many of the corpus's plans, to learn what earlier processes knew.
const WARM_UP_PERCENT: usize = 50;
const WARM_UP_REPLAYS: usize = 1_000;
/// After that, it replays a few, to learn what other cores have found.
const SHARING_PERCENT: usize = 8;
/// So many entries are drawn, for the most valuable to be replayed.
const TOURNAMENT: usize = 8;
/// Until it has made so many runs, a process knows too little to choose what to mutate.
const RUNS_OF_A_NEW_PROCESS: usize = 200;
/// The names of replayed plans are forgotten beyond this, so that a long hunt's memory is bounded.
const SEEN_MAX: usize = 100_000;

/// The source of the next short run.
pub(super) enum Source {
    /// The build's process makes the plan.
    Propose,
    /// A plan of the corpus, as it is.
    Replay(Arc<Entry>),
    /// A mutation of a plan of the corpus, around this point or else around any of its faults.
    Mutate(Arc<Entry>, Option<RunPoint>),
    /// A precedent, and whether to vary it. Its first run is as it is.
    Precedent(Arc<Entry>, bool),
}

impl Source {
    /// What a report calls its runs, unless the build names a specialist.
    pub fn name(&self) -> &'static str {
        match self {
            Source::Propose => "unnamed",
            Source::Replay(_) => "corpus_replays",
            Source::Mutate(..) => "corpus_mutations",
            Source::Precedent(_, false) => "precedent_replays",
            Source::Precedent(_, true) => "precedents",
        }
    }
}

/// The choices for one search process.
#[derive(Debug)]
pub(super) struct Schedule {
    /// The entries that the process has run.
    seen: HashSet<EntryId>,
    /// How many more replays belong to its warm-up.
    warm_up: usize,
    /// How many entries the corpus had when the process began.
    inherited: Option<usize>,
    runs: usize,
    diverged_mutations: usize,
}

impl Schedule {
    pub fn new() -> Schedule {
        Schedule {
            seen: HashSet::new(),
            warm_up: WARM_UP_REPLAYS,
            inherited: None,
            runs: 0,
            diverged_mutations: 0,
        }
    }

    pub fn note_seen(&mut self, id: EntryId) {
        if self.seen.len() >= SEEN_MAX {
            self.seen.clear();
        }
        self.seen.insert(id);
    }

    pub fn next(&mut self, corpus: &mut Corpus, rng: &mut Rng) -> Source {
        self.runs += 1;
        if let Some((entry, has_run)) = corpus.precedents.next(corpus.runs, || rng.u64(..)) {
            return Source::Precedent(entry, has_run);
        }
        if rng.usize(..100) < self.diverged_percent(corpus)
            && let Some((entry, point)) = corpus.sample_diverged(rng.usize(..))
        {
            self.diverged_mutations += 1;
            return Source::Mutate(entry, Some(point));
        }
        let roll = rng.usize(..100);
        // Cores that begin together outrun any one of them, and would only repeat each other's runs.
        let inherited = *self.inherited.get_or_insert(corpus.len());
        let is_behind = self.warm_up > 0 && inherited > self.runs + self.seen.len();
        let replay_percent = if is_behind { WARM_UP_PERCENT } else { SHARING_PERCENT };
        let replays_first = roll < self.first_replay_percent(corpus);
        let first = replays_first.then(|| corpus.next_to_replay(rng)).flatten();
        let replay =
            first.or_else(|| (roll < replay_percent).then(|| self.best_unseen(corpus, rng))?);
        if let Some(entry) = replay {
            self.warm_up = self.warm_up.saturating_sub(1);
            self.note_seen(entry.id());
            return Source::Replay(entry);
        }
        if self.runs < RUNS_OF_A_NEW_PROCESS
            && inherited > RUNS_OF_A_NEW_PROCESS
            && rng.bool()
            && let Some((_, entry)) = corpus.sample(rng.u64(..))
        {
            return Source::Mutate(entry.clone(), None);
        }
        Source::Propose
    }

    /// How many runs all cores must have made since the process began, by the plans that they added.
    pub fn hunt_runs(&self, corpus: &Corpus) -> u32 {
        self.inherited.map_or(0, |it| corpus.len().saturating_sub(it) as u32)
    }

    fn first_replay_percent(&self, corpus: &Corpus) -> usize {
        let (diverged, compared) = if self.warm_up > 0 { (0, 1) } else { corpus.divergence() };
        let fall = (FIRST_REPLAY_PERCENT - SHIFTED_REPLAY_PERCENT) * diverged / compared.max(1);
        FIRST_REPLAY_PERCENT.saturating_sub(fall)
    }

    /// An edit that changes nearly every run says nothing about where to look.
    fn diverged_percent(&self, corpus: &Corpus) -> usize {
        let (diverged, compared) = corpus.divergence();
        let allowance = diverged * MUTATIONS_PER_DIVERGED;
        let percent = DIVERGED_PERCENT * compared.saturating_sub(diverged) / compared.max(1);
        percent * allowance / (allowance + self.diverged_mutations).max(1)
    }

    fn best_unseen(&self, corpus: &Corpus, rng: &mut Rng) -> Option<Arc<Entry>> {
        let drawn = (0..TOURNAMENT).filter_map(|_| corpus.sample(rng.u64(..)));
        let unseen = drawn.filter(|(id, _)| !self.seen.contains(id)).map(|(_, entry)| entry);
        unseen.max_by_key(|entry| corpus.value(entry)).cloned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::guided::corpus::Change;
    use reprise_driver::runner::BuildId;
    use reprise_plan::TraceHash;

    /// Of a process's first 200 steps, those that the build proposes, and what it is told of the hunt.
    fn begin(inherited: u64, from_others: u64) -> (usize, u32) {
        let build: BuildId = serde_json::from_value("0".repeat(32).into()).unwrap();
        let entry = |number: u64| Entry {
            plan: serde_json::value::to_raw_value(&number).unwrap(),
            features: vec![number],
            found_after: 0,
            build: build.clone(),
            events: 1,
            trace_hash: TraceHash(0),
            fingerprint: Default::default(),
            change: Change::NotCompared,
            confirmed: true,
        };
        let (mut corpus, mut schedule) = (Corpus::new(&build), Schedule::new());
        let mut rng = Rng::with_seed(0);
        corpus.merge((0..inherited).map(entry));
        schedule.next(&mut corpus, &mut rng);
        corpus.merge((inherited..inherited + from_others).map(entry));
        let sources = (0..200).map(|_| schedule.next(&mut corpus, &mut rng));
        (sources.filter(|it| matches!(it, Source::Propose)).count(), schedule.hunt_runs(&corpus))
    }

    #[test]
    fn only_a_process_that_began_behind_the_others_spends_its_first_runs_on_their_plans() {
        assert!(matches!(begin(0, 1000), (170.., 1000)));
        assert!(matches!(begin(1000, 0), (..80, 0)));
    }
}
