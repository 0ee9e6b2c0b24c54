//! Stories and pages, made from traces written by hand. `UPDATE_EXPECT=1` rewrites the snapshots.

mod page;
mod script;
mod terminal;
