//! Formats the nodes' statuses as a table, and lists what is wrong with the cluster.

use crate::{CallError, Status};
use chainkv_core::{NODES, Wait};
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
pub fn table(addresses: &[String], statuses: &[Result<Status, CallError>]) -> String {
    let headings = ["ADDRESS"].into_iter().chain(COLUMNS.map(|(heading, _)| heading));
    let mut rows: Vec<Vec<String>> = vec![headings.map(String::from).collect()];
    for (address, status) in addresses.iter().zip(statuses) {
        let mut row = vec![address.clone()];
        match status {
            Ok(status) => row.extend(COLUMNS.map(|(_, field)| cell(status, field).into())),
            Err(error) => row.push(error.to_string()),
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

/// What is wrong with the cluster, in sentences. `members` nodes are in a chain that is serving, and
/// those that are `unheard` gave no status.
pub fn findings(answered: &[&Status], members: usize, unheard: &[String]) -> Vec<String> {
    let mut lines = waits(answered, members > 0);
    if members == 0 && lines.is_empty() && !answered.is_empty() {
        lines.push(
            "No chain is serving, but no node waits for you, so one should form soon.".into(),
        );
    } else if (1..NODES).contains(&members) {
        lines.push(format!(
            "Only {members} nodes are in the chain. Take no other down until all are."
        ));
    }
    if !unheard.is_empty() {
        lines.push(format!(
            "The chain answers reads. Of its members, node {} was not asked, or did not answer.",
            unheard.join(", ")
        ));
    }
    // Until the chain has changed or the absent nodes are back, no node can tell if that needs a person.
    let used: Vec<_> = answered.iter().copied().filter(|status| !status.is("blank")).collect();
    if used.iter().any(|status| status.field("lineage") != used[0].field("lineage"))
        && answered.iter().all(|status| status.field("wait") != Wait::Split.name())
    {
        lines.push(format!("The nodes hold DIFFERENT HISTORIES ({}).", lineages(&used)));
    }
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
            lines.push(format!("Node {node} found its data DAMAGED, and has yet to be rebuilt."));
        }
        if status.is("unseen_loss") {
            lines.push(format!(
                "Node {node} has SET ASIDE WRITES that may have been confirmed, and that no recovery dropped.\n\
                 Read its `superseded.*` files, and then delete `superseded.unseen` from its directory."
            ));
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

/// Each wait that a node reports, with its remedy.
fn waits(answered: &[&Status], is_serving: bool) -> Vec<String> {
    // Nodes that hear different peers give different answers.
    let mut reporters = BTreeMap::<_, Vec<_>>::new();
    for status in answered {
        if let Some(wait) = status.wait() {
            reporters
                .entry((wait, status.field("wait_nodes")))
                .or_default()
                .push(status.field("node"));
        }
    }
    let explain = |((wait, nodes), reporters): ((Wait, &str), Vec<&str>)| {
        let (nodes, reporters) = (nodes.replace('n', "").replace(',', ", "), reporters.join(", "));
        let (cause, remedy) = match wait {
            Wait::FullDisk => (
                format!("The disk of node {nodes} is FULL."),
                "Make room. Do not restart the node, since the next chain may need its vote.",
            ),
            Wait::AbsentNodes if is_serving => (
                format!("Node {reporters} is CUT OFF from node {nodes}."),
                "Mend the network, or check `peers` and the nodes' versions.",
            ),
            Wait::AbsentNodes => (
                format!(
                    "There is NO QUORUM: node {reporters} cannot reach node {nodes}.\n\
                     A chain needs three voters that hear each other, or all five nodes."
                ),
                "Start those nodes, or mend the network. If they are lost for good, run `chainkv recover`.",
            ),
            Wait::Split => (
                format!("The nodes hold DIFFERENT HISTORIES ({}).", lineages(answered)),
                "Run `chainkv recover --keep NODE`, with a node of the history that you want.\n\
                 The other nodes keep their data as `superseded.*`.",
            ),
            Wait::OnlyCopies => (
                format!(
                    "Every disk is BLANK, and node {nodes} may have copied only a part of the data."
                ),
                "Put a used disk back, or restore a backup. Then run `chainkv recover`.\n\
                 If there is neither, `chainkv recover --keep NODE` goes on from that node's copy.",
            ),
            Wait::BlankDisks => (
                format!(
                    "The disks of node {nodes} are BLANK or just restored, and may have held later writes.\n\
                     One that was new, damaged or emptied stays blank until it has been in a chain, whatever it has copied."
                ),
                "If those nodes have other machines, bring back the ones that served last, or STOP them for good.\n\
                 Run `chainkv recover` if they are lost. A new cluster needs that too.",
            ),
            Wait::ReplacedProcess => (
                format!(
                    "All five nodes are needed, and node {nodes} was REPLACED: it is not the machine that served last.\n\
                     Or else it has lost its seat file, was moved without `chainkv move`, or has served in another history."
                ),
                "Bring back the machines that served last, which may hold the only copy of some writes.\n\
                 If they are lost for good, run `chainkv recover`.",
            ),
        };
        format!("WAITING ({}). {cause}\n{remedy}", wait.name())
    };
    reporters.into_iter().map(explain).collect()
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
fn each_wait_is_named_once_with_its_remedy() {
    let report = |wait: &str| {
        let nodes = ["0", "3"].map(|node| {
            let fields = [("node", node), ("wait", wait), ("wait_nodes", "n1,n2,n4")];
            let fields = fields.map(|(name, value)| (name.into(), value.into())).into();
            Status { address: String::new(), fields }
        });
        findings(&nodes.each_ref(), 0, &[])
    };
    for (wait, remedy) in [
        ("full_disk", "Make room"),
        ("absent_nodes", "node 0, 3 cannot reach node 1, 2, 4"),
        ("split", "`chainkv recover --keep NODE`"),
        ("only_copies", "restore a backup"),
        ("blank_disks", "Run `chainkv recover`"),
        ("replaced_process", "Bring back the machines that served last"),
    ] {
        let lines = report(wait);
        assert!(
            lines.len() == 1 && lines[0].contains(wait) && lines[0].contains(remedy),
            "{lines:?}"
        );
    }
    assert!(report("none")[0].contains("should form soon"));
}

#[test]
fn different_histories_are_shown_while_the_chain_is_changing() {
    let nodes = ["aa", "bb"].map(|lineage| Status {
        address: String::new(),
        fields: [("lineage".into(), lineage.into()), ("wait".into(), "none".into())].into(),
    });
    assert!(
        findings(&nodes.each_ref(), 0, &[]).iter().any(|it| it.contains("DIFFERENT HISTORIES"))
    );
}
