//! Nodes' states, side by side.

use crate::admin::{Address, Status};
use anyhow::Result;

/// Each column's heading, and its field in a status.
const COLUMNS: [(&str, &str); 9] = [
    ("NODE", "node"),
    ("SERVING", "serving"),
    ("ROLE", "role"),
    ("VOTER", "voter"),
    ("BLANK", "blank"),
    ("RANK", "rank"),
    ("COMMITTED", "committed_index"),
    ("BOOT ID", "boot_id"),
    ("CHAIN", "chain"),
];
const FLAGS: [&str; 3] = ["serving", "voter", "blank"];

/// A row for each address.
pub fn table(addresses: &[Address], statuses: &[Result<Status>]) -> String {
    let headings = ["ADDRESS"].into_iter().chain(COLUMNS.map(|(heading, _)| heading));
    let mut rows: Vec<Vec<String>> = vec![headings.map(String::from).collect()];
    for (address, status) in addresses.iter().zip(statuses) {
        let mut row = vec![address.to_string()];
        match status {
            Ok(status) => row.extend(COLUMNS.map(|(_, field)| cell(status, field).into())),
            Err(error) => row.push(format!("{error:#}")),
        }
        rows.push(row);
    }
    // A row's last cell may be as long as it likes.
    let width = |column: usize| {
        let cells = rows.iter().filter(|row| column + 1 < row.len());
        cells.map(|row| row[column].chars().count()).max().unwrap_or(0)
    };
    let line = |row: &Vec<String>| {
        let pad = |(column, cell)| format!("{cell:0$}", width(column));
        row.iter().enumerate().map(pad).collect::<Vec<_>>().join("  ").trim_end().to_owned() + "\n"
    };
    rows.iter().map(line).collect()
}

fn cell<'a>(status: &'a Status, field: &str) -> &'a str {
    match (FLAGS.contains(&field), status.is(field)) {
        (true, true) => "yes",
        (true, false) => "no",
        (false, _) => status.field(field),
    }
}
