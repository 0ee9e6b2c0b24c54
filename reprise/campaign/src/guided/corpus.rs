//! The corpus: a bounded set of short plans, each kept because it was the first to show some
//! features. It lives in the driver, so it outlasts a build's process and is shared between cores.

use super::precedents::Precedents;
use fastrand::Rng;
use reprise_driver::runner::BuildId;
use reprise_plan::{Fingerprint, GuidedRun, Lesson, RunPoint, Shares, Sighting, TraceHash};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

/// A corpus keeps at least so many plans. Replaying them all takes chainkv about a core-minute.
const PLANS_MIN: usize = 4_096;
/// Beyond that it keeps so many times the square root of its runs, so replays take an ever smaller part
/// of the time that it has had.
const PLANS_PER_ROOT: u64 = 24;
const PLANS_MAX: usize = 32_768;
/// Evicting sorts the whole corpus, so it waits until there are this many plans too many.
const SURPLUS_MAX: usize = PLANS_MIN / 8;
/// An entry lists at most this many features, so that it stays small enough to send to a farm.
const FEATURES_MAX: usize = 512;
/// Nor is a plan kept whose text and fingerprint are longer than this, together. Its sightings get what
/// those leave.
const TEXT_BYTES_MAX: usize = 18 << 10;
/// Beyond this, the features of evicted plans are forgotten.
const KNOWN_MAX: usize = 2_000_000;
/// What a feature takes as text, or in a hash set.
const FEATURE_BYTES: usize = 24;

/// Names an entry. It is the hash of the plan's text.
pub type EntryId = u64;

/// A plan in the corpus, and what its latest run showed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// The plan's JSON, which is parsed only when the plan is used.
    pub plan: Box<RawValue>,
    /// The features for whose sake it is kept.
    pub features: Vec<u64>,
    /// Where its latest run showed some of them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sightings: Vec<Sighting>,
    /// How many runs the corpus had seen without those features, which tells how rare they are.
    #[serde(default)]
    pub found_after: u64,
    /// The build on which it last ran.
    pub build: BuildId,
    /// That run's events.
    pub events: u64,
    /// That run's hash.
    pub trace_hash: TraceHash,
    /// That run's fingerprint.
    pub fingerprint: Fingerprint,
    /// How that run compared with one on the build before.
    pub change: Change,
}

/// What an edit did to a plan's run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// The plan has run on one build only.
    NotCompared,
    /// The run is as it was.
    Unchanged,
    /// The run first differs here, so this is where it reaches the edited code.
    Diverged(RunPoint),
}

impl Entry {
    /// Its name.
    pub fn id(&self) -> EntryId {
        xxhash_rust::xxh3::xxh3_64(self.plan.get().as_bytes())
    }

    /// About the most that it takes, in a corpus's memory or as JSON.
    fn bytes(&self) -> usize {
        let fingerprint = self.fingerprint.0.bytes().map(|it| if it < b' ' { 6 } else { 1 });
        400 + self.plan.get().len()
            + fingerprint.sum::<usize>()
            + FEATURE_BYTES * self.features.len()
            + self.sightings.iter().map(sighting_bytes).sum::<usize>()
    }

    /// Drops the sightings for which it has no room.
    fn trimmed(mut self) -> Entry {
        let mut bytes = self.plan.get().len() + self.fingerprint.0.len();
        self.sightings.retain(|sighting| {
            bytes += sighting_bytes(sighting);
            bytes <= TEXT_BYTES_MAX
        });
        self.sightings.shrink_to_fit();
        self
    }

    /// That of a new run, unless the build's text for the plan is not JSON.
    pub(super) fn of(plan: &[u8], run: &GuidedRun, build: &BuildId) -> Option<Entry> {
        Some(Entry {
            plan: serde_json::from_slice(plan).ok()?,
            features: run.features.clone(),
            sightings: run.sightings.clone(),
            found_after: 0,
            build: build.clone(),
            events: run.events,
            trace_hash: run.trace_hash,
            fingerprint: run.fingerprint.clone(),
            change: Change::NotCompared,
        })
    }
}

