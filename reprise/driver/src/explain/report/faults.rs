//! The plan's faults in plain words, as they really fell.

use crate::explain::Case;
use crate::explain::experiments::Experiments;
use crate::explain::gather::{FaultTrack, Summary};
use crate::explain::words::{self, count, fault_name, join, roughly};
use reprise_plan::{
    Action, Chance, CrashPoint, Fate, Fault, Happening, NodeId, Pick, SiteInfo, Span, Target,
    Throttle,
};
use serde::Serialize;

/// One fault.
#[derive(Serialize)]
pub struct FaultReport {
    pub name: String,
    pub kind: &'static str,
    /// When it fired, and at which event. `None` if it never did.
    pub at: Option<Span>,
    pub event: Option<u64>,
    pub until: Span,
    pub nodes: Vec<NodeId>,
    pub text: String,
    /// What set it off, and what difference it made.
    pub notes: Vec<String>,
    /// For a power loss, the changes that had not been synced.
    pub changes: Vec<ChangeReport>,
}

/// One unsynced change that a power loss met.
#[derive(Serialize)]
pub struct ChangeReport {
    pub node: String,
    pub file: String,
    pub call: String,
    pub fate: Fate,
    /// The event that made it.
    pub event: Option<u64>,
    /// Whether the failure goes away if this change survives. `None` if that was not tried.
    pub needed: Option<bool>,
    /// All of that in one line.
    pub text: String,
}

/// The faults that had fired by the point of failure, in order of time, and then those that never
/// fired.
pub fn faults(case: &Case<'_>, summary: &Summary, experiments: &Experiments) -> Vec<FaultReport> {
    let faults = case.plan.faults.iter().zip(&summary.faults).enumerate();
    let mut told: Vec<FaultReport> = faults
        .filter(|(_, (fault, _))| fault.at <= summary.failure.1)
        .map(|(index, (fault, track))| FaultReport {
            changes: changes(summary, experiments, index),
            ..describe(case, index, fault, track)
        })
        .collect();
    told.sort_by_key(|fault| (fault.at.is_none(), fault.at));
    told
}

fn describe(case: &Case<'_>, index: usize, fault: &Fault, track: &FaultTrack) -> FaultReport {
    let effect = case.outcome.and_then(|outcome| outcome.faults.get(index));
    let at = effect.and_then(|effect| effect.struck).or(track.began.map(|(_, at)| at));
    let nodes = match (effect, &fault.target) {
        (Some(effect), _) => effect.nodes.clone(),
        (None, Target::Nodes(nodes)) => nodes.clone(),
        (None, Target::All) => (0..case.catalog.nodes).map(NodeId).collect(),
        (None, _) => track.nodes.clone(),
    };
    let who = match nodes.len() {
        0 => target(&fault.target),
        all if all > 1 && all == usize::from(case.catalog.nodes) => "every node".into(),
        _ => join(
            nodes.iter().map(|node| with_roles(*node, track)),
            if nodes.len() == 2 { " and " } else { ", " },
        ),
    };
    let who = match &fault.target {
        Target::AnyOf(all) if all.contains(&Target::Replaced) && !nodes.is_empty() => {
            format!("{who} and {}", target(&Target::Replaced))
        }
        _ => who,
    };
    let start = at.unwrap_or(fault.at);
    let until = track.ended.unwrap_or((start + fault.lasts).min(case.plan.calm_at.max(start)));
    let lasts = roughly(until.saturating_sub(start));
    let mut notes = Vec::new();
    if let Some(trigger) = &fault.on {
        let mut note = match (&trigger.role, &trigger.sent, &trigger.incoming) {
            (Some(role), ..) => format!("set off by a node becoming {role}"),
            (_, Some(kind), _) => format!("set off by a node sending {kind}"),
            (.., Some(kind)) => format!("set off by {kind} on its way to a node"),
            _ if trigger.after == Some(Happening::Answer) => {
                "set off by a node answering a client".into()
            }
            _ if trigger.after == Some(Happening::SiteStall) => {
                "set off by a thread's stall".into()
            }
            _ => format!("set off by probe {}", site(&case.catalog.probes, &trigger.probe)),
        };
        if trigger.after_calls > 0 && !trigger.probe.is_empty() {
            note += &format!(", {} later", count(trigger.after_calls as usize, "host call"));
        }
        if trigger.delay > Span::ZERO {
            note += &format!(", after {}", roughly(trigger.delay));
        }
        notes.push(note);
    }
    notes.extend(difference(track));
    let mut text = action(case, fault, &who, lasts);
    // The simulator asks what the system claims to survive only after a fault has fired.
    if at.is_some() && effect.is_some_and(|effect| effect.struck.is_none()) {
        text = format!("withheld, so this did not happen: {text}");
    }
    FaultReport {
        name: fault_name(index),
        kind: fault.action.kind().name(),
        at,
        event: track.began.map(|(event, _)| event),
        until,
        nodes,
        text,
        notes,
        changes: Vec::new(),
    }
}

