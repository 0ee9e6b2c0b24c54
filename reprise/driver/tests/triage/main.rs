//! Triage against a toy whose bugs are a few rules each, so that the right answers are known.

mod analyse;
mod declared;
mod near_the_plan;
mod origin;
mod receipts;
mod same_bug;
mod shrink;
mod toy;
mod verify;
