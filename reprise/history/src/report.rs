//! Making every check, and what comes of it.

use crate::promises::{
    LEDGER, LINEARIZABILITY, LOGS, Promises, Property, QUEUES, REGISTERS, SETS, TRANSACTIONS,
};
use crate::run::{Faults, Run};
use crate::{Call, CallId, History, Verb, ledger, logs, queues, registers, sets, transactions};

/// The result of checking a history. It passes if both lists are empty.
#[derive(Debug, Default)]
pub struct Report {
    /// For each broken property, its most basic anomaly. [`History::anomalies_behind`] has the rest.
    pub anomalies: Vec<Anomaly>,
    /// The promises that the history did not put to the test. More calls may still do so.
    pub unchecked: Vec<Unchecked>,
    /// How many balances were only checked against bounds, since too many transfers were in doubt.
    pub balances_only_bounded: u64,
}

/// Something that a system which keeps its promises cannot do.
#[derive(Debug)]
pub struct Anomaly {
    /// The name of the broken property.
    pub property: &'static str,
    /// Its kind, such as `write skew`, which is free of keys and times.
    pub name: &'static str,
    /// One sentence with the particulars.
    pub summary: String,
    /// The calls that prove it.
    pub calls: Vec<CallId>,
    /// Those calls in words, with any cycle between them.
    pub evidence: Vec<String>,
}

/// A promise for which there was nothing to check.
#[derive(Debug)]
pub struct Unchecked {
    /// The name of its property.
    pub property: &'static str,
    /// What is missing, and what the clients should do.
    pub reason: &'static str,
}

/// Why one check did not pass.
pub enum Failure {
    /// Its property is filled in later, since checks share their parts.
    Broken(Box<Anomaly>),
    Unchecked(&'static str),
}

pub type Checked<T = ()> = Result<T, Failure>;

/// Fails as unchecked unless the history has what a check needs.
pub fn require(is_there: bool, reason: &'static str) -> Checked {
    if is_there { Ok(()) } else { Err(Failure::Unchecked(reason)) }
}

/// Gives nothing if its promise is not made. The number counts the balances that were only bounded.
type Check = fn(&Run, &Promises, &mut u64) -> Option<Checked>;

const CHECKS: [(Property, Check); 6] = [
    (TRANSACTIONS, |run, it, _| Some(transactions::check(run, it.transactions?))),
    (LEDGER, |run, it, bounded| Some(ledger::check(run, it.ledger.as_ref()?, bounded))),
    (REGISTERS, |run, it, _| Some(registers::check(run, it.registers.as_ref()?))),
    (SETS, |run, it, _| Some(sets::check(run, it.sets.as_ref()?))),
    (QUEUES, |run, it, _| Some(queues::check(run, it.queues.as_ref()?))),
    (LOGS, |run, it, _| Some(logs::check(run, it.logs.as_ref()?))),
];

impl History {
    /// Checks every stated promise. Linearizability, the default for plain reads and writes, needs
    /// a search that is not in this crate, and so is reported as unchecked.
    pub fn check(&self, faults: &Faults) -> Report {
        let mut report = self.check_beside_search(faults);
        if self.linearizable_calls().next().is_some() {
            let reason = "this crate has no search for a linearization; promise `registers`, or \
                          make that search yourself and call `check_beside_search`";
            report.unchecked.push(Unchecked { property: LINEARIZABILITY, reason });
        }
        report
    }

    /// One of each other kind of anomaly that breaks the same property as one in a [`Report`]. Each
    /// takes another check, which looks past the earlier ones. The property is unchecked if they
    /// may hide more.
    pub fn anomalies_behind(&self, first: &Anomaly, faults: &Faults) -> Report {
        let (mut run, property) = (Run::new(self, faults), first.property);
        let check = CHECKS.into_iter().find(|((name, _), _)| *name == property);
        let mut report = Report::default();
        run.past.push(first.name);
        loop {
            match check.and_then(|(_, check)| check(&run, &self.promises, &mut 0)?.err()) {
                Some(Failure::Broken(next)) => {
                    assert!(run.seeks(next.name), "a check looks past what it has shown");
                    run.past.push(next.name);
                    report.anomalies.push(Anomaly { property, ..*next });
                }
                Some(Failure::Unchecked(reason)) => {
                    report.unchecked.push(Unchecked { property, reason });
                    return report;
                }
                None => return report,
            }
        }
    }

    fn linearizable_calls(&self) -> impl Iterator<Item = &Call> {
        let calls = if self.promises.registers.is_none() { &self.calls[..] } else { &[] };
        calls.iter().filter(|it| matches!(it.verb, Verb::Read | Verb::Write | Verb::Swap))
    }

    /// As [`check`](Self::check), for a caller that searches for a linearization by itself.
    pub fn check_beside_search(&self, faults: &Faults) -> Report {
        let (run, mut report) = (&Run::new(self, faults), Report::default());
        for ((property, _), check) in CHECKS {
            match check(run, &self.promises, &mut report.balances_only_bounded)
                .and_then(Result::err)
            {
                Some(Failure::Broken(it)) => report.anomalies.push(Anomaly { property, ..*it }),
                Some(Failure::Unchecked(reason)) => {
                    report.unchecked.push(Unchecked { property, reason })
                }
                None => {}
            }
        }
        if self.linearizable_calls().any(|it| it.succeeded())
            && !self.linearizable_calls().any(|it| it.succeeded() && it.verb != Verb::Write)
        {
            report
                .unchecked
                .push(Unchecked { property: LINEARIZABILITY, reason: registers::NO_READ });
        }
        report
    }
}
