//! From a flood of failing seeds to a few findings, and from a finding to a verdict on its fix.
//!
//! - [`shrink`] reduces a failing plan to the few faults that matter.
//! - [`examine`] does that, and finds [`Variations`] by which a later build is tested for the bug.
//! - [`varied_sample`] picks the failures of a finding that are most likely to be another bug's.
//! - [`verify`] runs variations of a plan on the builds before and after a fix, and then
//!   tries longer faults and whole seeds.
//! - [`odds`] finds when a failure became inevitable.
//! - [`harden`] makes a plan fit to be kept as a regression.
//!
//! Nothing here stores anything or knows any particular system. Runs are made by an [`Oracle`],
//! and no result depends on how many of them it makes at once.

mod examine;
mod finding_id;
mod harden;
mod incident;
mod odds;
mod oracle;
mod parallel;
mod sample;
mod shrink;
mod signature;
mod timeline;
mod variations;
mod vary;
mod verify;
mod wording;

pub use examine::{ShrunkFailure, examine};
pub use finding_id::FindingId;
pub use harden::{Hardened, harden, try_lucks, with_luck};
pub use incident::Class;
pub use odds::odds;
pub use oracle::{BuildOracle, Oracle, TriageError};
pub use sample::{SAMPLE_MAX, varied_sample};
pub use shrink::{Shrunk, shrink};
pub use signature::{Marks, ParseMarksError, Signature};
pub use variations::Variations;
pub use verify::{
    Counterexample, Difference, OtherBug, Source, Tally, Verdict, Verification, verify,
};
pub use wording::Wording;
