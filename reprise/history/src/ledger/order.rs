//! Searches for one order of the transfers that explains all balances together.
//!
//! A transfer takes effect only when some call is about to end, and a read as soon as its balances
//! are there. Only transfers that bear on the ending call are tried, and no dead end is entered twice.
//! A transfer that several reads have passed by was probably lost, so one more of those is allowed only
//! when the last events have no order without it.

use super::{Event, IN_DOUBT_MAX, has_subset};
use crate::history::{CallId, Moment, Word};
use crate::promises::Ledger;
use crate::report::{Checked, require};
use crate::run::Run;
use indexmap::IndexSet;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::BTreeSet;

/// The search gives up after this many steps, and so many more for each event.
const WORK_MAX: usize = 50_000_000;
const WORK_PER_EVENT: usize = 500;
/// An unconfirmed transfer is late once so many reads of one of its accounts have not shown it.
const LATE_AFTER: usize = 8;
/// The search goes back so many events before it allows a late transfer, and twice as far for the next.
const LOOK_BACK: usize = 128;
/// Evidence lists the calls of this many events.
const SHOWN_MAX: usize = 24;

/// A transfer with all its attempts, or a read. They are numbered as they begin.
struct Operation {
    is_read: bool,
    /// Places among the events.
    began: usize,
    ended: usize,
    /// The event from which on a transfer is late.
    late_from: usize,
    /// In order of accounts, its effect on each or the balance that it saw.
    amounts: Vec<(usize, i128)>,
}

impl Operation {
    fn amount(&self, account: usize) -> Option<i128> {
        let place = self.amounts.binary_search_by_key(&account, |it| it.0).ok()?;
        Some(self.amounts[place].1)
    }
}

#[derive(Clone, Default)]
struct Account {
    balance: i128,
    transfers: Vec<usize>,
    /// Its transfers and its reads that have begun, and have not taken effect.
    waiting: [Vec<usize>; 2],
}

#[derive(Default)]
struct Search {
    operations: Vec<Operation>,
    accounts: Vec<Account>,
    may_overdraw: bool,
    waiting: BTreeSet<usize>,
    /// Each operation that began or took effect, in order, for going back.
    trail: Vec<usize>,
    /// How many late transfers have taken effect, and how many may.
    late: usize,
    late_max: usize,
    /// How often that limit has barred a way.
    barred: Cell<usize>,
    work: Cell<usize>,
}

pub fn check(run: &Run, ledger: &Ledger, events: &[(Moment, Event, CallId)]) -> Checked {
    let (mut search, subjects) = Search::new(run, ledger, events);
    let Some(furthest) = search.run(&subjects)? else { return Ok(()) };
    let stuck = &search.operations[subjects[furthest]];
    let near = (0..=furthest).rev().filter(|&it| {
        search.operations[subjects[it]].amounts.iter().any(|it| stuck.amount(it.0).is_some())
    });
    let summary = format!(
        "No order of the transfers explains all balances{}.",
        if ledger.may_overdraw { "" } else { " without an overdraft" }
    );
    Err(run.anomaly("no order of transfers", summary, near.take(SHOWN_MAX).map(|it| events[it].2)))
}

/// A choice of the transfer that takes effect next.
struct Fork {
    event: usize,
    /// The way back to it.
    back: (usize, usize),
    untried: std::vec::IntoIter<usize>,
    /// When it was reached: the limit on late transfers, and how often that had barred a way.
    late_max: usize,
    barred: usize,
}

impl Search {
    /// Also gives the operation of each event.
    fn new(run: &Run, ledger: &Ledger, events: &[(Moment, Event, CallId)]) -> (Search, Vec<usize>) {
        let (history, mut names) = (run.history, IndexSet::<Word, FxBuildHasher>::default());
        let (mut operations, mut subjects) = (Vec::<Operation>::new(), Vec::new());
        let mut open = FxHashMap::<_, usize>::default();
        for (place, &(_, event, call)) in events.iter().enumerate() {
            let (is_read, words) = (event > Event::Due, history.arguments(call));
            let name = (is_read, if is_read { call } else { words[0] as usize });
            if let Some(id) = open.remove(&name) {
                operations[id].ended = place;
                subjects.push(id);
                continue;
            }
            let mut on = |account: Word, amount| (names.insert_full(account).0, amount);
            let mut amounts = match *words {
                _ if is_read => (words.iter().zip(history.output(call)))
                    .map(|(&account, &balance)| on(account, history.amount(balance)))
                    .collect(),
                [_, from, to, sum] if from != to => {
                    vec![on(from, -history.amount(sum)), on(to, history.amount(sum))]
                }
                _ => Vec::new(),
            };
            amounts.sort_unstable();
            open.insert(name, operations.len());
            subjects.push(operations.len());
            let (ended, late_from) = (usize::MAX, usize::MAX);
            operations.push(Operation { is_read, began: place, ended, late_from, amounts });
        }
        let opened = Account { balance: ledger.opening_balance.into(), ..Account::default() };
        let mut accounts = vec![opened; names.len()];
        let mut later_reads = vec![Vec::new(); names.len()];
        for (id, it) in operations.iter_mut().enumerate().rev() {
            for &(account, _) in &it.amounts {
                if it.is_read {
                    later_reads[account].push(it.ended);
                    continue;
                }
                accounts[account].transfers.push(id);
                let passed = later_reads[account].iter().nth_back(LATE_AFTER - 1);
                if let Some(ended) = passed.filter(|_| it.ended == usize::MAX) {
                    it.late_from = it.late_from.min(ended + 1);
                }
            }
        }
        accounts.iter_mut().for_each(|it| it.transfers.reverse());
        let may_overdraw = ledger.may_overdraw;
        (Search { operations, accounts, may_overdraw, ..Search::default() }, subjects)
    }

