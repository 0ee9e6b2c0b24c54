use crate::expect;
use crate::random::{Op, missed_percent, ops, orders};
use fastrand::Rng;
use itertools::Itertools;

/// Each set of guarantees that is compared with brute force, as the rest of a promise.
pub const GUARANTEES: [&str; 5] = [
    "['read_your_writes']",
    "['monotonic_reads']",
    "['fresh']",
    "['convergence']\nconverge_within = '2500ms'",
    "['read_your_writes', 'monotonic_reads', 'convergence']\nconverge_within = '2500ms'",
];

/// A write of its own number, or a read with its result.
pub type Access<Seen> = Op<Option<Seen>>;

/// Whether the later call must take the earlier one into account.
pub fn binds<Seen>(promise: &str, earlier: &Access<Seen>, later: &Access<Seen>) -> bool {
    let is_own = earlier.session == later.session;
    earlier.precedes(later)
        && (promise.contains("fresh")
            || promise.contains("convergence") && earlier.end + 2 < later.start
            || promise.contains("your") && is_own && earlier.what.is_none()
            || promise.contains("monotonic")
                && is_own
                && earlier.what.is_some()
                && later.what.is_some())
}

#[test]
fn each_guarantee_forbids_its_own_anomaly_and_no_other() {
    let start = "1 write k a; 1 ok; 1 read k; 1 ok a; 1 read k; 1 ok a; 1 write k b; 1 ok";
    let cases = [
        ("own write missed", "1 read k; 1 ok a"),
        ("read went back", "2 read k; 2 ok a; 2 read k; 2 ok b; 2 read k; 2 ok a"),
        ("no convergence", "@105; 3 read k; 3 ok a"),
    ];
    for (place, (name, lines)) in cases.into_iter().enumerate() {
        let lines = format!("{start}; {lines}; @110; 4 read k; 4 ok b");
        for (other, guarantee) in [0, 1, 3].into_iter().enumerate() {
            let expected = if other == place { name } else { "pass" };
            expect(&format!("registers = {}", GUARANTEES[guarantee]), &[(expected, &lines)]);
        }
        expect("registers = ['fresh']", &[("stale read", &lines)]);
    }
    let early = format!("{start}; @102; 2 read k; 2 ok a");
    expect(&format!("registers = {}", GUARANTEES[3]), &[("unchecked", &early)]);
    expect(
        "registers = ['read_your_writes']",
        &[
            ("pass", &format!("{start}; restart; 1 read k; 1 ok a")),
            ("unchecked", "1 write k a; 1 ok; 2 read k; 2 ok nil"),
            ("impossible read", "1 swap k a b; 1 ok nil; 1 read k; 1 ok b"),
            ("own write missed", "1 swap k nil b; 1 ok nil; 1 read k; 1 ok nil"),
        ],
    );
}

#[test]
fn registers_agree_with_brute_force() {
    let generate = |rng: &mut Rng| {
        let mut written = vec![None];
        ops(rng, 9, |rng, number| {
            let is_write = written.len() < 5 && rng.u8(..5) < 2;
            written.extend(is_write.then_some(Some(number)));
            let back = rng.usize(..6).saturating_sub(3).min(written.len() - 1);
            (!is_write).then(|| written[written.len() - 1 - back])
        })
    };
    let print = |number, op: &Access<Option<usize>>| match op.what {
        None => (format!("write k {number}"), String::new()),
        Some(seen) => ("read k".into(), seen.map_or("nil".into(), |it| it.to_string())),
    };
    for promise in GUARANTEES {
        let is_legal = |ops: &[Access<Option<usize>>]| {
            orders(ops, |op| op.what.is_none()).any(|order| {
                let rank = |number: usize| match ops[number].what.unwrap_or(Some(number)) {
                    None => Some(0),
                    Some(write) => order.iter().position(|&it| it == write).map(|it| it + 1),
                };
                let happened = (0..ops.len()).filter(|it| ops[*it].is_ok() || order.contains(it));
                happened.clone().all(|it| rank(it).is_some())
                    && happened
                        .tuple_combinations()
                        .all(|(a, b)| !binds(promise, &ops[a], &ops[b]) || rank(a) <= rank(b))
            })
        };
        assert_eq!(missed_percent(&format!("registers = {promise}"), generate, print, is_legal), 0);
    }
}

#[test]
fn reads_that_no_write_binds_test_nothing() {
    let reads = "1 read x; 1 ok nil; 1 read x; 1 ok nil";
    expect("registers = ['fresh']", &[("unchecked", &format!("1 write y 1; 1 ok; {reads}"))]);
    for add in ["1 add t a; 1 ok", "1 add s a; 1 fail", "2 add s a"] {
        let lines = format!("{add}; 1 members s; 1 ok; 1 members s; 1 ok");
        expect("sets = ['fresh']", &[("unchecked", &lines)]);
    }
}

#[test]
fn linearizability_does_not_pass_without_a_search() {
    expect("", &[("unchecked", "1 write x 1; 1 ok; 1 read x; 1 ok 99")]);
}
