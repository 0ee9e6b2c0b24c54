//! `reprise farm token`

use super::serve::{DATABASE_FILE, DatabaseChoice};
use crate::farm::{Farm, FarmChoice};
use crate::show::{Table, ago, note};
use crate::{Answer, Context, Exit};
use anyhow::{Result, anyhow, bail};
use reprise_farm::api::{Client, NewToken, Role, TokenInfo};
use reprise_farm::coordinator::Database;
use serde_json::json;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a token, and print it. The farm keeps only its hash
    Create {
        /// Whose it is. Tokens with one name share one user's part of the farm
        name: String,
        /// user, ci, worker or admin
        #[arg(long, default_value = "user")]
        role: Role,
        #[command(flatten)]
        access: Access,
    },
    /// List the tokens, without their secrets
    List(Access),
    /// Revoke a token
    Revoke {
        /// Its number in the list
        id: u32,
        #[command(flatten)]
        access: Access,
    },
}

/// Through a coordinator with an admin's token, or else straight to the database.
#[derive(clap::Args)]
struct Access {
    #[command(flatten)]
    farm: FarmChoice,
    #[command(flatten)]
    database: DatabaseChoice,
}

enum TokenStore {
    Farm(Farm),
    Database(Database),
}

impl Access {
    fn open(&self, cx: &Context) -> Result<TokenStore> {
        // The state directory's own may be left over from long ago, so whatever is named comes first.
        let own = std::path::absolute(cx.directory().join("farm").join(DATABASE_FILE))?;
        let own = (self.farm.url().is_none() && own.exists()).then(|| own.display().to_string());
        match self.database.database.clone().or(own) {
            Some(database) if self.farm.farm.is_none() => {
                let trust = self.database.trust(self.farm.network);
                Ok(TokenStore::Database(Database::open_with(&database, trust)?))
            }
            None if self.farm.url().is_none() => bail!(
                "{} holds no farm yet; start one with `farm up`, or name one with --database, --farm or $REPRISE_FARM",
                cx.directory().display()
            ),
            _ => Ok(TokenStore::Farm(self.farm.require()?)),
        }
    }
}

pub fn run(cx: &Context, args: Args) -> Result<Answer> {
    match args.action {
        Action::Create { name, role, access } => {
            let token = NewToken::new(&name, role);
            token.check().map_err(|problem| anyhow!(problem))?;
            let TokenInfo { id, .. } = match access.open(cx)? {
                TokenStore::Farm(farm) => farm.ask(|client| client.create_token(&token))?,
                TokenStore::Database(db) => db.create_token(&token)?,
            };
            note(format_args!("Token {id}, for {name} as {role}. It cannot be shown again."));
            let secret = token.secret.0;
            let json = json!({ "id": id, "name": name, "role": role, "token": secret });
            Ok(Answer { exit: Exit::Clean, text: format!("{secret}\n"), json })
        }
        Action::List(access) => Ok(list(&match access.open(cx)? {
            TokenStore::Farm(farm) => farm.ask(Client::tokens)?,
            TokenStore::Database(db) => db.tokens()?,
        })),
        Action::Revoke { id, access } => {
            match access.open(cx)? {
                TokenStore::Farm(farm) => farm.ask(|client| client.revoke_token(id))?,
                TokenStore::Database(db) => db.revoke_token(id)?,
            }
            let text = format!("Token {id} is revoked.\n");
            Ok(Answer { exit: Exit::Clean, text, json: json!({ "revoked": id }) })
        }
    }
}

fn list(tokens: &[TokenInfo]) -> Answer {
    let mut table = Table::new([">token", "name", "role", "made", ""]);
    for TokenInfo { id, name, role, created, revoked } in tokens {
        let state = if *revoked { "revoked" } else { "" };
        table.row([id.to_string(), name.clone(), role.to_string(), ago(*created), state.into()]);
    }
    Answer { exit: Exit::Clean, text: table.to_string(), json: json!({ "tokens": tokens }) }
}