    /// If there is no order, gives the event that none gets past.
    fn run(&mut self, subjects: &[usize]) -> Checked<Option<usize>> {
        // A dead end is one up to some limit on late transfers.
        let (mut forks, mut dead_ends) = (Vec::<Fork>::new(), FxHashMap::default());
        let (mut now, mut furthest, mut look_back) = (0, 0, LOOK_BACK);
        while let Some(&id) = subjects.get(now) {
            if self.operations[id].began == now {
                self.begin(id);
            }
            if self.operations[id].began == now || !self.waiting.contains(&id) {
                now += 1;
                continue;
            }
            let mut dead_up_to = None;
            if now > furthest {
                (furthest, look_back, self.late_max) = (now, LOOK_BACK, self.late);
            } else {
                dead_up_to = dead_ends.get(&self.state(now)).copied();
            }
            if dead_up_to < Some(self.late_max) {
                let (back, untried) =
                    ((self.trail.len(), self.late), self.candidates(id).into_iter());
                let (late_max, barred) = (self.late_max, self.barred.get());
                forks.push(Fork { event: now, back, untried, late_max, barred });
            } else {
                *self.barred.get_mut() += usize::from(dead_up_to != Some(usize::MAX));
            }
            loop {
                require(
                    self.work.get() < WORK_MAX + WORK_PER_EVENT * subjects.len(),
                    "the search for an order of the transfers gave up; vary the amounts widely, \
                     and retry each transfer until it succeeds",
                )?;
                let Some(fork) = forks.last_mut() else { return Ok(Some(furthest)) };
                now = fork.event;
                self.go_back(fork.back);
                let Some(transfer) = fork.untried.next() else {
                    let has_tried_all = fork.barred == self.barred.get();
                    let up_to =
                        if has_tried_all { usize::MAX } else { fork.late_max.min(self.late_max) };
                    dead_ends.insert(self.state(now), up_to);
                    forks.pop();
                    if has_tried_all
                        || forks.last().is_some_and(|it| furthest - it.event < look_back)
                    {
                        continue;
                    }
                    (look_back, self.late_max) = (look_back.saturating_mul(2), self.late_max + 1);
                    break;
                };
                self.late += usize::from(self.operations[transfer].late_from <= now);
                if self.late > self.late_max {
                    *self.barred.get_mut() += 1;
                } else if self.try_transfer(transfer, now) {
                    break;
                }
            }
        }
        Ok(None)
    }

    fn state(&self, now: usize) -> (usize, Vec<u32>) {
        self.work.update(|it| it + self.waiting.len());
        (now, self.waiting.iter().map(|&it| it as u32).collect())
    }

    fn begin(&mut self, id: usize) {
        self.step(id);
        if self.operations[id].is_read && self.shortfalls(id).next().is_none() {
            self.step(id);
        }
    }

    /// An operation's first step makes it wait, and its second gives it effect.
    fn step(&mut self, id: usize) {
        self.trail.push(id);
        if !self.toggle(id) {
            self.pay(id, 1);
        }
    }

    fn go_back(&mut self, (length, late): (usize, usize)) {
        self.late = late;
        for id in self.trail.split_off(length).into_iter().rev() {
            if self.toggle(id) {
                self.pay(id, -1);
            }
        }
    }

    /// Changes whether an operation waits, and says whether it now does.
    fn toggle(&mut self, id: usize) -> bool {
        let waits = !self.waiting.remove(&id) && self.waiting.insert(id);
        let Operation { is_read, amounts, .. } = &self.operations[id];
        self.work.update(|it| it + amounts.len());
        for &(account, _) in amounts {
            let waiting = &mut self.accounts[account].waiting[usize::from(*is_read)];
            if waits { waiting.push(id) } else { waiting.retain(|&it| it != id) }
        }
        waits
    }

