//! `chainkv recover`.

use crate::{CallError, Console, Status, report};
use chainkv_core::{LineageId, NODES};
use std::collections::BTreeSet;
use std::time::Duration;

const POLL_GAP: Duration = Duration::from_millis(200);

/// Why no chain is known to serve, by what the operator may conclude.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// No node has obeyed any order, or will.
    #[error("{0}")]
    NothingDone(String),
    /// Some nodes may have given their history up.
    #[error("the split may not have ended; see `chainkv status`, and run this again: {0}")]
    StillSplit(String),
    /// The order was sent.
    #[error("it is UNKNOWN whether the recovery has taken effect, or still will: {0}")]
    Unknown(String),
}

/// As `anyhow`'s, which cannot run in simulation since it reads the environment.
macro_rules! ensure {
    ($condition:expr, $($why:tt)*) => {
        if !$condition {
            return Err(format!($($why)*));
        }
    };
}

/// Has the nodes that answer at `addresses` go on from the best of their disks, or from the history of
/// node `keep`. It waits for each stage for as long as `wait`.
pub async fn run(
    console: &impl Console,
    addresses: &[String],
    keep: Option<u64>,
    wait: Duration,
) -> Result<(), Failure> {
    use Failure::{NothingDone, StillSplit, Unknown};
    let statuses = Status::of_each(console, addresses).await;
    console.print(&report::table(addresses, &statuses));
    let mut present: Vec<Status> = statuses.into_iter().flatten().collect();
    check(&present, keep).map_err(NothingDone)?;
    let mut kept =
        keep.map(|node| lineage_to_keep(&present, node)).transpose().map_err(NothingDone)?;
    let serving = first_that_works(console, &present).await;
    check_histories(&present, serving, kept.as_deref()).map_err(NothingDone)?;
    if let Some(warning) = kept.as_ref().and_then(|kept| warning_of_split(&present, kept)) {
        console.print(&warning);
    }
    let backup = present.iter().position(|it| Some(it.number("node")) == keep && it.is("backup"));
    let backup = backup.filter(|_| serving.is_none());
    if backup.is_some() {
        console.print(
            "The restored backup is kept. Any log that goes further is first GIVEN UP, and stays in\n\
             its node's `superseded.*` files.\n",
        );
    }
    let copy = present.iter().position(|it| Some(it.number("node")) == keep && it.is("blank"));
    if copy.is_some() {
        console.print("What a blank disk has copied is kept. It MAY LACK any number of writes.\n");
    }
    if serving.is_none() {
        console.print(&format!("{}\n", warning(&present)));
    }
    if !console.confirm(&present).await {
        return Err(NothingDone("not confirmed, so nothing was done".into()));
    }
    if let Some(at) = backup.or(copy) {
        present[at] = keep_backup(console, &present[at], wait).await.map_err(StillSplit)?;
        kept = Some(present[at].field("lineage").into());
    }
    if let Some(kept) = &kept {
        present = unite(console, &present, kept, wait).await.map_err(StillSplit)?;
        if first_that_works(console, &present).await.is_some() {
            console.print("The cluster is serving. The other nodes join once they have caught up.");
            return Ok(());
        }
    }
    match order(console, &present).await {
        Ok(()) => {}
        Err(CallError::Refused(why)) if kept.is_none() => {
            return Err(NothingDone(format!("the node refused, so nothing was done: {why}")));
        }
        Err(error) => {
            console.note(&format!("The order may have arrived, or may yet ({error}). Waiting."))
        }
    }
    await_chain(console, &present, wait).await.map_err(Unknown)?;
    console.print("The cluster is serving.");
    Ok(())
}

/// Asks one of these processes to start a chain from them, whatever others might hold.
pub async fn order(console: &impl Console, processes: &[Status]) -> Result<(), CallError> {
    let boot_ids: Vec<_> = processes.iter().map(|status| status.field("boot_id")).collect();
    // The blank ones follow the lineage of the node that has the order.
    let obeys = processes.iter().find(|status| !status.is("blank")).unwrap_or(&processes[0]);
    console.call(&obeys.address, &format!("CHAINKV RECOVER {}", boot_ids.join(" "))).await.map(drop)
}

