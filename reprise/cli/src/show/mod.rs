//! Formats results as text for a terminal, and as JSON for scripts.

mod coverage;
pub mod farm;
mod finding;
mod gaps;
mod junit;
mod lines;
mod markdown;
mod progress;
mod summary;
mod table;
mod terminal;
mod words;

pub use finding::{finding_json, headline, label};
pub use progress::{ProgressView, spinner};
pub use summary::{Detail, campaign_name, profile_name, summary};
pub use table::Table;
pub use terminal::Log;
pub use words::{ago, counted, flow, grouped, paragraph, percent, quoted, time, width};

use std::io::Write;

/// Writes a line to standard error. Work goes on even if nobody is there to read it.
pub fn note(line: impl std::fmt::Display) {
    let line = terminal::harmless(&line.to_string(), console::colors_enabled_stderr());
    let _ = writeln!(std::io::stderr(), "{line}");
}

/// Text as it may go to standard output: with no control characters, and with its ANSI styles only
/// if that is to have any.
pub fn styled(text: String) -> String {
    terminal::harmless(&text, console::colors_enabled())
}
