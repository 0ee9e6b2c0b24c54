//! What a hunt on one machine found, with no farm and no faults.

use crate::farm::record::{each, number, seed, text};
use anyhow::{Context, Result, ensure};
use serde_json::Value;
use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;

#[derive(Clone)]
pub struct Hunt {
    pub build: String,
    pub seeds: Range<u64>,
    pub failing: BTreeSet<u64>,
}

impl Hunt {
    pub fn read(path: &Path) -> Result<Hunt> {
        let file = std::fs::read_to_string(path).context(path.display().to_string())?;
        let lines = file.lines().map(serde_json::from_str).collect::<Result<Vec<Value>, _>>()?;
        ensure!(lines.len() == 2, "{} needs the JSON of `hunt` and of `seeds`", path.display());
        let first = seed(&lines[0]["first_seed"]);
        Ok(Hunt {
            build: text(&lines[0]["build_id"]),
            seeds: first..first + number(&lines[0]["seeds_checked"]),
            failing: each(&lines[1]["failing"], seed).into_iter().collect(),
        })
    }
}
