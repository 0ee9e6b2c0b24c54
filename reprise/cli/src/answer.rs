//! What a command gives back.

/// A job done, told both ways. One of the two goes to standard output.
#[derive(Debug)]
pub struct Answer {
    /// Whether a failure was found or reproduced, which makes the exit status 1.
    pub found: bool,
    /// Whole lines, for people.
    pub text: String,
    /// One object, for `--json`.
    pub json: serde_json::Value,
}

impl Answer {
    /// Whether `verify` could not tell, which makes the exit status 3.
    pub fn is_inconclusive(&self) -> bool {
        self.json["verdict"] == "inconclusive"
    }

    /// Whether all that it reports is runs that the simulator could not finish. Those are neither
    /// passes nor bugs, so the exit status is that of a job that could not be done.
    pub fn is_only_unsupported(&self) -> bool {
        let failures = match self.json["findings"].as_array() {
            Some(findings) => &findings[..],
            None => std::slice::from_ref(&self.json["violation"]),
        };
        let unsupported = serde_json::json!(reprise_plan::FailureKind::Unsupported);
        self.found && !failures.is_empty() && failures.iter().all(|it| it["kind"] == unsupported)
    }

    /// Gives a service's answer now that it is ready, since it will run until it is stopped.
    /// Returns what the service's command should, which prints nothing more.
    pub fn print_now(self, cx: &crate::Context) -> Answer {
        use std::io::Write;
        let text = if cx.json { format!("{}\n", self.json) } else { self.text };
        let _ = std::io::stdout().write_all(text.as_bytes());
        Answer { found: false, text: String::new(), json: serde_json::Value::Null }
    }
}
