//! What a state directory has submitted to farms. A hunt that is killed or detached leaves no copy.

use anyhow::Result;
use reprise_campaign::recheck::Evidence;
use reprise_campaign::{CampaignId, Origin, State};
use reprise_driver::file::replace;
use reprise_farm::api::{FarmId, Submission};
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

/// The extension of the file that has a campaign's build, and the findings that it was to recheck.
const SUBJECTS: &str = "subjects";

/// Writes a campaign's whole name to its `file`, and its subjects beside that.
pub(super) fn remember(file: &Path, name: &str, submission: &Submission) -> Result<()> {
    let findings = submission.rechecks.iter().map(|it| &*it.finding.id.0);
    let subjects = Vec::from_iter(findings.chain([submission.build_id.as_str()])).join("\n");
    replace(&file.with_extension(SUBJECTS), subjects.as_bytes())?;
    Ok(replace(file, name.as_bytes())?)
}

/// The submitted campaigns that may add to a finding's evidence, and were not copied at their end.
pub fn uncopied_hunts(state: &State, evidence: &Evidence<CampaignId>) -> Result<Vec<String>> {
    let copies = state.campaigns()?.into_iter().filter_map(|it| state.origin(it.id));
    let copied = copies.filter(Origin::is_final).map(|it| it.name);
    let copied = BTreeSet::from_iter(copied);
    let own = evidence.occurrences().flat_map(|it| [&*it.finding.id.0, it.build_id.as_str()]);
    let own = BTreeSet::from_iter(own);
    // Once a farm has the finding, it adds the recheck by itself.
    let on_farm = evidence.occurrences().filter_map(|it| state.origin(it.campaign));
    let first = on_farm.filter_map(|it| it.name.parse::<FarmId>().ok()).min();

    let mut uncopied = Vec::new();
    for farm in entries(&state.directory().join("farms"))? {
        for file in entries(&farm)?.into_iter().filter(|it| it.extension().is_none()) {
            let name = fs::read_to_string(&file)?;
            let Ok(id) = name.parse::<FarmId>() else { continue };
            let subjects = fs::read_to_string(file.with_extension(SUBJECTS)).unwrap_or_default();
            let may_add =
                first.is_some_and(|it| it <= id) || subjects.lines().any(|it| own.contains(it));
            uncopied.extend((may_add && !copied.contains(&name)).then_some(name));
        }
    }
    uncopied.sort();
    Ok(uncopied)
}

fn entries(path: &Path) -> Result<Vec<PathBuf>> {
    match path.is_dir() {
        true => fs::read_dir(path)?.map(|it| Ok(it?.path())).collect(),
        false => Ok(Vec::new()),
    }
}
