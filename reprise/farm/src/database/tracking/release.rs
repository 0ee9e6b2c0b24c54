//! Gathers what the farm knows of one commit.

use super::ancestry::Ancestry;
use super::row::Row;
use crate::api::release::{Assessment, Concern, Hunt, PlantedBugs, Release, Standing};
use crate::api::{FarmId, FindingSummary, TrackedFinding, whole_name};
use crate::database::sql::{Json, Sql, values};
use crate::database::state::Progress;
use crate::database::{Database, Error, lines, read};
use reprise_campaign::Goal;
use reprise_driver::triage::FailureType;
use reprise_plan::Catalog;
use std::collections::{BTreeMap, BTreeSet};

/// The most findings of related commits that are looked at, the open ones first.
const RELATED_MAX: u64 = 1_000;

/// One package or description at the commit.
#[derive(Default)]
struct Subject {
    builds: BTreeSet<String>,
    branches: BTreeSet<String>,
}

impl Database {
    /// What is known of the commit whose hash begins so.
    pub fn release(&self, start: &str) -> Result<Release, Error> {
        if !(4..=64).contains(&start.len()) || !start.bytes().all(|digit| digit.is_ascii_hexdigit())
        {
            return Err(Error::Invalid("a commit is named by 4 to 64 digits of its hash".into()));
        }
        let start = start.to_lowercase();
        let query = "SELECT state, catalog FROM campaigns JOIN progress ON campaign = id
                     WHERE revision >= $1 AND revision < $2 AND system <> '' ORDER BY id";
        self.pool.read(|sql| {
            let rows: Vec<(Json<Progress>, Json<Catalog>)> =
                sql.rows(query, values![&*start, &*format!("{start}g")])?;
            let (mut commit, mut subjects) = (start.clone(), BTreeMap::<_, Subject>::new());
            for (Json(progress), Json(catalog)) in rows {
                let Some(source) = progress.source.filter(|source| !source.is_modified) else {
                    continue;
                };
                // `--commit` may give only the start of a hash.
                if source.commit.id.starts_with(&commit) {
                    commit = source.commit.id;
                } else if !commit.starts_with(&source.commit.id) {
                    return Err(Error::Invalid(format!("several commits begin with {start}")));
                }
                let package = catalog.package.unwrap_or(source.description);
                let subject = subjects.entry((catalog.system, package)).or_default();
                subject.builds.insert(progress.build.to_string());
                subject.branches.insert(source.branch);
            }
            let mut systems = Vec::new();
            for ((system, package), subject) in subjects {
                let hunts = hunts_of(sql, &subject)?;
                let related = related_findings(sql, (&system, &commit), &subject)?;
                let query = "SELECT bugs FROM planted WHERE system = $1";
                let planted = sql.maybe(query, values![&*system])?.map(|Json(bugs)| bugs);
                systems.push(Assessment::of(package, &hunts, related, planted.as_ref()));
            }
            Ok(Release::new(commit, systems))
        })
    }

    /// Keeps what it cost to find a system's planted bugs, in place of any earlier figures.
    pub fn set_planted(&self, system: &str, bugs: &PlantedBugs) -> Result<(), Error> {
        crate::api::check_planted(system, bugs).map_err(Error::Invalid)?;
        let upsert =
            "INSERT INTO planted VALUES ($1, $2) ON CONFLICT (system) DO UPDATE SET bugs = $2";
        self.pool.write(|sql| {
            sql.change(upsert, values![system, Json(bugs)]);
            Ok(())
        })
    }
}

/// Every hunt of its builds, whichever commit that named, the earliest first.
fn hunts_of(sql: &mut Sql, subject: &Subject) -> Result<Vec<Hunt>, Error> {
    let mut ids = BTreeSet::<FarmId>::new();
    for build in &subject.builds {
        let query = "SELECT id FROM campaigns WHERE build = $1 AND system <> ''";
        ids.extend(sql.rows::<FarmId>(query, values![&**build])?);
    }
    ids.into_iter().map(|id| hunt(sql, id)).collect()
}

