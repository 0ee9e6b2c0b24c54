//! Passes that keep a fault or setting but make it plainer, milder or narrower.

use super::search::{Luck, Search, round_numbers, round_spans};
use crate::triage::TriageError;
use crate::triage::timeline::TICK;
use crate::triage::vary::is_window;
use reprise_plan::{Action, Chance, CrashPoint, Fault, FaultKind, NodeId, Plan, Span, Target};

/// Returns settings to their defaults, except those that the profile fixes.
pub(super) fn reset_settings(search: &mut Search<'_>) -> Result<(), TriageError> {
    let free = |plan: &Plan| -> Vec<String> {
        plan.settings.keys().filter(|name| !plan.fixed_settings.contains(name)).cloned().collect()
    };
    let reset = |plan: &mut Plan, gone: std::ops::Range<usize>| {
        for name in &free(plan)[gone] {
            plan.settings.remove(name);
        }
    };
    search.reduce(1, |plan| free(plan).len(), reset)
}

/// Gives each fault the plainest action, trigger and target that will do. One bug can be reached
/// by many kinds of fault, and this brings its plans closer together. Says whether it
/// changed any.
pub(super) fn simplify_faults(search: &mut Search<'_>) -> Result<bool, TriageError> {
    let before = search.plan().faults.clone();
    for index in 0..search.plan().faults.len() {
        try_versions(search, index, plainer_actions)?;
        try_versions(search, index, duplicates_for_an_echo)?;
        try_versions(search, index, plainer_triggers)?;
        try_versions(search, index, earlier_calls)?;
        while try_versions(search, index, fewer_targets)? {}
    }
    Ok(search.plan().faults != before)
}

/// Cuts each fault down to the messages, firings, time and strength that are needed.
pub(super) fn narrow_faults(search: &mut Search<'_>) -> Result<(), TriageError> {
    for index in 0..search.plan().faults.len() {
        if is_window(&search.plan().faults[index].action) {
            while try_versions(search, index, narrower_windows)? {}
            try_versions(search, index, single_kinds)?;
            try_versions(search, index, certain)?;
        }
        while try_versions(search, index, fewer_links)? {}
        while try_versions(search, index, looser_limits)? {}
        let lengths = round_spans(Span::millis(1)..search.plan().faults[index].lasts);
        search.lower(&lengths, |plan, lasts| plan.faults[index].lasts = lasts)?;
        let strengths = round_numbers(1_000..strength(&search.plan().faults[index].action));
        search.lower(&strengths, |plan, strength| {
            set_strength(&mut plan.faults[index].action, strength);
        })?;
    }
    Ok(())
}

/// A fault of the best plan, with what is known of its effect.
struct FiredFault<'a> {
    fault: &'a Fault,
    at: Option<Span>,
    nodes: Vec<NodeId>,
    count: u32,
    between: Option<(Span, Span)>,
    search: &'a Search<'a>,
}

impl FiredFault<'_> {
    fn with(&self, edit: impl FnOnce(&mut Fault)) -> Fault {
        let mut fault = self.fault.clone();
        edit(&mut fault);
        fault
    }

    /// The fault at a fixed time, on the nodes that it acted on.
    fn untriggered(&self, at: Span) -> Fault {
        self.with(|fault| {
            (fault.at, fault.on) = (at, None);
            if !matches!(fault.target, Target::All | Target::Role(_)) && !self.nodes.is_empty() {
                fault.target = Target::Nodes(self.nodes.clone());
            }
        })
    }
}

