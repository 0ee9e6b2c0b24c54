//! What a system promises its clients: the `[promises]` table of a description.

use crate::Malformed;
use reprise_host::Span;
use serde::{Deserialize, Serialize};

/// A property's name, and what it promises in one sentence.
pub type Property = (&'static str, &'static str);

pub const TRANSACTIONS: Property = ("transactions", "Transactions are isolated as promised.");
pub const LEDGER: Property = ("ledger", "Balances add up, and show each transfer once.");
pub const REGISTERS: Property = ("registers", "Reads are as recent as promised.");
pub const LINEARIZABILITY: &str = "linearizability";
pub const SETS: Property = ("sets", "A set holds what was added to it, and nothing else.");
pub const QUEUES: Property = ("queues", "Queues deliver their items as promised.");
pub const LOGS: Property = ("logs", "Each reader of a log gets its items as promised.");

/// What to check. The default allows only reads, writes and swaps, which must be linearizable.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Promises {
    /// How `txn` calls are isolated.
    pub transactions: Option<Isolation>,
    /// How recent their reads are, of which only strict serializability says anything.
    pub transaction_reads: Vec<Guarantee>,
    /// The accounts of `transfer` and `balances`.
    pub ledger: Option<Ledger>,
    /// What `read`, `write` and `swap` promise in place of linearizability.
    pub registers: Option<Vec<Guarantee>>,
    /// What `members` must show.
    pub sets: Option<Vec<Guarantee>>,
    /// How `dequeue` delivers.
    pub queues: Option<Vec<Delivery>>,
    /// How `poll` delivers, to each reader.
    pub logs: Option<Vec<Delivery>>,
    /// How long a write may take to show everywhere, once faults have stopped.
    pub converge_within: Option<Span>,
    /// The calls that a fault may undo.
    pub may_lose: Option<LossWindow>,
    /// Further verbs, which are recorded for a checker of the user's own.
    pub own_verbs: Vec<String>,
}

/// An isolation level. Each forbids all that the ones before it do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Isolation {
    /// A transaction sees only its own writes and committed ones.
    ReadCommitted,
    /// It reads one snapshot, and no two that overlap write the same key.
    SnapshotIsolation,
    /// Transactions seem to run one at a time.
    Serializable,
    /// They do so in an order that agrees with real time.
    StrictSerializable,
}

/// Which earlier calls on a key a call must take into account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Guarantee {
    /// The writes of its own session.
    ReadYourWrites,
    /// For a read, the reads of its own session.
    MonotonicReads,
    /// All that ended before it began.
    Fresh,
    /// All that have been followed by [`Promises::converge_within`] without faults.
    Convergence,
}

/// A promise of a queue or a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Delivery {
    /// No confirmed item is lost.
    AtLeastOnce,
    /// No item comes twice.
    AtMostOnce,
    /// Items first come in the order in which they were sent.
    Ordered,
    /// The items of each session do.
    OrderedBySender,
}

/// A fixed number of accounts, between which money moves.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Ledger {
    /// How many there are.
    pub accounts: usize,
    /// What each holds at first.
    pub opening_balance: i64,
    /// Whether a balance may be negative.
    #[serde(default)]
    pub may_overdraw: bool,
    /// Whether balances may be as old as [`Promises::converge_within`] allows.
    #[serde(default)]
    pub stale_reads: bool,
}

/// A call that comes this near to a fault may be undone, although it succeeded.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a table such as { within = \"1s\" }")]
pub struct LossWindow {
    /// How long before the fault's start, or after its end.
    pub within: Span,
    /// The kinds of fault that may do so. By default, all may.
    pub of: Option<Vec<String>>,
}

impl Promises {
    /// The properties that these promises add to a system.
    pub fn properties(&self) -> Vec<Property> {
        let stated = [
            (self.transactions.is_some(), TRANSACTIONS),
            (self.ledger.is_some(), LEDGER),
            (self.registers.is_some(), REGISTERS),
            (self.sets.is_some(), SETS),
            (self.queues.is_some(), QUEUES),
            (self.logs.is_some(), LOGS),
        ];
        stated.into_iter().filter_map(|(is_stated, it)| is_stated.then_some(it)).collect()
    }

