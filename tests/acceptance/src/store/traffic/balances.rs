//! Whether every answer on a ledger's tape is right.
//!
//! A balance must show each transfer that was confirmed before it was asked for, and none that was refused
//! or was sent after it was read. Of the transfers in between it may show any. Every choice of those is
//! tried if they are few. On a hot account, the balance need only lie between the least and the most
//! that they can make. The last read of each account overlaps no transfer, so it is exact.

use super::ledger::OPENING_BALANCE;
use super::tape::{Access, Outcome, Tape};
use rayon::prelude::*;
use std::collections::BTreeMap;

/// Up to this many transfers that overlap a read, every choice of them is tried.
const TRIED_MAX: usize = 8;

/// The balances that have changed since the accounts were opened.
pub type Balances = BTreeMap<u32, i64>;

/// What a read or a transfer means for one account.
struct Step<'a> {
    account: u32,
    /// `None` for a read.
    change: Option<i64>,
    access: &'a Access,
}

/// Brings `balances` from the tape's beginning to its end, or says what is wrong. No transfer's outcome
/// may still be unknown.
pub fn check(tape: &Tape, balances: &mut Balances) -> Result<(), String> {
    let mut steps = Vec::new();
    for access in &tape.accesses {
        let step = |account, change| Step { account, change, access };
        match (access.outcome, access.is_write) {
            (Outcome::Done, false) => steps.push(step(access.key, None)),
            (Outcome::Done, true) => steps.extend([
                step(access.key, Some(-access.amount())),
                step(access.payee(), Some(access.amount())),
            ]),
            (Outcome::Refused, _) | (Outcome::Unknown, false) => {}
            _ => return Err(format!("no ledger may answer so: {access:?}")),
        }
    }
    steps.par_sort_unstable_by_key(|step| (step.account, step.access.sent));
    let closing = steps.par_chunk_by(|a, b| a.account == b.account).map(|steps| {
        let opening = balances.get(&steps[0].account).copied().unwrap_or(OPENING_BALANCE);
        Ok((steps[0].account, check_account(opening, steps)?))
    });
    let closing: Vec<_> = closing.collect::<Result<_, String>>()?;
    balances.extend(closing);
    balances.retain(|_, balance| *balance != OPENING_BALANCE);
    Ok(())
}

/// Gives the closing balance. The steps are in the order in which they were sent.
fn check_account(opening: i64, steps: &[Step<'_>]) -> Result<i64, String> {
    let changes = || steps.iter().filter_map(|step| Some((step.access, step.change?)));
    let (mut unsent, mut open, mut certain) = (changes().peekable(), Vec::new(), opening);
    for read in steps.iter().filter(|step| step.change.is_none()).map(|step| step.access) {
        while let Some(sent) = unsent.next_if(|(transfer, _)| transfer.sent <= read.ended) {
            open.push(sent);
        }
        let confirmed = open.extract_if(.., |(transfer, _)| transfer.ended < read.sent);
        certain += confirmed.map(|(_, change)| change).sum::<i64>();
        let overlapping = open.iter().filter(|(transfer, _)| transfer.sent <= read.ended);
        let possible = Vec::from_iter(overlapping.map(|&(_, change)| change));
        if !can_add_up_to(&possible, read.stamp as i64 - certain) {
            return Err(format!("{certain} and any of {possible:?} do not explain {read:?}"));
        }
    }
    Ok(opening + changes().map(|(_, change)| change).sum::<i64>())
}

fn can_add_up_to(changes: &[i64], sum: i64) -> bool {
    match changes {
        [] => sum == 0,
        [first, rest @ ..] if changes.len() <= TRIED_MAX => {
            can_add_up_to(rest, sum) || can_add_up_to(rest, sum - first)
        }
        _ => {
            let [least, most] = [i64::min, i64::max]
                .map(|bound| changes.iter().map(|&change| bound(change, 0)).sum::<i64>());
            (least..=most).contains(&sum)
        }
    }
}

#[test]
fn a_balance_shows_what_was_confirmed_and_nothing_else() {
    let during = |sent, ended, access| Access { outcome: Outcome::Done, sent, ended, ..access };
    let [first, second, third] = [0, 1, 2].map(|number| Access::transfer(7, 8, number, 0));
    let refused = Access { outcome: Outcome::Refused, ..during(0, 1, third) };
    let passes = |(sent, ended), shown: &[Access]| {
        let balance = OPENING_BALANCE + shown.iter().map(Access::amount).sum::<i64>();
        let read = during(sent, ended, Access { stamp: balance as u64, ..Access::read(8, 0) });
        let accesses = vec![during(10, 20, first), during(30, 40, second), refused, read];
        check(&Tape { accesses, ..Tape::default() }, &mut Balances::new()).is_ok()
    };
    assert!(passes((25, 35), &[first]) && passes((25, 35), &[first, second]));
    assert!(!passes((25, 35), &[]), "a confirmed transfer is lost");
    assert!(!passes((21, 29), &[first, second]), "one has yet to be sent");
    assert!(!passes((50, 60), &[first, second, second]), "one is paid twice");
    assert!(!passes((50, 60), &[first, second, third]), "one was refused");
}
