//! Tokens, of which the database keeps only hashes.
//!
//! Two one-way steps lead from a token to its row: `secret -> fingerprint -> stored hash`. The API
//! takes the secret, and the dashboard's cookie holds the fingerprint. So a stolen cookie cannot
//! call the API, and a dump of the database opens neither the API nor the dashboard.

use crate::api::{NewToken, Role, TokenInfo};
use crate::database::sql::{Json, values};
use crate::database::{Database, Error};
use std::collections::HashMap;

/// Every token, by its stored hash.
#[derive(Default)]
pub struct Tokens(HashMap<Vec<u8>, TokenInfo>);

/// Secrets are long and random, so a fast hash without salt is enough.
fn stored_hash(fingerprint: &str) -> Vec<u8> {
    blake3::derive_key("reprise farm stored token", fingerprint.as_bytes()).into()
}

impl Tokens {
    /// The fingerprint of the token with this secret.
    pub fn fingerprint(secret: &str) -> String {
        blake3::hash(secret.as_bytes()).to_string()
    }

    /// The token with this fingerprint, unless it has been revoked.
    pub fn find(&self, fingerprint: &str) -> Option<&TokenInfo> {
        self.0.get(&stored_hash(fingerprint)).filter(|token| !token.revoked)
    }
}

impl Database {
    /// Makes a token, unless that has been done already.
    pub fn create_token(&self, token: &NewToken) -> Result<TokenInfo, Error> {
        token.check().map_err(Error::Invalid)?;
        let NewToken { name, role, secret } = token;
        let hash = stored_hash(&Tokens::fingerprint(&secret.0));
        self.transaction(|tx| {
            tx.sql.change(
                "INSERT INTO tokens
                 VALUES ((SELECT count(*) + 1 FROM tokens), $1, $2, $3, $4, 0) ON CONFLICT DO NOTHING",
                values![hash.clone(), &**name, Json(role), tx.now],
            );
            let query = "SELECT hash, id, name, role, created, revoked FROM tokens WHERE hash = $1";
            let (_, made) = read(tx.sql.one(query, values![hash.clone()])?);
            if (&made.name, made.role, made.revoked) != (name, *role, false) {
                return Err(Error::Invalid("that secret has been used before".into()));
            }
            Ok(made)
        })
    }

    /// Revokes a token for good.
    pub fn revoke_token(&self, id: u32) -> Result<(), Error> {
        let revoke = "UPDATE tokens SET revoked = 1 WHERE id = $1 RETURNING id";
        let found: Option<u32> = self.transaction(|tx| tx.sql.maybe(revoke, values![id]))?;
        found.map(drop).ok_or_else(|| Error::Unknown(format!("token {id}")))
    }

    /// Every token, the earliest first.
    pub fn tokens(&self) -> Result<Vec<TokenInfo>, Error> {
        let mut tokens: Vec<_> = self.tokens_by_hash()?.0.into_values().collect();
        tokens.sort_by_key(|token| token.id);
        Ok(tokens)
    }

    /// Every token, to check requests against.
    pub fn tokens_by_hash(&self) -> Result<Tokens, Error> {
        let query = "SELECT hash, id, name, role, created, revoked FROM tokens";
        let rows = self.pool.ask(|sql| sql.rows(query, values![]))?;
        Ok(Tokens(rows.into_iter().map(read).collect()))
    }
}

fn read(row: (Vec<u8>, u32, String, Json<Role>, i64, bool)) -> (Vec<u8>, TokenInfo) {
    let (hash, id, name, Json(role), created, revoked) = row;
    (hash, TokenInfo { id, name, role, created: created / 1000, revoked })
}
