//! Which farm, and with what token.

use super::Farm;
use anyhow::{Context as _, Result, ensure};
use clap::builder::BoolishValueParser;
use reprise_farm::api::{Client, Network};
use std::path::PathBuf;

/// The options that name a farm.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct FarmChoice {
    /// Use this farm. Give all its coordinators, with commas between. The token is $REPRISE_TOKEN
    #[arg(long, value_name = "URL")]
    pub farm: Option<String>,
    /// Read the token from this file instead
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Act for this user, such as a pull request's author, whose share of the farm is then used. It needs
    /// a token of the role `ci`
    #[arg(long, value_name = "NAME", env = "REPRISE_AUTHOR")]
    author: Option<String>,
    /// Trust this certificate authority, instead of the public ones
    #[arg(long, value_name = "FILE", env = "REPRISE_FARM_CA")]
    farm_ca: Option<PathBuf>,
    #[command(flatten)]
    pub network: NetworkChoice,
}

/// The option that allows clear text beyond this machine.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct NetworkChoice {
    // It saves managing certificates, and is off because tokens could otherwise be overheard. See
    // journal/trusting-postgresql.md.
    /// Do without TLS between a farm's machines, since a VPN, service mesh or proxy encrypts for it
    #[arg(long, env = "REPRISE_ENCRYPTED_NETWORK", value_parser = BoolishValueParser::new())]
    encrypted_network: bool,
}

impl NetworkChoice {
    pub fn get(self) -> Network {
        if self.encrypted_network { Network::Encrypted } else { Network::Untrusted }
    }
}

impl FarmChoice {
    /// The farm, if `--farm` was given. Nothing is sent yet.
    pub fn connect(&self) -> Result<Option<Farm>> {
        self.farm.as_deref().map(|url| self.connect_to(url)).transpose()
    }

    /// For a command that can only be about a farm, and so also looks at `$REPRISE_FARM`.
    pub fn require(&self) -> Result<Farm> {
        self.connect_to(&self.url().context("say which farm, with --farm URL or $REPRISE_FARM")?)
    }

    /// The address that such a command would use.
    pub fn url(&self) -> Option<String> {
        self.farm.clone().or_else(|| std::env::var("REPRISE_FARM").ok())
    }

    /// Another address, with the same token and authority.
    pub fn connect_to(&self, url: &str) -> Result<Farm> {
        let token = match &self.token_file {
            Some(path) => std::fs::read_to_string(path)
                .with_context(|| format!("--token-file: cannot read {}", path.display()))?,
            None => std::env::var("REPRISE_TOKEN").unwrap_or_default(),
        };
        let advice = "`reprise farm up` prints one, and `reprise farm token create` makes more";
        ensure!(!token.trim().is_empty(), "a farm needs a token, in $REPRISE_TOKEN; {advice}");
        let client = Client::over(self.network.get(), url, token.trim(), self.farm_ca.as_deref())?;
        // A workflow sets the variable to nothing for a job that has no author.
        let author = self.author.as_deref().filter(|name| !name.is_empty());
        Ok(Farm::new(url, author.into_iter().fold(client, Client::acting_for)))
    }
}
