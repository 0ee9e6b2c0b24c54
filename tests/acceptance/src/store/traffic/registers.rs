//! Whether a whole tape is linearizable, key by key, in Porcupine's judgement.
//!
//! Its search is exponential in the operations that overlap, and on a hot key thousands do. But no
//! value is written twice, so if any order fits, a sort finds one. A long history is therefore
//! narrowed first: each operation is pinned to one instant between its sending and its reply.
//! Narrowing only takes freedom away, so a mistake in the sort could raise a false alarm, but could
//! not let a wrong history pass.

use super::tape::{Access, Outcome, Tape};
use rayon::prelude::*;
use std::collections::HashMap;

/// Histories up to this long are searched as they are.
const SEARCHED_MAX: usize = 8;
/// Porcupine's memory is quadratic, so a narrowed history is cut into pieces of this length.
const PIECE: usize = 256;

/// Gives the number of keys if all is well, and otherwise what is wrong with one of them. It sorts
/// the tape.
pub fn check(tape: &mut Tape) -> Result<usize, String> {
    let run = tape.run;
    tape.accesses.par_sort_unstable_by_key(|it| (it.key, it.sent));
    let histories = tape.accesses.par_chunk_by(|a, b| a.key == b.key);
    histories.map(|history| check_key(history, run).map(|()| 1)).try_reduce(|| 0, |a, b| Ok(a + b))
}

fn check_key(history: &[Access], run: u32) -> Result<(), String> {
    let is_wrong = |it: &&Access| matches!(it.outcome, Outcome::Missing | Outcome::Garbled);
    if let Some(access) = history.iter().find(is_wrong) {
        return Err(match access.outcome {
            Outcome::Missing => format!("a key was lost, or never preloaded: {access}"),
            _ => format!("no store may answer so: {access}"),
        });
    }
    let (first, steps) = steps(history, run);
    if steps.len() <= SEARCHED_MAX
        && is_explicable(first, steps.iter().map(|it| (it, it.sent, it.ended)))
    {
        return Ok(());
    }
    check_narrowed(first, steps)
}

/// The value from before the run, if one was read, and the operations that bear on the verdict. A
/// refused write is left out, so any trace of it is inexplicable. One in doubt never ends.
fn steps(history: &[Access], run: u32) -> (Option<u64>, Vec<Access>) {
    let step = |it: &Access| match it.outcome {
        Outcome::Done => Some(*it),
        Outcome::Unknown if it.is_write => Some(Access { ended: i64::MAX, ..*it }),
        _ => None,
    };
    let steps: Vec<Access> = history.iter().filter_map(step).collect();
    (steps.iter().map(|it| it.stamp).find(|stamp| stamp >> 32 != u64::from(run)), steps)
}

fn check_narrowed(first: Option<u64>, mut steps: Vec<Access>) -> Result<(), String> {
    // A value must come before another if one of its operations ended before one of the other's
    // began. Unless that holds both ways, it has the lesser sum of first end and last beginning.
    let mut bounds = HashMap::<u64, (i64, i64)>::new();
    for step in &steps {
        let (first_end, last_sent) = bounds.entry(step.stamp).or_insert((step.ended, step.sent));
        (*first_end, *last_sent) = (step.ended.min(*first_end), step.sent.max(*last_sent));
    }
    steps.sort_by_cached_key(|it| {
        let (first_end, last_sent) = bounds[&it.stamp];
        let sum = i128::from(first_end) + i128::from(last_sent);
        (Some(it.stamp) != first, sum, it.stamp, !it.is_write, it.sent)
    });

    // Each takes effect as soon as it and all before it have been sent.
    let mut latest = None::<&Access>;
    for step in &steps {
        let latest = latest.insert(latest.filter(|it| it.sent > step.sent).unwrap_or(step));
        if latest.sent > step.ended {
            return Err(format!("no order explains both {step} and {latest}"));
        }
    }
    let mut value = first;
    for piece in steps.chunks(PIECE) {
        let explains = |count| {
            let instants =
                piece[..count].iter().zip(0..).map(|(it, instant)| (it, instant, instant));
            is_explicable(value, instants)
        };
        if !explains(piece.len()) {
            let culprit = (0..piece.len()).find(|&nth| !explains(nth + 1)).expect("one fails");
            return Err(format!("no write explains {}", piece[culprit]));
        }
        value = piece.last().map(|it| it.stamp);
    }
    Ok(())
}

