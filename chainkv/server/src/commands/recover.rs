//! `chainkv recover`.

use crate::admin::{self, Nodes, Refusal, Status};
use crate::report;
use anyhow::{Context, Result, bail, ensure};
use chainkv_core::NODES;
use std::collections::BTreeSet;
use std::process::ExitCode;
use std::time::{Duration, Instant};

const POLL_GAP: Duration = Duration::from_millis(200);
const CONFIRMATION: &str = "recover";

/// Start a new cluster, or one that cannot recover by itself
///
/// Nodes wait rather than guess when one of them is missing after a total outage, or when three
/// or more disks are blank. This command tells those that answer, three at least, to go on from
/// the best of their own disks. It shows what they hold, and asks first. It starts a cluster
/// with no data only if all five answer.
///
/// Nodes also wait if their disks hold different histories. `--keep` chooses between those.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    nodes: Nodes,
    /// Keep this node's history. A node with another renames its files to `superseded.*`, for which
    /// it exits and must be restarted, and then copies this one
    #[arg(long, value_name = "NODE", value_parser = clap::value_parser!(u64).range(0..NODES as u64))]
    keep: Option<u64>,
    /// Do not ask
    // Lets a script recover. Off because a recovery drops what only the absent disks hold, so a
    // person should see the disks first. Use it to start a new cluster, or once that is checked.
    // The gain was not measured. No journal entry covers it.
    #[arg(long)]
    yes: bool,
    /// How long to wait for the chain, which may have to copy all the data
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    wait: u64,
}

pub fn run(arguments: &Arguments) -> Result<ExitCode> {
    let addresses = arguments.nodes.addresses()?;
    let statuses = Status::of_each(&addresses);
    println!("{}", report::table(&addresses, &statuses));
    let mut present: Vec<Status> = statuses.into_iter().flatten().collect();
    check(&present)?;
    let kept = arguments.keep.map(|node| lineage_to_keep(&present, node)).transpose()?;
    let is_serving = check_histories(&present, kept.as_deref())?;
    kept.iter().for_each(|kept| print!("{}", warning_of_split(&present, kept)));
    if !is_serving {
        println!("{}\n", warning(&present));
    }
    if !arguments.yes {
        eprint!("Type `{CONFIRMATION}` to go on: ");
        let answer = std::io::stdin().lines().next().transpose()?.unwrap_or_default();
        ensure!(answer.trim() == CONFIRMATION, "not confirmed, so nothing was done");
    }
    let wait = Duration::from_secs(arguments.wait);
    if let Some(kept) = &kept {
        present = unite(&present, kept, wait)
            .context("the split may not have ended; see `chainkv status`, and run this again")?;
        if present.iter().any(works) {
            println!("The cluster is serving. The other nodes join once they have caught up.");
            return Ok(ExitCode::SUCCESS);
        }
    }
    match admin::force_recovery(&present) {
        Ok(()) => {}
        Err(error) if error.is::<Refusal>() && kept.is_none() => {
            return Err(error.context("the node refused, so nothing was done"));
        }
        Err(error) => eprintln!("The order may have arrived, or may yet ({error:#}). Waiting."),
    }
    await_chain(&present, wait)
        .context("it is UNKNOWN whether the recovery has taken effect, or still will")?;
    println!("The cluster is serving.");
    Ok(ExitCode::SUCCESS)
}

fn check(present: &[Status]) -> Result<()> {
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
        !used.is_empty() || present.iter().all(is_empty),
        "all of these disks are blank, and what they have copied may be only a part of the data; \
         restore a backup, or empty every directory to start with no data"
    );
    Ok(())
}

fn works(node: &Status) -> bool {
    node.is("serving") && admin::can_read(&node.address)
}

fn lineage_to_keep(present: &[Status], node: u64) -> Result<String> {
    let chosen = present.iter().find(|it| it.number("node") == node);
    let chosen = chosen.with_context(|| format!("node {node} does not answer"))?;
    ensure!(
        !chosen.is("blank") && !is_empty(chosen),
        "node {node} is blank, and may hold only a part of a copy; keep a node that is not"
    );
    Ok(chosen.field("lineage").into())
}

