//! Small random histories, and the comparison of a check with a brute-force search.

use fastrand::Rng;
use itertools::Itertools;
use reprise_history::{Faults, History, Promises, Report, Span};

const SEEDS: u64 = 4000;

#[derive(Clone, Copy, PartialEq)]
pub enum Outcome {
    Ok,
    Failed,
    Unknown,
}

#[derive(Clone)]
pub struct Op<T> {
    pub what: T,
    pub session: usize,
    /// No two of these times are equal.
    pub start: u64,
    pub end: u64,
    pub outcome: Outcome,
}

impl<T> Op<T> {
    pub fn is_ok(&self) -> bool {
        self.outcome == Outcome::Ok
    }

    pub fn precedes<U>(&self, other: &Op<U>) -> bool {
        self.is_ok() && self.end < other.start
    }
}

/// Overlapping calls of three sessions, in order of their starts.
pub fn ops<T>(
    rng: &mut Rng,
    count: usize,
    mut what: impl FnMut(&mut Rng, usize) -> T,
) -> Vec<Op<T>> {
    let (mut ops, mut open) = (Vec::<Op<T>>::new(), [None::<usize>; 3]);
    for time in 0.. {
        let session = rng.usize(..3);
        if let Some(op) = open[session].take() {
            ops[op].end = time;
        } else if ops.len() < count {
            let outcome =
                *[Outcome::Failed, Outcome::Unknown].get(rng.usize(..9)).unwrap_or(&Outcome::Ok);
            open[session] = Some(ops.len());
            ops.push(Op { what: what(rng, ops.len()), session, start: time, end: 0, outcome });
        } else if open == [None; 3] {
            break;
        }
    }
    ops
}

/// Every choice of which of these calls took effect.
pub fn choices<T>(ops: &[Op<T>], among: impl Fn(&Op<T>) -> bool) -> Vec<Vec<usize>> {
    let with =
        |outcome| ops.iter().positions(|op| among(op) && op.outcome == outcome).collect_vec();
    with(Outcome::Unknown)
        .into_iter()
        .powerset()
        .map(|some| [with(Outcome::Ok), some].concat())
        .collect()
}

/// Every order of every such choice.
pub fn orders<T>(
    ops: &[Op<T>],
    among: impl Fn(&Op<T>) -> bool,
) -> impl Iterator<Item = Vec<usize>> {
    choices(ops, among).into_iter().flat_map(|it| it.clone().into_iter().permutations(it.len()))
}

pub fn follows_real_time<T>(ops: &[Op<T>], order: &[usize]) -> bool {
    order.iter().tuple_combinations().all(|(&a, &b)| !ops[b].precedes(&ops[a]))
}

/// Checks that no legal history is refused, and gives the percentage of illegal ones that pass,
/// rounded up. `print` gives a call's request and reply.
#[track_caller]
pub fn missed_percent<T>(
    promises: &str,
    generate: impl Fn(&mut Rng) -> Vec<Op<T>>,
    print: impl Fn(usize, &Op<T>) -> (String, String),
    is_legal: impl Fn(&[Op<T>]) -> bool,
) -> u64 {
    let parsed: Promises = toml::from_str(promises).unwrap();
    let (mut illegal, mut missed) = (0, 0u64);
    for seed in 0..SEEDS {
        let (ops, mut lines) = (generate(&mut Rng::with_seed(seed)), Vec::new());
        for (number, op) in ops.iter().enumerate() {
            let (request, reply) = print(number, op);
            lines.push((op.start, format!("{} {request}", op.session)));
            match op.outcome {
                Outcome::Ok => lines.push((op.end, format!("{} ok {reply}", op.session))),
                Outcome::Failed => lines.push((op.end, format!("{} fail", op.session))),
                Outcome::Unknown => {}
            }
        }
        lines.sort();
        let mut history = History::new(parsed.clone()).unwrap();
        for (time, line) in &lines {
            history.record("c", Span::secs(*time), line).unwrap();
        }
        let Report { anomalies, unchecked, .. } = history.check(&Faults::default());
        assert!(!unchecked.iter().any(|it| it.reason.contains("gave up")));
        let text = lines.iter().map(|it| &it.1).join("; ");
        if is_legal(&ops) {
            assert!(anomalies.is_empty(), "false alarm under {promises}: {text}\n{anomalies:#?}");
        } else {
            illegal += 1;
            assert!(crate::all_anomalies(&history, &Faults::default()).len() >= anomalies.len());
            missed += u64::from(anomalies.is_empty());
            if anomalies.is_empty() && missed == 1 {
                println!("first miss under {promises}: {text}");
            }
        }
    }
    println!("{promises:?}: {illegal} of {SEEDS} illegal, {missed} missed");
    assert!((SEEDS / 20..SEEDS * 19 / 20).contains(&illegal), "the histories are too alike");
    (missed * 100).div_ceil(illegal)
}
