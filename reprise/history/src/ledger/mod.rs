//! A ledger: the total stays the same, no account is overdrawn, and each transfer counts once.
//!
//! A balance must be the sum of the confirmed transfers and some of those in doubt. Each is first
//! explained by itself, or with many transfers in doubt only held between bounds, which the report
//! counts. Unless reads may be stale, one order of the transfers must then explain them all.

mod order;

use crate::grammar::Verb;
use crate::history::{CallId, Moment, Word};
use crate::promises::Ledger;
use crate::report::{Checked, Failure, require};
use crate::run::Run;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;

/// With more transfers in doubt on one account, not every choice of them is tried.
const IN_DOUBT_MAX: usize = 12;
/// In naming a stale read, so many transfers in a row are tried in any order.
const REORDERED_MAX: usize = 3;
/// Evidence lists this many of an account's latest transfers.
const SHOWN_MAX: usize = 8;
const MISCOUNTED: &str = "lost or repeated transfer";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    /// From now on the transfer may have happened.
    Sent,
    /// From now on it must have.
    Due,
    ReadBegins,
    ReadEnds,
}

#[derive(Default)]
struct Account {
    /// What the transfers that are due add up to.
    change: i128,
    /// Those transfers in order, each with its effect here.
    due: Vec<(CallId, i128)>,
    /// By name, the transfers that may or may not have happened.
    in_doubt: BTreeMap<Word, (CallId, i128)>,
    /// The sums of the debits and of the credits among them.
    doubt: [i128; 2],
    last_read: Option<CallId>,
}

pub fn check(run: &Run, ledger: &Ledger, only_bounded: &mut u64) -> Checked {
    // The reads that are wrong by themselves, which no order could explain.
    let mut wrong = FxHashSet::default();
    for call in run.confirmed_calls(Verb::Balances) {
        if !run.holds(check_total(run, ledger, call))? {
            wrong.insert(call);
        }
    }
    let ledger =
        &Ledger { may_overdraw: ledger.may_overdraw || !run.seeks("overdraft"), ..*ledger };
    let mut timely = events(run, ledger.stale_reads);
    let is_tested = check_accounts(run, ledger, &timely, &mut wrong, only_bounded)?;
    if ledger.stale_reads {
        // Only balances may lag. A transfer has still taken effect by the time that it is confirmed.
        timely = events(run, false);
        timely.retain(|&(_, event, _)| event <= Event::Due);
        check_accounts(run, ledger, &timely, &mut wrong, only_bounded)?;
    }
    if run.seeks("no order of transfers") {
        timely.retain(|(.., call)| !wrong.contains(call));
        order::check(run, ledger, &timely)?;
    }
    require(
        is_tested,
        "there was no final read of all accounts with few transfers in doubt; name them all in one \
         `balances` in the calm, and retry each transfer until it succeeds",
    )
}

/// Checks each account by itself, and says whether there was a final read.
fn check_accounts(
    run: &Run,
    ledger: &Ledger,
    events: &[(Moment, Event, CallId)],
    wrong: &mut FxHashSet<CallId>,
    only_bounded: &mut u64,
) -> Checked<bool> {
    let history = run.history;
    let opening = i128::from(ledger.opening_balance);
    let mut accounts = FxHashMap::<Word, Account>::default();
    // For each open read and account, how many transfers were due when the read began.
    let mut due_at_start = FxHashMap::default();
    let mut accounts_ending_right = FxHashMap::default();
    let (mut is_tested, is_final) = (false, run.final_reads(run.calls(Verb::Transfer)));
    for &(_, event, call) in events {
        let words = history.arguments(call);
        match (event, words) {
            (Event::Sent | Event::Due, &[name, from, to, amount]) if from != to => {
                let amount = history.amount(amount);
                for (key, effect) in [(from, -amount), (to, amount)] {
                    let account = accounts.entry(key).or_default();
                    account.note(event, name, call, effect);
                    if !ledger.may_overdraw && opening + account.change + account.doubt[1] < 0 {
                        let summary =
                            format!("`{}` paid more than it can have held.", history.text(key));
                        return Err(account.anomaly(run, "overdraft", summary, call));
                    }
                }
            }
            (Event::Sent | Event::Due, _) => {}
            (Event::ReadBegins, _) => {
                let counts = words.iter().map(|&it| accounts.entry(it).or_default().due.len());
                due_at_start.insert(call, Vec::from_iter(counts));
            }
            (Event::ReadEnds, _) => {
                let counts = due_at_start.remove(&call).expect("a read begins before it ends");
                for ((&key, &balance), settled) in
                    words.iter().zip(history.output(call)).zip(counts)
                {
                    let account = accounts.entry(key).or_default();
                    let (name, balance) = (history.text(key), history.amount(balance));
                    let is_explained = account.explains(balance - opening, settled);
                    *only_bounded += u64::from(is_explained.is_none());
                    if is_explained == Some(false) {
                        let ends_right = *accounts_ending_right
                            .entry(key)
                            .or_insert_with(|| is_last_read_right(run, opening, events, key));
                        let is_stale = ends_right && account.once_held(balance - opening, settled);
                        let (anomaly, remark) = match is_stale {
                            true => ("stale read", "it held that earlier. Its last read is right"),
                            false => (MISCOUNTED, "those in doubt do not explain the difference"),
                        };
                        if run.seeks(anomaly) {
                            let summary = format!(
                                "`{name}` holds {balance}, but its confirmed transfers leave {}, and \
                                 {remark}.",
                                opening + account.change
                            );
                            let suspect = account.suspect(balance - opening, settled);
                            return Err(match suspect.filter(|_| !is_stale) {
                                Some(suspect) => account.blame(run, suspect, summary, call),
                                None => account.anomaly(run, anomaly, summary, call),
                            });
                        }
                        wrong.insert(call);
                    } else if balance < 0 && !ledger.may_overdraw {
                        let summary = format!("`{name}` holds {balance}.");
                        return Err(account.anomaly(run, "overdraft", summary, call));
                    }
                    account.last_read = Some(call);
                    let is_exact = settled > 0 && is_explained.is_some();
                    is_tested |= is_exact && words.len() == ledger.accounts && is_final(call);
                }
            }
        }
    }
    Ok(is_tested)
}

