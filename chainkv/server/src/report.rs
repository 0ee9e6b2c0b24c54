//! Formats the nodes' statuses as a table, and lists what is wrong with the cluster.

use crate::admin::{Address, Status};
use anyhow::Result;
use chainkv_core::NODES;
use std::collections::{BTreeMap, BTreeSet};

/// Each column's heading, and its field in a status.
const COLUMNS: [(&str, &str); 10] = [
    ("NODE", "node"),
    ("SERVING", "serving"),
    ("ROLE", "role"),
    ("VOTER", "voter"),
    ("BLANK", "blank"),
    ("LOG ENDS AT", "last_position"),
    ("COMMITTED", "committed_index"),
    ("SYNC MS", "sync_ms"),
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

/// What is wrong with the cluster, in sentences. `members` nodes are in a chain that is serving.
pub fn findings(answered: &[&Status], members: usize) -> Vec<String> {
    let mut lines = Vec::new();
    if members == 0 && answered.iter().any(|status| status.is("quorum")) {
        lines.push("No chain is serving, but there is a quorum, so one should form soon.".into());
    } else if members == 0 && !answered.is_empty() {
        let voters = answered.iter().filter(|status| status.is("voter")).count();
        lines.push(format!(
            "NO QUORUM, so no node is serving. Nodes that answer: {}. Voters among them: {voters}.\n\
             A chain needs three voters that hear each other, or all five nodes. Start any that are down.\n\
             If the cluster is new, or nodes are lost for good, see `chainkv recover --help`.",
            answered.len()
        ));
        lines.extend(too_many_blank(answered));
    } else if (1..NODES).contains(&members) {
        lines.push(format!(
            "Only {members} nodes are in the chain. Take no other down until all are."
        ));
    }
    let used: Vec<_> = answered.iter().copied().filter(|status| !status.is("blank")).collect();
    if used.iter().any(|status| status.field("lineage") != used[0].field("lineage")) {
        lines.push(format!(
            "The nodes hold DIFFERENT HISTORIES ({}), and ignore those of another.\n\
             A node whose data is not wanted joins once it is started on an empty directory.",
            lineages(&used)
        ));
    }
    lines.extend(answered.iter().filter_map(|status| stray_copy(status, &used)));
    let slow = answered.iter().flat_map(|status| status.field("slow_nodes").split(','));
    for node in slow.filter_map(|name| name.strip_prefix('n')).collect::<BTreeSet<_>>() {
        let own = answered.iter().find(|status| status.field("node") == node);
        let part = own.map_or("disk or link", |status| status.field("slow"));
        lines.push(format!(
            "Node {node} has a SLOW {part}. The others keep it out of the chain if they can."
        ));
    }
    let newest = answered.iter().map(|status| status.number("last_index")).max().unwrap_or(0);
    for status in answered {
        let node = status.field("node");
        let [copied, total] = ["rebuild_bytes", "rebuild_total_bytes"].map(|it| status.number(it));
        let behind = newest - status.number("last_index");
        if status.is("damage_found") {
            lines.push(format!("Node {node} found its data DAMAGED, and set it aside."));
        }
        if status.field("slow") == "stopping" {
            lines.push(format!("Node {node} is handing over before a planned stop."));
        } else if let Some(percent) = (100 * copied).checked_div(total) {
            let (copied, total, percent) = (copied >> 20, total >> 20, percent.min(99));
            lines.push(format!(
                "Node {node} is being rebuilt: {copied} of about {total} MiB ({percent}%)."
            ));
        } else if members > 0
            && status.field("chain") == "none"
            && behind > 0
            && status.is("serving")
        {
            lines.push(format!("Node {node} is catching up: {behind} log entries to go."));
        }
    }
    lines
}

/// What to do if starting nodes cannot help.
fn too_many_blank(answered: &[&Status]) -> Option<String> {
    let blank = answered.iter().filter(|status| status.is("blank")).count();
    (answered.len() == NODES && blank > NODES / 2).then(|| {
        format!(
            "All five answer, but {blank} disks are BLANK: new, damaged, or emptied to copy the data afresh.\n\
             They may have held later writes, so the cluster waits until you run `chainkv recover`."
        )
    })
}

/// What to do if a blank disk has a copy in a lineage that none of the `used` disks is of.
fn stray_copy(status: &Status, used: &[&Status]) -> Option<String> {
    let (node, lineage) = (status.field("node"), status.field("lineage"));
    let has_copy = status.number("last_index") > 0 || status.number("rebuild_bytes") > 0;
    let is_alone = !used.is_empty() && used.iter().all(|it| it.field("lineage") != lineage);
    (has_copy && is_alone).then(|| {
        format!(
            "Node {node} is blank, and holds a copy of ANOTHER HISTORY (lineage {lineage}), as after a `recover`\n\
             that did not finish. If no node of that history comes back, start it on an empty directory."
        )
    })
}

/// Which of these nodes has which lineage.
pub fn lineages(nodes: &[&Status]) -> String {
    let mut numbers = BTreeMap::<_, Vec<_>>::new();
    nodes
        .iter()
        .for_each(|it| numbers.entry(it.field("lineage")).or_default().push(it.field("node")));
    let parts =
        numbers.iter().map(|(id, nodes)| format!("lineage {id} on node {}", nodes.join(", ")));
    parts.collect::<Vec<_>>().join("; ")
}

fn cell<'a>(status: &'a Status, field: &str) -> &'a str {
    match (FLAGS.contains(&field), status.is(field)) {
        (true, true) => "yes",
        (true, false) => "no",
        (false, _) => status.field(field),
    }
}

#[test]
fn five_nodes_that_wait_for_an_order_say_so() {
    let asks_for_order = |blanks: &[&str]| {
        let status = |blank: &&str| Status {
            address: Address::local(6379).remove(0),
            fields: [("blank".into(), (*blank).into())].into(),
        };
        let nodes: Vec<_> = blanks.iter().map(status).collect();
        findings(&Vec::from_iter(&nodes), 0).iter().any(|it| it.contains("until you run"))
    };
    assert!(asks_for_order(&["0", "1", "1", "0", "1"]));
    assert!(!asks_for_order(&["0", "1", "1", "0", "0"]) && !asks_for_order(&["0", "1", "1", "1"]));
}

#[test]
fn a_blank_node_in_a_lineage_that_no_used_disk_has_is_explained() {
    let status = |node, blank, lineage, last_index| {
        let fields =
            [("node", node), ("blank", blank), ("lineage", lineage), ("last_index", last_index)];
        let fields = fields.map(|(name, value): (&str, &str)| (name.into(), value.into())).into();
        Status { address: Address::local(6379).remove(0), fields }
    };
    let is_explained = |other: Status| {
        let lines = findings(&[&status("0", "0", "aa", "9"), &other], 3);
        lines.iter().any(|line| line.starts_with("Node 4") && line.contains("empty directory"))
    };
    assert!(is_explained(status("4", "1", "bb", "7")));
    assert!(
        !is_explained(status("4", "1", "aa", "7")) && !is_explained(status("4", "1", "00", "0"))
    );
}
