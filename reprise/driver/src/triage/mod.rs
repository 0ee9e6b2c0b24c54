//! Turns many failing seeds into a few findings, and decides whether a fix holds.
//!
//! - [`Difference::between`] says whether two failures are the same bug.
//! - [`KnownBug::examine`] looks for the receipt that excuses a failure with a known symptom.
//! - [`shrink`] reduces a failing plan to the few faults that matter.
//! - [`analyse`] does that, and finds [`Variations`] by which a later build is tested for the bug.
//! - [`varied_sample`] picks the failures of a finding that are most likely to be another bug's.
//! - [`compare`] runs the same plans on two builds, and counts their failures.
//! - [`verify`] runs variations of a plan on the builds before and after a fix, and then
//!   tries longer faults and whole seeds.
//! - [`Change`] does the same on a change and its base, to tell which of them has a bug.
//! - [`failure_probability`] finds when a failure became inevitable.
//! - [`harden`] makes a plan fit to be kept as a regression.
//!
//! Nothing here stores anything or knows any particular system. Runs are made by an [`Oracle`],
//! and no result depends on how many of them it makes at once.

mod allowance;
mod analyse;
mod compare;
mod declared;
mod difference;
mod failed_run;
mod failure_probability;
mod fault_family;
mod finding_id;
mod harden;
mod known_bug;
mod oracle;
mod origin;
mod parallel;
mod precedent;
mod sample;
mod shrink;
mod signature;
mod timeline;
mod variations;
mod vary;
mod verify;
mod wording;

pub use allowance::Allowance;
pub use analyse::{ShrunkFailure, analyse, reproduce};
pub use compare::{Comparison, Counts, Pair, compare};
pub use declared::Standing;
pub use difference::Difference;
pub use failed_run::{FailureType, probes};
pub use failure_probability::failure_probability;
pub use finding_id::{FindingId, ParseFindingIdError};
pub use harden::{Hardened, harden, run_lucks, try_lucks, with_luck};
pub use known_bug::{KnownBug, Likeness, Refusal, Witness};
pub use oracle::{BuildOracle, Lender, Oracle, TriageError};
pub use origin::{
    Attribution, BugOrigin, Change, Doubt, Judgement, Known, OtherLucks, Receipt, Unexcused,
    symptoms,
};
pub use parallel::{Batch, RunMode};
pub use precedent::as_precedent;
pub use sample::{SAMPLE_MAX, varied_sample};
pub use shrink::{Shrunk, shrink};
pub use signature::{FailureFeatures, ParseFeaturesError, Signature};
pub use variations::Variations;
pub use vary::vary;
pub use verify::changed_check::{changed_check, changed_checks};
pub use verify::deleted_check::deleted_check;
pub use verify::same_conduct::has_same_conduct;
pub use verify::unformatted;
pub use verify::{
    Counterexample, OtherBug, Seeds, Source, Step, Tally, Unswept, Verdict, Verification, verify,
};
pub use wording::Wording;
