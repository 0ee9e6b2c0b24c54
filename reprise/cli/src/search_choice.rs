//! The options that choose how a hunt searches.

use reprise_campaign::Mode;
use std::path::PathBuf;

/// Which kinds of run to make, and where the guided search keeps what it learns.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct SearchChoice {
    /// Check only reference seeds: long runs under production-like load
    // Checks more seeds for the same time. Off because finding a bug then cost 5.1 times as much.
    // Use it to measure how often seeds fail. See journal/held-out-bugs.md.
    #[arg(long, conflicts_with_all = ["guided", "corpus", "isolated"])]
    pub blind: bool,
    /// Make only the guided search's short runs, which are dense with faults, besides any --seeds
    // Finding a bug cost 0.58 of what it did in the default hunt. Off because short runs miss what
    // needs long runs under load. Use it for a quick search, beside a default hunt now and then.
    // See journal/held-out-bugs.md.
    #[arg(long)]
    pub guided: bool,
    /// Where the guided search keeps its plans between hunts [default: `corpus` in the state
    /// directory]
    #[arg(long, value_name = "DIR")]
    pub corpus: Option<PathBuf>,
    /// Give each core its own empty corpus, to measure what a shared corpus adds
    // Off because it keeps nothing for the next hunt, and gained nothing: 10.3 s to a finding on 64
    // cores, against 10.4 s. Use it only to measure. See journal/waiting-for-the-first-finding.md.
    #[arg(long, conflicts_with = "corpus")]
    pub isolated: bool,
}

impl SearchChoice {
    /// A hunt mixes both kinds of run, unless one is chosen or particular seeds are asked for.
    pub fn mode(&self, has_seeds: bool) -> Mode {
        match self {
            SearchChoice { guided: true, .. } => Mode::Guided,
            SearchChoice { blind: false, .. } if !has_seeds => Mode::Mixed,
            _ => Mode::Blind,
        }
    }
}
