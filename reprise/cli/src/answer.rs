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
