//! Turns arrivals into commands.
//!
//! Keys and values come from the arrival's own generator, so dropping one arrival changes no other,
//! except for the value that a compare-and-set expects and the command that a client repeats.

use crate::model::{
    Command, Condition, GROUP, Key, Keys, Reply, Space, TransferId, UNIQUE_BYTES, Value,
};
use reprise::plan::{PlanError, Span, Workload};
use reprise::{KeyDistribution, Rng};

/// The kinds of operation, as profiles name them.
pub const OPERATIONS: &[&str] = &[
    "get",
    "set",
    "delete",
    "compare_and_set",
    "increment",
    "mget",
    "mset",
    "transfer",
    "exists",
    "audit",
];

/// The money in each group of accounts.
pub const FUNDS: i64 = 1_000;

const KEYS_MAX: u32 = 1_000_000;
const VALUE_BYTES_MAX: u32 = 64 * 1024;

pub struct Generator {
    keys: u32,
    distribution: KeyDistribution,
    /// When the latest operation arrived.
    now: Span,
    value_bytes: (u32, u32),
    /// The length of the longest value that a shaped client writes.
    shaped_bytes: u32,
    /// One value in this many is very long, whatever the plan's workload says. With 0, none is.
    long_values: u64,
    /// What clients last wrote to or heard of each key; `None` if it is untouched.
    latest: Vec<Option<Value>>,
    /// The percentage of transfers that may be repeated, and of increments that are transactions
    /// which may.
    transfer_ids: u64,
    transaction_ids: u64,
    /// Every such command, and those of them that have had no answer yet.
    repeatable: Vec<Command>,
    unanswered: Vec<Command>,
}

impl Generator {
    pub fn new(
        workload: &Workload,
        long_values: u64,
        transfer_ids: u64,
        transaction_ids: u64,
    ) -> Result<Generator, PlanError> {
        let shapes = workload.bursts.iter().filter_map(|burst| burst.shape);
        let shaped_bytes = shapes.map(|shape| shape.value_bytes).max().unwrap_or(0);
        for (field, value, max) in [
            ("workload.bursts.shape.value_bytes", shaped_bytes, VALUE_BYTES_MAX),
            ("workload.keys", workload.keys, KEYS_MAX),
            ("workload.value_bytes_max", workload.value_bytes_max, VALUE_BYTES_MAX),
        ] {
            if value > max {
                return Err(PlanError::new(
                    field,
                    format!("chainkv's clients allow at most {max}"),
                ));
            }
        }
        Ok(Generator {
            keys: workload.keys,
            distribution: KeyDistribution::new(workload),
            now: Span::ZERO,
            value_bytes: (workload.value_bytes_min, workload.value_bytes_max),
            shaped_bytes,
            long_values,
            latest: Vec::new(),
            transfer_ids,
            transaction_ids,
            repeatable: Vec::new(),
            unanswered: Vec::new(),
        })
    }

    /// The command for an arrival.
    pub fn command(&mut self, operation: usize, rng: &mut Rng, now: Span) -> Command {
        self.now = now;
        // Arithmetic on registers now and then reaches the errors, which the next SET clears.
        let stray = rng.below(64) == 0;
        match OPERATIONS[operation] {
            "get" => {
                let space = [Space::Counter, Space::Counter, Space::Account];
                let space = space.get(rng.below(10) as usize).unwrap_or(&Space::Register);
                Command::Get(self.key(*space, rng))
            }
            "set" => {
                let condition = [Condition::Present, Condition::Holds(Value::Nil)];
                let condition = condition.get(rng.below(12) as usize);
                let (key, value) = (self.key(Space::Register, rng), self.value(rng));
                Command::Set(key, value, *condition.unwrap_or(&Condition::Always))
            }
            "compare_and_set" => {
                let key = self.key(Space::Register, rng);
                Command::Set(key, self.value(rng), Condition::Holds(self.latest(key)))
            }
            "increment" if stray => Command::Add(self.key(Space::Register, rng), i64::MAX),
            "increment" => {
                let amount = 2 + rng.below(1_000) as i64;
                let amount = *[1, -amount].get(rng.below(8) as usize).unwrap_or(&amount);
                let key = self.key(Space::Counter, rng);
                if rng.below(100) >= self.transaction_ids {
                    return Command::Add(key, amount);
                }
                self.with_id(rng, |id| Command::AddOnce(key, amount, id))
            }
            "transfer" => {
                let from = self.key(if stray { Space::Register } else { Space::Account }, rng);
                let steps = if rng.below(32) == 0 { 0 } else { 1 + rng.below(3) as u32 };
                let (to, amount) = (from.neighbour(steps), 1 + rng.below(200) as i64);
                if self.transfer_ids == 0 || rng.below(100) >= self.transfer_ids {
                    return Command::Transfer(from, to, amount, None);
                }
                self.with_id(rng, |id| Command::Transfer(from, to, amount, Some(id)))
            }
            "audit" => Command::GetMany(self.key(Space::Account, rng).group()),
            "mget" => Command::GetMany(self.registers(2, rng)),
            "mset" => Command::SetMany(self.registers(2, rng), self.value(rng)),
            "exists" => Command::Exists(self.registers(1, rng)),
            "delete" => Command::Delete(self.registers(1, rng)),
            other => unreachable!("no operation is called {other}"),
        }
    }

