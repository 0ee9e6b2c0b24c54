//! The cheap description that every failing seed gets on arrival.

use crate::runner::Run;
use crate::triage::Class;
use crate::triage::incident::{Incident, Sighting};
use crate::triage::wording::words;
use reprise_plan::{Catalog, Span};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;
use xxhash_rust::xxh3::xxh3_64;

/// A probe is near if it came so close to the failure that coincidence, in thousandths, is less
/// likely than this.
const NEAR_COINCIDENCE: u64 = 250;
/// A fault is near if it had an effect this shortly before the failure.
const NEAR_FAULTS_WITHIN: Span = Span::secs(10);
const EVIDENCE_LINES: usize = 8;

/// A failure's class, how it was worded, and the probes and kinds of fault that came before it. It
/// is blind to keys, node numbers, times and addresses.
///
/// The class decides its finding. The marks only rank it for [the sample](crate::triage::varied_sample).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signature {
    /// What went wrong.
    pub class: Class,
    /// Its circumstances.
    pub marks: Marks,
}

/// Sorted hashes of names. As text they take at most 800 hex digits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Marks(pub(crate) Vec<Mark>);

/// One thing that is true of a failing run: a [`Sort`] in two bits, and then the hash of a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Mark(pub u16);

/// What a mark says of its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sort {
    /// The probe or kind of fault came shortly before the failure.
    Near,
    /// It came at some time.
    Ever,
    /// The probe was hit at the very instant of the failure.
    Instant,
    /// The failure's summary or evidence has this word.
    Word,
}

impl Mark {
    const NAME_BITS: u16 = 14;

    pub fn new(sort: Sort, name: &str) -> Mark {
        Mark(xxh3_64(name.as_bytes()) as u16).with(sort)
    }

    pub fn sort(self) -> Sort {
        [Sort::Near, Sort::Ever, Sort::Instant, Sort::Word][usize::from(self.0 >> Mark::NAME_BITS)]
    }

    pub fn with(self, sort: Sort) -> Mark {
        Mark((sort as u16) << Mark::NAME_BITS | self.0 & ((1 << Mark::NAME_BITS) - 1))
    }
}

impl Signature {
    /// The signature of a run, or `None` for a pass.
    pub fn of(catalog: &Catalog, run: &Run) -> Option<Signature> {
        let incident = Incident::of(run)?;
        Some(Signature { class: incident.class(), marks: Marks::of(catalog, incident) })
    }
}

impl Marks {
    /// Each of them, in order, for a store that minds its size.
    pub fn numbers(&self) -> Vec<u16> {
        self.0.iter().map(|mark| mark.0).collect()
    }

    /// The reverse of [`Marks::numbers`], in any order.
    pub fn from_numbers(mut numbers: Vec<u16>) -> Marks {
        numbers.sort_unstable();
        numbers.dedup();
        Marks(numbers.into_iter().map(Mark).collect())
    }

    pub(crate) fn of(catalog: &Catalog, incident: Incident<'_>) -> Marks {
        let at = incident.at();
        // Where there are too many, the most telling are kept.
        let mut sightings: Vec<_> = incident.sightings().collect();
        sightings.sort_by_key(|sighting| (sighting.coincidence(at), sighting.hits));
        let name = |sighting: &Sighting| catalog.probes[sighting.probe].name.as_str();
        let faults_within = |within: Span| {
            let kinds = incident.effects().iter().filter_map(|effect| {
                let (first, last) = effect.between?;
                (first <= at && at <= last + within).then_some(effect.kind.as_str())
            });
            kinds.collect::<BTreeSet<_>>()
        };
        let near = sightings.iter().filter(|it| it.coincidence(at) < NEAR_COINCIDENCE).map(name);
        let instant = sightings.iter().filter(|it| it.last == at).map(name);
        let nodes = format!("{} nodes", incident.failure.nodes.len());

        let mut marks = BTreeSet::new();
        let mut add = |sort: Sort, most: usize, names: &mut dyn Iterator<Item = &str>| {
            let full = marks.len() + most;
            while let Some(name) = names.next().filter(|_| marks.len() < full) {
                marks.insert(Mark::new(sort, name));
            }
        };
        add(Sort::Near, 40, &mut near.chain(faults_within(NEAR_FAULTS_WITHIN)));
        add(Sort::Ever, 120, &mut sightings.iter().map(name).chain(faults_within(at)));
        add(Sort::Instant, 8, &mut instant.into_iter());
        let words = words(incident.failure, EVIDENCE_LINES);
        add(Sort::Word, 32, &mut [&*nodes].into_iter().chain(words));
        Marks(marks.into_iter().collect())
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
        self.0.iter().try_for_each(|Mark(bits)| write!(f, "{bits:04x}"))
    }
}

impl FromStr for Marks {
    type Err = ParseMarksError;

    fn from_str(text: &str) -> Result<Marks, ParseMarksError> {
        let parse = |start: usize| u16::from_str_radix(text.get(start..start + 4)?, 16).ok();
        let numbers: Option<_> = (0..text.len()).step_by(4).map(parse).collect();
        numbers.map(Marks::from_numbers).ok_or_else(|| ParseMarksError(text.into()))
    }
}

reprise_plan::serde_as_text!(Marks);