fn changes(summary: &Summary, experiments: &Experiments, fault: usize) -> Vec<ChangeReport> {
    let met = summary.unsynced.iter().enumerate().filter(|(_, it)| it.change.fault == fault);
    let reports = met.map(|(index, it)| {
        let needed = experiments.needed.get(&index).copied();
        let made = it.made.map(|event| format!(" (#{event})")).unwrap_or_default();
        let verdict = match needed {
            Some(true) => "; the failure needs this",
            Some(false) => "; it fails even if this survives",
            None => "",
        };
        ChangeReport {
            node: it.node.to_string(),
            file: it.change.file.clone(),
            call: it.change.call.clone(),
            fate: it.change.fate,
            event: it.made,
            needed,
            text: format!("{} {}{made}{verdict}", it.node, words::unsynced(&it.change)),
        }
    });
    reports.collect()
}

fn with_roles(node: NodeId, track: &FaultTrack) -> String {
    match track.roles.get(&node).filter(|roles| !roles.is_empty()) {
        Some(roles) => format!("{node} ({roles})"),
        None => node.to_string(),
    }
}

/// What a fault did while it lasted, such as the kinds of message that it lost.
fn difference(track: &FaultTrack) -> Option<String> {
    // One masked line would say less than the report does.
    let worth_counting = |(what, times): &(&String, &usize)| **times > 1 || !what.contains('…');
    let mut effects: Vec<_> = track.effects.iter().filter(worth_counting).collect();
    effects.sort_by_key(|(_, times)| std::cmp::Reverse(**times));
    let listed = effects.iter().take(8).map(|(what, times)| format!("{what} ×{times}"));
    let rest = if effects.len() > 8 { ", …" } else { "" };
    (!effects.is_empty()).then(|| format!("{}{rest}", join(listed, ", ")))
}

