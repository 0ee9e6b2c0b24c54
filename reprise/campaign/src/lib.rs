//! Hunts over many seeds, and the database of what they found.
//!
//! A [`Campaign`] is a build and a [`Goal`]. [`hunt`] works towards that goal on this machine's
//! cores, and writes to a [`State`] directory as it goes. A [`Report`] is read from there alone,
//! so it is the same during a hunt, after it, and after it was killed.
//!
//! This crate prints nothing and knows nothing of the command line. [`Grouping`] says what makes
//! two failures one finding, and the driver's `triage` shrinks them.

mod batch;
mod campaign;
mod compared;
mod declared;
mod discovery;
mod error;
mod excuse;
mod finding;
mod gaps;
mod grouping;
pub mod guided;
mod hunt;
mod ignoring;
mod lock;
pub mod numbers;
mod range;
pub mod recheck;
mod report;
mod state;
mod tally;
mod throttle;
mod verdict;

pub use batch::{Analysis, Batch, Example};
pub use campaign::{Campaign, CampaignId, CampaignStatus, Goal, Mode, ParseCampaignError, Profile};
pub use compared::{GateTerms, keep_comparisons};
pub use discovery::{Discoveries, Milestones};
pub use error::Error;
pub use excuse::Excuse;
pub use finding::{Declaration, EarlierFinding, Finding, IgnoredFinding, Label, StoredFinding};
pub use gaps::{Gap, GapExample, Gaps};
pub use grouping::{Grouping, Notice};
pub use hunt::{Progress, Resources, hunt, list_failures, total_cpu};
pub use ignoring::plain_type;
pub use lock::Lock;
pub use range::{RangeError, SeedRange};
pub use recheck::{Recheck, RecheckTask, Remaining};
pub use report::{Coverage, HitCount, Report, Stat};
pub use state::{Import, Origin, State, between_saves};
pub use tally::{Count, GuidedTotals, Tally, Totals, Yield};
pub use throttle::Throttle;
pub use verdict::{Verdict, WorkDone};
