//! Messages about a *loan*: some of a farm's cores, which run plans for one borrower.
//!
//! The borrower is whatever shrinks, verifies or compares: a user's command, or a worker's job. It
//! sends *orders* to one coordinator, and each lent core, a *helper*, takes them from there. Nothing
//! of this is stored. A run depends only on its build and its plan, so the borrower makes any run
//! itself that the farm does not. See journal/borrowing-cores.md.

use crate::api::{FarmId, Key, LeaseId};
use reprise_driver::runner::{BuildId, Run};
use reprise_driver::triage::RunMode;
use reprise_plan::Plan;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A helper speaks at least this often, and a request waits this long for something to happen.
pub(crate) const LOAN_BEAT: Duration = Duration::from_millis(500);
/// The largest order, and the largest answer. A larger run is left to the borrower.
pub(crate) const ORDER_BYTES_MAX: usize = 1 << 20;

/// What a loan is for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoanTerms {
    /// The token for all other requests about it. It opens nothing else.
    pub key: Key,
    /// The build whose plans are to be run.
    pub build: BuildId,
    /// A second one, if two are compared.
    pub other_build: Option<BuildId>,
    /// The campaign that pays, if a worker's job borrows. Otherwise the user pays.
    pub campaign: Option<FarmId>,
}

impl LoanTerms {
    /// The most cores in one loan. No round of triage has more plans.
    pub const CORES_MAX: u32 = 64;
}

/// One run to make. A coordinator passes it on as text.
#[derive(Serialize, Deserialize)]
pub(crate) struct Order {
    pub build: BuildId,
    pub plan: Plan,
    pub mode: RunMode,
}

/// An order's run. A coordinator passes it on as text.
#[derive(Serialize, Deserialize)]
pub(crate) struct LentRun {
    /// Tells the worker that made it from others.
    pub worker: i64,
    pub run: Run,
}

/// The number of an order, and its [`Order`] or its [`LentRun`] as JSON.
pub(crate) type Numbered = (u64, String);

/// What is said to the coordinator that has a loan.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum LoanRequest {
    /// The borrower could use so many cores. It is told [`LoanReply::Cores`].
    Want(u32),
    /// The borrower asks for a run, until it is told something other than [`LoanReply::Later`].
    Order(Numbered),
    /// The borrower has finished.
    Close,
    /// A helper answers its last order, unless it could not make that run, and asks for another.
    Next(LeaseId, Option<Numbered>),
    /// The same from one that takes no other.
    Leave(LeaseId, Option<Numbered>),
    /// A helper is still there.
    Alive(LeaseId),
}

/// The answer to a [`LoanRequest`].
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum LoanReply {
    /// How many helpers there are.
    Cores(u32),
    /// An order, for a helper.
    Order(Numbered),
    /// An order's run, for the borrower.
    Run(String),
    /// The borrower must make this run itself, or the helper is no longer wanted.
    NotRun,
    /// There is nothing yet.
    Later,
}