fn action(case: &Case<'_>, fault: &Fault, who: &str, lasts: Span) -> String {
    let during = format!("for {lasts}");
    let back = format!("restart after {lasts}");
    let call = |next, any| failed_call(fault, next, any);
    match &fault.action {
        Action::Crash => format!("crash of {who}, unsynced writes kept; {back}"),
        Action::PowerLoss => format!("power cut on {who}, unsynced writes at risk; {back}"),
        Action::Terminate => format!("SIGTERM sent to {who}"),
        Action::Preempt { per_million } => {
            format!("threads of {who} preempted at {} in a million points {during}", per_million.0)
        }
        Action::ThreadStall { per_million, by } => format!(
            "threads of {who} stalled for up to {} at {} in a million points {during}",
            roughly(*by),
            per_million.0
        ),
        Action::AccessStall { by, sites, .. } => {
            let place = match &sites[..] {
                [] => "shared memory".into(),
                [_, _, _, _, ..] => format!("{} accesses to memory", sites.len()),
                few => few.join(" and "),
            };
            format!("threads of {who} stalled for up to {} at {place} {during}", roughly(*by))
        }
        Action::SiteStall(site) => {
            let place = if site == "*" { "an I/O call" } else { site };
            format!(
                "the next thread of {who} to reach {place} stalled for {}",
                roughly(fault.lasts)
            )
        }
        Action::Upgrade => format!("upgrade of {who}; {back} on the next version"),
        Action::Downgrade => format!("downgrade of {who}; {back} on the version before"),
        Action::Reconfigure(settings) => {
            let settings = settings.iter().map(|(name, value)| format!("{name} = {value}"));
            format!("crash of {who}; {back} with {}", join(settings, ", "))
        }
        Action::Spare { hangs_for, stale_peers, stale_clients, stale_on_waking } => {
            let stale =
                stale_peers.iter().map(target).chain(stale_clients.then(|| "some clients".into()));
            let stale = Some(join(stale, " and ")).filter(|it| !it.is_empty());
            let when = if *stale_on_waking { "then again" } else { "still" };
            let stale = stale.map_or(String::new(), |it| format!(", and is {when} used by {it}"));
            let hangs_for = roughly(*hangs_for).min(lasts);
            format!(
                "a spare replaces {who}; the old machine hangs for {hangs_for}, stays on {during}{stale}"
            )
        }
        Action::SaveDisk(image) => format!("disk of {who} saved as `{image}`"),
        Action::LoadDisk(image) => {
            format!("power cut on {who}; {back} with its disk as saved in `{image}`")
        }
        Action::Operator(step) => format!("an operator does `{step}` for {who}, over {lasts}"),
        Action::Pause => format!("pause of {who} {during}, clocks running on"),
        Action::Suspend => format!("suspension of {who} {during}, monotonic clock stopped"),
        Action::Freeze => format!("freeze of {who} {during}, both clocks stopped"),
        Action::Partition { from, one_way, clients } => {
            let others = from.as_ref().map_or("the other nodes".into(), target);
            let clients = if *clients { "clients cut off too" } else { "clients still served" };
            match one_way {
                true => format!("nothing from {who} reaches {others} {during}; {clients}"),
                false => format!("{who} cut off from {others} {during}; {clients}"),
            }
        }
        Action::Loss(pick) => format!("{} lost {during}", messages(pick, who)),
        Action::Duplicate(pick) => format!("{} delivered twice {during}", messages(pick, who)),
        Action::Reorder { pick, by, at_least } => {
            let least = match *at_least {
                Span::ZERO => "up to ".into(),
                least if least < *by => format!("{} to ", roughly(least)),
                _ => String::new(),
            };
            format!("{} delayed by {least}{} {during}", messages(pick, who), roughly(*by))
        }
        Action::Echo { pick, by } => {
            let (messages, by) = (messages(pick, who), roughly(*by));
            format!(
                "old copies of {messages}, up to {by} old, arrive after each boot or change of role {during}"
            )
        }
        Action::Lull { per_million, except } => {
            let other = except.as_ref().map_or(String::new(), |kind| format!(" other than {kind}"));
            format!(
                "clients leave out {}% of their operations{other} {during}",
                per_million.0 / 10_000
            )
        }
        Action::Corrupt(pick) => format!("{} corrupted {during}", messages(pick, who)),
        Action::Clog(pick) => format!("{} held {during}, then delivered", messages(pick, who)),
        Action::Swizzle => format!("links of {who} clogged and freed in turn over {lasts}"),
        Action::BreakConnections => format!("connections of {who} broken"),
        Action::DiskStall => format!("disk of {who} stalled {during}"),
        Action::DiskSlow { by } => {
            format!("each sync of {who} takes {} longer {during}", roughly(*by))
        }
        Action::Throttle(Throttle { bytes_per_second, to, whole_machine, queue_bytes }) => {
            let (rate, others) =
                (rate(*bytes_per_second), to.as_ref().map_or("the other nodes".into(), target));
            let queue =
                queue_bytes.map_or(String::new(), |it| format!(", and queues {it} bytes at most"));
            match whole_machine {
                true => format!(
                    "all traffic between {who} and {others} shares {rate} each way {during}{queue}"
                ),
                false => format!("each link from {who} to {others} carries {rate} {during}{queue}"),
            }
        }
        Action::ThrottleClients { bytes_per_second, per_million } => {
            let (share, rate) = (share(*per_million), rate(*bytes_per_second));
            format!("{share} clients of {who} read only {rate} {during}")
        }
        Action::ThrottleDisk { bytes_per_second } => {
            format!("disk of {who} moves only {} {during}", rate(*bytes_per_second))
        }
        Action::ReadSlow { by } => {
            format!("each read of {who} takes {} longer {during}", roughly(*by))
        }
        Action::CpuSlow { by } => {
            format!("processor of {who} takes {} for each event {during}", roughly(*by))
        }
        Action::FewDescriptors { spare } => {
            format!("{who} left with {} {during}", count(*spare as usize, "spare descriptor"))
        }
        Action::DiskNearlyFull { room_percent } => {
            format!("disk of {who} has room for only {room_percent}% more {during}")
        }
        Action::JobStall => format!("jobs of {who} stalled {during}"),
        Action::SyncFailure => {
            format!("{} of {who} fails and drops its dirty pages", call("sync", "sync"))
        }
        Action::ReadError => format!("{} of {who} fails", call("read", "reading call")),
        Action::WriteError => format!("{} of {who} fails", call("write", "change to the disk")),
        Action::DiskFull => format!("disk of {who} full {during}"),
        Action::BitRot => format!("a bit flips in the synced data of {who}"),
        Action::MisdirectedWrite => format!("next write of {who} lands in the wrong place"),
        Action::Wipe => format!("power cut on {who}; {back} with an empty disk"),
        Action::Rollback { by } => {
            format!("power cut on {who}; {back} with its disk as of {} earlier", roughly(*by))
        }
        Action::ClockOffset { micros } => {
            format!("wall clock of {who} {} {during}, within the skew bound", offset(*micros))
        }
        Action::ClockDrift { per_million } => {
            let pace = if *per_million < 0 { "slow" } else { "fast" };
            let rate = percent(per_million.unsigned_abs());
            format!("clocks of {who} run {rate} {pace} {during}")
        }
        Action::ClockBreak { micros } => {
            format!("wall clock of {who} steps {} {during}, bound or no bound", offset(*micros))
        }
        Action::Buggify { site: name, per_million } => {
            let site = site(&case.catalog.buggify_sites, name);
            let often = match *per_million {
                Chance::CERTAIN => "every time".into(),
                Chance(chance) => format!("{} of the time", percent(chance)),
            };
            format!("buggify {site} fires on {who} {often} {during}")
        }
    }
}

