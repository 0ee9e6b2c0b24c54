//! What one bug's failures cannot do without, and which samples do without it.
//!
//! A *law* is a mark that nearly every seed of a class has, and that also survives shrinking. A
//! seed that breaks one may only have been odd. If its shrunk plan breaks it too, it is taken for
//! another bug with the same symptom.

use super::flood::Flood;
use crate::Sample;
use crate::signature::{Mark, Marks, Sort};
use reprise_plan::Seed;
use std::collections::BTreeSet;

/// The share of a class that must have a mark.
const UNIVERSAL: f64 = 0.99;
/// Any long run hits most probes. So having hit one is a law only if in this share it was near.
const TIED: f64 = 0.9;

pub(super) type Laws = BTreeSet<Mark>;

/// The laws of a class, given its samples.
pub(super) fn of(flood: &Flood, samples: &[&(Seed, Sample)]) -> Laws {
    let survives = |&mark: &Mark| {
        let showing = || samples.iter().filter(|(seed, _)| flood.shows(*seed, mark));
        let keeping = showing().filter(|(_, sample)| rests_on(sample, mark)).count();
        keeping >= 2 && 4 * keeping >= 3 * showing().count()
    };
    let mut laws: Laws = flood.marks_of_at_least(UNIVERSAL).filter(survives).collect();
    let probes = samples.iter().flat_map(|(_, sample)| &sample.cause.probes);
    let probes: Laws = probes.map(|name| Mark::new(Sort::Ever, name)).collect();
    let is_probe = |law: &Mark| law.sort() == Sort::Instant || probes.contains(&law.when_shrunk());
    let is_tied = |law: &Mark| flood.share(law.with(Sort::Near)) >= TIED;
    laws.retain(|law| law.sort() != Sort::Ever || !is_probe(law) || is_tied(law));
    // Many kinds of fault lead to one place in the code, so they count only if no probe does.
    if laws.iter().any(is_probe) {
        laws.retain(|law| is_probe(law) || law.sort() == Sort::Word);
    }
    laws
}

/// Any run hits many probes, so those count only if the failure was shown to need them.
fn rests_on(sample: &Sample, mark: Mark) -> bool {
    match mark.sort() {
        Sort::Near | Sort::Ever => {
            sample.cause.needs().any(|name| Mark::new(Sort::Ever, name) == mark.when_shrunk())
        }
        Sort::Instant | Sort::Word => sample.marks.contains(mark),
    }
}

/// The laws that a shrunk run with these marks breaks.
pub(super) fn broken_by(shrunk: &Marks, laws: &Laws) -> Laws {
    // A sample that was cut short has no marks, and proves nothing.
    let breaks = |law: &&Mark| !shrunk.0.is_empty() && !shrunk.contains(law.when_shrunk());
    laws.iter().filter(breaks).copied().collect()
}

/// Whether a shrunk run of another class met any probe or fault that these laws demand. If not, a
/// flood that its variations wake is another bug.
pub(super) fn are_approached(laws: &Laws, shrunk: &Marks) -> bool {
    let mut road =
        laws.iter().filter(|law| matches!(law.sort(), Sort::Near | Sort::Ever)).peekable();
    road.peek().is_none()
        || shrunk.0.is_empty()
        || road.any(|law| shrunk.contains(law.when_shrunk()))
}