/// A corpus, as one build uses it.
#[derive(Debug)]
pub struct Corpus {
    build: BuildId,
    entries: BTreeMap<EntryId, Arc<Entry>>,
    pub(super) precedents: Precedents,
    /// Every feature that an entry has had, and how many of those are of each kind.
    known: HashSet<u64>,
    of_kind: Vec<u32>,
    /// The short runs that all hunts together have made with this corpus, roughly.
    pub(super) runs: u64,
    /// The entries that have not run on this build yet.
    to_replay: Vec<EntryId>,
    /// It replays only one in so many of those first, and leaves the rest to other corpora like it.
    pub replays_one_in: u32,
    /// The entries that have run on this build, numbered in the order in which that became known.
    lessons: BTreeMap<u64, EntryId>,
    lessons_made: u64,
    /// The entries whose run this build has changed, and the number that were compared.
    diverged: Vec<EntryId>,
    compared: usize,
    /// The entries that were found not to fit. A merge must not bring them back.
    dropped: HashSet<EntryId>,
    /// The share of runs that each of the search's mutation strategies had earned.
    pub shares: Shares,
}

impl Corpus {
    /// An empty corpus for a hunt on `build`.
    pub fn new(build: &BuildId) -> Corpus {
        Corpus {
            build: build.clone(),
            entries: BTreeMap::new(),
            precedents: Precedents::default(),
            known: HashSet::new(),
            of_kind: vec![0; 256],
            runs: 0,
            to_replay: Vec::new(),
            replays_one_in: 1,
            lessons: BTreeMap::new(),
            lessons_made: 0,
            diverged: Vec::new(),
            compared: 0,
            dropped: HashSet::new(),
            shares: Shares::new(),
        }
    }

    /// Adds entries from a file or a farm, except those that show nothing new.
    pub fn merge(&mut self, entries: impl IntoIterator<Item = Entry>) {
        // Values depend on how common each kind of feature is, so all are counted first.
        let added: Vec<_> = entries.into_iter().filter_map(|entry| self.insert(entry)).collect();
        added.into_iter().for_each(|id| self.schedule(id));
        self.evict(SURPLUS_MAX);
    }

    /// As [`Corpus::merge`], but an entry for a plan that it has already replaces what it knows of
    /// that plan's run, so that the next build is compared with the latest. A run on its own build is
    /// never replaced. Gives the entries that it has taken.
    pub fn merge_later(&mut self, entries: impl IntoIterator<Item = Entry>) -> Vec<Arc<Entry>> {
        let (mut taken, mut precedents) = (Vec::new(), Vec::new());
        for entry in entries {
            let id = entry.id();
            if entry.is_precedent() {
                let was_known = self.precedents.get(id).is_some();
                self.insert(entry);
                precedents.extend(self.precedents.get(id).filter(|_| !was_known));
                continue;
            }
            let Some(kept) = self.entries.get_mut(&id) else {
                taken.extend(self.insert(entry));
                continue;
            };
            let is_later = kept.build != self.build && kept.build != entry.build;
            if is_later && entry.fingerprint.0.len() <= TEXT_BYTES_MAX {
                let (features, found_after) = (kept.features.clone(), kept.found_after);
                *kept = Arc::new(Entry { features, found_after, ..entry }.trimmed());
                taken.push(id);
            }
        }
        let taken = Vec::from_iter(taken.into_iter().map(|id| (id, self.entries[&id].clone())));
        taken.iter().for_each(|&(id, _)| self.schedule(id));
        // One that keeps changing builds would be queued each time.
        if self.to_replay.len() > 2 * self.capacity() {
            self.to_replay.sort_unstable();
            self.to_replay.dedup();
        }
        self.evict(SURPLUS_MAX);
        taken.into_iter().map(|(_, entry)| entry).chain(precedents).collect()
    }

    /// The entries that are worth keeping, the most valuable first. Precedents are among them.
    pub fn best(&self) -> Vec<Arc<Entry>> {
        self.precedents.entries().cloned().chain(self.best_found()).collect()
    }

    fn capacity(&self) -> usize {
        ((self.runs.isqrt() * PLANS_PER_ROOT) as usize).clamp(PLANS_MIN, PLANS_MAX)
    }

