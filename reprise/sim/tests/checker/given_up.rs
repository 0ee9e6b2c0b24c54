//! A pipelined write that was given up takes effect in its place, or never.

use crate::bank::{Ask, Bank};
use reprise::linearizability::{DEFAULT_BUDGET, History, Verdict, check};

/// Key 0 is set to 1 with no known outcome, and `next` follows on that stream. Another client then
/// finds each of `found` in key 0. The verdict must not depend on the hint.
fn is_linearizable(keeps_place: bool, (next, reply): (Ask, Vec<i64>), found: &[i64]) -> bool {
    let verdicts = [None, Some(0), Some(15), Some(25), Some(99)].map(|hint| {
        let mut history = History::new(Bank);
        let write = history.call_on(0, Ask::Put(vec![0], 1));
        let next = history.call_on(0, next.clone());
        hint.into_iter().for_each(|hint| history.hint(write, hint));
        if keeps_place {
            history.give_up(write);
        }
        history.hint(next, 10);
        history.finish(next, reply.clone());
        for (&value, hint) in found.iter().zip([20, 30]) {
            let read = history.call_on(1, Ask::Get(vec![0]));
            history.hint(read, hint);
            history.finish(read, vec![value]);
        }
        matches!(check(&history, DEFAULT_BUDGET), Verdict::Linearizable)
    });
    assert!(verdicts.iter().all(|&it| it == verdicts[0]), "{verdicts:?}");
    verdicts[0]
}

#[test]
fn it_may_take_effect_in_its_place_or_never() {
    for found in [0, 1] {
        assert!(is_linearizable(true, (Ask::Get(vec![0]), vec![found]), &[found]));
        assert!(is_linearizable(true, (Ask::Get(vec![1]), vec![0]), &[found]));
        assert!(is_linearizable(true, (Ask::Get(vec![0, 1]), vec![found, 0]), &[found]));
    }
    assert!(is_linearizable(true, (Ask::Put(vec![0], 2), vec![]), &[2]));
}

#[test]
fn it_may_not_follow_the_next_operation_of_its_stream() {
    for (next, found) in [
        ((Ask::Put(vec![0], 2), vec![]), &[1][..]),
        ((Ask::Get(vec![0]), vec![0]), &[1]),
        ((Ask::Put(vec![1], 2), vec![]), &[0, 1]),
    ] {
        assert!(is_linearizable(false, next.clone(), found));
        assert!(!is_linearizable(true, next, found));
    }
}

#[test]
fn no_search_is_needed_to_prove_that_it_overwrote_the_next_write_of_its_stream() {
    let mut history = History::new(Bank);
    let [late, next] = [1, 2].map(|value| history.call_on(0, Ask::Put(vec![0], value)));
    history.give_up(late);
    history.finish(next, vec![]);
    let read = history.call(Ask::Get(vec![0]));
    history.finish(read, vec![1]);
    assert!(matches!(check(&history, 0), Verdict::Violated(_)));
}
