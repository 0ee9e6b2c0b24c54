//! Each symptom, with the operations that are offered as its evidence.

use crate::bank::{Ask, Bank};
use reprise::linearizability::{
    DEFAULT_BUDGET, History, OpId, Symptom, Verdict, all_contradictions, check,
    contradictions_behind,
};

/// An operation that is hinted to take effect in its turn.
fn call(history: &mut History<Bank>, ask: Ask) -> OpId {
    let id = history.call(ask);
    history.hint(id, id.0.into());
    id
}

fn done(history: &mut History<Bank>, ask: Ask, told: &[i64]) -> OpId {
    let id = call(history, ask);
    history.finish(id, told.to_vec());
    id
}

#[track_caller]
fn assert_violated(history: &History<Bank>, symptom: Symptom, operations: &[OpId]) {
    let verdict = check(history, DEFAULT_BUDGET);
    let Verdict::Violated(found) = verdict else { panic!("{verdict:?}") };
    assert_eq!((found.symptom, &found.operations[..]), (symptom, operations));
}

#[test]
fn a_read_of_a_replaced_value_is_stale_even_if_a_hint_puts_it_first() {
    let history = &mut History::new(Bank);
    done(history, Ask::Put(vec![0], 7), &[]);
    let old = done(history, Ask::Put(vec![0], 1), &[]);
    let new = done(history, Ask::Put(vec![0], 2), &[]);
    done(history, Ask::Put(vec![1], 3), &[]);
    let read = done(history, Ask::Get(vec![0]), &[1]);
    history.hint(new, 100);
    assert_violated(history, Symptom::StaleRead, &[old, new, read]);
}

#[test]
fn an_unknown_write_may_take_effect_much_later_but_not_be_undone() {
    let history = &mut History::new(Bank);
    let unknown = history.call(Ask::Put(vec![0], 1));
    done(history, Ask::Get(vec![0]), &[0]);
    let seen = done(history, Ask::Get(vec![0]), &[1]);
    assert_eq!(check(history, DEFAULT_BUDGET), Verdict::Linearizable);
    let unseen = done(history, Ask::Get(vec![0]), &[0]);
    assert!(history.precedes(seen, unseen) && !history.precedes(unknown, unseen));
    assert_violated(history, Symptom::StaleRead, &[seen, unseen]);
}

#[test]
fn two_increments_with_one_answer_lost_a_write() {
    let history = &mut History::new(Bank);
    let first = done(history, Ask::Add(0, 5), &[5]);
    let rivals = [(); 2].map(|()| call(history, Ask::Add(0, 1)));
    rivals.into_iter().for_each(|id| history.finish(id, vec![6]));
    assert_violated(history, Symptom::LostWrite, &[first, rivals[0], rivals[1]]);
}

#[test]
fn a_counter_that_jumps_had_a_write_applied_twice() {
    let history = &mut History::new(Bank);
    let before = done(history, Ask::Add(0, 100), &[100]);
    let twice = done(history, Ask::Add(0, 3), &[103]);
    let read = done(history, Ask::Get(vec![0]), &[106]);
    assert_violated(history, Symptom::AppliedTwice, &[before, twice, read]);
}

#[test]
fn a_refused_write_must_not_be_seen() {
    let history = &mut History::new(Bank);
    let refused = call(history, Ask::Put(vec![0], 1));
    history.refuse(refused);
    let read = done(history, Ask::Get(vec![0]), &[1]);
    assert_violated(history, Symptom::RefusedWriteApplied, &[refused, read]);
}

#[test]
fn a_write_must_not_be_seen_before_it_is_made() {
    let history = &mut History::new(Bank);
    let read = done(history, Ask::Get(vec![0]), &[1]);
    let write = done(history, Ask::Put(vec![0], 1), &[]);
    assert_violated(history, Symptom::DirtyRead, &[read, write]);
}

#[test]
fn half_of_a_multi_key_write_must_not_be_seen() {
    let history = &mut History::new(Bank);
    let write = call(history, Ask::Put(vec![0, 1], 1));
    let read = done(history, Ask::Get(vec![0, 1]), &[1, 0]);
    history.finish(write, vec![]);
    assert_violated(history, Symptom::ImpossibleOutput, &[write, read]);
}

#[test]
fn a_pipelined_read_must_see_the_write_before_it() {
    let history = &mut History::new(Bank);
    let write = history.call_on(0, Ask::Put(vec![0], 1));
    let read = history.call_on(0, Ask::Get(vec![0]));
    history.finish(write, vec![]);
    history.finish(read, vec![0]);
    assert_violated(history, Symptom::OutOfOrder, &[write, read]);
}

#[test]
fn a_late_mistake_is_proved_without_ruling_out_every_order_of_an_earlier_burst() {
    let history = &mut History::new(Bank);
    let transfer = |amount| Ask::Move { from: 0, to: 1, amount };
    done(history, Ask::Put(vec![0], 10_000), &[]);
    let burst: Vec<OpId> = (1..=100).map(|amount| call(history, transfer(amount))).collect();
    burst.into_iter().for_each(|id| history.finish(id, vec![1]));
    done(history, Ask::Get(vec![0, 1]), &[4_950, 5_050]);
    let twice = done(history, transfer(50), &[1]);
    let audit = done(history, Ask::Get(vec![0, 1]), &[4_850, 5_150]);
    assert_violated(history, Symptom::AppliedTwice, &[OpId(100), twice, audit]);
}

#[test]
fn a_flood_of_one_contradiction_hides_no_other_and_its_consequences_are_not_listed() {
    let history = &mut History::new(Bank);
    for value in 1..100 {
        done(history, Ask::Put(vec![0], value), &[]);
        done(history, Ask::Get(vec![0]), &[value - 1]);
    }
    done(history, Ask::Add(1, 100), &[100]);
    done(history, Ask::Add(1, 3), &[103]);
    (0..20).for_each(|_| _ = done(history, Ask::Get(vec![1]), &[100]));
    (107..200).for_each(|sum| _ = done(history, Ask::Add(1, 1), &[sum]));
    let Verdict::Violated(first) = check(history, DEFAULT_BUDGET) else { panic!("it passed") };
    let behind = all_contradictions(history, DEFAULT_BUDGET).into_iter().map(|it| it.symptom);
    let others = Vec::from_iter(behind.filter(|it| *it != Symptom::StaleRead));
    assert_eq!((first.symptom, &others[..]), (Symptom::StaleRead, &[Symptom::AppliedTwice][..]));
}

/// The later symptoms of a history in which a read misses a write to key 0, and a write then misses one to `key`.
fn behind_a_stale_read(key: u32) -> Vec<Symptom> {
    let history = &mut History::new(Bank);
    for key in [0, 1] {
        done(history, Ask::Add(key, 100), &[100]);
        done(history, Ask::Add(key, 3), &[103]);
    }
    done(history, Ask::Get(vec![0]), &[100]);
    done(history, Ask::Add(key, 1), &[101]);
    let Verdict::Violated(first) = check(history, DEFAULT_BUDGET) else { panic!("it passed") };
    assert_eq!(first.symptom, Symptom::StaleRead);
    assert!(
        all_contradictions(history, DEFAULT_BUDGET)
            .iter()
            .any(|it| it.symptom == Symptom::LostWrite)
    );
    let found = contradictions_behind(history, &first, |it| it.symptom.misses_a_write());
    found.into_iter().map(|it| it.symptom).collect()
}

#[test]
fn a_missed_write_does_not_return_under_another_symptom() {
    assert_eq!(behind_a_stale_read(0), []);
}