/// Tells this very process to go on in `lineage`. If its data does not fit that, it sets it aside.
async fn keep(console: &impl Console, process: &Status, lineage: &str) -> Result<(), CallError> {
    let command = format!("CHAINKV KEEP {lineage} {}", process.field("boot_id"));
    console.call(&process.address, &command).await.map(drop)
}

/// Has this very process part from logs that go further than its backup, or take its blank copy for one.
/// Gives its status then.
async fn keep_backup(
    console: &impl Console,
    process: &Status,
    wait: Duration,
) -> Result<Status, String> {
    let (address, deadline) = (&process.address, console.now().saturating_add(wait));
    while let Err(error) = keep(console, process, &LineageId::OF_BACKUP.to_string()).await {
        // A blank node refuses until it has marked its disk.
        let may_yet_obey = process.is("blank") && matches!(error, CallError::Refused(_));
        ensure!(may_yet_obey && console.now() < deadline, "{error}");
        console.sleep(POLL_GAP).await;
    }
    let statuses = Status::of_each(console, std::slice::from_ref(address)).await;
    let is_same = |now: &Status| now.field("boot_id") == process.field("boot_id");
    statuses
        .into_iter()
        .flatten()
        .find(is_same)
        .ok_or_else(|| format!("{address} stopped meanwhile"))
}

fn check(present: &[Status], keep: Option<u64>) -> Result<(), String> {
    let kinds = |field| present.iter().map(|node| node.field(field)).collect::<BTreeSet<_>>().len();
    ensure!(kinds("cluster") <= 1, "these nodes belong to different clusters");
    ensure!(kinds("node") == present.len(), "two of these addresses lead to the same node number");
    ensure!(
        present.len() > NODES / 2,
        "only {} nodes answer, and {} are needed; start more, on empty directories if need be",
        present.len(),
        NODES / 2 + 1
    );
    ensure!(
        !(present.iter().all(is_empty) && present.iter().any(|node| node.is("damage_found"))),
        "the only data was found damaged; restore another backup, or empty that node's directory to \
         start with no data"
    );
    let used: Vec<_> = present.iter().filter(|node| !node.is("blank")).collect();
    ensure!(
        present.len() == NODES || !used.is_empty(),
        "all of these disks are blank, and an absent node may hold the data; start all {NODES} nodes"
    );
    ensure!(
        !used.is_empty() || present.iter().all(is_empty) || keep.is_some(),
        "all of these disks are blank, and what they have copied may be only a part of the data; \
         restore a backup, go on from one copy with --keep NODE, or empty every directory \
         to start with no data"
    );
    Ok(())
}

async fn first_that_works<'a>(console: &impl Console, nodes: &'a [Status]) -> Option<&'a Status> {
    for node in nodes.iter().filter(|node| node.is("serving")) {
        if can_all_read(console, std::slice::from_ref(&node.address)).await {
            return Some(node);
        }
    }
    None
}

fn lineage_to_keep(present: &[Status], node: u64) -> Result<String, String> {
    let chosen = present.iter().find(|it| it.number("node") == node);
    let chosen = chosen.ok_or_else(|| format!("node {node} does not answer"))?;
    let lineage = chosen.field("lineage");
    let has_used_disk = present.iter().any(|it| it.field("lineage") == lineage && !it.is("blank"));
    let is_all_that_is_left = !has_used_disk && chosen.number("last_index") > 0;
    ensure!(
        (!chosen.is("blank") && !is_empty(chosen)) || is_all_that_is_left,
        "node {node} is blank, and may hold only a part of a copy; keep a node that is not"
    );
    Ok(lineage.into())
}

