//! Cuts a failure to what a farm keeps, so that none is lost for its size. A replay shows all of it.

use crate::api::{DEPTH_MAX, FAILURE_BYTES_MAX, FEATURES_MAX, PLAN_BYTES_MAX, Piece, is_shallow};
use reprise_driver::triage::{FailureFeatures, FailureType, Wording};
use reprise_plan::Failure;
use serde::Serialize;

/// A panic's message may hold a whole data structure.
const EVIDENCE_LINES_MAX: usize = 100;
const LINE_BYTES_MAX: usize = 1000;
/// A symptom that is cut is no longer the one that a local hunt has, so this is generous.
const SYMPTOM_BYTES_MAX: usize = 32 << 10;
/// Bugs are told apart by the words of a summary, and of the first line of evidence.
const WORDING_BYTES_MAX: usize = 16 << 10;
const EVENTS_MAX: usize = 1000;

pub fn abridge(failure: &mut Failure) {
    let FailureType { property, symptom, .. } = abridged(FailureType::of(failure));
    (failure.property, failure.symptom) = (property, symptom);
    failure.evidence.truncate(EVIDENCE_LINES_MAX);
    failure.nodes.truncate(EVENTS_MAX);
    failure.events.truncate(EVENTS_MAX);
    let label = failure.handler.iter_mut().map(|handler| &mut handler.label);
    let mut evidence = failure.evidence.iter_mut();
    Wording::abridge(&mut failure.summary, LINE_BYTES_MAX, WORDING_BYTES_MAX);
    if let Some(first) = evidence.next() {
        first.truncate(first.floor_char_boundary(WORDING_BYTES_MAX));
    }
    for line in evidence.chain(label) {
        line.truncate(line.floor_char_boundary(LINE_BYTES_MAX));
    }
    // JSON takes six bytes for a control character. An example has a little besides its failure.
    while json_bytes(failure) > FAILURE_BYTES_MAX - 1000 && failure.evidence.pop().is_some() {}
}

/// Abridges the failures of a piece's seeds and short runs.
pub fn abridge_results(piece: &mut Piece) {
    let batch = &mut piece.batch;
    for (_, signature) in &mut batch.failures {
        signature.failure_type = abridged(signature.failure_type.clone());
        let features = signature.features.numbers().into_iter().take(FEATURES_MAX);
        signature.features = FailureFeatures::from_numbers(features.collect());
    }
    for (_, mut example) in std::mem::take(&mut batch.examples) {
        abridge(&mut example.failure);
        batch.examples.insert(FailureType::of(&example.failure), example);
    }
    piece.plans.retain(|_, plan| json_bytes(plan) <= PLAN_BYTES_MAX && is_shallow(plan, DEPTH_MAX));
}

/// What is cut off is replaced by its hash, so that different failure types stay apart.
fn abridged(mut failure_type: FailureType) -> FailureType {
    let FailureType { property, symptom, .. } = &mut failure_type;
    for (text, bytes_max) in [(property, LINE_BYTES_MAX), (symptom, SYMPTOM_BYTES_MAX)] {
        if text.len() > bytes_max {
            let hash = blake3::hash(text.as_bytes()).to_hex();
            text.truncate(text.floor_char_boundary(LINE_BYTES_MAX / 2));
            *text += &format!("... (cut short; {})", &hash[..16]);
        }
    }
    failure_type
}

fn json_bytes(value: &impl Serialize) -> usize {
    serde_json::to_vec(value).expect("it is plain data").len()
}

#[test]
fn a_failure_of_any_size_is_cut_to_the_bounds_and_stays_apart_from_others() {
    use reprise_plan::Seed;
    let mut piece = Piece::new(crate::api::LeaseId(1));
    let symptoms = ["\u{1}".repeat(SYMPTOM_BYTES_MAX), "x".repeat(1 << 20), "x".repeat(2 << 20)];
    for (seed, symptom) in (0..).map(Seed).zip(&symptoms) {
        crate::fixtures::fake::check(&mut piece.batch, seed, Default::default(), Some(symptom));
    }
    for example in piece.batch.examples.values_mut() {
        example.failure.evidence = vec!["\u{1}".repeat(5000); 500];
    }
    piece.batch.failures[0].1.features = FailureFeatures::from_numbers((0..9000).collect());
    assert!(piece.check().is_err());
    abridge_results(&mut piece);
    assert_eq!(piece.check(), Ok(()));
    assert_eq!((piece.batch.failures.len(), piece.batch.examples.len()), (3, 3));
    assert_eq!(piece.batch.failures[0].1.failure_type.symptom, symptoms[0]);
}

#[test]
fn a_summary_that_is_cut_keeps_the_words_that_tell_two_bugs_apart() {
    use reprise_driver::triage::Difference;
    let [whole, other] = ["lack a deposit", "count one transfer twice"].map(|reason| {
        let summary = format!("The balances {:?} {reason}.", Vec::from_iter(0..50_000));
        Failure::from(reprise_plan::Violation::new("safety", "wrong total", summary))
    });
    let mut cut = whole.clone();
    abridge(&mut cut);
    assert!(cut.summary.len() < 2 * LINE_BYTES_MAX);
    assert_eq!(Difference::between(&cut, &whole), None);
    assert_eq!(Difference::between(&cut, &other), Some(Difference::Wording));
}