/// Whether an account's last read is explained, so that no transfer of its own was lost or repeated for good.
fn is_last_read_right(
    run: &Run,
    opening: i128,
    events: &[(Moment, Event, CallId)],
    key: Word,
) -> bool {
    let history = run.history;
    let (mut account, mut due_at_start) = (Account::default(), FxHashMap::default());
    let mut is_right = false;
    for &(_, event, call) in events {
        match (event, history.arguments(call)) {
            (Event::Sent | Event::Due, &[name, from, to, amount])
                if (from == key) != (to == key) =>
            {
                let amount = history.amount(amount);
                account.note(event, name, call, if from == key { -amount } else { amount });
            }
            (Event::Sent | Event::Due, _) => {}
            (Event::ReadBegins, _) => _ = due_at_start.insert(call, account.due.len()),
            (Event::ReadEnds, keys) => {
                if let Some(place) = keys.iter().position(|&read| read == key) {
                    let change = history.amount(history.output(call)[place]) - opening;
                    is_right = account.explains(change, due_at_start[&call]) == Some(true);
                }
            }
        }
    }
    is_right
}

fn check_total(run: &Run, ledger: &Ledger, call: CallId) -> Checked {
    let balances = run.history.output(call);
    let total: i128 = balances.iter().map(|&it| run.history.amount(it)).sum();
    let expected = i128::from(ledger.opening_balance) * balances.len() as i128;
    if balances.len() == ledger.accounts && total != expected {
        let summary = format!("The accounts hold {total} in all, and not {expected}.");
        return Err(run.anomaly("wrong total", summary, [call]));
    }
    Ok(())
}

fn events(run: &Run, may_lag: bool) -> Vec<(Moment, Event, CallId)> {
    let mut events = Vec::new();
    for call in run.calls(Verb::Transfer) {
        let due = run.confirmed[call].map(|it| if may_lag { run.converged(it) } else { it });
        events.push((run.began(call), Event::Sent, call));
        events.extend(due.map(|at| (at, Event::Due, call)));
    }
    for call in run.calls(Verb::Balances) {
        let Some(ended) = run.confirmed[call] else { continue };
        events.extend([(run.began(call), Event::ReadBegins, call), (ended, Event::ReadEnds, call)]);
    }
    events.sort_unstable();
    // Of a transfer's attempts, only the first to be sent and the first to succeed matter.
    let mut seen = FxHashSet::default();
    events.retain(|&(_, event, call)| {
        event > Event::Due || seen.insert((run.subject(call), event == Event::Due))
    });
    events
}

impl Account {
    fn note(&mut self, event: Event, name: Word, call: CallId, effect: i128) {
        if event == Event::Sent {
            self.in_doubt.insert(name, (call, effect));
            self.doubt[usize::from(effect > 0)] += effect;
        } else {
            self.in_doubt.remove(&name);
            self.doubt[usize::from(effect > 0)] -= effect;
            self.change += effect;
            self.due.push((call, effect));
        }
    }

