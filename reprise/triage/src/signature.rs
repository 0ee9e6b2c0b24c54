//! The cheap description that every failing seed gets on arrival.

use crate::Class;
use crate::incident::Incident;
use reprise_plan::{Catalog, Span};
use reprise_runner::Run;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;
use xxhash_rust::xxh3::xxh3_64;

/// A probe is a mark if it came so close to the failure that coincidence, in thousandths, is
/// less likely than this.
const MARK_COINCIDENCE: u64 = 250;
/// A fault is a mark if it had an effect this shortly before the failure.
const MARK_FAULTS_WITHIN: Span = Span::secs(10);
const MARKS_MAX: usize = 40;

/// A failure's class, and the probes and kinds of fault that came shortly before it. It is blind
/// to keys, node numbers, times and addresses.
///
/// Many signatures share one class, so a store should keep `class` once and `marks` for each seed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signature {
    /// What went wrong.
    pub class: Class,
    /// What came before.
    pub marks: Marks,
}

/// Sorted hashes of names. As text they take at most 160 hex digits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Marks(pub(crate) Vec<Mark>);

pub(crate) type Mark = u16;

pub(crate) fn mark(name: &str) -> Mark {
    xxh3_64(name.as_bytes()) as Mark
}

impl Signature {
    /// The signature of a run, or `None` for a pass.
    pub fn of(catalog: &Catalog, run: &Run) -> Option<Signature> {
        let incident = Incident::of(run)?;
        let at = incident.at();
        let mut probes: Vec<_> = incident
            .sightings()
            .map(|sighting| (sighting.coincidence(at), sighting.probe))
            .filter(|&(coincidence, _)| coincidence < MARK_COINCIDENCE)
            .collect();
        probes.sort_unstable();
        let probes = probes.into_iter().map(|(_, probe)| &catalog.probes[probe].name);
        let faults = incident.effects().iter().filter_map(|effect| {
            let (first, last) = effect.between?;
            (first <= at && at <= last + MARK_FAULTS_WITHIN).then_some(&effect.kind)
        });
        let marks: BTreeSet<_> =
            probes.chain(faults).take(MARKS_MAX).map(|name| mark(name)).collect();
        Some(Signature { class: incident.class(), marks: Marks(marks.into_iter().collect()) })
    }
}

impl Marks {
    /// Each of them, in order, for a store that minds its size.
    pub fn numbers(&self) -> &[u16] {
        &self.0
    }

    /// The reverse of [`Marks::numbers`], in any order.
    pub fn from_numbers(mut numbers: Vec<u16>) -> Marks {
        numbers.sort_unstable();
        numbers.dedup();
        Marks(numbers)
    }

    pub(crate) fn contains(&self, mark: Mark) -> bool {
        self.0.binary_search(&mark).is_ok()
    }
}

/// Text that is not [`Marks`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{0}` is not a signature's marks, which are groups of four hex digits")]
pub struct ParseMarksError(String);

impl fmt::Display for Marks {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|mark| write!(f, "{mark:04x}"))
    }
}

impl FromStr for Marks {
    type Err = ParseMarksError;

    fn from_str(text: &str) -> Result<Marks, ParseMarksError> {
        let parse = |start: usize| Mark::from_str_radix(text.get(start..start + 4)?, 16).ok();
        let marks: Option<BTreeSet<_>> = (0..text.len()).step_by(4).map(parse).collect();
        Ok(Marks(marks.ok_or_else(|| ParseMarksError(text.into()))?.into_iter().collect()))
    }
}

impl TryFrom<String> for Marks {
    type Error = ParseMarksError;

    fn try_from(text: String) -> Result<Marks, ParseMarksError> {
        text.parse()
    }
}

impl From<Marks> for String {
    fn from(marks: Marks) -> String {
        marks.to_string()
    }
}
