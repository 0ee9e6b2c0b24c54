//! The driver's half of the guided search, for a local hunt and a farm's worker alike.
//!
//! A [`Searcher`] drives one core. It asks `schedule` where each short run should come from, has the
//! build make it, and runs it a second time if it fails or is to enter the `corpus`. `file` keeps
//! the corpus between hunts. See `docs/reprise/guide.md`.

mod corpus;
mod file;
mod schedule;
mod searcher;

pub use corpus::{Change, Corpus, Entry, EntryId, PLANS_MAX};
pub use file::CorpusFile;
pub use searcher::{Searcher, Shared, failure_id};
