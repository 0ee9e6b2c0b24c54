//! What a worker is told of a gate's base, so that main's bugs are learnt once and keep their names.

use super::evidence::{FarmRecords, TASK_DEPTH_MAX};
use super::{catalog, progress};
use crate::api::{Dossier, FarmId, GateStage, Role, TokenInfo, is_shallow};
use crate::database::sql::values;
use crate::database::{Database, Error};
use std::collections::BTreeSet;

/// Inherited findings are looked for among so many of the latest campaigns.
const CAMPAIGNS_MAX: u32 = 2_000;
const ROWS_MAX: u64 = 1_000;
const FINDINGS_MAX: usize = 64;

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
            let mut rows = sql.rows(of_base, values![base.as_str(), id, ROWS_MAX])?;
            rows.extend(sql.rows(inherited, values![since, id, &*catalog.system, ROWS_MAX])?);
            let (mut records, mut names) = (FarmRecords { sql, catalog }, BTreeSet::new());
            let mut briefs = records.briefs(rows)?;
            briefs.retain(|brief| names.insert(brief.summary.id.clone()));
            briefs.truncate(FINDINGS_MAX);
            briefs.sort_by_key(|brief| brief.summary.campaign);
            let mut earlier = Vec::new();
            for brief in &briefs {
                match records.in_full([brief]) {
                    Ok(read) => {
                        earlier.extend(read.into_iter().map(|of| (of.build_id, of.finding)))
                    }
                    // One that is nested too deeply to be read only costs the gate some time.
                    Err(Error::Inconsistent(_)) => {}
                    Err(error) => return Err(error),
                }
            }
            earlier.retain(|finding| is_shallow(finding, TASK_DEPTH_MAX));
            Ok(Dossier { earlier, results: None })
        })
    }
}
