//! Who may use a node.

use alloc::sync::Arc;
use core::fmt;
use subtle::ConstantTimeEq;

/// What clients must know. Without a password, everyone may do everything.
#[derive(Clone, Default)]
pub struct Secrets {
    /// Opens every command, and the metrics.
    pub password: Option<Arc<[u8]>>,
    /// Opens the metrics alone.
    pub metrics_token: Option<Arc<[u8]>>,
}

/// What a client offers, in `AUTH` or `HELLO`.
#[derive(Clone, Copy)]
pub(super) struct Login<'a> {
    pub(super) user: &'a [u8],
    pub(super) password: &'a [u8],
}

/// The only user, and the one that Redis clients assume.
pub(super) const USER: &[u8] = b"default";

#[derive(Debug, thiserror::Error)]
pub(super) enum Denied {
    #[error("NOAUTH Authentication required.")]
    Anonymous,
    #[error("WRONGPASS invalid username-password pair")]
    Wrong,
    #[error("ERR AUTH called without any password configured; is this the right cluster?")]
    NoPassword,
}

impl Secrets {
    pub(super) fn check(&self, login: Login<'_>) -> Result<(), Denied> {
        match &self.password {
            None => Err(Denied::NoPassword),
            Some(password) if same(password, login.password) && login.user == USER => Ok(()),
            Some(_) => Err(Denied::Wrong),
        }
    }

    pub(super) fn opens_metrics(&self, token: &[u8]) -> bool {
        let mut secrets = self.password.iter().chain(&self.metrics_token).peekable();
        secrets.peek().is_none() || secrets.any(|secret| same(secret, token))
    }
}

/// The time that this takes tells nothing but the secret's length.
fn same(secret: &[u8], offered: &[u8]) -> bool {
    secret.ct_eq(offered).into()
}

impl fmt::Debug for Secrets {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Secrets").finish_non_exhaustive()
    }
}
