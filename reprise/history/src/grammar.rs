//! Which lines are well formed. The checks rely on all that is enforced here.

use crate::history::{CallId, History, Malformed, Word};
use crate::promises::Promises;
use rustc_hash::{FxHashMap, FxHashSet};

/// The value of a missing key, and an empty list.
pub const NIL: &str = "nil";
/// What may surround a list, so that JSON's and PostgreSQL's arrays can be printed as they are.
pub const BRACKETS: [char; 4] = ['[', ']', '{', '}'];

/// What a call asks for. `docs/reprise/histories.md` defines each.
#[allow(missing_docs, reason = "each is the word that a line has")]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    Read,
    Write,
    Swap,
    Txn,
    Transfer,
    Balances,
    Add,
    Members,
    Enqueue,
    Dequeue,
    Publish,
    Watch,
    Poll,
    /// One of [`Promises::own_verbs`], by its place.
    Own(usize),
}

/// Each verb, with what follows it.
const VERBS: [(&str, Verb, &str); 13] = [
    ("read", Verb::Read, "keys, and no key twice"),
    ("write", Verb::Write, "keys with a value after each, and no key twice"),
    ("swap", Verb::Swap, "a key, the expected value and the new value"),
    ("txn", Verb::Txn, "steps, each `read KEY`, `write KEY VALUE` or `append KEY VALUE`"),
    ("transfer", Verb::Transfer, "its name, two accounts and a whole amount that is not negative"),
    ("balances", Verb::Balances, "accounts, and no account twice"),
    ("add", Verb::Add, "a set and an item"),
    ("members", Verb::Members, "a set"),
    ("enqueue", Verb::Enqueue, "a queue and an item"),
    ("dequeue", Verb::Dequeue, "a queue, and then the most items that it may take if not 1"),
    ("publish", Verb::Publish, "a log and an item"),
    ("watch", Verb::Watch, "a log and a name for the reader"),
    ("poll", Verb::Poll, "a log and a name for the reader"),
];

pub fn is_free_verb(word: &str) -> bool {
    !["", "ok", "fail"].contains(&word)
        && !word.contains(char::is_whitespace)
        && VERBS.iter().all(|it| it.0 != word)
}

impl Verb {
    pub(crate) fn name(self, promises: &Promises) -> &str {
        match self {
            Verb::Own(place) => &promises.own_verbs[place],
            _ => VERBS.iter().find(|it| it.1 == self).expect("all others are listed").0,
        }
    }

    /// An example of the promise that it needs, if that has not been made.
    fn missing_promise(self, promises: &Promises) -> Option<&'static str> {
        Some(match self {
            Verb::Txn if promises.transactions.is_none() => "transactions = \"serializable\"",
            Verb::Transfer | Verb::Balances if promises.ledger.is_none() => {
                "ledger = { accounts = 8, opening_balance = 100 }"
            }
            Verb::Add | Verb::Members if promises.sets.is_none() => "sets = [\"fresh\"]",
            Verb::Enqueue | Verb::Dequeue if promises.queues.is_none() => {
                "queues = [\"at_most_once\"]"
            }
            Verb::Publish | Verb::Watch | Verb::Poll if promises.logs.is_none() => {
                "logs = [\"ordered\"]"
            }
            _ => return None,
        })
    }
}

/// What a name stands for. Each kind has its own check, which would miss the others' writes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Register,
    /// Transactions have only read it, so it may be either of the next two.
    TxnKey,
    TxnRegister,
    TxnList,
    Account,
    Set,
    Queue,
    Log,
}

impl Kind {
    fn describe(self) -> &'static str {
        match self {
            Kind::Register => "a key outside `txn`",
            Kind::TxnKey => "a key in `txn`",
            Kind::TxnRegister => "a key that `txn` writes",
            Kind::TxnList => "a list that `txn` appends to",
            Kind::Account => "an account",
            Kind::Set => "a set",
            Kind::Queue => "a queue",
            Kind::Log => "a log",
        }
    }
}

/// A call's use of one name, with the value that it writes there, if any.
#[derive(Clone, Copy)]
pub struct Step {
    pub kind: Kind,
    pub key: Word,
    pub value: Option<Word>,
}

/// A place in [`Names::writes`].
pub type WriteId = usize;

pub struct Write {
    pub call: CallId,
    pub key: Word,
    pub value: Word,
}

#[derive(Default)]
pub struct Names {
    pub kinds: FxHashMap<Word, Kind>,
    pub writes: Vec<Write>,
    /// By key and value, the latest write. Any earlier one failed.
    pub written: FxHashMap<(Word, Word), WriteId>,
    /// The first attempt at each transfer.
    transfers: FxHashMap<Word, CallId>,
    accounts: usize,
}