fn is_explicable<'a>(
    first: Option<u64>,
    steps: impl Iterator<Item = (&'a Access, i64, i64)>,
) -> bool {
    let operation = |op, call_time, return_time| porcupine_rs::Operation::<Register> {
        client_id: None,
        call_time,
        return_time,
        op,
        metadata: None,
    };
    let first = first.map(|stamp| operation((true, stamp), -1, -1));
    let steps = steps.map(|(it, from, to)| operation((it.is_write, it.stamp), from, to));
    porcupine_rs::check_operations(&first.into_iter().chain(steps).collect::<Vec<_>>())
}

#[derive(Clone)]
struct Register;

impl porcupine_rs::Model for Register {
    type State = Option<u64>;
    /// Whether it writes, and the value.
    type Op = (bool, u64);
    type Metadata = ();

    fn init() -> Option<u64> {
        None
    }

    fn step(held: &Option<u64>, &(is_write, stamp): &(bool, u64)) -> (bool, Option<u64>) {
        (is_write || *held == Some(stamp), Some(stamp))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn narrowing_gives_the_same_verdict_as_the_full_search() {
        let (mut rng, mut verdicts) = (fastrand::Rng::with_seed(1), [0; 2]);
        for _ in 0..50_000 {
            let writes = rng.u64(1..5);
            let access = |nth| {
                let is_write = nth < writes;
                // Reads see one of the writes, or one of two values from before the run.
                let seen = if rng.u8(..5) == 0 {
                    u64::from(rng.u8(..9) == 0)
                } else {
                    1 << 32 | rng.u64(..writes)
                };
                let stamp = if is_write { 1 << 32 | nth } else { seen };
                let outcome = [Outcome::Unknown, Outcome::Refused].get(rng.usize(..12)).copied();
                let (outcome, sent) = (outcome.unwrap_or(Outcome::Done), rng.i64(0..12));
                let ended = sent + rng.i64(0..9);
                Access { is_write, outcome, stamp, sent, ended, ..Access::read(0, 0) }
            };
            let history: Vec<Access> = (0..writes + 4).map(access).collect();
            let (first, steps) = steps(&history, 1);
            let searched = is_explicable(first, steps.iter().map(|it| (it, it.sent, it.ended)));
            assert_eq!(check_narrowed(first, steps).is_ok(), searched, "{history:#?}");
            verdicts[usize::from(searched)] += 1;
        }
        assert!(verdicts.iter().all(|&count| count > 5_000), "{verdicts:?}");
    }

    /// Gibbons and Korach's test, which neither sorts nor searches: two values conflict if each has
    /// an operation that ended before one of the other's was sent.
    fn has_conflict(history: &[Access]) -> bool {
        let mut zones = HashMap::<u64, (i64, i64)>::new();
        for it in history {
            let (first_end, last_sent) = zones.entry(it.stamp).or_insert((it.ended, it.sent));
            (*first_end, *last_sent) = (it.ended.min(*first_end), it.sent.max(*last_sent));
        }
        let is_too_early = |write: &Access| write.is_write && zones[&write.stamp].0 < write.sent;
        let crosses = |(a, x): (&u64, &(i64, i64))| {
            zones.iter().any(|(b, y)| a != b && x.0 < y.1 && y.0 < x.1)
        };
        history.iter().any(is_too_early) || zones.iter().any(crosses)
    }

    #[test]
    fn a_lie_anywhere_in_a_history_of_several_pieces_is_judged_rightly() {
        let (mut rng, mut written, mut verdicts) = (fastrand::Rng::with_seed(2), 0, [0; 2]);
        let access = |nth: usize| {
            let (is_write, instant) = (nth == 0 || rng.u8(..4) == 0, 100 + 10 * nth as i64);
            written += u64::from(is_write);
            let (sent, ended) = (instant - rng.i64(0..100), instant + rng.i64(0..100));
            let (outcome, stamp) = (Outcome::Done, 1 << 32 | written);
            Access { is_write, outcome, stamp, sent, ended, ..Access::read(0, 0) }
        };
        let honest: Vec<Access> = (0..2 * PIECE + 50).map(access).collect();
        assert_eq!(check_key(&honest, 1), Ok(()));

        // Each read in turn sees a value that is a little older or newer. Some of those still fit.
        for read in (0..honest.len()).filter(|&nth| !honest[nth].is_write) {
            let mut forged = honest.clone();
            let nth = (honest[read].stamp as u32 as i64 + rng.i64(-4..=4)).clamp(1, written as i64);
            forged[read].stamp = 1 << 32 | nth as u64;
            let is_wrong = has_conflict(&forged);
            assert_eq!(check_key(&forged, 1).is_err(), is_wrong, "{}", forged[read]);
            verdicts[usize::from(is_wrong)] += 1;
        }
        assert!(verdicts.iter().all(|&count| count > 100), "{verdicts:?}");
    }
}