    /// The same, but only those that searches have found.
    pub fn best_found(&self) -> Vec<Arc<Entry>> {
        let mut entries: Vec<_> = self.entries.values().cloned().collect();
        entries.sort_by_cached_key(|entry| std::cmp::Reverse(self.value(entry)));
        entries.truncate(self.capacity());
        entries
    }

    /// Drops the least valuable entries until it takes no more than about `bytes_max`, and says how
    /// much it takes then.
    pub fn shrink_to(&mut self, bytes_max: usize) -> usize {
        let bytes = |it: &Corpus| {
            let entries = it.entries.values().chain(it.precedents.entries());
            entries.map(|entry| entry.bytes()).sum::<usize>() + FEATURE_BYTES * it.known.len()
        };
        if bytes(self) > bytes_max {
            let (mut best, mut sum) = (self.best(), 0);
            // Their features are counted a second time in `known`.
            best.retain(|entry| {
                sum += entry.bytes() + FEATURE_BYTES * entry.features.len();
                sum <= bytes_max / 4 * 3
            });
            let (precedents, found) = best.into_iter().partition(|entry| entry.is_precedent());
            self.precedents = Precedents::default();
            Vec::into_iter(precedents).for_each(|kept| self.precedents.add(Entry::clone(&kept)));
            self.keep_only(found);
            self.forget_evicted_features();
        }
        bytes(self)
    }

    /// Counts a run, and says whether any of its features is new to the corpus.
    pub(super) fn note_run(&mut self, features: &[u64]) -> bool {
        self.runs = self.runs.saturating_add(1);
        features.iter().any(|feature| !self.known.contains(feature))
    }

    /// Adds a plan that has just run for the first time.
    pub(super) fn offer(&mut self, entry: Entry) -> Option<Arc<Entry>> {
        let id = self.insert(Entry { found_after: self.runs, ..entry })?;
        let entry = self.entries[&id].clone();
        self.schedule(id);
        self.evict(SURPLUS_MAX);
        Some(entry)
    }

    fn insert(&mut self, mut entry: Entry) -> Option<EntryId> {
        let id = entry.id();
        // A farm's worker may send anything, and an entry must stay one short line of a file.
        let text = entry.plan.get();
        let fits = text.len() + entry.fingerprint.0.len() <= TEXT_BYTES_MAX && !text.contains('\n');
        if !fits || self.entries.contains_key(&id) || self.dropped.contains(&id) {
            return None;
        }
        if entry.is_precedent() {
            self.precedents.add(entry);
            return None;
        }
        entry.features.retain(|feature| !self.known.contains(feature));
        entry.features.truncate(FEATURES_MAX);
        entry.features.shrink_to_fit();
        if entry.features.is_empty() {
            return None;
        }
        self.claim(&entry.features);
        self.runs = self.runs.max(entry.found_after);
        self.entries.insert(id, Arc::new(entry.trimmed()));
        Some(id)
    }

    /// Queues an entry for a replay. Or else as a lesson, and for mutation where its run has changed.
    fn schedule(&mut self, id: EntryId) {
        let entry = &self.entries[&id];
        if entry.build != self.build {
            return self
                .to_replay
                .extend((fastrand::u32(..self.replays_one_in.max(1)) == 0).then_some(id));
        }
        self.lessons.insert(self.lessons_made, id);
        self.lessons_made += 1;
        self.compared += usize::from(entry.change != Change::NotCompared);
        if let Change::Diverged(_) = entry.change {
            self.diverged.push(id);
        }
    }

    /// What an entry is worth for what it costs to run. Each kind of feature has the same total
    /// worth, so that a kind with countless features cannot crowd out the others. Features that
    /// took longer to find are worth more, or a full corpus would never admit the rare ones that
    /// come last.
    pub fn value(&self, entry: &Entry) -> u64 {
        let each = |&feature: &u64| (1 << 32) / u64::from(self.of_kind[kind(feature)].max(1));
        let features: u64 = entry.features.iter().map(each).sum();
        features.saturating_mul(entry.found_after.isqrt() + 1) / (entry.events.isqrt() + 32)
    }