impl History {
    /// Whether a call asks to store something.
    pub fn is_write(&self, call: CallId) -> bool {
        matches!(self.calls[call].verb, Verb::Transfer | Verb::Own(_))
            || self.steps(call).iter().any(|step| step.value.is_some())
    }

    pub(crate) fn steps(&self, call: CallId) -> Vec<Step> {
        self.parse(self.calls[call].verb, self.arguments(call)).expect("it was admitted")
    }

    /// The most items that a `dequeue` may take.
    pub(crate) fn batch_size(&self, call: CallId) -> usize {
        self.arguments(call).get(1).map_or(1, |&it| self.amount(it) as usize)
    }

    pub(crate) fn amount(&self, word: Word) -> i128 {
        self.text(word).parse().expect("it was admitted as a number")
    }

    fn parse(&self, verb: Verb, words: &[Word]) -> Option<Vec<Step>> {
        let reads = |kind, key| Step { kind, key, value: None };
        let writes = |kind, key, value| Step { kind, key, value: Some(value) };
        let distinct = |steps: Vec<Step>| {
            let keys = FxHashSet::from_iter(steps.iter().map(|it| it.key));
            (keys.len() == steps.len()).then_some(steps)
        };
        let is_count = |word| self.text(word).parse::<u32>().is_ok_and(|it| it > 0);
        Some(match (verb, words) {
            (Verb::Own(_), _) => Vec::new(),
            (_, []) => return None,
            (Verb::Read, _) => {
                distinct(words.iter().map(|&it| reads(Kind::Register, it)).collect())?
            }
            (Verb::Write, _) if words.len().is_multiple_of(2) => {
                distinct(words.chunks(2).map(|it| writes(Kind::Register, it[0], it[1])).collect())?
            }
            (Verb::Swap, &[key, _, value]) => vec![writes(Kind::Register, key, value)],
            (Verb::Txn, _) => {
                let (mut words, mut steps) = (words.iter().copied(), Vec::new());
                while let Some(action) = words.next() {
                    steps.push(match self.text(action) {
                        "read" => reads(Kind::TxnKey, words.next()?),
                        "write" => writes(Kind::TxnRegister, words.next()?, words.next()?),
                        "append" => writes(Kind::TxnList, words.next()?, words.next()?),
                        _ => return None,
                    });
                }
                steps
            }
            (Verb::Transfer, &[_, from, to, amount]) => {
                self.text(amount).parse::<u64>().ok()?;
                vec![reads(Kind::Account, from), reads(Kind::Account, to)]
            }
            (Verb::Balances, _) => {
                distinct(words.iter().map(|&it| reads(Kind::Account, it)).collect())?
            }
            (Verb::Add, &[set, item]) => vec![writes(Kind::Set, set, item)],
            (Verb::Members, &[set]) => vec![reads(Kind::Set, set)],
            (Verb::Enqueue, &[queue, item]) => vec![writes(Kind::Queue, queue, item)],
            (Verb::Dequeue, &[queue]) => vec![reads(Kind::Queue, queue)],
            (Verb::Dequeue, &[queue, count]) if is_count(count) => vec![reads(Kind::Queue, queue)],
            (Verb::Publish, &[log, item]) => vec![writes(Kind::Log, log, item)],
            (Verb::Watch | Verb::Poll, &[log, _]) => vec![reads(Kind::Log, log)],
            _ => return None,
        })
    }

    /// Checks the line that begins the next call, and notes its names and writes.
    pub(crate) fn admit(
        &mut self,
        name: &str,
        texts: &[&str],
        words: &[Word],
    ) -> Result<Verb, Malformed> {
        if let Some(place) = self.promises.own_verbs.iter().position(|it| it == name) {
            return Ok(Verb::Own(place));
        }
        let Some(&(_, verb, usage)) = VERBS.iter().find(|it| it.0 == name) else {
            let verbs = VERBS.map(|it| it.0).join("`, `");
            return Err(Malformed(format!(
                "the verbs are `{verbs}`, `ok` and `fail`, and those in `promises.own_verbs`"
            )));
        };
        if let Some(example) = verb.missing_promise(&self.promises) {
            return Err(Malformed(format!(
                "nothing is promised of `{name}`; under [promises], add a line such as {example}"
            )));
        }
        let steps = self.parse(verb, words);
        let steps = steps.ok_or_else(|| Malformed(format!("`{name}` takes {usage}")))?;
        steps.iter().try_for_each(|&step| self.note_kind(step))?;
        match verb {
            Verb::Transfer => self.note_transfer(texts[0], words)?,
            // The search for a linearization can do without unique values.
            Verb::Write | Verb::Swap if self.promises.registers.is_none() => {}
            _ => self.note_writes(verb, &steps)?,
        }
        Ok(verb)
    }