/// Replaces a fault by the first of its `versions` under which the failure survives.
fn try_versions(
    search: &mut Search<'_>,
    index: usize,
    versions: fn(&FiredFault<'_>) -> Vec<Fault>,
) -> Result<bool, TriageError> {
    let (fault, effect) = (&search.plan().faults[index], search.effect(index));
    let named = match &fault.target {
        Target::Nodes(nodes) => nodes.clone(),
        Target::All => (0..search.catalog().nodes).map(NodeId).collect(),
        _ => Vec::new(),
    };
    let struck = FiredFault {
        fault,
        at: effect.and_then(|effect| effect.struck),
        nodes: effect.map_or(named, |effect| effect.nodes.clone()),
        count: effect.map_or(0, |effect| effect.count),
        between: effect.and_then(|effect| effect.between),
        search,
    };
    let replaced = |version| search.edited(|plan| plan.faults[index] = version);
    let candidates = versions(&struck).into_iter().map(replaced).collect();
    Ok(search.try_each(Luck::Same, candidates)?.is_some())
}

/// A kind that is no milder form of the fault itself must be one of `Plan::PLAIN_FAULTS`.
fn plainer_actions(struck: &FiredFault<'_>) -> Vec<Fault> {
    let partition = Action::Partition { from: None, one_way: false, clients: false };
    let actions = match &struck.fault.action {
        Action::Crash | Action::ClockOffset { .. } | Action::ClockDrift { .. } => vec![],
        Action::Buggify { .. } | Action::Duplicate(_) | Action::Preempt { .. } => vec![],
        &Action::ThreadStall { per_million, .. } => vec![Action::Preempt { per_million }],
        Action::Terminate | Action::Operator(_) => vec![Action::Crash],
        Action::PowerLoss | Action::Partition { .. } => vec![Action::Crash],
        Action::SaveDisk(_) | Action::Echo { .. } | Action::Lull { .. } => vec![],
        Action::AccessStall { .. } | Action::SiteStall(_) => vec![],
        Action::Spare { .. } => vec![Action::Crash, Action::Pause, Action::Wipe],
        Action::Upgrade | Action::Downgrade | Action::Reconfigure(_) => vec![Action::Crash],
        Action::Wipe | Action::Rollback { .. } | Action::LoadDisk(_) => {
            vec![Action::Crash, Action::PowerLoss]
        }
        Action::SyncFailure
        | Action::ReadError
        | Action::WriteError
        | Action::DiskFull
        | Action::BitRot
        | Action::MisdirectedWrite => {
            vec![Action::Crash]
        }
        Action::DiskNearlyFull { .. } | Action::FewDescriptors { .. } => vec![Action::Crash],
        Action::Freeze => vec![Action::Crash, partition, Action::Pause, Action::Suspend],
        Action::Suspend | Action::DiskStall | Action::CpuSlow { .. } => {
            vec![Action::Crash, partition, Action::Pause]
        }
        Action::Corrupt(pick) => vec![Action::Crash, partition, Action::Loss(pick.clone())],
        &Action::ClockBreak { micros } => vec![Action::ClockOffset { micros }],
        _ => vec![Action::Crash, partition],
    };
    let forbidden = &struck.search.plan().forbidden_faults;
    let allowed = actions.into_iter().filter(|action| !forbidden.contains(&action.kind()));
    allowed.map(|action| struck.with(|fault| fault.action = action)).collect()
}

/// An echo needs a boot or a change of role to set it off, and so often another fault. Plain duplicates
/// of the same messages need none, but when they arrive is a matter of luck.
fn duplicates_for_an_echo(struck: &FiredFault<'_>) -> Vec<Fault> {
    const SALTS: u32 = 16;
    let is_allowed = !struck.search.plan().forbidden_faults.contains(&FaultKind::Duplicate);
    let (Action::Echo { pick, by }, Some((_, last)), true) =
        (&struck.fault.action, struck.between, is_allowed)
    else {
        return Vec::new();
    };
    let at = last.saturating_sub(*by).max(struck.search.plan().starts_at);
    let duplicate = |salt: u32| Fault {
        action: Action::Duplicate(pick.clone()),
        lasts: last.saturating_sub(at),
        salt,
        ..struck.untriggered(at)
    };
    (1..=SALTS).map(duplicate).collect()
}

/// A trigger that matters explains the fault's timing and outlasts edits, so it goes only if the
/// fault works just as well a little later.
fn plainer_triggers(struck: &FiredFault<'_>) -> Vec<Fault> {
    let Some(trigger) = &struck.fault.on else { return Vec::new() };
    let later = struck.at.map(|at| struck.untriggered(at + Span::millis(50)));
    let bare = reprise_plan::Trigger { after_calls: 0, delay: Span::ZERO, ..trigger.clone() };
    later.into_iter().chain([struck.with(|fault| fault.on = Some(bare))]).collect()
}

/// An I/O error that counts calls from long before is moved to when it took effect, and then counts
/// as few as will do.
fn earlier_calls(struck: &FiredFault<'_>) -> Vec<Fault> {
    let point = struck.fault.crash_point.as_ref();
    let Some(point) = point.filter(|_| struck.fault.action.kind().is_io_error()) else {
        return Vec::new();
    };
    let late = struck.between.map(|(at, _)| at.saturating_sub(TICK).max(struck.fault.at));
    let starts = [Some(struck.fault.clone()), late.map(|at| struck.untriggered(at))];
    let fewer = (0..point.skip.min(4)).map(|skip| Some(CrashPoint { skip, ..point.clone() }));
    let with_point = |point: Option<CrashPoint>| {
        starts.iter().flatten().map(move |it| Fault { crash_point: point.clone(), ..it.clone() })
    };
    [None].into_iter().chain(fewer).flat_map(with_point).collect()
}

fn fewer_targets(struck: &FiredFault<'_>) -> Vec<Fault> {
    let aimed_at = |nodes| struck.with(|fault| fault.target = Target::Nodes(nodes));
    smaller_sets(&struck.nodes).into_iter().map(aimed_at).collect()
}

/// Each node alone, and then all but each.
fn smaller_sets(nodes: &[NodeId]) -> Vec<Vec<NodeId>> {
    let all_but = |gone| nodes.iter().copied().filter(|node| node != gone).collect();
    let alone = nodes.iter().map(|&node| vec![node]);
    alone
        .chain(nodes.iter().map(all_but))
        .filter(|set| (1..nodes.len()).contains(&set.len()))
        .collect()
}

fn fewer_links(struck: &FiredFault<'_>) -> Vec<Fault> {
    let mut versions = Vec::new();
    if let Action::Partition { from, one_way, clients } = struck.fault.action.clone() {
        let weaker = [(one_way, false), (true, clients)];
        versions.extend(weaker.map(|(one_way, clients)| {
            let action = Action::Partition { from: from.clone(), one_way, clients };
            struck.with(|fault| fault.action = action)
        }));
    }
    if let Action::Spare { hangs_for, stale_peers, stale_clients, stale_on_waking } =
        struck.fault.action.clone()
    {
        versions.extend([(None, stale_clients), (stale_peers, false)].map(
            |(stale_peers, stale_clients)| {
                struck.with(|fault| {
                    fault.action =
                        Action::Spare { hangs_for, stale_peers, stale_clients, stale_on_waking }
                })
            },
        ));
    }
    let everyone = (0..struck.search.catalog().nodes).map(NodeId);
    let far_ends = match struck.fault.action.clone().far_side_mut() {
        Some(Some(Target::Nodes(nodes))) => smaller_sets(nodes),
        Some(None) if !matches!(struck.fault.action, Action::Spare { .. }) => {
            everyone.map(|node| vec![node]).collect()
        }
        _ => Vec::new(),
    };
    versions.extend(far_ends.into_iter().map(|nodes| {
        struck.with(|fault| {
            *fault.action.far_side_mut().expect("it has far ends") = Some(Target::Nodes(nodes));
        })
    }));
    versions
}

/// The last message or firing alone, the first alone, and then halves and three quarters.
fn narrower_windows(struck: &FiredFault<'_>) -> Vec<Fault> {
    let start = struck.at.unwrap_or(struck.fault.at);
    let end = start + struck.fault.lasts;
    let (first, last) = struck.between.unwrap_or((start, end.saturating_sub(TICK).max(start)));
    let quarter = (last - first) / 4;
    let mut windows = vec![(last, last), (first, first)];
    if quarter > Span::ZERO && struck.count != 2 {
        windows.extend(
            [2, 1]
                .into_iter()
                .flat_map(|cut| [(first + quarter * cut, last), (first, last - quarter * cut)]),
        );
    }
    windows.push((first, last));
    // These hold messages for as long as they last, so only their starts can move freely.
    let holds = matches!(struck.fault.action, Action::Clog(_) | Action::Duplicate(_));
    let during = |(from, to): (Span, Span)| {
        let until = if holds { end } else { to + TICK };
        let mut fault = struck.untriggered(from);
        fault.lasts = until.saturating_sub(from);
        fault
    };
    windows.into_iter().map(during).filter(|fault| fault.lasts < struck.fault.lasts).collect()
}

fn single_kinds(struck: &FiredFault<'_>) -> Vec<Fault> {
    if struck.fault.action.pick().is_none_or(|pick| pick.kind.is_some()) {
        return Vec::new();
    }
    let only = |kind: &String| {
        struck.with(|fault| fault.action.pick_mut().expect("it picks").kind = Some(kind.clone()))
    };
    struck.search.catalog().message_kinds.iter().map(only).collect()
}

/// A narrow window that always fires is plainer than one that happens to, and survives edits.
fn certain(struck: &FiredFault<'_>) -> Vec<Fault> {
    let version = struck.with(|fault| match &mut fault.action {
        Action::Buggify { per_million, .. } => *per_million = Chance::CERTAIN,
        action => action.pick_mut().into_iter().for_each(|pick| pick.per_million = Chance::CERTAIN),
    });
    if struck.count <= 2 { vec![version] } else { Vec::new() }
}

/// The fault with more bandwidth, room or descriptors, or without a detail that it does not need.
fn looser_limits(struck: &FiredFault<'_>) -> Vec<Fault> {
    const LOOSEST: u64 = 1_000_000_000;
    let loosened = |amount: u64, set: fn(&mut Action, u64)| {
        let amounts = round_numbers(amount + 1..(amount.max(1) * 11).min(LOOSEST));
        amounts.into_iter().rev().map(move |it| struck.with(|fault| set(&mut fault.action, it)))
    };
    let mut versions = Vec::new();
    let mut action = struck.fault.action.clone();
    if let Some(&mut rate) = action.rate_mut() {
        versions.extend(loosened(rate, |action, it| *action.rate_mut().expect("it has one") = it));
    }
    match &mut action {
        Action::FewDescriptors { spare } => {
            versions.extend(loosened((*spare).into(), |action, it| {
                *action = Action::FewDescriptors { spare: it as u32 };
            }))
        }
        Action::DiskNearlyFull { room_percent } => {
            versions.extend(loosened((*room_percent).into(), |action, it| {
                *action = Action::DiskNearlyFull { room_percent: it as u32 };
            }))
        }
        Action::Reconfigure(settings) if settings.len() > 1 => {
            versions.extend(settings.keys().map(|name| {
                let mut fewer = settings.clone();
                fewer.remove(name);
                struck.with(|fault| fault.action = Action::Reconfigure(fewer))
            }));
        }
        Action::Throttle(throttle) => throttle.queue_bytes = None,
        action => action.pick_mut().into_iter().for_each(|pick| pick.longer_than = None),
    }
    if action != struck.fault.action {
        versions.insert(0, struck.with(|fault| fault.action = action));
    }
    versions
}

fn strength(action: &Action) -> u64 {
    match action {
        Action::Reorder { by, .. }
        | Action::Rollback { by }
        | Action::DiskSlow { by }
        | Action::ReadSlow { by }
        | Action::CpuSlow { by }
        | Action::Spare { hangs_for: by, .. }
        | Action::AccessStall { by, .. }
        | Action::ThreadStall { by, .. } => by.as_micros(),
        Action::ClockOffset { micros } | Action::ClockBreak { micros } => micros.unsigned_abs(),
        Action::ClockDrift { per_million } => per_million.unsigned_abs().into(),
        _ => 0,
    }
}

/// `strength` must be less than the action's own.
fn set_strength(action: &mut Action, strength: u64) {
    match action {
        Action::Reorder { by, .. }
        | Action::Rollback { by }
        | Action::DiskSlow { by }
        | Action::ReadSlow { by }
        | Action::CpuSlow { by }
        | Action::Spare { hangs_for: by, .. }
        | Action::AccessStall { by, .. }
        | Action::ThreadStall { by, .. } => *by = Span::micros(strength),
        Action::ClockOffset { micros } | Action::ClockBreak { micros } => {
            *micros = micros.signum() * strength as i64;
        }
        Action::ClockDrift { per_million } => *per_million = per_million.signum() * strength as i32,
        _ => {}
    }
}
