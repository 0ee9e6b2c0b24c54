//! The sequential specification.

use crate::linearizability::Cells;

/// Names one cell of the state. Keys index a table, so number them from zero.
pub type Key = u32;

/// A deterministic state machine over keyed cells. An object with no keys is a single cell.
pub trait Model {
    /// What a client asks.
    type Input;
    /// What it is told.
    type Output: PartialEq;
    /// What a cell holds.
    type Value: Clone + Ord;

    /// What every cell holds at first.
    fn initial(&self) -> Self::Value;

    /// Carries out one operation.
    fn apply(&self, cells: &mut Cells<Self::Value>, input: &Self::Input) -> Self::Output;

    /// Visits, once each, the keys that an operation may use, saying what follows for them from
    /// its output, which is `None` if unknown. Proofs rest on this, so it must agree with
    /// [`Model::apply`]. To find nothing and leave [`Leaves::Anything`] is always true; saying
    /// more makes proofs cheaper.
    fn accesses(
        &self,
        input: &Self::Input,
        output: Option<&Self::Output>,
        visit: &mut dyn FnMut(Access<Self::Value>),
    );
}

/// What one operation tells about one key.
#[derive(Clone, Debug)]
pub struct Access<V> {
    /// The key.
    pub key: Key,
    /// The value that it must have held just before, if the output settles that.
    pub finds: Option<V>,
    /// What it holds just after.
    pub leaves: Leaves<V>,
}

/// What an operation leaves in a cell.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Leaves<V> {
    /// What was there.
    Unchanged,
    /// This value. If the output is unknown: either this value or what was there.
    Value(V),
    /// It depends on the state.
    Anything,
}

impl<V> Access<V> {
    /// What the key holds just after an operation whose output is known.
    pub(crate) fn after(&self) -> Option<&V> {
        match &self.leaves {
            Leaves::Unchanged => self.finds.as_ref(),
            Leaves::Value(value) => Some(value),
            Leaves::Anything => None,
        }
    }

    pub(crate) fn writes(&self) -> bool {
        !matches!(self.leaves, Leaves::Unchanged)
    }
}
