//! Errors of the farm's database.

/// After any of these but [`Error::Unavailable`], the transaction has changed nothing.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The database is down, full or out of reach. A change may or may not have been made, and is
    /// safe to ask for again.
    #[error("the database is unavailable: {0}")]
    Unavailable(String),
    /// The database cannot be used as it was named.
    #[error("cannot use the database: {0}")]
    Setup(String),
    /// The database holds, or was about to hold, something that it should not.
    #[error("the database is inconsistent: {0}")]
    Inconsistent(String),
    /// There is no such thing.
    #[error("{0} is unknown to this farm")]
    Unknown(String),
    /// The asker has no right to it.
    #[error("{0}")]
    Forbidden(String),
    /// The request cannot be granted as it is.
    #[error("{0}")]
    Invalid(String),
}