    /// Whether a read that ends now may show this change, if it began when `settled` transfers were
    /// due. `None` if the change is within bounds, and there are too many choices to try.
    fn explains(&self, change: i128, settled: usize) -> Option<bool> {
        let overlapping = self.due[settled..].iter().map(|it| it.1);
        let wanted = change - self.change + overlapping.clone().sum::<i128>();
        let mut bounds = self.doubt;
        overlapping.clone().for_each(|effect| bounds[usize::from(effect > 0)] += effect);
        if overlapping.len() + self.in_doubt.len() > IN_DOUBT_MAX {
            return (!(bounds[0]..=bounds[1]).contains(&wanted)).then_some(false);
        }
        let mut effects = Vec::from_iter(overlapping.chain(self.in_doubt.values().map(|it| it.1)));
        effects.sort_unstable_by_key(|effect| effect.abs());
        Some(has_subset(&effects, bounds, wanted))
    }

    /// Whether it had changed by this much at some time before `settled` transfers were due. Transfers that were
    /// confirmed at about the same time may have happened in another order.
    fn once_held(&self, change: i128, settled: usize) -> bool {
        let in_doubt = self.in_doubt.values().take(REORDERED_MAX);
        let mut earlier = 0;
        (0..settled).any(|count| {
            let next = self.due[count..].iter().take(REORDERED_MAX);
            let effects = Vec::from_iter(next.chain(in_doubt.clone()).map(|&(_, effect)| effect));
            let sum = |sign| effects.iter().filter(|effect| effect.signum() == sign).sum();
            let wanted = change - earlier;
            earlier += self.due[count].1;
            has_subset(&effects, [sum(-1), sum(1)], wanted)
        })
    }

    /// The transfer whose loss or repetition would explain a change, if only one of the latest would.
    fn suspect(&self, change: i128, settled: usize) -> Option<(CallId, &'static str)> {
        let latest = self.due.iter().rev().take(2 * SHOWN_MAX);
        let mut suspects = latest
            .flat_map(|&(call, effect)| [(call, effect, "lost"), (call, -effect, "counted twice")])
            .filter(|(_, error, _)| self.explains(change + error, settled) == Some(true));
        let (call, _, fate) = suspects.next()?;
        suspects.next().is_none().then_some((call, fate))
    }

    /// Its evidence names no other transfer, so that an explanation follows this one.
    fn blame(&self, run: &Run, suspect: (CallId, &str), summary: String, read: CallId) -> Failure {
        let (name, fate) = (run.subject(suspect.0), suspect.1);
        let attempts = run.calls(Verb::Transfer).filter(|&it| run.subject(it) == name);
        let attempts = attempts.filter(|&it| Some(run.began(it)) < run.confirmed[read]);
        let latest = Vec::from_iter(attempts).into_iter().rev().take(SHOWN_MAX);
        let mut failure =
            run.anomaly(MISCOUNTED, summary, latest.chain(self.last_read).chain([read]));
        if let Failure::Broken(anomaly) = &mut failure {
            let name = run.history.text(name);
            anomaly.evidence.push(format!("The balance is explained if `{name}` was {fate}."));
        }
        failure
    }

    fn anomaly(&self, run: &Run, name: &'static str, summary: String, call: CallId) -> Failure {
        let due = self.due.iter().rev().take(SHOWN_MAX);
        let transfers = due.chain(self.in_doubt.values().rev().take(SHOWN_MAX)).map(|it| it.0);
        let names = Vec::from_iter(transfers.map(|it| run.subject(it)));
        let attempts = run.calls(Verb::Transfer).filter(|&it| names.contains(&run.subject(it)));
        let attempts =
            Vec::from_iter(attempts.filter(|&it| Some(run.began(it)) < run.confirmed[call]));
        let latest = attempts.into_iter().rev().take(2 * SHOWN_MAX);
        run.anomaly(name, summary, latest.chain(self.last_read).chain([call]))
    }
}

/// Whether some of the effects add up to `wanted`. `bounds` has their least and greatest sums.
fn has_subset(effects: &[i128], mut bounds: [i128; 2], wanted: i128) -> bool {
    if !(bounds[0]..=bounds[1]).contains(&wanted) {
        return false;
    }
    let Some((&largest, rest)) = effects.split_last() else { return true };
    bounds[usize::from(largest > 0)] -= largest;
    has_subset(rest, bounds, wanted) || has_subset(rest, bounds, wanted - largest)
}