/// A chain may be serving only in the lineage to keep.
fn check_histories(
    present: &[Status],
    serving: Option<&Status>,
    kept: Option<&str>,
) -> Result<(), String> {
    if let Some(kept) = kept.filter(|&kept| present.iter().any(|it| it.field("lineage") != kept)) {
        return match serving.filter(|it| it.field("lineage") != kept) {
            Some(rival) => Err(format!(
                "node {} is serving another history. To give that up, first stop all of its nodes, \
                 and move their directories away",
                rival.field("node")
            )),
            None => Ok(()),
        };
    }
    ensure!(serving.is_none(), "a chain is serving, so there is nothing to recover");
    // A blank disk's copy may be all that is left of a later history.
    let holders: Vec<_> = present.iter().filter(|it| !it.is("blank") || !is_empty(it)).collect();
    ensure!(
        holders.iter().all(|node| node.field("lineage") == holders[0].field("lineage")),
        "these disks hold different histories, which cannot be compared ({}); choose one with \
         --keep NODE",
        report::lineages(&holders)
    );
    Ok(())
}

fn warning_of_split(present: &[Status], kept: &str) -> Option<String> {
    let others: Vec<_> = present.iter().filter(|it| it.field("lineage") != kept).collect();
    (!others.is_empty()).then(|| {
        format!(
            "Only lineage {kept} is kept. These are GIVEN UP: {}.\n\
             Writes that only they hold will not be served, and stay in their `superseded.*` files.\n",
            report::lineages(&others)
        )
    })
}

/// Has every node that the operator saw enter the kept lineage, and gives their processes then.
async fn unite(
    console: &impl Console,
    confirmed: &[Status],
    kept: &str,
    wait: Duration,
) -> Result<Vec<Status>, String> {
    let addresses: Vec<_> = confirmed.iter().map(|node| node.address.clone()).collect();
    let (deadline, mut obstacles) = (console.now().saturating_add(wait), BTreeSet::new());
    let mut note = |node: &Status, obstacle: String| {
        let line = format!("Waiting for node {}: {obstacle}.", node.field("node"));
        if obstacles.insert(line.clone()) {
            console.note(&line);
        }
    };
    loop {
        let mut present = Vec::new();
        for (now, then) in Status::of_each(console, &addresses).await.into_iter().zip(confirmed) {
            let Ok(now) = now else {
                note(then, "start it again, if nothing else does".into());
                continue;
            };
            let is_same = |field| now.field(field) == then.field(field);
            let is_expected = is_same("lineage") || now.field("lineage") == kept || now.is("blank");
            ensure!(
                is_same("cluster") && is_same("node") && is_expected,
                "{} has other data than was shown",
                then.address
            );
            present.push(now);
        }
        // The others must give nothing up unless the kept disks are there, and will not follow them.
        let mut is_kept_safe = true;
        for then in confirmed.iter().filter(|it| it.field("lineage") == kept && !it.is("blank")) {
            let has_restarted = present.iter().any(|now| {
                now.field("node") == then.field("node")
                    && now.field("boot_id") != then.field("boot_id")
            });
            ensure!(!has_restarted, "{} restarted meanwhile", then.address);
            let answer = keep(console, then, kept).await;
            is_kept_safe &= answer.is_ok();
            if let Err(CallError::Refused(why)) = answer {
                note(then, why);
            }
        }
        for node in present.iter().filter(|_| is_kept_safe) {
            if let Err(CallError::Refused(why)) = keep(console, node, kept).await {
                note(node, why);
            }
        }
        let united = present.iter().filter(|it| it.field("lineage") == kept).count();
        if is_kept_safe && united == confirmed.len() {
            return Ok(present);
        }
        ensure!(console.now() < deadline, "some nodes have not entered the kept lineage");
        console.sleep(POLL_GAP).await;
    }
}

/// A blank disk may hold a copy, and an earlier program left a disk used when it gave its data up.
fn is_empty(node: &Status) -> bool {
    node.field("last_index") == "0" && node.number("rebuild_bytes") == 0
}

