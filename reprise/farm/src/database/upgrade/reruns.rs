//! From layout 11 to 12. What a fix was verified with becomes its results.

use crate::api::FarmId;
use crate::database::Error;
use crate::database::sql::{Json, Packed, Sql, values};
use reprise_campaign::recheck::Passes;
use serde::Deserialize;

/// The column `covered` of a comparison.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Given {
    on_branch: Passes,
    elsewhere: Passes,
    /// How many failures there was no room for. It is not known which.
    left_out: u64,
}

pub(super) fn upgrade(sql: &mut Sql) -> Result<(), Error> {
    let query = "SELECT campaign, covered FROM comparisons WHERE is_later = 1";
    for (campaign, Json(given)) in sql.rows::<(FarmId, Json<Given>)>(query, values![])? {
        for (is_elsewhere, Passes(occurrences)) in
            [(false, given.on_branch), (true, given.elsewhere)]
        {
            let row = |(name, failures): (String, u64)| {
                let seeds = Packed(Vec::<u64>::new());
                values![campaign, &*name, failures, given.left_out, is_elsewhere, seeds]
            };
            sql.insert(
                "INSERT INTO reruns VALUES ROWS",
                occurrences.into_iter().map(row).collect(),
            );
        }
    }
    // Such a fix may have left failures out, or have missed those that came later on other branches.
    sql.long_script(
        r#"UPDATE tracked_findings SET state = replace(state, '"is_seen_late":false', '"is_seen_late":true')
           WHERE closed > 0 AND (id, system, branch) IN (
               SELECT finding, system, branch FROM comparisons WHERE is_later = 1 AND covered <> '{}');
           ALTER TABLE comparisons DROP COLUMN covered"#,
    )
}
