//! From a flood of failing seeds to a few findings, and from a finding to a verdict on its fix.
//!
//! - [`shrink`] reduces a failing plan to the few faults that matter.
//! - [`examine`] does that, and then works out the failure's [`Cause`].
//! - [`Groups`] sorts failing seeds into findings, and says which to examine next.
//! - [`verify`] runs variations of a plan on the builds before and after a fix, and then
//!   tries longer faults and whole seeds.
//! - [`odds`] finds when a failure became inevitable.
//! - [`harden`] makes a plan fit to be kept as a regression.
//!
//! Nothing here stores anything or knows any particular system. Runs are made by an [`Oracle`],
//! and no result depends on how many of them it makes at once.

mod cause;
mod group;
mod harden;
mod incident;
mod odds;
mod oracle;
mod parallel;
mod shrink;
mod signature;
mod timeline;
mod variations;
mod vary;
mod verify;
mod wording;

pub use cause::{Cause, Sample, examine};
pub use group::{Finding, FindingId, Groups};
pub use harden::{Hardened, harden, try_lucks, with_luck};
pub use incident::Class;
pub use odds::odds;
pub use oracle::{BuildOracle, Oracle, TriageError};
pub use shrink::{Shrunk, shrink};
pub use signature::{Marks, ParseMarksError, Signature};
pub use variations::Variations;
pub use verify::{
    Counterexample, Difference, OtherBug, Source, Tally, Verdict, Verification, verify,
};
pub use wording::Wording;
