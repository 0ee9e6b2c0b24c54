//! Decides whether a concurrent [`History`] could have come from a sequential [`Model`].
//!
//! The problem is NP-complete, and a busy system has hundreds of operations in flight. But the
//! system usually knows the order in which it acted, so [`check`] goes from cheap to expensive:
//!
//! 1. `order`: replay the order that the system's hints suggest. If every reply fits, that order
//!    is the proof, whoever suggested it.
//! 2. `partition`: otherwise split the history into parts that share no key, and for each part
//!    whose hinted order fails,
//! 3. `refute`: look for a few operations that cannot all be right, whatever the others did;
//! 4. `window`: search a short stretch of time around the failure;
//! 5. `search`: search the whole part.
//! 6. `merge`: if every part has an order, merge those under the order of each stream.
//! 7. `repair`: if they form a cycle, look for another order of one part. Failing that, the parts
//!    on the cycle are joined, and checked again as one.
//! 8. `precedence`: if a search gives up, look for a cycle in what must precede what.
//! 9. `projection`: failing that, take steps 3 to 5 for each key, or each few keys, alone.
//! 10. `unseen`: or look for an order without the writes of unknown outcome that nobody saw.
//!
//! Hints steer the work and never enter a proof, so a wrong one can neither hide a violation nor
//! invent one. There are no threads, clocks or random keys: a history has one verdict.

mod behind;
mod cells;
mod check;
mod diagnose;
mod history;
mod merge;
mod model;
mod order;
mod partition;
mod precedence;
mod projection;
mod refute;
mod repair;
mod search;
mod unseen;
mod verdict;
mod window;

pub use behind::{all_contradictions, contradictions_behind};
pub use cells::Cells;
pub use check::{DEFAULT_BUDGET, check, hinted_output};
pub use history::{History, InBranch, OpId, Outcome};
pub use model::{Access, Key, Leaves, Model};
#[doc(hidden)]
pub use precedence::find_cycle;
#[doc(hidden)]
pub use projection::refute_projections;
#[doc(hidden)]
pub use unseen::has_order_without_unseen;
pub use verdict::{Contradiction, Symptom, Verdict};
