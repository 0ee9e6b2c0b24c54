//! What a farm's recheck tells a state directory of failures that this may have no copies of.

use super::Passes;
use super::evidence::campaign_name;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Every recheck stores its names, and a finding may occur in every hunt.
const NAMES_MAX: usize = 256;

/// The failures of a finding from which a farm has chosen a recheck's sample.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OnFarm {
    /// How many each of the latest occurrences had, by its name.
    named: BTreeMap<String, u64>,
    /// How many the others had.
    earlier: u64,
    /// The whole names of the campaigns that had passed when it came.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub late_in: Vec<String>,
}

impl OnFarm {
    /// Those of these occurrences, the latest first.
    pub fn of<'a>(occurrences: impl Iterator<Item = (&'a str, u64)>) -> OnFarm {
        let mut failing = occurrences.filter(|&(_, failures)| failures > 0);
        let named = failing.by_ref().take(NAMES_MAX).map(|(name, it)| (name.into(), it)).collect();
        OnFarm { named, earlier: failing.map(|(_, failures)| failures).sum(), late_in: Vec::new() }
    }

    /// With the occurrences that came after their campaigns had passed.
    pub fn with_late<'a>(self, occurrences: impl Iterator<Item = &'a str>) -> OnFarm {
        let late_in = occurrences.take(NAMES_MAX).map(|it| campaign_name(it).into()).collect();
        OnFarm { late_in, ..self }
    }

    /// How many there are.
    pub fn failures(&self) -> u64 {
        self.named_failures().saturating_add(self.earlier)
    }

    /// How many of them it can tell from any others.
    pub fn named_failures(&self) -> u64 {
        self.named.values().copied().fold(0, u64::saturating_add)
    }

    /// Takes in what another recheck tells.
    pub fn merge(&mut self, other: OnFarm) {
        self.earlier = self.earlier.max(other.earlier);
        for (name, failures) in other.named {
            let known = self.named.entry(name).or_default();
            *known = failures.max(*known);
        }
    }

    /// Takes in only what another tells of the occurrences that it has, and of the `others`.
    pub fn update(&mut self, OnFarm { mut named, .. }: OnFarm, Passes(others): &Passes) {
        named.retain(|name, _| self.named.contains_key(name) || others.contains_key(name));
        self.merge(OnFarm { named, ..OnFarm::default() });
    }

    /// Those that are not known to be among these.
    pub fn beyond(mut self, known: &Passes) -> OnFarm {
        for (name, failures) in &mut self.named {
            *failures = known.lacking(name, *failures);
        }
        self
    }
}

#[test]
fn no_surplus_makes_up_for_failures_that_are_missing_or_have_no_name() {
    let names = Vec::from_iter((0..NAMES_MAX + 2).map(|it| it.to_string()));
    let on_farm = OnFarm::of(names.iter().map(|it| (&**it, 3)));
    let known = Passes(names[1..NAMES_MAX].iter().map(|it| (it.clone(), 9)).collect());
    assert_eq!(
        (on_farm.failures(), on_farm.beyond(&known).failures()),
        (3 * names.len() as u64, 9)
    );
}
