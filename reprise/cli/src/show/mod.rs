//! How things look, to people and to scripts.

mod coverage;
mod finding;
mod progress;
mod summary;
mod table;
mod words;

pub use finding::{finding_json, headline, label};
pub use progress::{ProgressView, spinner};
pub use summary::{Detail, profile_name, status, summary};
pub use table::Table;
pub use words::{counted, flow, grouped, paragraph, percent, quoted, time};

use std::io::Write;

/// Writes a line to standard error. Work goes on even if nobody is there to read it.
pub fn note(line: impl std::fmt::Display) {
    let _ = writeln!(std::io::stderr(), "{line}");
}