    /// The command that `make` gives for a new ID, unless an earlier one is repeated.
    fn with_id(&mut self, rng: &mut Rng, make: impl FnOnce(TransferId) -> Command) -> Command {
        self.repeated(rng).unwrap_or_else(|| {
            let command =
                make(TransferId::new(self.repeatable.len() as u32, rng.next_u64() as u32));
            self.repeatable.push(command);
            self.unanswered.push(command);
            command
        })
    }

    /// Now and then an earlier command to send again: one that is in doubt or still on its way,
    /// one of any age, or one whose ID is used by mistake for another amount.
    fn repeated(&self, rng: &mut Rng) -> Option<Command> {
        let kind = rng.below(32);
        let earlier = if kind < 6 { &self.unanswered } else { &self.repeatable };
        match (kind, *earlier.get(rng.below(earlier.len().max(1) as u64) as usize)?) {
            (0..10, command) => Some(command),
            (10, Command::AddOnce(key, amount, id)) => Some(Command::AddOnce(key, amount + 1, id)),
            (10, Command::Transfer(from, to, amount, id)) => {
                Some(Command::Transfer(from, to, amount + 1, id))
            }
            _ => None,
        }
    }

    /// The deposit to send ahead of a transfer, until its group is known to hold money. It works
    /// only once, so the group holds [`FUNDS`] or nothing, whichever arrivals a plan keeps.
    pub fn deposit_for(&self, command: &Command) -> Option<Command> {
        let Command::Transfer(from, ..) = command else { return None };
        let first = from.group()[0];
        let deposit = Command::Set(first, Value::Integer(FUNDS), Condition::Holds(Value::Nil));
        (first.space() == Space::Account && self.latest(first) == Value::Nil).then_some(deposit)
    }

    /// Notes a command that is being sent, hoping that it will work.
    pub fn sent(&mut self, command: &Command) {
        for (nth, &key) in command.keys().iter().enumerate() {
            let expected = match *command {
                _ if key.space() != Space::Register => self.latest(key),
                Command::Set(_, value, Condition::Always) | Command::SetMany(_, value) => {
                    value.for_key(nth)
                }
                Command::Set(_, value, Condition::Holds(old)) if old == self.latest(key) => value,
                Command::Delete(_) => Value::Nil,
                _ => self.latest(key),
            };
            self.note(key, expected);
        }
    }

    /// Notes an answer.
    pub fn answered(&mut self, command: &Command, reply: &Reply) {
        match (*command, reply) {
            (Command::Get(key), Reply::Value(value)) => self.note(key, *value),
            (Command::Set(key, value, _), _) if key.space() == Space::Account => {
                self.note(key, value);
            }
            (Command::Add(key, _), Reply::Integer(new)) if key.space() == Space::Counter => {
                self.note(key, Value::Integer(*new));
            }
            _ if command.id().is_some() => self.unanswered.retain(|it| it != command),
            _ => {}
        }
    }

    /// Whether the key is known to exist, and is of a kind that clients never delete.
    pub fn lasts(&self, key: Key) -> bool {
        matches!(key.space(), Space::Counter | Space::Account) && self.latest(key) != Value::Nil
    }

    /// The length of the longest value that any client may write.
    pub fn value_bytes_max(&self) -> usize {
        let own = if self.long_values > 0 { VALUE_BYTES_MAX } else { self.value_bytes.1 };
        own.max(self.shaped_bytes) as usize
    }

    /// Every group of keys that any command has named.
    pub fn touched_groups(&self) -> Vec<Keys> {
        let touched = |key: &Key| self.latest.get(key.0 as usize).is_some_and(Option::is_some);
        let firsts = (0..self.latest.len() as u32).map(Key).filter(|key| key.index() % GROUP == 0);
        firsts.map(Key::group).filter(|group| group.iter().any(touched)).collect()
    }

    fn latest(&self, key: Key) -> Value {
        self.latest.get(key.0 as usize).copied().flatten().unwrap_or(Value::Nil)
    }

    fn note(&mut self, key: Key, value: Value) {
        if self.latest.len() <= key.0 as usize {
            self.latest.resize(key.0 as usize + 1, None);
        }
        self.latest[key.0 as usize] = Some(value);
    }

    fn key(&self, space: Space, rng: &mut Rng) -> Key {
        // Accounts are few, so that money has time to spread within each group.
        let (counters, accounts) = (self.keys / 8, (self.keys / 8).min(64));
        let count = match space {
            Space::Counter => counters,
            Space::Account => accounts,
            _ => self.keys - counters - accounts,
        };
        Key::new(space, self.distribution.pick(rng, count, self.now))
    }

    /// At least `fewest` registers of one group, which now and then repeat.
    fn registers(&self, fewest: u32, rng: &mut Rng) -> Keys {
        let first = self.key(Space::Register, rng);
        let count = fewest + rng.skewed(GROUP + 1 - fewest, 2);
        let stride = if rng.below(16) == 0 { 2 } else { 1 };
        (0..count).map(|nth| first.neighbour(nth * stride)).collect()
    }

    /// Short values are the commoner, so that a few long ones do not make every run slow. But those
    /// too short to be unique are rare, since a repeated value can excuse a stale read.
    pub fn value(&self, rng: &mut Rng) -> Value {
        let is_long = self.long_values > 0 && rng.below(self.long_values) == 0;
        let (min, max) =
            if is_long { (VALUE_BYTES_MAX / 2, VALUE_BYTES_MAX) } else { self.value_bytes };
        let min = if rng.below(32) == 0 { min } else { min.max(UNIQUE_BYTES.min(max)) };
        Value::text(rng.next_u64() as u32, min + rng.skewed(max.saturating_sub(min) + 1, 3))
    }
}
