//! What the operations mean.

use crate::linearizability::{Access, Cells, Key, Leaves, Model};
use serde::{Deserialize, Serialize};
use std::fmt;

/// What a register holds. It starts at zero, and no value is written twice.
pub type Value = u32;

/// An operation on one register.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields explain themselves")]
pub enum Op {
    /// Gives what it holds.
    Read { key: Key },
    /// Gives zero.
    Write { key: Key, value: Value },
    /// Gives what it held, and writes only if that was `expected`.
    Swap { key: Key, expected: Value, value: Value },
}

impl Op {
    /// Which register it is for.
    pub fn key(self) -> Key {
        let (Op::Read { key } | Op::Write { key, .. } | Op::Swap { key, .. }) = self;
        key
    }

    /// Carries it out on that register.
    pub fn apply(self, register: &mut Value) -> Value {
        match self {
            Op::Write { value, .. } => {
                *register = value;
                0
            }
            Op::Swap { expected, value, .. } if *register == expected => {
                std::mem::replace(register, value)
            }
            Op::Read { .. } | Op::Swap { .. } => *register,
        }
    }

    /// What the register held just after it gave `output`.
    pub(super) fn leaves(self, mut output: Value) -> Value {
        self.apply(&mut output);
        output
    }
}

impl fmt::Display for Op {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Op::Read { key } => write!(f, "read k{key}"),
            Op::Write { key, value } => write!(f, "write k{key} = {value}"),
            Op::Swap { key, expected, value } => {
                write!(f, "swap k{key} from {expected} to {value}")
            }
        }
    }
}

#[derive(Clone)]
pub(super) struct Registers;

impl Model for Registers {
    type Input = Op;
    type Output = Value;
    type Value = Value;

    fn initial(&self) -> Value {
        0
    }

    fn apply(&self, cells: &mut Cells<Value>, op: &Op) -> Value {
        let mut register = *cells.get(op.key());
        let output = op.apply(&mut register);
        if register != *cells.get(op.key()) {
            cells.set(op.key(), register);
        }
        output
    }

    fn accesses(&self, op: &Op, output: Option<&Value>, visit: &mut dyn FnMut(Access<Value>)) {
        let found = output.copied();
        let (finds, leaves) = match *op {
            Op::Write { value, .. } => (None, Leaves::Value(value)),
            Op::Swap { expected, value, .. } if found.is_none_or(|found| found == expected) => {
                (found, Leaves::Value(value))
            }
            Op::Read { .. } | Op::Swap { .. } => (found, Leaves::Unchanged),
        };
        visit(Access { key: op.key(), finds, leaves });
    }
}
