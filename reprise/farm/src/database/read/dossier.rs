//! What a worker is told of a gate's base, so that main's bugs are learnt once and keep their names.

use super::evidence::{Brief, FarmRecords, TASK_DEPTH_MAX};
use super::{catalog, progress};
use crate::api::{Dossier, FarmId, FindingSummary, GateStage, Role, TokenInfo, is_shallow};
use crate::database::sql::values;
use crate::database::{Database, Error};
use reprise_campaign::Finding;
use reprise_campaign::recheck::Occurrence;
use reprise_driver::runner::BuildId;
use std::collections::{BTreeMap, BTreeSet};

/// Inherited findings are looked for among so many of the latest campaigns.
const CAMPAIGNS_MAX: u32 = 2_000;
const ROWS_MAX: u64 = 1_000;
const FINDINGS_MAX: usize = 256;
const BYTES_MAX: usize = 16 << 20;
/// So many of the latest gates' receipts are passed on for each symptom.
const GATES_PER_SYMPTOM: usize = 8;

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
                if *count <= GATES_PER_SYMPTOM {
                    briefs.push(brief);
                }
            }
            Ok(Dossier { earlier: read_some(&mut records, &briefs)?, results: None })
        })
    }
}

/// As many of these as a dossier has room for, by their campaigns. What is left out only costs a gate time.
fn read_some(
    records: &mut FarmRecords,
    briefs: &[Brief],
) -> Result<Vec<(BuildId, Vec<Finding>)>, Error> {
    let (mut campaigns, mut bytes) = (BTreeMap::<_, (_, Vec<Finding>)>::new(), 0);
    for brief in briefs.iter().take(FINDINGS_MAX) {
        let Occurrence { campaign, build_id, finding, .. } = match records.in_full([brief]) {
            // It is nested too deeply to be read.
            Err(Error::Inconsistent(_)) => continue,
            read => read?.remove(0),
        };
        bytes += serde_json::to_vec(&finding).map_or(0, |text| text.len());
        if bytes > BYTES_MAX {
            break;
        }
        let (_, findings) = campaigns.entry(campaign).or_insert((build_id, Vec::new()));
        let is_new = findings.iter().all(|other| other.id != finding.id);
        if is_new && is_shallow(&[[[&finding]]], TASK_DEPTH_MAX) {
            findings.push(finding);
        }
    }
    Ok(campaigns.into_values().collect())
}
