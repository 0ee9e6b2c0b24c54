//! Which delays the injected faults can explain. These queries are slow, so a check makes them only
//! once it has seen something suspicious.

use chainkv_core::{NODES, Settings};
use reprise::plan::Action;
use reprise::{FiredFault, Inspector, NodeId, Setup, Span};

/// Sites that change how something is done, but hold nothing up. Any other site excuses a delay.
const HARMLESS_SITES: [&str; 14] = [
    "chain.reversed",
    "checkpoint.early",
    "client.push_back",
    "client.short_run",
    "gateway.retry_early",
    "gateway.send_twice",
    "gateway.short_request",
    "lease.",
    "log.",
    "member.ignore_probe",
    "member.resend_early",
    "member.short_append",
    "read.",
    "tick.early",
];

/// A fault may land a little late, and what it held back is still on its way when it ends.
const RESIDUAL_DELAY: Span = Span::secs(1);

/// Which nodes something is true of.
pub type Nodes = [bool; NODES];

/// Whether the network, the disks and the jobs are so quick that even their worst delays do not
/// set off the store's timeouts.
pub fn has_low_latency(setup: &Setup<'_>, settings: &Settings) -> bool {
    let micros = |name: &str| setup.settings[name];
    // A large checkpoint is a long run of jobs, and one handler may make many reads.
    let jobs = if settings.background_bytes < 16 << 20 { 256 } else { 8 };
    let worst = (micros("network_tail_us").max(micros("sync_tail_us")))
        .max(jobs * micros("job_latency_us"))
        .max(1_000 * micros("read_latency_us"))
        .max(10 * micros("network_latency_us").max(micros("sync_latency_us")));
    // Heartbeats and ticks use up this much of each timeout.
    let room = (settings.silence_ms - 600).min(settings.stall_ms - 300).min(650);
    Span::micros(3 * worst) <= Span::millis(room)
}

/// Whether the usual delays fit well within the store's timeouts, however slow its reads are.
pub fn fits_timeouts(setup: &Setup<'_>, settings: &Settings) -> bool {
    let micros = |name: &str| Span::micros(setup.settings[name]);
    let network = micros("network_tail_us").max(micros("network_latency_us") * 10);
    let sync = micros("sync_tail_us").max(micros("sync_latency_us") * 10);
    network * 2 + Span::millis(600) <= Span::millis(settings.silence_ms)
        && (network + sync) * 2 + Span::millis(250) <= Span::millis(settings.stall_ms)
        // A node whose job holds up all writes for longer than this may be dropped.
        && micros("job_latency_us") * 8 <= Span::millis(settings.stall_ms.max(2_000))
}

/// The faults that could have held something up at some time from `since` on.
pub fn faults_since(world: &dyn Inspector, since: Span) -> Vec<FiredFault<'_>> {
    world.fired_faults().into_iter().filter(|fired| matters(fired, since)).collect()
}

/// Whether a site has fired, on any node, from `since` on.
pub fn has_fired(world: &dyn Inspector, name: &str, since: Span) -> bool {
    world.fired_faults().iter().any(|fired| {
        matches!(fired.action, Action::Buggify { site, .. } if site == name)
            && fired.last_effect >= Some(since)
    })
}

/// Nodes that no fault has touched from `since` on, nor any link between them. `None` if some fault
/// of that time did not cleanly take nodes away, since the store cannot route round such a one.
pub fn untouched(world: &dyn Inspector, since: Span) -> Option<Nodes> {
    let mut untouched = [true; NODES];
    for fired in &faults_since(world, since) {
        let taken: &[&[NodeId]] = match fired.action {
            Action::Partition { clients, .. } if fired.far_side.len() < fired.nodes.len() => {
                &[&fired.far_side, if *clients { fired.nodes } else { &[] }]
            }
            Action::Partition { .. }
            | Action::Pause
            | Action::Suspend
            | Action::Freeze
            | Action::DiskStall => &[fired.nodes],
            action if kills(action) => &[fired.nodes],
            _ => return None,
        };
        for node in taken.iter().copied().flatten() {
            // A machine that a spare has replaced has a number beyond the nodes'.
            *untouched.get_mut(node.index())? = false;
        }
    }
    Some(untouched)
}