    fn evict(&mut self, surplus_max: usize) {
        if self.entries.len() <= self.capacity() + surplus_max {
            return;
        }
        self.keep_only(self.best_found());
        if self.known.len() > KNOWN_MAX {
            self.forget_evicted_features();
        }
    }

    fn keep_only(&mut self, entries: Vec<Arc<Entry>>) {
        self.entries = entries.into_iter().map(|entry| (entry.id(), entry)).collect();
        let entries = &self.entries;
        self.lessons.retain(|_, id| entries.contains_key(id));
        self.to_replay.retain(|id| entries.contains_key(id));
        self.diverged.retain(|id| entries.contains_key(id));
    }

    fn forget_evicted_features(&mut self) {
        self.known = self.entries.values().flat_map(|it| it.features.iter().copied()).collect();
        self.of_kind.fill(0);
        self.known.iter().for_each(|&feature| self.of_kind[kind(feature)] += 1);
    }

    /// Forgets a plan that no longer fits the system, so that others can claim its features.
    pub(super) fn remove(&mut self, id: EntryId) {
        self.dropped.insert(id);
        self.precedents.remove(id);
        self.diverged.retain(|&other| other != id);
        if let Some(entry) = self.entries.remove(&id) {
            self.release(&entry.features);
        }
    }

    fn claim(&mut self, features: &[u64]) {
        for &feature in features {
            self.of_kind[kind(feature)] += u32::from(self.known.insert(feature));
        }
    }

    fn release(&mut self, features: &[u64]) {
        for &feature in features {
            self.of_kind[kind(feature)] -= u32::from(self.known.remove(&feature));
        }
    }

    /// Notes a plan's first run on this build.
    ///
    /// A run that has changed may no longer show the features that its plan was kept for. The plan
    /// gives those up, so that other plans can claim them, and is kept for what it shows now.
    pub(super) fn refresh(&mut self, id: EntryId, run: &GuidedRun) -> Option<Arc<Entry>> {
        let old = self.entries.get(&id).filter(|entry| entry.build != self.build)?.clone();
        let mut features = old.features.clone();
        if run.diverged.is_some() {
            // With no feature at all, it would be gone before its divergence had been explored.
            self.release(&features.split_off(1));
            features.extend(run.features.iter().take(FEATURES_MAX - 1));
            self.claim(&features);
        }
        let still_hold = run.diverged.is_none() && !old.sightings.is_empty();
        let entry = Entry {
            features,
            sightings: if still_hold { &old.sightings } else { &run.sightings }.clone(),
            build: self.build.clone(),
            events: run.events,
            trace_hash: run.trace_hash,
            fingerprint: run.fingerprint.clone(),
            change: run.diverged.map_or(Change::Unchanged, Change::Diverged),
            ..Entry::clone(&old)
        };
        let entry = Arc::new(entry.trimmed());
        self.entries.insert(id, entry.clone());
        self.schedule(id);
        Some(entry)
    }

    /// A plan that has not run on this build. Each is handed out once. They come in a random order,
    /// cheap ones somewhat sooner, which found bugs twice as fast as the order of their values.
    pub(super) fn next_to_replay(&mut self, rng: &mut Rng) -> Option<Arc<Entry>> {
        while !self.to_replay.is_empty() {
            let events =
                |&place: &usize| self.entries.get(&self.to_replay[place]).map(|it| it.events);
            let place = (0..2).map(|_| rng.usize(..self.to_replay.len())).min_by_key(events)?;
            let entry = self.entries.get(&self.to_replay.swap_remove(place));
            if let Some(entry) = entry.filter(|entry| entry.build != self.build) {
                return Some(entry.clone());
            }
        }
        None
    }

    /// The lessons from this number on, each with its number and its entry.
    pub(super) fn lessons_from(&self, first: u64) -> impl Iterator<Item = (u64, EntryId, Lesson)> {
        self.lessons.range(first..).filter_map(|(&number, &id)| {
            let entry = self.entries.get(&id).filter(|entry| !entry.sightings.is_empty())?;
            // What took so many runs to show has since been shown once in about as many.
            let runs = self.runs / entry.found_after.max(1);
            let (plan, sightings) = (entry.plan.get().into(), entry.sightings.clone());
            Some((number, id, Lesson { plan, sightings, runs }))
        })
    }

