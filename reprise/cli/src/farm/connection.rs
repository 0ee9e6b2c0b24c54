//! Asking a farm things, through its outages.

use crate::Context;
use crate::show::{note, spinner};
use anyhow::{Context as _, Result};
use reprise_campaign::{Campaign, Origin, State};
use reprise_farm_api::{Client, Ending, Error, Status};
use reprise_runner::Build;
use std::cell::Cell;
use std::time::Duration;

/// A farm that has never answered is most likely not there.
const PATIENCE_AT_FIRST: Duration = Duration::from_secs(30);
/// Well over what it takes a database to fail over.
const PATIENCE: Duration = Duration::from_secs(180);

/// A farm that the user has named.
pub struct Farm {
    /// As the user gave it.
    pub url: String,
    /// It tries each coordinator once.
    pub client: Client,
    has_answered: Cell<bool>,
}

impl Farm {
    pub fn new(url: &str, client: Client) -> Farm {
        let client = client.with_patience(Duration::ZERO);
        Farm { url: url.into(), client, has_answered: Cell::new(false) }
    }

    /// Makes a request. If no coordinator answers, it says so and keeps trying for a while.
    pub fn ask<T>(&self, request: impl Fn(&Client) -> Result<T, Error>) -> Result<T, Error> {
        let answer = request(&self.client).or_else(|error| {
            let Error::Unreachable(_) = error else { return Err(error) };
            let patience = if self.has_answered.get() { PATIENCE } else { PATIENCE_AT_FIRST };
            note(format_args!("note: {error}; trying again for {} s", patience.as_secs()));
            request(&self.client.clone().with_patience(patience))
        })?;
        self.has_answered.set(true);
        Ok(answer)
    }

    /// Gives the farm a build, unless it has it.
    pub fn upload(&self, build: &Build) -> Result<reprise_runner::BuildId> {
        let executable = std::fs::read(build.path()).context("cannot read the build")?;
        let _spinner = spinner("Uploading", format!("build {}", build.id().short()));
        Ok(self.ask(|client| client.upload(&executable))?)
    }

    /// The campaign with this name, or else the farm's latest.
    pub fn campaign(&self, name: Option<&str>) -> Result<Status> {
        match name.map(str::parse).transpose()? {
            Some(id) => Ok(self.ask(|client| client.status(id))?),
            None => {
                self.ask(Client::campaigns)?.into_iter().next().context("the farm has no campaign")
            }
        }
    }

    /// Copies a campaign into the state directory, with the build that its findings need.
    pub fn copy(&self, cx: &Context, state: &State, status: &Status) -> Result<Campaign> {
        let import = self.ask(|client| client.export(status.id))?;
        let build = &import.build_id;
        if import.tally.totals.seeds_failed > 0 && cx.builds().find(build.as_str()).is_err() {
            let _spinner = spinner("Fetching", format!("build {}", build.short()));
            match self.ask(|client| client.download(build)) {
                Err(Error::Refused { status: 404, .. }) => {
                    note(format_args!("note: the farm no longer has build {}", build.short()));
                }
                executable => drop(cx.builds().keep(&executable?)?),
            }
        }
        let origin = Origin {
            name: status.id.to_string(),
            submitted: status.submitted,
            url: self.url.clone(),
            status: standing(status).into(),
        };
        Ok(state.import(import, &origin)?)
    }
}

/// Where a farm's campaign stands, in the words used of a local one.
pub fn standing(status: &Status) -> &'static str {
    match status.ending {
        _ if !status.finished => "running",
        Some(Ending::Cancelled | Ending::Broken(_)) => "stopped",
        _ => "finished",
    }
}