/// The same, but `None` too if any fault has begun or ended from `since` on.
pub fn steadily_untouched(world: &dyn Inspector, since: Span) -> Option<Nodes> {
    faults_since(world, since).iter().all(|fired| is_steady(world, fired, since)).then_some(())?;
    untouched(world, since)
}

/// How much longer some or all disks have taken over each sync, if that has been so from `since`
/// on, and nothing else has been wrong.
pub fn steady_slowness(world: &dyn Inspector, since: Span) -> Option<Span> {
    match &faults_since(world, since)[..] {
        [only @ FiredFault { action: Action::DiskSlow { by }, .. }] => {
            is_steady(world, only, since).then_some(*by)
        }
        _ => None,
    }
}

fn is_steady(world: &dyn Inspector, fired: &FiredFault<'_>, since: Span) -> bool {
    fired.from < since && fired.until > world.now()
}

/// Whether a fault that could delay running nodes has been in force from `since` on.
pub fn is_disturbed(world: &dyn Inspector, since: Span) -> bool {
    world.fired_faults().iter().any(|fired| matters(fired, since) && !kills(fired.action))
}

/// Whether a fault has kept a node from its clients, or may have, at some time from `since` on.
/// Whatever else goes wrong, a gateway still answers, if only by an error.
pub fn may_silence(world: &dyn Inspector, node: NodeId, since: Span) -> bool {
    let silences = |action: &Action| match action {
        Action::Partition { clients, .. } => *clients,
        Action::Pause | Action::Suspend | Action::Freeze | Action::BreakConnections => true,
        Action::Upgrade | Action::Downgrade | Action::Terminate | Action::Spare { .. } => true,
        Action::CpuSlow { .. } | Action::ThrottleClients { .. } | Action::FewDescriptors { .. } => {
            true
        }
        // A process that has found damage waits for the disk before it exits.
        Action::DiskStall
        | Action::DiskSlow { .. }
        | Action::ThrottleDisk { .. }
        | Action::ReadSlow { .. } => true,
        action => kills(action),
    };
    faults_since(world, since).iter().any(|it| it.nodes.contains(&node) && silences(it.action))
}

/// Whether a node's process has been paused, or short of processor time, from `since` on.
pub fn was_held_up(world: &dyn Inspector, node: NodeId, since: Span) -> bool {
    world.fired_faults().iter().any(|fired| {
        matches!(
            fired.action,
            Action::Pause | Action::Suspend | Action::Freeze | Action::CpuSlow { .. }
        ) && fired.nodes.contains(&node)
            && fired.until >= since
    })
}

fn kills(action: &Action) -> bool {
    matches!(
        action,
        Action::Crash
            | Action::PowerLoss
            | Action::Wipe
            | Action::Rollback { .. }
            | Action::LoadDisk(_)
            | Action::Reconfigure(_)
    )
}

/// Whether it holds nothing up.
pub fn is_harmless(action: &Action) -> bool {
    match action {
        Action::ClockOffset { .. } | Action::ClockDrift { .. } | Action::ClockBreak { .. } => true,
        Action::Buggify { site, .. } => HARMLESS_SITES.iter().any(|it| site.starts_with(it)),
        _ => matches!(action, Action::SaveDisk(_)),
    }
}

fn matters(fired: &FiredFault<'_>, since: Span) -> bool {
    let lingers = match fired.action {
        action if is_harmless(action) => return false,
        Action::Buggify { .. } => {
            return fired.last_effect.is_some_and(|at| at + RESIDUAL_DELAY >= since);
        }
        Action::Reorder { by, .. } => *by,
        Action::Duplicate(_) => fired.until.saturating_sub(fired.from),
        _ => Span::ZERO,
    };
    fired.until + lingers + RESIDUAL_DELAY >= since
}