/// Returns whether a chain is serving, which it may only in the lineage to keep.
fn check_histories(present: &[Status], kept: Option<&str>) -> Result<bool> {
    let used: Vec<_> = present.iter().filter(|node| !node.is("blank")).collect();
    let serving = present.iter().find(|node| works(node));
    if let Some(kept) = kept.filter(|&kept| present.iter().any(|it| it.field("lineage") != kept)) {
        if let Some(rival) = serving.filter(|it| it.field("lineage") != kept) {
            bail!(
                "node {} is serving another history. To give that up, first stop all of its nodes, \
                 and move their directories away",
                rival.field("node")
            );
        }
        return Ok(serving.is_some());
    }
    ensure!(serving.is_none(), "a chain is serving, so there is nothing to recover");
    ensure!(
        used.iter().all(|node| node.field("lineage") == used[0].field("lineage")),
        "these disks hold different histories, which cannot be compared ({}); choose one with \
         --keep NODE",
        report::lineages(&used)
    );
    Ok(false)
}

fn warning_of_split(present: &[Status], kept: &str) -> String {
    let others: Vec<_> = present.iter().filter(|it| it.field("lineage") != kept).collect();
    if others.is_empty() {
        return String::new();
    }
    format!(
        "Only lineage {kept} is kept. These are GIVEN UP: {}.\n\
         Writes that only they hold will not be served, and stay in their `superseded.*` files.\n\n",
        report::lineages(&others)
    )
}

/// Has every node that the operator saw enter the kept lineage, and gives their processes then.
fn unite(confirmed: &[Status], kept: &str, wait: Duration) -> Result<Vec<Status>> {
    let addresses: Vec<_> = confirmed.iter().map(|node| node.address.clone()).collect();
    let (began, mut obstacles) = (Instant::now(), BTreeSet::new());
    let mut note = |node: &Status, obstacle: String| {
        let line = format!("Waiting for node {}: {obstacle}.", node.field("node"));
        if obstacles.insert(line.clone()) {
            eprintln!("{line}");
        }
    };
    loop {
        let mut present = Vec::new();
        for (now, then) in Status::of_each(&addresses).into_iter().zip(confirmed) {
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
            is_kept_safe &= admin::keep(then, kept).is_ok();
        }
        for node in present.iter().filter(|_| is_kept_safe) {
            if let Err(error) = admin::keep(node, kept)
                && error.is::<Refusal>()
            {
                note(node, error.to_string());
            }
        }
        let united = present.iter().filter(|it| it.field("lineage") == kept).count();
        if is_kept_safe && united == confirmed.len() {
            return Ok(present);
        }
        ensure!(began.elapsed() < wait, "some nodes have not entered the kept lineage");
        std::thread::sleep(POLL_GAP);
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
    text
}

/// Repeats the request, but only ever for the processes that the operator saw.
fn await_chain(confirmed: &[Status], wait: Duration) -> Result<()> {
    let addresses: Vec<_> = confirmed.iter().map(|node| node.address.clone()).collect();
    let began = Instant::now();
    while began.elapsed() < wait {
        std::thread::sleep(POLL_GAP);
        let statuses = Status::of_each(&addresses);
        for (now, then) in statuses.iter().zip(confirmed) {
            let restarted =
                now.as_ref().is_ok_and(|now| now.field("boot_id") != then.field("boot_id"));
            ensure!(!restarted, "{} restarted meanwhile; look at `chainkv status`", then.address);
        }
        if !statuses.iter().flatten().any(|node| node.is("serving")) {
            // A refusal means that a chain has begun, which the next round will see.
            let _ = admin::force_recovery(confirmed);
        } else if addresses.iter().all(admin::can_read) {
            return Ok(());
        }
    }
    bail!("no chain is serving yet, though one may still form; see the nodes' logs")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_blank_disk_that_holds_a_copy_is_not_called_empty() {
        let blank = |last_index: &str| {
            let fields = [("blank", "1"), ("last_index", last_index)];
            let fields = fields.map(|(name, value)| (name.into(), value.into())).into();
            Status { address: admin::Address::local(6379).remove(0), fields }
        };
        assert!(warning(&["0", "0", "0"].map(blank)).contains("NO DATA"));
        let mut emptied = blank("0");
        emptied.fields.insert("blank".into(), "0".into());
        assert!(warning(&[emptied, blank("0"), blank("0")]).contains("NO DATA"));
        assert!(warning(&["0", "942", "0"].map(blank)).contains("the furthest log"));
    }
}
