//! The model behind `read`, `write` and `swap`: atomic reads and writes of any number of keys.

use crate::linearizability::{Access, Cells, Key, Leaves, Model};

/// The number given to a value's text.
pub type Value = u32;
/// What a missing key holds.
pub const NIL: Value = 0;

#[derive(Clone)]
pub enum Operation {
    /// Gives what each key holds.
    Read(Vec<Key>),
    /// Gives nothing.
    Write(Vec<(Key, Value)>),
    /// Gives what the key held, and writes only if that was `expected`.
    Swap { key: Key, expected: Value, value: Value },
}

impl Operation {
    pub fn keys(&self) -> Vec<Key> {
        match *self {
            Operation::Read(ref keys) => keys.clone(),
            Operation::Write(ref pairs) => pairs.iter().map(|&(key, _)| key).collect(),
            Operation::Swap { key, .. } => vec![key],
        }
    }

    /// What it may write.
    pub fn writes(&self) -> Vec<(Key, Value)> {
        match *self {
            Operation::Read(_) => Vec::new(),
            Operation::Write(ref pairs) => pairs.clone(),
            Operation::Swap { key, value, .. } => vec![(key, value)],
        }
    }

    /// The keys and values that its output shows.
    pub fn finds(&self, output: &[Value]) -> Vec<(Key, Value)> {
        match *self {
            Operation::Read(ref keys) => keys.iter().copied().zip(output.iter().copied()).collect(),
            Operation::Write(_) => Vec::new(),
            Operation::Swap { key, .. } => vec![(key, output[0])],
        }
    }
}

pub struct Transactions;

impl Model for Transactions {
    type Input = Operation;
    type Output = Vec<Value>;
    type Value = Value;

    fn initial(&self) -> Value {
        NIL
    }

    fn apply(&self, cells: &mut Cells<Value>, operation: &Operation) -> Vec<Value> {
        match *operation {
            Operation::Read(ref keys) => keys.iter().map(|&key| *cells.get(key)).collect(),
            Operation::Write(ref pairs) => {
                pairs.iter().for_each(|&(key, value)| cells.set(key, value));
                Vec::new()
            }
            Operation::Swap { key, expected, value } => {
                let found = *cells.get(key);
                if found == expected {
                    cells.set(key, value);
                }
                vec![found]
            }
        }
    }

    fn accesses(
        &self,
        operation: &Operation,
        output: Option<&Vec<Value>>,
        visit: &mut dyn FnMut(Access<Value>),
    ) {
        let found = |place: usize| output.map(|values| values[place]);
        match *operation {
            Operation::Read(ref keys) => {
                for (place, &key) in keys.iter().enumerate() {
                    visit(Access { key, finds: found(place), leaves: Leaves::Unchanged });
                }
            }
            Operation::Write(ref pairs) => {
                for &(key, value) in pairs {
                    visit(Access { key, finds: None, leaves: Leaves::Value(value) });
                }
            }
            Operation::Swap { key, expected, value } => {
                let writes = found(0).is_none_or(|found| found == expected);
                let leaves = if writes { Leaves::Value(value) } else { Leaves::Unchanged };
                visit(Access { key, finds: found(0), leaves });
            }
        }
    }
}
