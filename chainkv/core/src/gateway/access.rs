//! Passwords, and what each one allows.

use crate::Secrets;
use alloc::sync::Arc;
use subtle::ConstantTimeEq;

/// What a client offers, in `AUTH` or `HELLO`.
#[derive(Clone, Copy)]
pub(super) struct Login<'a> {
    pub(super) user: &'a [u8],
    pub(super) password: &'a [u8],
}

/// The user that Redis clients assume.
pub(super) const USER: &[u8] = b"default";
const OPERATOR: &[u8] = b"operator";

/// What a connection may do.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rights {
    /// Only log in.
    None,
    Client,
    Operator,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum Denied {
    #[error("NOAUTH Authentication required.")]
    Anonymous,
    #[error("WRONGPASS invalid username-password pair")]
    Wrong,
    #[error("ERR AUTH called without any password configured; is this the right cluster?")]
    NoPassword,
    #[error(
        "NOPERM this is an operator's command; log in as `operator`, with the password in the \
         node's `operator_password_file`"
    )]
    NotOperator,
}

impl Secrets {
    /// The rights of a connection that has not logged in.
    pub(super) fn initial_rights(&self) -> Rights {
        match (self.password.first(), self.operator_password.first()) {
            (Some(_), _) => Rights::None,
            (None, Some(_)) => Rights::Client,
            (None, None) => Rights::Operator,
        }
    }

    pub(super) fn check(&self, login: Login<'_>) -> Result<Rights, Denied> {
        let is_given =
            |values: &[Arc<[u8]>]| values.iter().any(|secret| same(secret, login.password));
        match login.user {
            USER if is_given(&self.password) => Ok(Rights::Client),
            OPERATOR if is_given(&self.operator_password) => Ok(Rights::Operator),
            _ if self.initial_rights() == Rights::Operator => Err(Denied::NoPassword),
            _ => Err(Denied::Wrong),
        }
    }

    pub(super) fn opens_metrics(&self, token: &[u8]) -> bool {
        let mut secrets = self.password.iter().chain(&self.metrics_token).peekable();
        secrets.peek().is_none() || secrets.any(|secret| same(secret, token))
    }
}

/// Compares in constant time, which reveals only the secret's length.
fn same(secret: &[u8], offered: &[u8]) -> bool {
    secret.ct_eq(offered).into()
}
