//! Chooses the source of each short run, and what its process is told of the corpus.
//!
//! Every choice depends on counts and never on a clock, so one core that starts from the same
//! corpus and seed makes the same search every time.

use super::corpus::{Corpus, Entry, EntryId};
use fastrand::Rng;
use reprise_plan::{News, RunPoint};
use std::collections::HashSet;
use std::sync::Arc;

/// The share of steps that replay a plan which has not run on this build, while there is one.
const FIRST_REPLAY_PERCENT: usize = 70;
/// After so many replays, that share falls towards this one as more of the runs turn out to have
/// changed. A plan whose luck has shifted no longer reaches its rare state, and is only a good
/// random plan.
const REPLAYS_BEFORE_FALL: usize = 1_000;
const SHIFTED_REPLAY_PERCENT: usize = 15;
/// The share of steps that mutate a plan where the edit changed its run, if it changed few runs.
const DIVERGED_PERCENT: usize = 50;
/// That share halves once each changed plan has had this many mutations.
const MUTATIONS_PER_DIVERGED: usize = 200;
/// A process is told so many lessons with each step, so that a large corpus does not hold up its start.
const LESSONS_PER_STEP: usize = 32;

/// The source of the next short run.
pub(super) enum Source {
    /// The build's process makes the plan.
    Propose,
    /// A plan of the corpus that has not run on this build, as it is.
    Replay(Arc<Entry>),
    /// A mutation of a plan of the corpus, around the point at which this build changed its run.
    Mutate(Arc<Entry>, RunPoint),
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
    /// The number of the first lesson that the process has not been told.
    next_lesson: u64,
    /// The later ones that come from its own runs.
    own_lessons: HashSet<EntryId>,
    /// The corpus's runs when the process began, and its own since.
    runs_before: u64,
    runs: u64,
    diverged_mutations: usize,
}

impl Schedule {
    pub fn new(corpus: &Corpus) -> Schedule {
        let (next_lesson, own_lessons, runs, diverged_mutations) = Default::default();
        Schedule { next_lesson, own_lessons, runs_before: corpus.runs, runs, diverged_mutations }
    }

    /// The process has found this entry, and needs no telling.
    pub fn note_own(&mut self, entry: &Entry) {
        self.own_lessons.extend((!entry.sightings.is_empty()).then(|| entry.id()));
    }

    pub fn news(&mut self, corpus: &Corpus) -> News {
        let mut lessons = Vec::new();
        for (number, id, lesson) in corpus.lessons_from(self.next_lesson).take(LESSONS_PER_STEP) {
            self.next_lesson = number + 1;
            lessons.extend((!self.own_lessons.remove(&id)).then_some(lesson));
        }
        // On a farm each core has a corpus of its own, which counts few of the others' runs.
        let on_a_farm = self.runs.saturating_mul(corpus.replays_one_in.into());
        let hunt_runs = corpus.runs.saturating_sub(self.runs_before).max(on_a_farm);
        News { hunt_runs: hunt_runs.try_into().unwrap_or(u32::MAX), lessons, found: Vec::new() }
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
            return Source::Mutate(entry, point);
        }
        let replays = rng.usize(..100) < first_replay_percent(corpus);
        let entry = replays.then(|| corpus.next_to_replay(rng)).flatten();
        entry.map_or(Source::Propose, Source::Replay)
    }

    /// An edit that changes nearly every run says nothing about where to look.
    fn diverged_percent(&self, corpus: &Corpus) -> usize {
        let (diverged, compared) = corpus.divergence();
        let allowance = diverged * MUTATIONS_PER_DIVERGED;
        let percent = DIVERGED_PERCENT * compared.saturating_sub(diverged) / compared.max(1);
        percent * allowance / (allowance + self.diverged_mutations).max(1)
    }
}

fn first_replay_percent(corpus: &Corpus) -> usize {
    let (diverged, compared) = corpus.divergence();
    let fall = (FIRST_REPLAY_PERCENT - SHIFTED_REPLAY_PERCENT) * diverged / compared.max(1);
    FIRST_REPLAY_PERCENT.saturating_sub(if compared < REPLAYS_BEFORE_FALL { 0 } else { fall })
}

#[cfg(test)]
mod tests {
    use super::*;
    use reprise_driver::runner::BuildId;

    fn entry(number: u64, build: &BuildId) -> Entry {
        let entry = serde_json::json!({
            "plan": number, "features": [number], "sightings": ["seen"], "found_after": number,
            "events": 1, "build": build, "trace_hash": "00", "fingerprint": "", "change": "not_compared",
        });
        serde_json::from_str(&entry.to_string()).unwrap()
    }

    #[test]
    fn a_process_is_told_once_of_each_plan_that_others_ran_on_its_build_and_replays_none() {
        let (build, mut rng) = (BuildId::of(b"new"), Rng::with_seed(0));
        let mut corpus = Corpus::new(&build);
        corpus.merge((1..=100).map(|number| entry(number, &build)));
        let (mut schedule, mut told) = (Schedule::new(&corpus), Vec::new());
        corpus.merge([entry(101, &build), entry(102, &build), entry(103, &BuildId::of(b"old"))]);
        schedule.note_own(&entry(101, &build));
        let mut replayed = Vec::new();
        for _ in 0..50 {
            let lessons = schedule.news(&corpus).lessons.into_iter();
            told.extend(lessons.map(|lesson| (lesson.plan.parse().unwrap(), lesson.runs)));
            if let Source::Replay(entry) = schedule.next(&mut corpus, &mut rng) {
                replayed.push(entry.plan.to_string());
            }
        }
        let expected =
            (1..=100).chain([102]).map(|found_after: u64| (found_after, 103 / found_after));
        assert_eq!(told, Vec::from_iter(expected));
        assert_eq!(replayed, ["103"]);
    }
}
