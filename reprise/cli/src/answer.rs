//! The result of a command, from which `main` makes the output and the exit status.

use reprise_campaign::Verdict;
use reprise_driver::runner::Run;
use reprise_plan::{Failure, FailureKind};

/// A command's result, as text and as JSON. One of the two goes to standard output.
#[derive(Debug)]
pub struct Answer {
    /// What decides the exit status.
    pub exit: Exit,
    /// Whole lines, for people.
    pub text: String,
    /// One object, for `--json`.
    pub json: serde_json::Value,
}

impl Answer {
    /// Gives a service's answer now that it is ready, since it will run until it is stopped.
    /// Returns what the service's command should, which prints nothing more.
    pub fn print_now(self, cx: &crate::Context) -> Answer {
        use std::io::Write;
        let text = if cx.json { format!("{}\n", self.json) } else { self.text };
        let _ = std::io::stdout().write_all(crate::show::styled(text).as_bytes());
        Answer { exit: Exit::Clean, text: String::new(), json: serde_json::Value::Null }
    }
}

/// What a command has concluded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// Nothing was found.
    Clean,
    /// A failure was found or reproduced.
    Found,
    /// The only failures are runs that the simulator could not finish. Those are neither passes
    /// nor bugs.
    Unsupported,
    /// Nothing was found, but not all of the job was done.
    Incomplete,
    /// `verify` could not tell.
    Inconclusive,
}

impl Exit {
    /// The exit status. `git bisect run` takes any from 1 to 124 for a bad commit, and 125 for one
    /// that cannot be judged.
    pub fn status(self, is_bisecting: bool) -> u8 {
        match self {
            Exit::Clean => 0,
            Exit::Found => 1,
            _ if is_bisecting => 125,
            Exit::Unsupported | Exit::Incomplete => 2,
            Exit::Inconclusive => 3,
        }
    }

    pub fn for_verdict(verdict: &Verdict) -> Exit {
        match verdict {
            Verdict::Passed => Exit::Clean,
            Verdict::Failed => Exit::Found,
            Verdict::Unsupported => Exit::Unsupported,
            Verdict::Incomplete(_) => Exit::Incomplete,
        }
    }

    /// For a command that has found something, of which these failures are the part to be shown.
    pub fn for_failures<'a>(failures: impl IntoIterator<Item = &'a Failure>) -> Exit {
        let mut kinds = failures.into_iter().map(|failure| failure.kind).peekable();
        let is_unsupported = kinds.peek().is_some() && !kinds.any(FailureKind::is_bug);
        if is_unsupported { Exit::Unsupported } else { Exit::Found }
    }

    pub fn for_run(run: &Run) -> Exit {
        run.failure.as_ref().map_or(Exit::Clean, |failure| Exit::for_failures([failure]))
    }

    pub fn found_if(found: bool) -> Exit {
        if found { Exit::Found } else { Exit::Clean }
    }
}
