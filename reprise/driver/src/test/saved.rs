//! Tests that are kept in files: the plans of fixed bugs, and stories.

use super::batch::Case;
use super::error::Error;
use super::{Simulation, Story, story_file};
use crate::triage::with_luck;
use reprise_plan::{Catalog, Outcome, Plan};
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

/// Any edit shifts the schedule, so a plan that ran only under its own luck would soon miss its
/// bug.
const LUCKS: usize = 8;
/// A plan that reaches its probes under a quarter of lucks misses them under so many once in 10^8 times.
const LUCKS_MAX: usize = 64;

/// A plan or a story, with the name of its file.
#[derive(Debug)]
pub struct Saved {
    name: String,
    contents: Contents,
}

#[derive(Debug)]
enum Contents {
    Plan(Box<Plan>),
    Story(Box<Story>),
}

impl Saved {
    /// The seeds under which a story in a file is played, unless others are asked for.
    pub const SEEDS: Range<u64> = 0..LUCKS as u64;

    /// Whether a path holds several runs, as a folder or a story does.
    pub fn is_suite(path: &Path) -> bool {
        path.is_dir() || has_extension(path, story_file::EXTENSION)
    }

    /// Reads a file, or the `.json` and `.story` files of a folder in order of name.
    pub fn read_all(path: &Path) -> Result<Vec<Saved>, Error> {
        if !path.is_dir() {
            return Ok(vec![Saved::read(path)?]);
        }
        let mut paths: Vec<PathBuf> = fs::read_dir(path)
            .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect())
            .map_err(Error::at(path))?;
        paths.retain(|path| {
            has_extension(path, "json") || has_extension(path, story_file::EXTENSION)
        });
        paths.sort();
        paths.iter().map(|path| Saved::read(path)).collect()
    }

    fn read(path: &Path) -> Result<Saved, Error> {
        let text = fs::read_to_string(path).map_err(Error::at(path))?;
        if !has_extension(path, "json") {
            let name = format!("story {}", path.display());
            return match story_file::parse(&text) {
                Ok(story) => Ok(Saved { name, contents: Contents::Story(story.into()) }),
                Err(problem) => Err(Error::Unreadable(name, problem)),
            };
        }
        let name = format!("plan {}", path.display());
        match Plan::from_json(&text) {
            Ok(plan) => Ok(Saved { name, contents: Contents::Plan(plan.into()) }),
            Err(error) => Err(Error::Invalid(name, error)),
        }
    }

    /// Such as `plan regressions/stale-read.json`.
    pub fn name(&self) -> &str {
        &self.name
    }
}

fn has_extension(path: &Path, wanted: &str) -> bool {
    path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case(wanted))
}

impl Simulation {
    /// Checks plans under their own luck and seven others, and plays stories under `seeds`. This is
    /// [`Simulation::check_regressions`] for a caller that must not panic.
    #[doc(hidden)]
    pub fn try_saved(&self, all: &[Saved], seeds: Range<u64>) -> Result<(), Error> {
        self.check_plans(Vec::from_iter(all.iter().filter_map(|saved| match &saved.contents {
            Contents::Plan(plan) => Some((&*saved.name, &**plan)),
            Contents::Story(_) => None,
        })))?;
        all.iter().try_for_each(|Saved { name, contents }| match contents {
            Contents::Plan(_) => Ok(()),
            Contents::Story(story) => self.play(name, story, seeds.clone()).map(drop),
        })
    }

    fn check_plans(&self, mut left: Vec<(&str, &Plan)>) -> Result<(), Error> {
        let catalog = self.project()?.catalog;
        for first_luck in (0..LUCKS_MAX).step_by(LUCKS) {
            let outcomes = self.check(left.len() * LUCKS, |_, number| {
                let (name, plan) = left[number / LUCKS];
                let plan = with_luck(plan, (first_luck + number % LUCKS) as u64);
                Ok(Case { name: format!("{name} under luck {}", plan.luck), plan })
            })?;
            let mut by_plan = outcomes.chunks(LUCKS);
            left.retain(|(_, plan)| {
                let outcomes = by_plan.next().expect("each plan has its runs");
                !outcomes.iter().any(|outcome| reaches_its_probes(plan, &catalog, outcome))
            });
            if left.is_empty() {
                return Ok(());
            }
        }
        let stale = left.iter().map(|(name, plan)| {
            let probes = plan.expected.probes.join(" and ");
            format!("{name} reaches {probes} under none of {LUCKS_MAX} lucks")
        });
        Err(Error::Vacuous(Vec::from_iter(stale).join(";\n")))
    }
}

fn reaches_its_probes(plan: &Plan, catalog: &Catalog, outcome: &Outcome) -> bool {
    plan.expected.probes.iter().all(|name| {
        let mut counts = catalog.probes.iter().zip(&outcome.probe_hits);
        counts.any(|(probe, &hits)| probe.name == *name && hits > 0)
    })
}
