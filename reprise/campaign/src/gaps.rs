//! *Gaps*: what a hunt's runs left untested, because the fault budget withheld a fault or a check excused a
//! failure. No search finds a bug that lies in one, so a report names each.

use reprise_plan::{Catalog, Failure, Plan, Seed};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A build or a farm's worker may name any number of gaps, with any plans. Beyond so many of one kind,
/// further reasons are counted together.
const REASONS_MAX: usize = 40;
const OTHER_REASONS: &str = "any other";
const NAME_BYTES_MAX: usize = 256;
const PLAN_BYTES_MAX: usize = 12 << 10;

/// Each gap by its name, which is a kind's prefix and then a reason.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gaps(BTreeMap<String, Gap>);

/// The runs that had one gap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// How many there were, of seeds and short runs.
    pub runs: u64,
    /// The one with the fewest events, and how many that had.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cheapest: Option<(u64, GapExample)>,
}

/// A run that shows a gap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GapExample {
    /// A reference seed.
    Seed(Seed),
    /// A short run.
    Plan(Box<Plan>),
}

impl GapExample {
    /// Breaks ties, so that the example does not depend on the order of the runs.
    fn seed(&self) -> Seed {
        match self {
            GapExample::Seed(seed) => *seed,
            GapExample::Plan(plan) => plan.luck,
        }
    }

    fn is_small(&self) -> bool {
        serde_json::to_vec(self).is_ok_and(|json| json.len() <= PLAN_BYTES_MAX)
    }
}

impl Gaps {
    /// Begins the name of a failure that needs damage which the system does not claim to survive.
    pub const BEYOND_THE_CLAIM: &str = "beyond the claim: ";
    /// What each kind's names begin with.
    pub const KINDS: [&str; 3] = [Catalog::WITHHELD, Catalog::EXCUSED, Gaps::BEYOND_THE_CLAIM];

    /// Whether a run's statistic names a gap.
    pub fn is_gap(stat: &str) -> bool {
        Gaps::KINDS.iter().any(|kind| stat.starts_with(kind))
    }

    pub(crate) fn name_of(failure: &Failure) -> String {
        format!("{}{}: {}", Gaps::BEYOND_THE_CLAIM, failure.property, failure.symptom)
    }

    /// Whether there is none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Each of one kind, with its reason.
    pub fn of_kind(&self, kind: &str) -> impl Iterator<Item = (&str, &Gap)> {
        self.0.iter().filter_map(move |(name, gap)| Some((name.strip_prefix(kind)?, gap)))
    }

    /// Whether a run of so many events would be the cheapest with this gap.
    pub(crate) fn would_keep(&self, name: &str, events: u64) -> bool {
        let cheapest = self.key(name).and_then(|key| self.0.get(&key)?.cheapest.as_ref());
        cheapest.is_none_or(|(least, _)| events < *least)
    }

    /// Counts runs that had one gap.
    pub(crate) fn note(&mut self, name: &str, more: &Gap) {
        let Some(key) = self.key(name) else { return };
        let gap = self.0.entry(key).or_default();
        gap.runs = gap.runs.saturating_add(more.runs);
        let cost = |(events, example): &(u64, GapExample)| (*events, example.seed());
        if let Some(new) = &more.cheapest
            && gap.cheapest.as_ref().is_none_or(|old| cost(new) < cost(old))
            && new.1.is_small()
        {
            gap.cheapest = Some(new.clone());
        }
    }

    /// The name under which a gap is counted, if it is of any kind.
    fn key(&self, name: &str) -> Option<String> {
        let name = &name[..name.floor_char_boundary(NAME_BYTES_MAX)];
        let kind = Gaps::KINDS.into_iter().find(|kind| name.starts_with(kind))?;
        let has_room = self.0.contains_key(name) || self.of_kind(kind).count() < REASONS_MAX;
        Some(if has_room { name.into() } else { [kind, OTHER_REASONS].concat() })
    }

    pub(crate) fn add(&mut self, others: &Gaps) {
        others.0.iter().for_each(|(name, gap)| self.note(name, gap));
    }
}

#[test]
fn a_gap_keeps_its_cheapest_run_in_any_order_and_their_number_is_bounded() {
    let run =
        |events, seed| Gap { runs: 1, cheapest: Some((events, GapExample::Seed(Seed(seed)))) };
    let mut runs = [run(9, 1), run(5, 3), run(5, 2), Gap { runs: 1, cheapest: None }];
    for _ in 0..runs.len() {
        runs.rotate_left(1);
        let mut gaps = Gaps::default();
        (0..1_000).for_each(|number| gaps.note(&format!("withheld: {number}"), &run(1, 1)));
        runs.iter().for_each(|gap| gaps.note("excused: why", gap));
        let excused = Vec::from_iter(gaps.of_kind(Catalog::EXCUSED));
        assert_eq!(excused, [("why", &Gap { runs: 4, ..run(5, 2) })]);
        let withheld = Vec::from_iter(gaps.of_kind(Catalog::WITHHELD).map(|(_, gap)| gap.runs));
        assert_eq!((withheld.len(), withheld.iter().sum()), (REASONS_MAX + 1, 1_000u64));
    }
}
