//! What it has cost `reprise zoo` to find each planted bug. `reprise release` holds a commit's effort
//! against that.

use crate::Context;
use anyhow::{Context as _, Result};
use reprise_farm::api::release::{PlantedBug, PlantedBugs};
use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::PathBuf;

fn file(cx: &Context) -> PathBuf {
    cx.directory().join("planted.json")
}

/// The latest figures for each bug, by its system.
pub fn read(cx: &Context) -> Result<BTreeMap<String, PlantedBugs>> {
    let read = || match std::fs::read(file(cx)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(BTreeMap::new()),
        text => anyhow::Ok(serde_json::from_slice(&text?)?),
    };
    read().with_context(|| format!("cannot read {}", file(cx).display()))
}

pub fn record(cx: &Context, system: &str, name: &str, bug: PlantedBug) -> Result<()> {
    let mut all = read(cx)?;
    all.entry(system.into()).or_default().insert(name.into(), bug);
    reprise_driver::file::replace(&file(cx), &serde_json::to_vec_pretty(&all)?)
        .with_context(|| format!("cannot write {}", file(cx).display()))
}
