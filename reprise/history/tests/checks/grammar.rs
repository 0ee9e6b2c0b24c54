use crate::try_report;
use fastrand::Rng;
use reprise_history::{Faults, History, Promises, Span};

const ALL: &str = "
transactions = 'strict_serializable'
transaction_reads = ['read_your_writes', 'convergence']
ledger = { accounts = 2, opening_balance = 1 }
registers = ['fresh']
sets = ['fresh']
queues = ['at_least_once', 'ordered']
logs = ['at_least_once', 'ordered']
converge_within = '0s'";

#[test]
fn a_malformed_line_or_promise_is_refused_with_its_remedy() {
    for (promises, lines, remedy) in [
        ("", "1", "an ID and a verb"),
        ("", "1 incr k", "own_verbs"),
        ("", "1 txn read k", "transactions = "),
        ("", "1 read k; 1 ok a; 1 ok a", "no call with that ID is open"),
        ("", "1 read k; restart; 1 ok a", "no call with that ID is open"),
        (ALL, "1 txn append k", "`append KEY VALUE`"),
        (ALL, "1 txn read k; 1 ok [1, 2]", "with no spaces"),
        (ALL, "1 txn append k 1,2", "without them"),
        (ALL, "1 txn append k 1; 1 txn append k 1", "use a new value"),
        (ALL, "1 txn append k 1 write k 2", "use each name in one way"),
        (ALL, "1 write k 1; 1 txn read k", "use each name in one way"),
        (ALL, "1 write k nil", "write a new value"),
        (ALL, "1 transfer t a b 1.5", "a whole amount"),
        (ALL, "1 transfer t a b 1; 1 transfer t a b 2", "only to retry"),
        (ALL, "1 balances a b c", "raise `ledger.accounts`"),
        (ALL, "1 balances a; 1 ok nil", "one whole number"),
        (ALL, "1 dequeue q; 1 ok a b", "dequeue QUEUE COUNT"),
        (ALL, "1 dequeue q; 1 ok nil", "no word if there are none"),
        ("queues = ['at_least_once']", "", "converge_within = "),
        ("converge_within = '1s'", "", "no effect"),
        ("own_verbs = ['read']", "", "rename it"),
    ] {
        let error = try_report(promises, lines).unwrap_err().to_string();
        assert!(error.contains(remedy), "{lines}: {error}");
    }
}

#[test]
fn a_value_may_come_again_after_a_failure_or_in_a_linearizable_register() {
    try_report("", "1 write k a; 1 ok; 1 write k a; 1 ok; 1 write k nil").unwrap();
    let retried = "1 txn append k 1; 1 fail; 1 txn append k 1; 1 ok; 1 txn read k; 1 ok 1";
    assert!(try_report(ALL, retried).unwrap().anomalies.is_empty());
}

#[test]
fn no_soup_of_words_makes_a_check_panic() {
    let verbs =
        "read write swap txn transfer balances add members enqueue dequeue publish watch poll";
    let verbs = Vec::from_iter(verbs.split(' '));
    let words = [
        "a",
        "a",
        "b",
        "1",
        "2",
        "nil",
        "1,2",
        ",",
        "1,",
        "[é]",
        "read a",
        "append a 1",
        "append a 2",
    ];
    let (promises, mut anomalies) = (toml::from_str::<Promises>(ALL).unwrap(), 0);
    for mut rng in (0..2000).map(Rng::with_seed) {
        let (mut history, first) = (History::new(promises.clone()).unwrap(), rng.usize(..11));
        for _ in 0..200 {
            let verb = if rng.bool() {
                verbs[first + rng.usize(..3)]
            } else {
                ["ok", "ok", "fail"][rng.usize(..3)]
            };
            let rest =
                Vec::from_iter((0..rng.u8(..5)).map(|_| rng.choice(words).unwrap())).join(" ");
            let _ = history.record(
                "c",
                Span::secs(rng.u64(..9)),
                &format!("{} {verb} {rest}", rng.u8(..2)),
            );
        }
        crate::all_anomalies(&history, &Faults::default());
        anomalies += history.check(&Faults::default()).anomalies.len();
    }
    assert!(anomalies > 500, "{anomalies}");
}

#[test]
fn only_its_own_process_gives_up_on_a_call() {
    let mut history = History::new(Promises::default()).unwrap();
    for (process, is_open) in [(1, true), (2, true), (1, false)] {
        history.record_of_process("c", process, Span::ZERO, "1 read k").unwrap();
        assert_eq!(history.calls()[0].is_open, is_open);
    }
}