fn warning(present: &[Status]) -> String {
    let mut text = String::from(if present.iter().all(is_empty) {
        "All of these disks are empty, so the cluster will start with NO DATA. That is right for a\n\
         new cluster. Otherwise, check the nodes' directories first."
    } else {
        "The cluster will go on from the furthest log above. Nothing is lost if one of these disks\n\
         is intact and was in the last chain. That CANNOT BE VERIFIED: any later write is gone."
    });
    let is_absent = |number: &String| present.iter().all(|node| node.field("node") != number);
    let absent: Vec<_> = (0..NODES).map(|node| node.to_string()).filter(is_absent).collect();
    if !absent.is_empty() {
        text += &format!(
            "\n\nAbsent: node {}. An absent node may hold newer data. You vouch that each is STOPPED.\n\
             If it comes back, that data is NOT USED: the node keeps it as `superseded.*`, or stays out.",
            absent.join(", ")
        );
    }
    let replaced = replaced_nodes(present);
    if !replaced.is_empty() {
        text += &format!(
            "\n\nNot shown to be on the machine that served last: node {}. You vouch that every other machine\n\
             of those nodes is ABANDONED. Old machines that see nothing of this recovery could serve the old data\n\
             again. So erase their disks, or run `chainkv rotate` afterwards, so that clients refuse them.",
            replaced.join(", ")
        );
    }
    text
}

/// The nodes that are here, but for which the seats ask for other machines. Empty disks have no past.
fn replaced_nodes(present: &[Status]) -> Vec<&str> {
    let with_data = present.iter().filter(|status| !is_empty(status));
    let replaced: BTreeSet<_> =
        with_data.flat_map(|status| status.field("replaced_nodes").split(',')).collect();
    let nodes = present.iter().map(|status| status.field("node"));
    nodes.filter(|node| replaced.contains(&*format!("n{node}"))).collect()
}

/// Repeats the request, but only ever for the processes that the operator saw.
async fn await_chain(
    console: &impl Console,
    confirmed: &[Status],
    wait: Duration,
) -> Result<(), String> {
    let addresses: Vec<_> = confirmed.iter().map(|node| node.address.clone()).collect();
    let deadline = console.now().saturating_add(wait);
    while console.now() < deadline {
        console.sleep(POLL_GAP).await;
        let statuses = Status::of_each(console, &addresses).await;
        for (now, then) in statuses.iter().zip(confirmed) {
            let restarted =
                now.as_ref().is_ok_and(|now| now.field("boot_id") != then.field("boot_id"));
            ensure!(!restarted, "{} restarted meanwhile; look at `chainkv status`", then.address);
        }
        if !statuses.iter().flatten().any(|node| node.is("serving")) {
            // A refusal means that a chain has begun, which the next round will see.
            let _ = order(console, confirmed).await;
        } else if can_all_read(console, &addresses).await {
            return Ok(());
        }
    }
    Err("no chain is serving yet, though one may still form; see the nodes' logs".into())
}

/// Whether a read through each of these nodes succeeds just now.
pub async fn can_all_read(console: &impl Console, addresses: &[String]) -> bool {
    crate::status::reads(console, addresses).await.all(|is_answered| is_answered)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_blank_disk_that_holds_a_copy_is_not_called_empty() {
        let blank = |last_index: &str| {
            let fields = [("blank", "1"), ("last_index", last_index)];
            let fields = fields.map(|(name, value)| (name.into(), value.into())).into();
            Status { address: String::new(), fields }
        };
        assert!(warning(&["0", "0", "0"].map(blank)).contains("NO DATA"));
        let mut emptied = blank("0");
        emptied.fields.insert("blank".into(), "0".into());
        assert!(warning(&[emptied, blank("0"), blank("0")]).contains("NO DATA"));
        assert!(warning(&["0", "942", "0"].map(blank)).contains("the furthest log"));
    }
}
