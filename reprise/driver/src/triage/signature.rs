//! A signature is the short description that is stored for every failing seed.

use crate::runner::Run;
use crate::triage::FailureType;
use crate::triage::failed_run::{FailedRun, ProbeHit};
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

/// A failure's failure type, how it was worded, and the probes and kinds of fault that came before
/// it. It is blind to keys, node numbers, times and addresses.
///
/// The failure type decides its finding. The features only rank it for [the
/// sample](crate::triage::varied_sample).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signature {
    /// What went wrong.
    #[serde(alias = "class")]
    pub failure_type: FailureType,
    /// Its circumstances.
    #[serde(alias = "marks")]
    pub features: FailureFeatures,
}

/// Sorted hashes of names. As text they take at most 800 hex digits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct FailureFeatures(pub(crate) Vec<FailureFeature>);

/// One thing that is true of a failing run: a [`FeatureKind`] in two bits, and then the hash of a
/// name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct FailureFeature(pub u16);

/// What a feature says of its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FeatureKind {
    /// The probe or kind of fault came shortly before the failure.
    Near,
    /// It came at some time.
    Ever,
    /// The probe was hit at the very instant of the failure.
    Instant,
    /// The failure's summary or evidence has this word.
    Word,
}

impl FailureFeature {
    const NAME_BITS: u16 = 14;

    pub fn new(kind: FeatureKind, name: &str) -> FailureFeature {
        FailureFeature(xxh3_64(name.as_bytes()) as u16).with(kind)
    }

    pub fn kind(self) -> FeatureKind {
        [FeatureKind::Near, FeatureKind::Ever, FeatureKind::Instant, FeatureKind::Word]
            [usize::from(self.0 >> FailureFeature::NAME_BITS)]
    }

    pub fn with(self, kind: FeatureKind) -> FailureFeature {
        FailureFeature(
            (kind as u16) << FailureFeature::NAME_BITS
                | self.0 & ((1 << FailureFeature::NAME_BITS) - 1),
        )
    }
}

impl Signature {
    /// The signature of a run, or `None` for a pass.
    pub fn of(catalog: &Catalog, run: &Run) -> Option<Signature> {
        let failed_run = FailedRun::of(run)?;
        Some(Signature {
            failure_type: failed_run.failure_type(),
            features: FailureFeatures::of(catalog, failed_run),
        })
    }
}

impl FailureFeatures {
    /// Each of them, in order, for a store that minds its size.
    pub fn numbers(&self) -> Vec<u16> {
        self.0.iter().map(|feature| feature.0).collect()
    }

    /// The reverse of [`FailureFeatures::numbers`], in any order.
    pub fn from_numbers(mut numbers: Vec<u16>) -> FailureFeatures {
        numbers.sort_unstable();
        numbers.dedup();
        FailureFeatures(numbers.into_iter().map(FailureFeature).collect())
    }

    pub(crate) fn of(catalog: &Catalog, failed_run: FailedRun<'_>) -> FailureFeatures {
        let at = failed_run.at();
        // Where there are too many, the most telling are kept.
        let mut probe_hits: Vec<_> = failed_run.probe_hits().collect();
        probe_hits.sort_by_key(|hit| (hit.coincidence(at), hit.hits));
        let name = |hit: &ProbeHit| catalog.probes[hit.probe].name.as_str();
        let faults_within = |within: Span| {
            let kinds = failed_run.effects().iter().filter_map(|effect| {
                let (first, last) = effect.between?;
                (first <= at && at <= last + within).then_some(effect.kind.as_str())
            });
            kinds.collect::<BTreeSet<_>>()
        };
        let near = probe_hits.iter().filter(|it| it.coincidence(at) < NEAR_COINCIDENCE).map(name);
        let instant = probe_hits.iter().filter(|it| it.last == at).map(name);
        let nodes = format!("{} nodes", failed_run.failure.nodes.len());

        let mut features = BTreeSet::new();
        let mut add = |kind: FeatureKind, most: usize, names: &mut dyn Iterator<Item = &str>| {
            let full = features.len() + most;
            while let Some(name) = names.next().filter(|_| features.len() < full) {
                features.insert(FailureFeature::new(kind, name));
            }
        };
        add(FeatureKind::Near, 40, &mut near.chain(faults_within(NEAR_FAULTS_WITHIN)));
        add(FeatureKind::Ever, 120, &mut probe_hits.iter().map(name).chain(faults_within(at)));
        add(FeatureKind::Instant, 8, &mut instant.into_iter());
        let words = words(failed_run.failure, EVIDENCE_LINES);
        add(FeatureKind::Word, 32, &mut [&*nodes].into_iter().chain(words));
        FailureFeatures(features.into_iter().collect())
    }

    pub(crate) fn contains(&self, feature: FailureFeature) -> bool {
        self.0.binary_search(&feature).is_ok()
    }
}

/// Text that is not [`FailureFeatures`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{0}` is not a failure's features, which are groups of four hex digits")]
pub struct ParseFeaturesError(String);

impl fmt::Display for FailureFeatures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|FailureFeature(bits)| write!(f, "{bits:04x}"))
    }
}

impl FromStr for FailureFeatures {
    type Err = ParseFeaturesError;

    fn from_str(text: &str) -> Result<FailureFeatures, ParseFeaturesError> {
        let parse = |start: usize| u16::from_str_radix(text.get(start..start + 4)?, 16).ok();
        let numbers: Option<_> = (0..text.len()).step_by(4).map(parse).collect();
        numbers.map(FailureFeatures::from_numbers).ok_or_else(|| ParseFeaturesError(text.into()))
    }
}

reprise_plan::serde_as_text!(FailureFeatures);
