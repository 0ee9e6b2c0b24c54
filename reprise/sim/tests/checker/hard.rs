//! Histories with more writes of unknown outcome than the first search can order.

use crate::bank::{Ask, Bank};
use reprise::linearizability::{History, OpId, Verdict, check};

fn answer(history: &mut History<Bank>, ask: Ask, output: &[i64]) -> OpId {
    let id = history.call(ask);
    history.finish(id, output.into());
    id
}

#[test]
fn a_wrong_counter_is_proved_though_a_read_ties_it_to_others() {
    let mut history = History::new(Bank);
    for key in 0..6 {
        (1..=5).for_each(|bit| _ = history.call(Ask::Add(key, 1 << bit)));
    }
    let read = answer(&mut history, Ask::Get((0..6).collect()), &[2, 4, 6, 7, 8, 10]);
    let Verdict::Violated(found) = check(&history, 100_000) else { panic!("it was not proved") };
    assert_eq!(found.culprit, read);
}

#[test]
fn an_order_is_found_among_many_writes_that_nobody_saw() {
    let mut history = History::new(Bank);
    for key in 0..4 {
        (1..=30).for_each(|value| _ = history.call(Ask::Put(vec![key], value)));
    }
    for value in [2, 1] {
        answer(&mut history, Ask::Get((0..4).collect()), &[value; 4]);
    }
    assert_eq!(check(&history, 400_000), Verdict::Linearizable);

    // Only a write that nobody saw explains this.
    answer(&mut history, Ask::Swap { key: 0, old: 1, new: 99 }, &[0]);
    assert!(!matches!(check(&history, 400_000), Verdict::Violated(_)));
}

#[test]
#[should_panic(expected = "it was not proved")]
fn known_issue_a_wrong_counter_is_proved_among_sixty_increments_of_unknown_outcome() {
    let mut history = History::new(Bank);
    (1..=60).for_each(|amount| _ = history.call(Ask::Add(0, 2 * amount)));
    answer(&mut history, Ask::Get(vec![0]), &[1_001]);
    let verdict = check(&history, reprise::linearizability::DEFAULT_BUDGET);
    assert!(matches!(verdict, Verdict::Violated(_)), "it was not proved");
}