    /// A plan whose run this build has changed, picked by a random number, and where it changed.
    pub(super) fn sample_diverged(&self, random: usize) -> Option<(Arc<Entry>, RunPoint)> {
        let entry = &self.entries[self.diverged.get(random.checked_rem(self.diverged.len())?)?];
        let Change::Diverged(point) = entry.change else { return None };
        Some((entry.clone(), point))
    }

    /// How many plans' runs this build has changed, and how many were compared.
    pub(super) fn divergence(&self) -> (usize, usize) {
        (self.diverged.len(), self.compared)
    }
}

/// About the most that it takes, in memory or as JSON.
fn sighting_bytes(Sighting(text): &Sighting) -> usize {
    32 + text
        .bytes()
        .map(|byte| if byte < b' ' { 6 } else { 1 + usize::from(b"\"\\".contains(&byte)) })
        .sum::<usize>()
}

fn kind(feature: u64) -> usize {
    (feature >> 56) as usize
}

#[test]
fn a_corpus_keeps_no_more_memory_than_it_says_and_can_be_cut_to_size() {
    let entry = |number: u64| {
        let entry = serde_json::json!({
            "plan": number, "features": [], "events": 1, "build": BuildId::of(&[]),
            "trace_hash": "00", "fingerprint": "x".repeat(10_000), "change": "not_compared",
        });
        Entry {
            features: vec![number; 10_000],
            ..serde_json::from_str(&entry.to_string()).unwrap()
        }
    };
    let mut corpus = Corpus::new(&BuildId::of(&[]));
    corpus.merge((0..100).map(entry));
    assert!(corpus.entries.values().all(|it| it.features.capacity() <= FEATURES_MAX));
    assert!(corpus.shrink_to(usize::MAX) > 1_000_000 && corpus.entries.len() == 100);
    assert!(corpus.shrink_to(500_000) <= 500_000 && (5..50).contains(&corpus.entries.len()));
    assert_eq!(corpus.known.len(), corpus.entries.len());
}

#[test]
#[should_panic(expected = "no core replays some")]
fn known_issue_the_cores_of_a_farm_leave_some_old_plans_unreplayed() {
    let entry = |feature: u64| {
        let entry = serde_json::json!({
            "plan": [feature], "features": [feature], "events": 1, "build": BuildId::of(b"old"),
            "trace_hash": "00", "fingerprint": "", "change": "not_compared",
        });
        serde_json::from_str(&entry.to_string()).unwrap()
    };
    let replays = (0..8).flat_map(|_| {
        let mut corpus = Corpus { replays_one_in: 8, ..Corpus::new(&BuildId::of(b"new")) };
        corpus.merge((0..100).map(entry));
        corpus.to_replay
    });
    assert_eq!(replays.collect::<HashSet<_>>().len(), 100, "no core replays some");
}

#[test]
fn a_corpus_grows_with_its_runs_and_evicts_no_precedent() {
    let entry = |feature: u64, found_after: u64| {
        let entry = serde_json::json!({
            "plan": feature, "features": [feature], "found_after": found_after, "events": 1,
            "build": BuildId::of(&[]), "trace_hash": "00", "fingerprint": "", "change": "not_compared",
        });
        serde_json::from_str::<Entry>(&entry.to_string()).unwrap()
    };
    let kept = |runs| {
        let mut corpus = Corpus::new(&BuildId::of(&[]));
        assert_eq!(corpus.merge_later([entry(0xff << 56, 0), entry(0xff << 56, 0)]).len(), 1);
        corpus.merge((0..20_000).map(|feature| entry(feature, runs)));
        assert_eq!(corpus.best().iter().filter(|entry| entry.is_precedent()).count(), 1);
        corpus.best_found().len()
    };
    assert_eq!([kept(100), kept(250_000)], [PLANS_MIN, 12_000]);
}