    fn note_kind(&mut self, Step { kind, key, .. }: Step) -> Result<(), Malformed> {
        let accounts = self.promises.ledger.as_ref().map_or(0, |it| it.accounts);
        match (self.names.kinds.get(&key), kind) {
            (Some(&known), _) if known == kind => return Ok(()),
            (Some(Kind::TxnRegister | Kind::TxnList), Kind::TxnKey) => return Ok(()),
            (None, Kind::Account) if self.names.accounts == accounts => {
                return Err(Malformed(format!(
                    "`{}` is one account more than the {accounts} stated; raise `ledger.accounts`",
                    self.text(key)
                )));
            }
            (None, Kind::Account) => self.names.accounts += 1,
            (None, _) | (Some(Kind::TxnKey), Kind::TxnRegister | Kind::TxnList) => {}
            (Some(known), _) => {
                let (name, known, kind) = (self.text(key), known.describe(), kind.describe());
                return Err(Malformed(format!(
                    "`{name}` is {known}, so it cannot be {kind}; use each name in one way"
                )));
            }
        }
        self.names.kinds.insert(key, kind);
        Ok(())
    }

    fn note_transfer(&mut self, name: &str, words: &[Word]) -> Result<(), Malformed> {
        let first = *self.names.transfers.entry(words[0]).or_insert(self.calls.len());
        if first < self.calls.len() && self.arguments(first) != words {
            let first = self.request(first).join(" ");
            return Err(Malformed(format!(
                "`{name}` already names `{first}`; use a name again only to retry that transfer"
            )));
        }
        Ok(())
    }

    fn note_writes(&mut self, verb: Verb, steps: &[Step]) -> Result<(), Malformed> {
        let pairs = steps.iter().filter_map(|step| Some((step.key, step.value?)));
        let mut own = FxHashSet::default();
        for pair in pairs.clone() {
            let (key, value) = (self.text(pair.0), self.text(pair.1));
            let earlier = self.names.written.get(&pair).map(|&it| self.names.writes[it].call);
            if value == NIL {
                return Err("`nil` stands for no value; write a new value in its place".into());
            } else if verb == Verb::Txn && (value.contains(',') || value.contains(BRACKETS)) {
                return Err("commas and brackets mark lists; write values without them".into());
            } else if !own.insert(pair) || earlier.is_some_and(|it| !self.calls[it].failed()) {
                return Err(Malformed(format!(
                    "`{value}` was already sent to `{key}`; use a new value each time, such as a \
                     random 64-bit number, and print a call only once however often it is retried"
                )));
            }
        }
        for (key, value) in pairs {
            self.names.written.insert((key, value), self.names.writes.len());
            self.names.writes.push(Write { call: self.calls.len(), key, value });
        }
        Ok(())
    }

    pub(crate) fn check_output(&self, call: CallId, values: &[&str]) -> Result<(), Malformed> {
        const PLAIN: &str = "one value for each key read or swapped, and none for a write";
        const ITEMS: &str = "the items with spaces between them, and no word if there are none";
        let (count, arguments) = (values.len(), self.arguments(call).len());
        let (is_right, usage) = match self.calls[call].verb {
            Verb::Read => (count == arguments, PLAIN),
            Verb::Swap => (count == 1, PLAIN),
            Verb::Write => (count == 0, PLAIN),
            Verb::Txn => (
                count == self.steps(call).iter().filter(|it| it.value.is_none()).count(),
                "one word for each `read`: a value, a list such as `1,2,3` with no spaces, or `nil`",
            ),
            Verb::Balances => (
                count == arguments && values.iter().all(|it| is_balance(it)),
                "one whole number of up to 64 bits for each account",
            ),
            Verb::Dequeue if count > self.batch_size(call) => {
                (false, "only as many items as the call asked for; print `dequeue QUEUE COUNT`")
            }
            Verb::Members | Verb::Dequeue | Verb::Poll => (!values.contains(&NIL), ITEMS),
            Verb::Own(_) => return Ok(()),
            Verb::Transfer | Verb::Add | Verb::Enqueue | Verb::Publish | Verb::Watch => {
                (count == 0, "no values after such a call")
            }
        };
        if is_right { Ok(()) } else { Err(Malformed(format!("`ok` takes {usage}"))) }
    }
}

fn is_balance(text: &str) -> bool {
    text.parse::<i64>().is_ok() || text.parse::<u64>().is_ok()
}
