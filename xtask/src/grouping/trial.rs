//! One mix, worked through as a user would: hunt, fix the bug behind the top finding, hunt again.
//!
//! The truth comes from the patches. A bug is behind a finding if the finding's plan fails on a
//! build with that bug alone, and if no bug does that, the commonest one
//! without which the plan stops failing is blamed.

use super::mix::{Bugs, Mix};
use super::subjects::Subjects;
use crate::driver::Driver;
use anyhow::{Context, Result};
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::process::Command;

/// About as many of a finding's failures as a recheck of chainkv has time for.
const SAMPLE_PREFIX: usize = 32;

/// Counts, by what they count. The names sort into the order in which they are best read.
pub type Score = BTreeMap<&'static str, usize>;

pub struct Trial<'a> {
    pub driver: &'a Driver,
    pub subjects: &'a Subjects,
    pub mix: &'a Mix,
}

/// A finding of one hunt.
struct Finding {
    json: Value,
    id: String,
    symptom: String,
    /// The bugs behind its plan.
    bugs: Vec<&'static str>,
}

impl Trial<'_> {
    pub fn run(&self) -> Result<Score> {
        let (mut score, bugs) = (Score::new(), &self.mix.bugs);
        let mut failing = BTreeMap::new();
        for &name in &bugs.names {
            failing.insert(name, self.subjects.seeds_failed_by(bugs, name)?);
            eprintln!("mix {}: {name} alone fails {}", self.mix.number, failing[name].len());
        }
        let scratch = tempfile::tempdir_in(&self.subjects.directory)?;
        let [state, edited, unshrunk] = ["fixes", "edit", "all"].map(|it| scratch.path().join(it));
        let first = self.findings(&state, bugs)?;
        self.score_first_list(&mut score, &first.0, &unshrunk)?;
        self.score_samples(&mut score, &first.0, &state, &failing)?;
        crate::pinned_zoo::run(Command::new("cp").arg("-a").arg(&state).arg(&edited))?;
        self.score_edit(&mut score, &first.0, &edited)?;

        let shown = self.fix_one_by_one(&mut score, first, &state)?;
        failing.retain(|_, seeds| !seeds.is_empty());
        score.insert("1. bugs that fail a seed", failing.len());
        let missed = failing.keys().filter(|name| !shown.contains(*name)).count();
        score.insert("4. fixing: bugs never shown", missed);
        Ok(score)
    }

    fn score_first_list(&self, score: &mut Score, list: &[Finding], state: &Path) -> Result<()> {
        let seeds = 0..self.mix.bugs.system.seeds;
        let all = self.hunt(state, &self.mix.bugs, false, seeds, &["--no-shrink"])?;
        let all: BTreeSet<_> = items(&all["findings"]).iter().map(symptom).collect();
        let listed =
            list.iter().flat_map(|it| items(&it.json["symptoms"]).iter().chain([&it.json]));
        let visible: BTreeSet<_> = listed.map(symptom).collect();
        let bugs: BTreeSet<_> = list.iter().filter_map(|it| it.bugs.first()).collect();
        score.insert("2. first list: bugs visible", bugs.len());
        score.insert("2. first list: findings", list.len());
        score.insert("2. first list: symptoms", all.len());
        score.insert("2. first list: symptoms out of sight", all.difference(&visible).count());
        Ok(())
    }

    /// A bug is hidden in a finding if it accounts for some of its seeds, but not for its plan.
    fn score_samples(
        &self,
        score: &mut Score,
        list: &[Finding],
        state: &Path,
        failing: &BTreeMap<&str, BTreeSet<String>>,
    ) -> Result<()> {
        for finding in list.iter().filter(|it| it.json["sample"].is_array()) {
            let members = self.call(state, &["seeds", "--finding", &finding.id])?;
            let (members, sample) = (items(&members["failing"]), items(&finding.json["sample"]));
            for name in failing.keys().filter(|name| !finding.bugs.contains(name)) {
                let is_only_its = |seed: &Value| {
                    let fails = |seeds: &BTreeSet<_>| seeds.contains(seed.as_str().unwrap_or(""));
                    failing.iter().all(|(other, seeds)| fails(seeds) == (other == name))
                };
                if members.len() > SAMPLE_PREFIX && members.iter().any(is_only_its) {
                    let early = |seeds: &[Value]| seeds[..SAMPLE_PREFIX].iter().any(is_only_its);
                    add(score, "5. samples: bugs hidden in a finding", true);
                    add(score, "5. samples: of those, in its sample's first 32", early(sample));
                    add(score, "5. samples: of those, in its lowest 32 seeds", early(members));
                }
            }
        }
        Ok(())
    }

    /// Hunts other seeds, after an edit that shifts the schedule and fixes nothing.
    fn score_edit(&self, score: &mut Score, before: &[Finding], state: &Path) -> Result<()> {
        let seeds = self.mix.bugs.system.seeds;
        let after = self.hunt(state, &self.mix.bugs, true, seeds..seeds + seeds / 2, &[])?;
        let both = [&after["findings"], &after["earlier_findings"]].into_iter().flat_map(items);
        for finding in before {
            let is_known = both.clone().any(|it| it["id"] == *finding.id && it["label"] == "known");
            add(score, "3. unrelated edit: findings that stay known", is_known);
            if !is_known {
                eprintln!("mix {}: {} is no longer known", self.mix.number, finding.symptom);
            }
        }
        Ok(())
    }

    /// Returns the bugs that were fixed before the list was empty.
    fn fix_one_by_one(
        &self,
        score: &mut Score,
        (mut list, mut lingering): (Vec<Finding>, Vec<String>),
        state: &Path,
    ) -> Result<BTreeSet<&'static str>> {
        let (mut bugs, mut shown) = (self.mix.bugs.clone(), BTreeSet::new());
        // The bugs behind each ID when it was last listed.
        let mut blamed = BTreeMap::<String, Vec<&str>>::new();
        loop {
            let is_fixed = |name: &&str| !bugs.names.contains(name);
            let known = list.iter().filter(|it| it.json["label"] == "known").map(|it| &it.id);
            for before in known.chain(&lingering).filter_map(|id| blamed.get(id)) {
                add(score, "4. fixing: findings called known", true);
                let is_wrong = !before.is_empty() && before.iter().all(is_fixed);
                add(score, "4. fixing: of those, with a fixed bug's ID", is_wrong);
                if is_wrong {
                    eprintln!("mix {}: a finding of {before:?} outlived its fix", self.mix.number);
                }
            }
            let mut kinds = BTreeSet::new();
            for finding in &list {
                let is_repeat = !kinds.insert((&finding.symptom, &finding.bugs));
                add(score, "4. fixing: findings that repeat a bug and symptom", is_repeat);
                blamed.insert(finding.id.clone(), finding.bugs.clone());
            }
            let Some(&top) = list.iter().find_map(|it| it.bugs.first()) else { return Ok(shown) };
            shown.insert(top);
            bugs = bugs.without(top);
            (list, lingering) = self.findings(state, &bugs)?;
        }
    }

    /// Hunts the usual seeds. Also returns the IDs of earlier findings that no seed hit, but that
    /// are said to be there still.
    fn findings(&self, state: &Path, bugs: &Bugs) -> Result<(Vec<Finding>, Vec<String>)> {
        let answer = self.hunt(state, bugs, false, 0..bugs.system.seeds, &[])?;
        eprintln!("mix {}: with {}", self.mix.number, bugs.names.join(", "));
        let mut list = Vec::new();
        for json in items(&answer["findings"]) {
            let (id, symptom) = (text(&json["id"])?, symptom(json));
            let behind = self.bugs_behind(state, &text(&json["plan"])?, bugs)?;
            eprintln!("    {id} {} {} seeds, {symptom}: {behind:?}", json["label"], json["seeds"]);
            list.push(Finding { json: json.clone(), id, symptom, bugs: behind });
        }
        let lingering =
            items(&answer["earlier_findings"]).iter().filter(|it| it["label"] == "known");
        Ok((list, lingering.map(|it| text(&it["id"])).collect::<Result<_>>()?))
    }

    fn bugs_behind(&self, state: &Path, plan: &str, bugs: &Bugs) -> Result<Vec<&'static str>> {
        let failure = |bugs: &Bugs| -> Result<Option<String>> {
            let build = self.subjects.build(bugs, false)?;
            let violation =
                self.call(state, &["replay", plan, "--build", &build])?["violation"].take();
            Ok((!violation.is_null()).then(|| symptom(&violation)))
        };
        let (own, mut behind) = (failure(bugs)?, Vec::new());
        for &name in &bugs.names {
            behind.extend((own.is_some() && failure(&bugs.only(name))? == own).then_some(name));
        }
        if behind.is_empty() {
            for &name in &bugs.names {
                if failure(&bugs.without(name))? != own {
                    return Ok(vec![name]);
                }
            }
        }
        Ok(behind)
    }

    fn hunt(
        &self,
        state: &Path,
        bugs: &Bugs,
        shifted: bool,
        seeds: Range<u64>,
        options: &[&str],
    ) -> Result<Value> {
        let build = format!("--build={}", self.subjects.build(bugs, shifted)?);
        let (seeds, jobs) =
            (format!("--seeds={seeds:?}"), format!("--jobs={}", self.subjects.jobs));
        self.call(state, &[&["hunt", &build, &seeds, &jobs], options].concat())
    }

    fn call(&self, state: &Path, arguments: &[&str]) -> Result<Value> {
        self.driver.json(&[arguments, &[&format!("--state={}", state.display())]].concat())
    }
}

fn add(score: &mut Score, name: &'static str, happened: bool) {
    *score.entry(name).or_default() += usize::from(happened);
}

fn items(list: &Value) -> &[Value] {
    list.as_array().map_or(&[], Vec::as_slice)
}

fn text(value: &Value) -> Result<String> {
    value.as_str().map(String::from).context("the driver's answer lacks a field")
}

fn symptom(failure: &Value) -> String {
    format!("{} {}", failure["property"], failure["symptom"]).replace('"', "")
}
