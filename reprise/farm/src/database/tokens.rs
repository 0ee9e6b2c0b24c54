//! Tokens, of which the database keeps only hashes.
//!
//! Two one-way steps lead from a token to its row: `secret -> fingerprint -> stored hash`. The API
//! takes the secret, and the dashboard's cookie holds the fingerprint. So a stolen cookie cannot
//! call the API, and a dump of the database opens neither the API nor the dashboard.

use crate::api::{NewToken, Role, TokenInfo};
use crate::database::sql::{Json, values};
use crate::database::{Database, Error, read, tracking};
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

    /// Ends the standing hunts and campaigns of users whose tokens have all been revoked. Every
    /// coordinator calls it each second, since a submission may have been under way at a revocation.
    pub fn end_revoked_users_hunts(&self) -> Result<(), Error> {
        let users = self.tokens()?.into_iter().filter(|it| it.role != Role::Worker);
        let (mut gone, valid): (Vec<_>, Vec<_>) = users.partition(|it| it.revoked);
        gone.retain(|token| valid.iter().all(|it| it.name != token.name));
        if gone.is_empty() {
            return Ok(());
        }
        // With no more than their own rights, so that a branch which has changed hands is left alone.
        let user = |name: &str| {
            let token = gone.iter().find(|it| it.name == name)?;
            Some(TokenInfo { role: Role::User, ..token.clone() })
        };
        let (branches, campaigns) =
            self.pool.read(|sql| Ok((tracking::followed(sql)?, read::open_campaigns(sql)?)))?;
        for it in branches {
            match user(&it.owner).map(|user| self.unfollow(&user, &it.system, &it.branch)) {
                None | Some(Err(Error::Unknown(_) | Error::Forbidden(_))) => {}
                Some(result) => result?,
            }
        }
        // One without a system is the farm's own.
        for (id, it) in campaigns.iter().filter(|it| !it.1.system.is_empty()) {
            if let Some(user) = user(&it.owner).filter(|_| it.finished.is_none()) {
                self.cancel(&user, *id)?;
            }
        }
        Ok(())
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
