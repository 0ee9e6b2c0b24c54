//! Which campaign a command is about.

use crate::Context;
use crate::farm::FarmChoice;
use anyhow::{Context as _, Result};
use reprise_campaign::{Campaign, CampaignId, ParseCampaignError, State};
use reprise_farm::api::FarmId;

/// A campaign in the state directory, or on a farm.
#[derive(Clone, Debug, clap::Args)]
pub struct CampaignChoice {
    /// The campaign [default: the latest]
    #[arg(value_parser = campaign_name)]
    campaign: Option<String>,
    #[command(flatten)]
    pub farm: FarmChoice,
}

impl CampaignChoice {
    /// Finds the campaign. A farm's is copied first, as it now stands.
    pub fn get(&self, cx: &Context, state: &State) -> Result<Campaign> {
        match (self.farm.connect()?, self.campaign.as_deref()) {
            (Some(farm), name) => farm.copy(cx, state, &farm.campaign(cx, name)?, &[]),
            (None, Some(name)) => find_local(cx, state, name),
            (None, None) => state.campaigns()?.into_iter().next().with_context(|| {
                let directory = state.directory().display();
                format!("{directory} holds no campaign; `reprise hunt` starts one")
            }),
        }
    }
}

/// Accepts a local campaign's name or a farm's. A bare number may be either.
pub fn campaign_name(text: &str) -> Result<String, ParseCampaignError> {
    if text.parse::<FarmId>().is_err() {
        text.parse::<CampaignId>()?;
    }
    Ok(text.into())
}

/// A campaign that was run here, or the latest copy of a farm's with this name.
pub fn find_local(cx: &Context, state: &State, name: &str) -> Result<Campaign> {
    if !name.starts_with("farm-") {
        return Ok(state.campaign(name.parse()?)?);
    }
    let is_copy =
        |it: &Campaign| state.origin(it.id).is_some_and(|it| !it.displaced && it.is_called(name));
    state.campaigns()?.into_iter().find(is_copy).with_context(|| {
        let copy = cx.command(format_args!("report {name} --farm URL"));
        format!("{name} is a farm's campaign, of which there is no copy here; `{copy}` makes one")
    })
}