    fn pay(&mut self, id: usize, sign: i128) {
        if let Operation { is_read: false, amounts, .. } = &self.operations[id] {
            amounts.iter().for_each(|&(it, effect)| self.accounts[it].balance += sign * effect);
        }
    }

    /// The accounts that must change before an operation can take effect, and by how much.
    fn shortfalls(&self, id: usize) -> impl Iterator<Item = (usize, i128)> {
        let Operation { is_read, amounts, .. } = &self.operations[id];
        let gaps = amounts.iter().map(move |&(account, amount)| {
            let balance = self.accounts[account].balance;
            let lacking = if self.may_overdraw { 0 } else { (-amount - balance).max(0) };
            (account, if *is_read { amount - balance } else { lacking })
        });
        gaps.filter(|it| it.1 != 0)
    }

    /// The waiting transfers that move an account's balance the way of `change`.
    fn moving(&self, account: usize, change: i128) -> impl Iterator<Item = usize> {
        let sign = move |id: usize| self.operations[id].amount(account).map(i128::signum);
        let waiting = self.accounts[account].waiting[0].iter().copied();
        waiting.filter(move |&it| sign(it) == Some(change.signum()))
    }

    /// Transfers of which one can go first, if any order lets `goal` take effect now. This is a
    /// stubborn set: it has what each blocked member needs, and what each of the others could spoil.
    fn candidates(&self, goal: usize) -> Vec<usize> {
        let (mut members, mut ready, mut done) = (vec![goal], Vec::new(), 0);
        while let Some(&id) = members.get(done) {
            let mut add = |it| members.extend((!members.contains(&it)).then_some(it));
            let narrowest = self.shortfalls(id).min_by_key(|it| self.moving(it.0, it.1).count());
            if let Some((account, change)) = narrowest {
                self.moving(account, change).for_each(add);
            } else {
                ready.push(id);
                for &(account, effect) in &self.operations[id].amounts {
                    let Account { balance, waiting: [_, reads], .. } = &self.accounts[account];
                    reads.iter().copied().for_each(&mut add);
                    let debits = self.moving(account, -1);
                    let debits = debits.filter_map(|it| self.operations[it].amount(account));
                    if effect < 0 && !self.may_overdraw && balance + debits.sum::<i128>() < 0 {
                        self.moving(account, -1).for_each(&mut add);
                    }
                }
            }
            done += 1;
        }
        self.work.update(|it| it + done);
        ready.sort_unstable_by_key(|&it| (self.operations[it].ended, Reverse(it)));
        // Of equal transfers, the one that must end first may as well go first.
        let mut effects = FxHashSet::default();
        ready.retain(|&it| effects.insert(&self.operations[it].amounts));
        ready
    }

    /// Gives effect to a transfer, and to the reads that then fit. Says whether the others still may.
    fn try_transfer(&mut self, id: usize, now: usize) -> bool {
        self.step(id);
        for side in 0..self.operations[id].amounts.len() {
            let account = self.operations[id].amounts[side].0;
            for read in self.accounts[account].waiting[1].clone() {
                if self.shortfalls(read).next().is_none() {
                    self.step(read);
                } else if !self.may_come_to_fit(&self.operations[read], account, now) {
                    return false;
                }
            }
        }
        true
    }

    fn may_come_to_fit(&self, read: &Operation, account: usize, now: usize) -> bool {
        let Account { balance, transfers, waiting: [waiting, _] } = &self.accounts[account];
        let [from, to] = [now, read.ended]
            .map(|event| transfers.partition_point(|&it| self.operations[it].began < event));
        let is_allowed = |it: &&Operation| self.late < self.late_max || it.late_from > now;
        let possible = waiting.iter().chain(&transfers[from..to]).map(|&it| &self.operations[it]);
        let mut effects =
            Vec::from_iter(possible.filter(is_allowed).filter_map(|it| it.amount(account)));
        effects.sort_unstable_by_key(|effect| effect.abs());
        let mut bounds = [0; 2];
        effects.iter().for_each(|&effect| bounds[usize::from(effect > 0)] += effect);
        let wanted = read.amount(account).expect("the read waits on this account") - balance;
        let fits = (bounds[0]..=bounds[1]).contains(&wanted)
            && (effects.len() > IN_DOUBT_MAX || has_subset(&effects, bounds, wanted));
        let has_left_out = effects.len() < waiting.len() + to - from;
        self.barred.update(|it| it + usize::from(has_left_out && !fits));
        fits
    }
}
