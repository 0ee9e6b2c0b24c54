//! What a person does with `chainkv status` and `chainkv recover`, as `docs/chainkv/operating.md` says.

use super::shell::Terminal;
use chainkv_admin::recover::{self, Failure};
use chainkv_admin::{Console, Status, Survey};
use chainkv_core::{NODES, Wait};
use reprise::{NodeId, Span};
use std::time::Duration;

const LOOK_EVERY: Span = Span::millis(250);
/// `--wait`. A person who has waited this long looks at the status again.
const WAIT: Duration = Duration::from_secs(10);
/// A restore is begun again after this many recoveries that did nothing.
const REFUSALS_MAX: u32 = 12;

fn everyone() -> Vec<String> {
    (0..NODES).map(|node| node.to_string()).collect()
}

async fn recover(
    terminal: &Terminal,
    addresses: &[String],
    keep: Option<NodeId>,
) -> Result<(), Failure> {
    let option = keep.map_or(String::new(), |node| format!(" --keep {}", node.0));
    terminal.print(&format!("$ chainkv recover{option} {}", addresses.join(" ")));
    terminal.0.borrow_mut().keep = keep;
    let before = terminal.0.borrow().orders;
    let result = recover::run(terminal, addresses, keep.map(|node| node.0.into()), WAIT).await;
    if let Err(Failure::NothingDone(_)) = result {
        let screen = &mut *terminal.0.borrow_mut();
        screen.denied_orders += screen.orders - before;
    }
    result.inspect_err(|failure| terminal.note(&format!("error: {failure}")))
}

/// Recovers with all five nodes.
pub async fn recover_all(terminal: Terminal, keep: Option<NodeId>) -> bool {
    recover(&terminal, &everyone(), keep).await.is_ok()
}

/// Waits until a node may be taken down.
pub async fn await_steady(terminal: Terminal) -> bool {
    while !Survey::of(&terminal, &everyone()).await.is_steady() {
        terminal.wait(LOOK_EVERY).await;
    }
    true
}

/// Watches a node until it waits for a person, and applies the remedy. The operator takes the nodes that
/// it cannot reach for lost, whether they are or not, and prefers its history to any other.
pub async fn end_wait(terminal: Terminal, node: NodeId) -> bool {
    loop {
        if let [Ok(status)] = &Status::of_each(&terminal, &[node.0.to_string()]).await[..]
            && let Some(wait @ (Wait::AbsentNodes | Wait::BlankDisks | Wait::Split)) = status.wait()
        {
            let mut addresses = everyone();
            addresses
                .retain(|it| wait != Wait::AbsentNodes || !status.field("wait_nodes").contains(it));
            let has_rival = wait == Wait::Split || !status.field("other_lineages").is_empty();
            if addresses.len() > NODES / 2
                && recover(&terminal, &addresses, has_rival.then_some(node)).await.is_ok()
            {
                return true;
            }
        }
        terminal.wait(LOOK_EVERY).await;
    }
}

/// The last part of a restore to this node.
pub async fn recover_restored(terminal: Terminal, node: NodeId) -> bool {
    let (mut refusals, mut is_in_doubt) = (0, false);
    while refusals < REFUSALS_MAX {
        terminal.wait(LOOK_EVERY).await;
        let survey = Survey::of(&terminal, &everyone()).await;
        if survey.serving > 0 {
            return true;
        }
        // After `UNKNOWN` the manual says to look at the status, which names no wait while a chain forms.
        let waits = Vec::from_iter(survey.statuses.iter().flatten().filter_map(Status::wait));
        if is_in_doubt && waits.is_empty() {
            continue;
        }
        let own = survey.statuses[node.index()].as_ref();
        let has_rival = own.is_ok_and(|it| !it.field("other_lineages").is_empty())
            || waits.contains(&Wait::Split);
        match recover(&terminal, &everyone(), has_rival.then_some(node)).await {
            Ok(()) => return true,
            Err(Failure::NothingDone(_)) => refusals += 1,
            Err(Failure::StillSplit(_)) => {}
            Err(Failure::Unknown(_)) => is_in_doubt = true,
        }
    }
    false
}
