//! All that a command needs from the machine on which an operator runs it.

use crate::Status;
use std::time::Duration;

/// Why a call gave no result.
#[derive(Clone, Debug, thiserror::Error)]
pub enum CallError {
    /// An error reply. Unlike any other failure, it shows that the node did not obey.
    #[error("{0}")]
    Refused(String),
    /// The node may have got the command, or may yet.
    #[error("{0}")]
    Unanswered(String),
}

/// The network, the clock and the person.
#[expect(async_fn_in_trait, reason = "commands run on one thread")]
pub trait Console {
    /// How long a call waits for a node.
    const TIMEOUT: Duration = Duration::from_secs(1);

    /// Sends a command to each address, on a new connection. All are asked at once, so that silent
    /// nodes cost one timeout between them.
    async fn call_each(
        &self,
        addresses: &[String],
        command: &str,
    ) -> Vec<Result<String, CallError>>;

    /// The same for one address.
    async fn call(&self, address: &str, command: &str) -> Result<String, CallError> {
        self.call_each(&[address.into()], command).await.remove(0)
    }

    /// The time since some fixed moment.
    fn now(&self) -> Duration;

    /// Lets time pass.
    async fn sleep(&self, time: Duration);

    /// Prints a line of the command's output.
    fn print(&self, line: &str);

    /// Prints a line about its progress.
    fn note(&self, line: &str);

    /// Whether the operator, who has been shown these nodes, wants to go on.
    async fn confirm(&self, shown: &[Status]) -> bool;
}
