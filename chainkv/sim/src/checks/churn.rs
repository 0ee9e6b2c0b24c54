//! Verifies that a chain is changed only for a reason, and that a change keeps the members that
//! nothing is wrong with. Each change holds up every client, and a short chain is a fragile one.
//!
//! A late heartbeat or a slow sync may cause either now and then, so a few are let pass. But
//! until the first fault the chain must not change at all, whatever the load.

use super::View;
use super::efficiency::PROPERTY;
use super::excuses::{Nodes, faults_since, steadily_untouched, steady_slowness, untouched};
use super::service::tolerance;
use chainkv_core::{Chain, Member, NODES, Settings};
use reprise::plan::FaultKind::{CpuSlow, DiskSlow, ReadSlow, ThrottleDisk};
use reprise::plan::{Action, Violation};
use reprise::{FiredFault, Span, Tolerance};

/// Of each kind, in one run.
const TOLERATED_MAX: usize = 3;

/// Beyond its timeouts, the store may need this long to get over a fault.
const SETTLING: Span = Span::secs(5);
/// On slow disks it also needs the syncs of a chain change, and of a write or two.
const SETTLING_SYNCS: u64 = 20;

/// A plan whose reads all take this long has a shortage, though it has no fault.
const SLOW_READ: Span = Span::millis(50);

pub struct Churn {
    settling: Span,
    heartbeat_life: Span,
    /// The events that created each needless chain, and each that lost a sound member.
    pub needless: Vec<u64>,
    pub shortened: Vec<u64>,
}

impl Churn {
    pub fn new(settings: &Settings) -> Churn {
        Churn {
            settling: Span::millis(settings.silence_ms + settings.stall_ms) + SETTLING,
            heartbeat_life: Span::millis(settings.silence_ms) + Span::secs(3),
            needless: Vec::new(),
            shortened: Vec::new(),
        }
    }

    /// Whether disks have been slow, and all else well, for long enough to settle on a chain.
    fn is_used_to_slow_disks(&self, View { world, chains, .. }: &View<'_>) -> bool {
        steady_slowness(*world, world.now()).is_some_and(|by| {
            let since = world.now().saturating_sub(self.settling + by * SETTLING_SYNCS);
            chains.coming_or_going_at() < since && steady_slowness(*world, since).is_some()
        })
    }

    pub fn chain_started(&mut self, view: &View<'_>, new: &Chain) -> Result<(), Violation> {
        let View { world, chains, .. } = *view;
        let Some((old, created)) = chains.before(new.epoch) else { return Ok(()) };
        let lately = world.now().saturating_sub(self.settling);
        let steady = |since| {
            steadily_untouched(world, since).filter(|_| chains.coming_or_going_at() < since)
        };
        let are_among = |members: &[Member], nodes: [bool; _]| {
            members.iter().all(|&member| nodes[member.node.index()] && chains.is_staying(member))
        };

        let has_grown = new.members.iter().any(|member| !old.members.contains(member));
        // A head may add a node because of a heartbeat from before the old chain began.
        let stale = if old.members.len() == NODES { Span::ZERO } else { self.heartbeat_life };
        let since = created.at.min(world.now().saturating_sub(stale));
        let was_sound = || steady(since).is_some_and(|sound| are_among(&old.members, sound));
        // With fewer than three sound nodes there may be no chain that works, and trying is no
        // fault.
        let could_settle = |sound: Nodes| sound.iter().filter(|&&it| it).count() > NODES / 2;
        let has_settled =
            || steady(lately).is_some_and(could_settle) || self.is_used_to_slow_disks(view);
        if !has_grown && (was_sound() || has_settled()) {
            self.needless.push(world.event_number());
        }
        let mut dropped = old.members.iter().filter(|member| !new.members.contains(member));
        if let Some(sound) = untouched(world, lately)
            && are_among(&new.members, sound)
            && dropped.any(|&member| are_among(&[member], sound))
        {
            self.shortened.push(world.event_number());
        }

        let (symptom, events, what) = if self.needless.len() > TOLERATED_MAX {
            ("the chain changes for no reason", &self.needless, "had nothing to mend or to add")
        } else if self.shortened.len() > TOLERATED_MAX {
            ("sound members are left out", &self.shortened, "left out a node that no fault touched")
        } else {
            return Ok(());
        };
        let summary =
            format!("{} chain changes {what}; the last went from {old} to {new}", events.len());
        Err(Violation { events: events.clone(), ..Violation::new(PROPERTY.0, symptom, summary) })
    }
}

/// A chain has started after first boot. A shortage on all nodes alike is no cause, since no other
/// chain would do better.
pub fn check_has_cause(
    View { world, chains, .. }: &View<'_>,
    read_latency: Span,
    has_unlucky_disk: bool,
) -> Result<(), Violation> {
    let is_everywhere =
        |it: &FiredFault<'_>| it.nodes.len() == NODES && [0, NODES].contains(&it.far_side.len());
    let is_shortage = |action: &Action| match action.kind() {
        DiskSlow | ThrottleDisk | ReadSlow | CpuSlow => true,
        _ => tolerance(action) == Tolerance::Shortage,
    };
    let cause = match &faults_since(*world, Span::ZERO)[..] {
        _ if chains.has_had_planned_stop => return Ok(()),
        [] if read_latency >= SLOW_READ => format!("only {ReadSlow} everywhere"),
        [] if has_unlucky_disk => return Ok(()),
        [] => "no fault".into(),
        [only] if is_everywhere(only) && is_shortage(only.action) => {
            format!("only {} everywhere", only.action.kind())
        }
        _ => return Ok(()),
    };
    let summary = format!("there has been {cause}, yet {}", chains.describe());
    Err(Violation::new(PROPERTY.0, &format!("the chain changes with {cause}"), summary))
}
