//! The record's decisions, on both databases, with stand-ins for workers and a clock that jumps.

mod failover;
mod farm;
mod findings;
mod guided;
mod late;
mod leases;
mod shares;
mod upkeep;
