//! The farm, which spreads a hunt over many machines. Its two sides share only the [`api`].
//!
//! - A [`coordinator`] is a stateless server. It keeps everything in the [`database`], and serves
//!   the `dashboard`.
//! - A [`worker`] leases work from a coordinator, and runs builds in a [`sandbox`].
//!
//! A [`Loan`] lets shrinking, verifying and comparing use its cores.

pub mod api;
pub mod coordinator;
mod dashboard;
pub mod database;
#[cfg(feature = "fixtures")]
pub mod fixtures;
mod loan;
pub mod sandbox;
mod side_by_side;
pub mod worker;

pub use loan::{Cores, Loan};
