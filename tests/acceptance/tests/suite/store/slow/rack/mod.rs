//! Five nodes that each have a network, a disk and clocks of their own, as in a rack of machines.
//!
//! Unlike the rest of the suite, these tests judge how long things take, so each wants four idle
//! cores. Each run draws new faults. `STORE_SEED` repeats them, but not the timing of real processes.

#[macro_use]
mod support;

mod backups;
mod clocks;
mod commands;
mod lies;
mod model;
mod outages;
mod rebuilds;
mod restores;
mod single_faults;
mod slow_nodes;
mod stops;
mod storms;
mod thin_links;

use support::*;
