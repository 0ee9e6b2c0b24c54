//! The driver's half of the guided search, for a local hunt and a farm's worker alike.
//!
//! The guided search is coverage-guided fuzzing of plans. It makes *short runs*: a few simulated
//! seconds that are dense with faults. The build mutates plans and reports each run's features. The
//! driver keeps the plans that showed new features in a corpus.
//!
//! A [`Searcher`] drives one core. It asks `schedule` where each short run should come from, has
//! the build make it, and runs it a second time if it fails or is in a sample. The `corpus` has the
//! plans that showed new features, which each process is told of without running them. `file`
//! keeps the corpus between hunts, and `precedents` has the plans of earlier bugs. See `docs/concepts/search.md`.

mod corpus;
mod file;
mod precedents;
mod schedule;
mod searcher;

pub use corpus::{Change, Corpus, Entry, EntryId};
pub use file::CorpusFile;
pub use precedents::read_precedents;
pub(crate) use searcher::GUIDED_PER_REFERENCE;
pub use searcher::{Searcher, Shared, failure_id, may_be_failure_id};