    /// All that each property demands, as `property: term`. Weaker promises lack some of these.
    pub fn terms(&self) -> Vec<String> {
        fn names<T: std::fmt::Debug>(terms: impl IntoIterator<Item = T>) -> Vec<String> {
            terms.into_iter().map(|it| format!("{it:?}")).collect()
        }
        use Isolation::*;
        let levels = [SnapshotIsolation, Serializable, StrictSerializable];
        let levels = names(levels.into_iter().filter(|&it| Some(it) <= self.transactions));
        let ledger = self.ledger.iter().flat_map(|it| {
            let terms = [(it.may_overdraw, "no overdraft"), (it.stale_reads, "no stale reads")];
            terms.into_iter().filter(|(is_waived, _)| !is_waived).map(|(_, term)| term.into())
        });
        let loss = match &self.may_lose {
            None => "no window of loss".into(),
            Some(LossWindow { within, of }) => {
                let kinds = of.as_ref().map_or("any fault".into(), |it| it.join(", "));
                format!("losses only within {within} of {kinds}")
            }
        };
        let limits = self.converge_within.map(|it| format!("convergence within {it}"));
        let limits = Vec::from_iter(limits.into_iter().chain([loss]));
        let own = [
            (LINEARIZABILITY, Vec::new()),
            (TRANSACTIONS.0, [levels, names(&self.transaction_reads)].concat()),
            (LEDGER.0, ledger.collect()),
            (REGISTERS.0, names(self.registers.iter().flatten())),
            (SETS.0, names(self.sets.iter().flatten())),
            (QUEUES.0, names(self.queues.iter().flatten())),
            (LOGS.0, names(self.logs.iter().flatten())),
        ];
        let terms = own.iter().flat_map(|(property, terms)| {
            terms.iter().chain(&limits).map(move |term| format!("{property}: {term}"))
        });
        terms.collect()
    }

    /// Whether a line may have this word after its ID.
    pub fn knows_verb(&self, word: &str) -> bool {
        !crate::grammar::is_free_verb(word) || self.own_verbs.iter().any(|it| it == word)
    }

    /// Refuses promises that cannot be checked, or that would have no effect.
    pub fn validate(&self) -> Result<(), Malformed> {
        let guarantees = self.registers.iter().chain(&self.sets).flatten();
        let converges = guarantees
            .chain(&self.transaction_reads)
            .any(|&it| it == Guarantee::Convergence)
            || self.queues.iter().chain(&self.logs).any(|it| it.contains(&Delivery::AtLeastOnce))
            || self.ledger.as_ref().is_some_and(|it| it.stale_reads);
        let spans = [self.converge_within, self.may_lose.as_ref().map(|it| it.within)];
        let problem = if converges && self.converge_within.is_none() {
            "`convergence`, `at_least_once` and `stale_reads` need to know how long a write may \
             take to show once faults have stopped; add a line such as converge_within = \"5s\""
        } else if !converges && self.converge_within.is_some() {
            "`converge_within` has no effect by itself; promise `convergence` or `at_least_once`"
        } else if spans.into_iter().flatten().any(|it| it > Span::secs(86_400)) {
            "`converge_within` and `may_lose.within` can be a day at most"
        } else if self.transactions.is_none() && !self.transaction_reads.is_empty() {
            "`transaction_reads` needs a level; add a line such as transactions = \"serializable\""
        } else if self.ledger.as_ref().is_some_and(|it| it.accounts < 2) {
            "`ledger.accounts` must be at least 2"
        } else if self.ledger.as_ref().is_some_and(|it| it.opening_balance < 0 && !it.may_overdraw)
        {
            "`ledger.opening_balance` is an overdraft; raise it, or add may_overdraw = true"
        } else if !self.own_verbs.iter().all(|it| crate::grammar::is_free_verb(it)) {
            "each of `own_verbs` must be one word that is not a verb already; rename it"
        } else {
            return Ok(());
        };
        Err(problem.into())
    }
}