/// The call that an I/O error fails. `next` is its name without a crash point, and `any` with one
/// that only counts calls.
fn failed_call(fault: &Fault, next: &str, any: &str) -> String {
    let Some(CrashPoint { before: Some(call), skip, .. }) = &fault.crash_point else {
        return format!("next {next}");
    };
    let call = if call == CrashPoint::ANY_CALL { any.into() } else { format!("`{call}`") };
    match skip {
        0 => format!("next {call}"),
        _ => format!("next {call} but {skip}"),
    }
}

fn rate(bytes_per_second: u64) -> String {
    match bytes_per_second {
        ..10_000 => format!("{bytes_per_second} B/s"),
        10_000..10_000_000 => format!("{} kB/s", bytes_per_second / 1_000),
        _ => format!("{} MB/s", bytes_per_second / 1_000_000),
    }
}

fn share(chance: Chance) -> String {
    match chance {
        Chance::CERTAIN => "all".into(),
        Chance(chance) => format!("{} of", percent(chance)),
    }
}

fn messages(pick: &Pick, who: &str) -> String {
    let share = share(pick.per_million);
    let length = pick.longer_than.map_or(String::new(), |bytes| format!(" of over {bytes} bytes"));
    let kind = pick.kind.as_ref().map_or(String::new(), |kind| format!("{kind} "));
    let to = pick.to.as_ref().map_or(String::new(), |to| format!(" to {}", target(to)));
    format!("{share} {kind}messages{length} from {who}{to}")
}

fn target(whom: &Target) -> String {
    match whom {
        Target::All => "every node".into(),
        Target::Nodes(nodes) => join(nodes, ", "),
        Target::Role(role) => format!("the {role}"),
        Target::Prober => "the node that hit the probe".into(),
        Target::OldMachine(number) => format!("replaced machine {number}"),
        Target::Replaced => "each replaced machine".into(),
        Target::AnyOf(targets) => join(targets.iter().map(target), " and "),
        Target::AllBut(spared) => format!("all but {}", target(spared)),
    }
}

fn site(sites: &[SiteInfo], name: &str) -> String {
    match sites.iter().find(|site| site.name == name) {
        Some(site) => format!("{name} ({})", site.location),
        None => name.into(),
    }
}

fn offset(micros: i64) -> String {
    let side = if micros < 0 { "behind" } else { "ahead" };
    format!("{} {side}", roughly(Span::micros(micros.unsigned_abs())))
}

fn percent(per_million: u32) -> String {
    let rounded = roughly(Span::micros(per_million.into())).as_micros();
    format!("{}%", rounded as f64 / 10_000.0)
}
