//! Checks what clients saw against what a system promises. It knows nothing of the simulator.
//!
//! State the [`Promises`], give each line to a [`History`], and ask for a [`Report`].
//! `docs/reprise/histories.md` defines the lines and the promises.
//!
//! ```
//! use reprise_history::{Faults, Guarantee, History, Promises, Span};
//!
//! let promises = Promises { sets: Some(vec![Guarantee::Fresh]), ..Promises::default() };
//! let mut history = History::new(promises)?;
//! for line in ["1 add fruit fig", "1 ok", "1 members fruit", "1 ok"] {
//!     history.record("client", Span::ZERO, line)?;
//! }
//! assert_eq!(history.check(&Faults::default()).anomalies[0].name, "lost item");
//! # Ok::<(), reprise_history::Malformed>(())
//! ```
//!
//! Every check is sound: it reports only what no correct system could have done, whatever became
//! of the calls that never returned. Each module says where its check is incomplete.

mod grammar;
mod graph;
mod history;
mod ledger;
mod logs;
mod promises;
mod queues;
mod read_back;
mod registers;
mod report;
mod run;
mod sets;
mod transactions;
mod visibility;

pub use grammar::Verb;
pub use history::{Call, CallId, History, Malformed};
pub use promises::{Delivery, Guarantee, Isolation, Ledger, LossWindow, Promises, Property};
pub use report::{Anomaly, Report, Unchecked};
pub use reprise_host::Span;
pub use run::{Fault, Faults};
