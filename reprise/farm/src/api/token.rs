//! Access tokens and their roles.

use crate::api::Key;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;

/// The header that names the user for whom a request is made, encoded as in a URL's query.
pub(crate) const AUTHOR_HEADER: &str = "reprise-author";

/// A token's rights.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Submits campaigns, cancels its own, and reads everyone's results.
    User,
    /// A user who may also act for any other, such as the author of a pull request.
    Ci,
    /// Takes leases, fetches builds, and reports on its own leases.
    Worker,
    /// A user who may also cancel any campaign, and make and revoke tokens.
    Admin,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Role::User => "user",
            Role::Ci => "ci",
            Role::Worker => "worker",
            Role::Admin => "admin",
        })
    }
}

impl FromStr for Role {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Role, &'static str> {
        let mut roles = [Role::User, Role::Ci, Role::Worker, Role::Admin].into_iter();
        roles.find(|role| role.to_string() == text).ok_or("a role is user, ci, worker or admin")
    }
}

/// A token to be made. The farm keeps only a hash of its secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewToken {
    /// Whose it is. Tokens with one name are one user, with one share of the farm.
    pub name: String,
    /// Its rights.
    pub role: Role,
    /// The token itself. The asker chooses it, so that asking twice makes one token.
    pub secret: Key,
}

impl NewToken {
    /// A token with a fresh secret.
    pub fn new(name: &str, role: Role) -> NewToken {
        NewToken { name: name.into(), role, secret: Key::random() }
    }
}

/// A token, without its secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenInfo {
    /// The number by which it is revoked.
    pub id: u32,
    /// Whose it is.
    pub name: String,
    /// Its rights.
    pub role: Role,
    /// When it was made, in seconds since 1970.
    pub created: i64,
    /// Whether it has been revoked.
    pub revoked: bool,
}
