//! What a worker is told of a gate's base, so that main's bugs are learnt once and keep their names.

use super::evidence::{Brief, FarmRecords, TASK_DEPTH_MAX};
use super::{catalog, progress};
use crate::api::{
    Dossier, EarlierHunt, FarmId, FindingSummary, GateStage, Role, TokenInfo, is_shallow,
};
use crate::database::sql::{Json, Sql, values};
use crate::database::{Database, Error};
use reprise_campaign::recheck::Occurrence;
use reprise_campaign::{Goal, Profile, SeedRange};
use reprise_driver::runner::BuildId;
use std::collections::{BTreeMap, BTreeSet};

/// Inherited findings are looked for among so many of the latest campaigns.
const CAMPAIGNS_MAX: u32 = 2_000;
const ROWS_MAX: u64 = 1_000;
const FINDINGS_MAX: usize = 512;
const BYTES_MAX: usize = 16 << 20;
/// So many of the latest gates are read for each symptom, since a rare receipt is one gate's in ten.
const GATES_MAX: usize = 64;

impl Database {
    /// Refuses a worker, unless the campaign is a gate that one is to prepare or compare.
    pub fn admit_reader(&self, reader: &TokenInfo, id: FarmId) -> Result<(), Error> {
        if reader.role != Role::Worker {
            return Ok(());
        }
        match self.pool.ask(|sql| progress(sql, id))?.gate {
            Some(GateStage::Unprepared | GateStage::Comparing) => Ok(()),
            _ => Err(Error::Forbidden("a worker may read only a gate that awaits one".into())),
        }
    }

    /// That of a gate, without its results.
    pub fn dossier(&self, id: FarmId) -> Result<Dossier, Error> {
        let of_base =
            "SELECT campaign, summary FROM findings JOIN campaigns ON campaigns.id = campaign
                       WHERE build = $1 AND campaign <> $2 ORDER BY campaign LIMIT $3";
        let inherited = r#"SELECT campaign, summary FROM findings
            WHERE campaign > $1 AND campaign <> $2 AND system = $3 AND summary LIKE '%"inherited":true%'
            AND id NOT IN (SELECT id FROM tracked_findings JOIN followed USING (system, branch)
                           WHERE system = $3 AND closed > 0)
            ORDER BY campaign DESC LIMIT $4"#;
        self.pool.read(|sql| {
            let Some(base) = progress(sql, id)?.goal.base else { return Ok(Dossier::default()) };
            let (catalog, since) = (&catalog(sql, id)?, id.0.saturating_sub(CAMPAIGNS_MAX));
            let own = sql.rows(of_base, values![base.as_str(), id, ROWS_MAX])?;
            let others = sql.rows(inherited, values![since, id, &*catalog.system, ROWS_MAX])?;
            let mut records = FarmRecords { sql, catalog };
            let (mut briefs, mut names) = (records.briefs(own)?, BTreeSet::new());
            briefs.retain(|brief| names.insert(brief.summary.id.clone()));
            let mut counts = BTreeMap::<_, usize>::new();
            for brief in records.briefs(others)? {
                let FindingSummary { property, symptom, .. } = &brief.summary;
                let count = counts.entry((property.clone(), symptom.clone())).or_default();
                *count += 1;
                if *count <= GATES_MAX {
                    briefs.push(brief);
                }
            }
            let mut earlier = read_some(&mut records, &briefs, &base)?;
            earlier.extend(last_gate(sql, id, &base)?);
            Ok(Dossier { earlier, results: None })
        })
    }
}

/// The latest gate with the same base and profile that has been prepared, and so knows the base's symptoms.
fn last_gate(sql: &mut Sql, id: FarmId, base: &BuildId) -> Result<Option<EarlierHunt>, Error> {
    let query = r#"SELECT build, goal FROM campaigns JOIN progress ON campaign = id
        WHERE id > $1 AND goal LIKE $2 AND state NOT LIKE '%"gate":"unprepared"%' AND id <> $3
        ORDER BY id DESC LIMIT $4"#;
    let (since, pattern) = (id.0.saturating_sub(CAMPAIGNS_MAX), format!(r#"%"base":"{base}"%"#));
    let profile = Profile::digest(&goal_of(sql, id)?.profile);
    let rows = sql.rows(query, values![since, &*pattern, id, GATES_MAX])?;
    let hunt = |(build_id, Json(goal))| EarlierHunt { build_id, goal, findings: Vec::new() };
    Ok(rows.into_iter().map(hunt).find(|hunt| Profile::digest(&hunt.goal.profile) == profile))
}

fn goal_of(sql: &mut Sql, id: FarmId) -> Result<Goal, Error> {
    sql.one("SELECT goal FROM campaigns WHERE id = $1", values![id]).map(|Json(goal)| goal)
}

/// Those of these that say something new and that a dossier has room for, by their campaigns. What is left out
/// only costs a gate time.
fn read_some(
    records: &mut FarmRecords,
    briefs: &[Brief],
    base: &BuildId,
) -> Result<Vec<EarlierHunt>, Error> {
    let (mut hunts, mut lessons, mut bytes) = (BTreeMap::new(), Vec::new(), 0);
    for brief in briefs.iter().take(FINDINGS_MAX) {
        let Occurrence { campaign, build_id, profile, finding, .. } = match records.in_full([brief])
        {
            // It is nested too deeply to be read.
            Err(Error::Inconsistent(_)) => continue,
            read => read?.remove(0),
        };
        let attribution = finding.attribution.as_ref();
        let is_of_base = attribution.is_some_and(|found| found.base.as_ref() == Some(base));
        let about = (finding.id.clone(), Profile::digest(&profile), is_of_base, build_id == *base);
        let filters =
            attribution.iter().flat_map(|found| &found.receipts).map(|own| own.bug.clone());
        let taught = filters.chain([None]).map(|filter| (about.clone(), filter));
        let new = Vec::from_iter(taught.filter(|lesson| !lessons.contains(lesson)));
        if new.is_empty() || !is_shallow(&[[[&finding]]], TASK_DEPTH_MAX) {
            continue;
        }
        lessons.extend(new);
        bytes += serde_json::to_vec(&finding).map_or(0, |text| text.len());
        if bytes > BYTES_MAX {
            break;
        }
        let goal = Goal { profile, ..Goal::new(SeedRange::new(0, 1).expect("it has a seed")) };
        let hunt = EarlierHunt { build_id, goal, findings: Vec::new() };
        hunts.entry(campaign).or_insert(hunt).findings.push(finding);
    }
    Ok(hunts.into_values().collect())
}
