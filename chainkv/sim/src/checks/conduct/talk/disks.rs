//! Verifies that a node tells the truth about its disk, and holds nobody up with a slow one: it does
//! not ask to join a chain, nor seal the others before its own promise is synced.
//!
//! It leaves alone by how much a node overstates a sync, since the first of a file waits for more.

use crate::checks::conduct::troubles::was_held;
use crate::checks::economy::PROPERTY;
use chainkv_core::{Epoch, Status};
use reprise_host::{NodeId, Span};
use reprise_plan::Violation;
use reprise_sim::{DiskWork, Inspector};

/// A little more than the half second after which the store takes a sync for slow.
const SLOW: Span = Span::millis(550);
/// A sync speaks for an idle disk for ten seconds.
const REMEMBERED: Span = Span::secs(9);
const FORGOTTEN: Span = Span::secs(11);

/// One process's dealings with its disk.
#[derive(Default)]
pub struct Disk {
    /// What it had done at its last heartbeat.
    last: DiskWork,
    /// Its last proposal, and how many syncs had ended by then.
    proposed: (Epoch, u32),
}

impl Disk {
    /// Whether it has had nothing to wait for since the last time that this was asked.
    pub fn was_idle(&mut self, work: DiskWork) -> bool {
        std::mem::replace(&mut self.last, work) == work && work.is_idle()
    }

    pub fn check_status(
        &self,
        world: &dyn Inspector,
        (node, work): (NodeId, &DiskWork),
        status: &Status,
    ) -> Result<(), Violation> {
        let (now, said) = (world.now(), Span::millis(status.sync_ms.into()));
        let (began, ended) = work.last_sync.unwrap_or((now, now));
        let took = ended.saturating_sub(began);
        let is_recent = now < ended + REMEMBERED;
        let (symptom, since) = if is_recent && said + Span::millis(2) < took * 98 / 100 {
            ("a node understates its syncs", began)
        } else if said > Span::ZERO && now > ended + FORGOTTEN && work.is_idle() {
            ("a node overstates its syncs", began)
        } else if status.level && (said >= SLOW || is_stuck(work, now)) {
            ("a node with a slow disk asks to join", work.syncing_since.unwrap_or(now))
        } else {
            return Ok(());
        };
        if was_held(world, node, since) {
            return Ok(());
        }
        let pending = work.syncing_since.map_or(Span::ZERO, |since| now.saturating_sub(since));
        let summary = format!(
            "{node} says that a sync takes {said}; its last took {took}, until {ended}, and the next \
             has taken {pending}"
        );
        Err(violation(node, symptom, summary))
    }

    /// With `is_outside`, the proposal cannot be a member's way to say that its disk has stopped.
    pub fn proposes(
        &mut self,
        world: &dyn Inspector,
        node: NodeId,
        epoch: Epoch,
        is_outside: bool,
    ) -> Result<(), Violation> {
        let (work, now) = (world.disk_work(node), world.now());
        self.proposed = (epoch, work.syncs);
        let since = work.syncing_since.unwrap_or(now);
        if !is_outside || !is_stuck(&work, now) || was_held(world, node, since) {
            return Ok(());
        }
        let summary =
            format!("{node} proposed a new chain, though it has been syncing since {since}");
        Err(violation(node, "a node with a stuck disk proposes", summary))
    }

    pub fn seals(
        &self,
        world: &dyn Inspector,
        node: NodeId,
        epoch: Epoch,
    ) -> Result<(), Violation> {
        if self.proposed != (epoch, world.disk_work(node).syncs) {
            return Ok(());
        }
        let summary =
            format!("{node} sealed others for {epoch:?} before it had synced its promise");
        Err(violation(node, "a node with a stuck disk proposes", summary))
    }
}

fn is_stuck(work: &DiskWork, now: Span) -> bool {
    work.syncing_since.is_some_and(|since| now > since + SLOW)
}

fn violation(node: NodeId, symptom: &str, summary: String) -> Violation {
    Violation { nodes: vec![node], ..Violation::new(PROPERTY.0, symptom, summary) }
}