fn hunt(sql: &mut Sql, id: FarmId) -> Result<Hunt, Error> {
    let query =
        "SELECT state, goal, catalog FROM campaigns JOIN progress ON campaign = id WHERE id = $1";
    let (Json::<Progress>(progress), Json::<Goal>(goal), Json(catalog)) =
        sql.one(query, values![id])?;
    let listed = "SELECT summary FROM findings WHERE campaign = $1 ORDER BY place";
    let listed: Vec<Json<FindingSummary>> = sql.rows(listed, values![id])?;
    let mut findings = Vec::from_iter(
        listed.iter().map(|Json(own)| (own.id.clone(), failure_type(own), own.seeds)),
    );
    // A bug that only a recheck has shown is not listed until the search ends, and a standing hunt's never does.
    let reproduced = r#"SELECT (SELECT summary FROM findings WHERE id = rechecks.finding
                                ORDER BY campaign DESC LIMIT 1) FROM rechecks
                        WHERE campaign = $1 AND recheck NOT LIKE '%"reproduced_as":null%'
                        AND finding IN (SELECT id FROM findings WHERE id = rechecks.finding)"#;
    if !progress.is_concluded() || listed.is_empty() {
        for Json::<FindingSummary>(earlier) in sql.rows(reproduced, values![id])? {
            findings.push((earlier.id.clone(), failure_type(&earlier), 0));
        }
    }
    Ok(Hunt {
        name: whole_name(id, progress.nonce),
        is_running: !progress.is_concluded(),
        catalog,
        goal,
        totals: read::tally(sql, id)?.totals,
        findings,
        lines: lines::read_lines(sql, id)?,
    })
}

fn failure_type(FindingSummary { kind, property, symptom, .. }: &FindingSummary) -> FailureType {
    FailureType { kind: *kind, property: property.clone(), symptom: symptom.clone() }
}

/// The findings of the commit's branches, and of followed ones, of which it is not known to be free.
fn related_findings(
    sql: &mut Sql,
    (system, commit): (&str, &str),
    subject: &Subject,
) -> Result<Vec<Concern>, Error> {
    let mut branches = subject.branches.clone();
    branches.extend(
        sql.rows::<String>("SELECT branch FROM followed WHERE system = $1", values![system])?,
    );
    let (ancestry, mut all) = (&mut Ancestry::of(system), BTreeMap::<_, Concern>::new());
    for branch in branches.iter().filter(|branch| !branch.is_empty()) {
        let query = "SELECT state FROM tracked_findings WHERE branch = $1 AND system = $2
                     ORDER BY closed > 0, recency DESC LIMIT $3";
        for Row { finding, .. } in Row::read(sql, query, values![&**branch, system, RELATED_MAX])? {
            let mut contains =
                |one: &str, other: &str| Ok(ancestry.contains(sql, one, other)? == Some(true));
            let summary = &finding.summary;
            if summary.kind.is_bug()
                && let Some((standing, evidence)) = standing_on(commit, &finding, &mut contains)?
                && all.get(&summary.id).is_none_or(|known| standing < known.standing)
            {
                let (id, campaign) = (summary.id.clone(), summary.campaign.to_string());
                let failure_type = failure_type(summary);
                all.insert(id.clone(), Concern { id, failure_type, standing, evidence, campaign });
            }
        }
    }
    Ok(all.into_values().collect())
}

/// What a branch's record of a finding says of a commit, if anything. `contains` goes by ancestry.
fn standing_on(
    commit: &str,
    TrackedFinding { seen_on, cause, fix, .. }: &TrackedFinding,
    contains: &mut impl FnMut(&str, &str) -> Result<bool, Error>,
) -> Result<Option<(Standing, String)>, Error> {
    let Some((first_seen, last)) = seen_on else { return Ok(None) };
    let first = cause.as_ref().map_or(first_seen, |cause| &cause.first_bad);
    if contains(commit, &first.id)? {
        if contains(&last.id, commit)? {
            return Ok(Some((
                Standing::Open,
                format!("every commit from {first} to {last} is taken to have it"),
            )));
        }
        let is_fixed = match fix.as_ref().map(|fix| &fix.verified_on) {
            Some(Some((_, fixed))) => contains(commit, &fixed.id)?,
            Some(None) => true,
            None => false,
        };
        return Ok((!is_fixed)
            .then(|| (Standing::Unproven, format!("{first} had it, and no fix is proved here"))));
    }
    let last_good = cause.as_ref().and_then(|cause| cause.last_good.as_ref());
    let is_cleared = last_good.map_or(Ok(false), |good| contains(&good.id, commit))?;
    let may_have_it = !is_cleared && contains(&first.id, commit)?;
    Ok(may_have_it.then(|| {
        (Standing::Unproven, format!("the later commit {first} has it, and it may be older"))
    }))
}
