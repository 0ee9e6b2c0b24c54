//! *Precedents*: the plans of fixed findings, regressions and stories. A search varies them by large
//! steps, to find the siblings of their bugs. They are never evicted for the sake of other plans.

use super::corpus::{Change, Entry, EntryId};
use reprise_driver::runner::BuildId;
use reprise_driver::triage::as_precedent;
use reprise_plan::{Plan, TraceHash};
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

/// The top byte of a feature tells its kind. An entry with a feature of this kind is a precedent.
const KIND: u64 = 0xff;
/// Each precedent gets this share of the search's events, until together they have the most.
const EACH_PERCENT: u64 = 2;
/// That grows with the corpus's runs, since a young search finds more by itself.
const TOGETHER_PERCENT_MIN: u64 = 4;
const TOGETHER_PERCENT_MAX: u64 = 25;
const RUNS_PER_PERCENT: u64 = 1_000;
/// What a run costs besides its events. It is all that one which kills its process is charged.
const OVERHEAD_EVENTS: u64 = 1_000;
/// A farm's worker may send any number, so those with the highest IDs are then left out.
const PRECEDENTS_MAX: usize = 2_048;

impl Entry {
    /// A plan as a precedent. It has run on no build.
    pub fn precedent(plan: Plan) -> Entry {
        let plan = serde_json::value::to_raw_value(&as_precedent(plan));
        let plan = plan.expect("a plan is plain data");
        Entry {
            features: vec![KIND << 56],
            plan,
            sightings: Vec::new(),
            found_after: 0,
            build: BuildId::of(&[]),
            events: 0,
            trace_hash: TraceHash(0),
            fingerprint: Default::default(),
            change: Change::NotCompared,
        }
    }

    /// Whether it is one.
    pub fn is_precedent(&self) -> bool {
        self.features == [KIND << 56]
    }
}

/// The plans in a folder, which may be missing. Other files, and those that `is_wanted` refuses, are
/// passed over.
pub fn read_precedents(folder: &Path, is_wanted: impl Fn(&Path) -> bool) -> Vec<Entry> {
    let files = std::fs::read_dir(folder).into_iter().flatten().flatten().map(|file| file.path());
    let files = files.filter(|path| path.extension() == Some("json".as_ref()) && is_wanted(path));
    let plans = files.filter_map(|path| serde_json::from_slice(&std::fs::read(path).ok()?).ok());
    plans.map(Entry::precedent).collect()
}

/// A corpus's precedents, which take turns so that each gets as many events as any other.
#[derive(Debug, Default)]
pub(super) struct Precedents {
    /// Each with the events that its runs have taken.
    all: BTreeMap<EntryId, (Arc<Entry>, u64)>,
    /// The events of those runs together, and of all short runs.
    own_events: u64,
    search_events: u64,
}

impl Precedents {
    pub fn add(&mut self, entry: Entry) {
        self.all.entry(entry.id()).or_insert((Arc::new(entry), 0));
        if self.all.len() > PRECEDENTS_MAX {
            self.all.pop_last();
        }
    }

    pub fn remove(&mut self, id: EntryId) {
        self.all.remove(&id);
    }

    pub fn get(&self, id: EntryId) -> Option<Arc<Entry>> {
        self.all.get(&id).map(|(entry, _)| entry.clone())
    }

    pub fn entries(&self) -> impl Iterator<Item = &Arc<Entry>> {
        self.all.values().map(|(entry, _)| entry)
    }

    /// The one whose turn it is, unless they have had their share, and whether it has run before.
    /// `start` breaks ties, so that short hunts and a farm's cores do not all begin with the same few.
    pub fn next(
        &mut self,
        runs: u64,
        start: impl FnOnce() -> EntryId,
    ) -> Option<(Arc<Entry>, bool)> {
        let most = (runs / RUNS_PER_PERCENT).clamp(TOGETHER_PERCENT_MIN, TOGETHER_PERCENT_MAX);
        let percent = (self.all.len() as u64 * EACH_PERCENT).min(most);
        (self.own_events * 100 < self.search_events * percent).then_some(())?;
        let start = start();
        let (&id, (entry, events)) =
            self.all.iter().min_by_key(|(id, (_, events))| (events, id.wrapping_sub(start)))?;
        let turn = (entry.clone(), *events > 0);
        // Charged now, so that other cores take other precedents meanwhile.
        self.charge(Some(id), 0);
        Some(turn)
    }

    /// Counts a short run, which may have been made from a precedent.
    pub fn charge(&mut self, precedent: Option<EntryId>, events: u64) {
        let events = events.min(u32::MAX.into()) + OVERHEAD_EVENTS;
        self.search_events += events;
        if let Some((_, spent)) = precedent.and_then(|id| self.all.get_mut(&id)) {
            *spent += events;
            self.own_events += events;
        }
    }
}

#[test]
fn precedents_get_a_bounded_share_of_the_events_in_equal_parts() {
    let spent = |count: u64, runs: u64| {
        let mut precedents = Precedents::default();
        for luck in 0..count {
            let plan = format!(
                r#"{{"luck": "{luck}", "calm_at": "1s", "calm_for": "1s", "faults": [], "workload": {{
                "clients": 1, "mix": {{}}, "keys": 1, "key_skew": 1, "value_bytes_min": 8,
                "value_bytes_max": 8, "rate": 0}}}}"#
            );
            precedents.add(Entry::precedent(Plan::from_json(&plan).unwrap()));
        }
        for _ in 0..50_000 {
            let id = precedents.next(runs, || 0).map(|(entry, _)| entry.id());
            precedents.charge(id, id.map_or(10_000, |id| 1_000 + id % 50_000));
        }
        let each = || precedents.all.values().map(|(_, events)| events);
        assert!(each().min().unwrap() * 11 >= each().max().unwrap() * 10);
        (precedents.own_events * 200 / precedents.search_events).div_ceil(2)
    };
    assert_eq!([spent(1, 0), spent(5, 0), spent(5, 99_000), spent(100, 99_000)], [2, 4, 10, 25]);
}
