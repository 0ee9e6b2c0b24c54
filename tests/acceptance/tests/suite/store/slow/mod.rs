//! Tests that take minutes, or compile earlier commits. Only `scripts/test --all` runs them.

mod nodes;
mod power_cuts;
mod rack;
mod upgrades;

use super::*;
use nodes::*;
