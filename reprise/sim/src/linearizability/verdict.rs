//! What the checker concludes.

use crate::linearizability::OpId;
use std::fmt;

/// The answer for a whole history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// An order was found that explains every output.
    Linearizable,
    /// It is proved that there is none.
    Violated(Contradiction),
    /// The hinted order fails like this, and the budget ran out before another order was found or
    /// all were ruled out. This is not a pass.
    Undecided(Contradiction),
}

/// A few operations that do not fit together.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Contradiction {
    /// The likeliest reading of what went wrong.
    pub symptom: Symptom,
    /// The operation whose output cannot be explained.
    pub culprit: OpId,
    /// It and those that it contradicts, in the order of their calls.
    pub operations: Vec<OpId>,
}

impl Contradiction {
    pub(crate) fn new(
        symptom: Symptom,
        culprit: OpId,
        others: impl IntoIterator<Item = OpId>,
    ) -> Contradiction {
        let mut operations: Vec<OpId> = others.into_iter().chain([culprit]).collect();
        operations.sort_unstable();
        operations.dedup();
        Contradiction { symptom, culprit, operations }
    }
}

/// The ways in which an output can be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Symptom {
    /// A read returned a state that had already been replaced.
    StaleRead,
    /// An operation behaved as if an earlier write had never been made.
    LostWrite,
    /// An operation behaved as if an earlier write had been made twice.
    AppliedTwice,
    /// An operation saw the effect of a write that was refused.
    RefusedWriteApplied,
    /// An operation saw the effect of a write that came later, or never.
    DirtyRead,
    /// An operation overtook an earlier one of its own stream.
    OutOfOrder,
    /// No simple mistake explains the output.
    ImpossibleOutput,
}

impl Symptom {
    /// Whether the culprit did not see a write that it should have.
    pub fn misses_a_write(self) -> bool {
        matches!(self, Symptom::StaleRead | Symptom::LostWrite | Symptom::OutOfOrder)
    }
}

impl fmt::Display for Symptom {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Symptom::StaleRead => "stale read",
            Symptom::LostWrite => "lost write",
            Symptom::AppliedTwice => "write applied twice",
            Symptom::RefusedWriteApplied => "refused write took effect",
            Symptom::DirtyRead => "dirty read",
            Symptom::OutOfOrder => "pipelined operations reordered",
            Symptom::ImpossibleOutput => "impossible reply",
        })
    }
}
