//! Checks that a plan makes sense for a build, so that a run never has to.

use reprise_plan::script::Script;
use reprise_plan::{
    Action, Catalog, Chance, Fault, Pick, Plan, PlanError, Reporting, Setting, Shape, SiteInfo,
    Span, Target, Trigger, Workload,
};
use std::collections::BTreeMap;
use std::fmt::Display;

/// The longest time that a plan may mention. Sums of a few such times still fit the event queue.
pub(crate) const MAX_SPAN: Span = Span::secs(10 * 24 * 3600);
pub(crate) const MAX_CLIENTS: u32 = 10_000;
pub(crate) const MAX_KEYS: u32 = 100_000_000;
pub(crate) const MAX_KEY_SKEW: u32 = 16;
pub(crate) const MAX_VALUE_BYTES: u32 = 16 << 20;
pub(crate) const MAX_RATE: u32 = 1_000_000;
pub(crate) const MAX_BANDWIDTH: u64 = 1 << 40;
pub(crate) const MAX_DRIFT: i32 = 10_000;
pub(crate) const MAX_ARRIVALS: u64 = 1_000_000_000;
pub(crate) const MAX_DEPTH: u32 = 100_000;
const MAX_SHAPES: usize = 64;
const MAX_DIRECTED_KEYS: u32 = 10_000;
pub(crate) const MIN_DIRECTED_INTERVAL: Span = Span::micros(100);

type Checked = Result<(), PlanError>;

/// Checks everything, and returns every setting's value.
pub(crate) fn validate(plan: &Plan, catalog: &Catalog) -> Result<BTreeMap<String, u64>, PlanError> {
    span("calm_at", plan.calm_at)?;
    span("calm_for", plan.calm_for)?;
    within("starts_at", plan.starts_at, Span::ZERO, plan.calm_at)?;
    let mut earliest = plan.starts_at;
    for (index, change) in plan.luck_changes.iter().enumerate() {
        within(format_args!("luck_changes[{index}].at"), change.at, earliest, MAX_SPAN * 2)?;
        earliest = change.at;
    }
    reporting(&plan.report, catalog)?;
    workload(&plan.workload, plan.calm_at + plan.calm_for, catalog)?;
    for (index, fault) in plan.faults.iter().enumerate() {
        within(format_args!("faults[{index}].at"), fault.at, plan.starts_at, MAX_SPAN)?;
        FaultCheck { fault, catalog, is_alone: plan.is_story_alone() }.all().map_err(|error| {
            PlanError::new(format_args!("faults[{index}].{}", error.field), error.problem)
        })?;
    }
    plan.script.iter().try_for_each(|it| script(it, catalog))?;

    let mut values: BTreeMap<_, _> =
        catalog.settings.iter().map(|setting| (setting.name.clone(), setting.default)).collect();
    for (name, &value) in &plan.settings {
        let limits = setting(name, catalog)?;
        within(format_args!("settings.{name}"), value, limits.min, limits.max)?;
        values.insert(name.clone(), value);
    }
    Ok(values)
}

fn script(script: &Script, catalog: &Catalog) -> Checked {
    for (index, request) in script.requests.iter().enumerate() {
        let field = format!("script.requests[{index}].when");
        for (at, to) in &request.when {
            let fault = &Fault::timed(*at, Span::ZERO, to.clone(), Action::Pause);
            span(&field, *at)
                .and(FaultCheck { fault, catalog, is_alone: false }.target(&field, to))?;
        }
    }
    let mut names = script.images.values().flat_map(|files| files.keys());
    match names.find(|name| name.contains('/') || ["", ".", ".."].contains(&name.as_str())) {
        Some(name) => {
            Err(PlanError::new("script.images", format_args!("`{name}` is not a file's name")))
        }
        None => Ok(()),
    }
}

/// An ignored symptom is not checked: one that this build cannot show does no harm.
pub(crate) fn reporting(report: &Reporting, catalog: &Catalog) -> Checked {
    let known = catalog.properties.iter().map(|(name, _)| name.as_str());
    (report.properties.iter())
        .try_for_each(|name| one_of("report.properties", name, known.clone()).map(drop))
}

pub(crate) fn within<T: PartialOrd + Display>(
    field: impl Display,
    value: T,
    min: T,
    max: T,
) -> Checked {
    if min <= value && value <= max {
        return Ok(());
    }
    Err(PlanError::new(field, format_args!("{value} is out of range; use {min} to {max}")))
}

/// Finds `name` among `choices`, or lists them.
pub(crate) fn one_of<'a>(
    field: impl Display,
    name: &str,
    choices: impl Iterator<Item = &'a str> + Clone,
) -> Result<usize, PlanError> {
    choices.clone().position(|choice| choice == name).ok_or_else(|| {
        let advice = match choices.collect::<Vec<_>>().join(", ") {
            list if list.is_empty() => "this system has none".into(),
            list => format!("use one of: {list}"),
        };
        PlanError::new(field, format_args!("`{name}` is unknown; {advice}"))
    })
}

pub(crate) fn named(field: impl Display, name: &str, choices: &[String]) -> Checked {
    one_of(field, name, choices.iter().map(String::as_str)).map(drop)
}

pub(crate) fn site(field: impl Display, name: &str, sites: &[SiteInfo]) -> Checked {
    one_of(field, name, sites.iter().map(|site| site.name.as_str())).map(drop)
}

pub(crate) fn setting<'a>(name: &str, catalog: &'a Catalog) -> Result<&'a Setting, PlanError> {
    let names = catalog.settings.iter().map(|setting| setting.name.as_str());
    Ok(&catalog.settings[one_of(format_args!("settings.{name}"), name, names)?])
}

fn span(field: impl Display, value: Span) -> Checked {
    within(field, value, Span::ZERO, MAX_SPAN)
}

fn bandwidth(bytes_per_second: u64) -> Checked {
    within("bytes_per_second", bytes_per_second, 1, MAX_BANDWIDTH)
}

fn chance(field: impl Display, value: Chance) -> Checked {
    within(field, value.0, 0, Chance::CERTAIN.0)
}

fn workload(load: &Workload, duration: Span, catalog: &Catalog) -> Checked {
    within("workload.clients", load.clients, 1, MAX_CLIENTS)?;
    within("workload.keys", load.keys, 1, MAX_KEYS)?;
    within("workload.key_skew", load.key_skew, 1, MAX_KEY_SKEW)?;
    within("workload.value_bytes_max", load.value_bytes_max, 0, MAX_VALUE_BYTES)?;
    within("workload.value_bytes_min", load.value_bytes_min, 0, load.value_bytes_max)?;
    for name in load.mix.keys() {
        named(format_args!("workload.mix.{name}"), name, &catalog.operations)?;
    }
    for (index, name) in load.skip_operations.iter().enumerate() {
        named(format_args!("workload.skip_operations[{index}]"), name, &catalog.operations)?;
    }
    for (index, window) in load.only_during.iter().flatten().enumerate() {
        let field = format_args!("workload.only_during[{index}].from");
        within(field, window.from, Span::ZERO, window.until)?;
    }
    if let Some(visit) = &load.visit {
        within("workload.visit.node", visit.node.0, 0, catalog.nodes - 1)?;
        if visit.command.is_empty() {
            return Err(PlanError::new("workload.visit.command", "it is empty; name a program"));
        }
    }
    for (index, bias) in load.choices.biases.iter().enumerate() {
        let field = |name| format!("workload.choices.biases[{index}].{name}");
        within(field("favourites"), bias.favourites, 1, u32::MAX)?;
        within(field("percent"), bias.percent, 0, 100)?;
    }
    for (index, turn) in load.choices.only.iter().flatten().enumerate() {
        span(format_args!("workload.choices.only[{index}].at"), turn.at)?;
        let field = format_args!("workload.choices.only[{index}].machine");
        within(field, turn.machine.0, catalog.nodes, reprise_host::MACHINES_MAX - 1)?;
    }

    if let Some(load) = &load.read_after_write {
        let field = |name| format!("workload.read_after_write.{name}");
        within(field("keys"), load.keys, 1, MAX_DIRECTED_KEYS)?;
        span(field("writes_for"), load.writes_for)?;
        for (name, every) in [("write_every", load.write_every), ("poll_every", load.poll_every)] {
            if every != Span::ZERO {
                within(field(name), every, MIN_DIRECTED_INTERVAL, MAX_SPAN)?;
            }
        }
    }

    let mut arrivals = 0;
    let mut offer = |field: &dyn Display, rate: u32, lasts: Span| {
        within(field, rate, 0, MAX_RATE)?;
        arrivals += lasts.min(duration).as_micros() * u64::from(rate) / 1_000_000;
        if arrivals > MAX_ARRIVALS {
            let problem = format!("this makes over {MAX_ARRIVALS} operations in one run; lower it");
            return Err(PlanError::new(field, problem));
        }
        Ok(())
    };
    offer(&"workload.rate", load.rate, duration)?;
    for (index, burst) in load.bursts.iter().enumerate() {
        span(format_args!("workload.bursts[{index}].at"), burst.at)?;
        span(format_args!("workload.bursts[{index}].lasts"), burst.lasts)?;
        let field = format!("workload.bursts[{index}]");
        burst.shape.iter().try_for_each(|it| shape(&field, it, catalog))?;
        let rate = burst.rate.saturating_mul(burst.shape.map_or(1, |it| it.depth.max(1)));
        offer(&format_args!("{field}.rate"), rate, burst.lasts)?;
    }
    if load.bursts.iter().filter(|burst| burst.shape.is_some()).count() > MAX_SHAPES {
        let problem = format!("at most {MAX_SHAPES} may have a shape");
        return Err(PlanError::new("workload.bursts", problem));
    }
    Ok(())
}

fn shape(burst: &str, shape: &Shape, catalog: &Catalog) -> Checked {
    let node = shape.node.map_or(0, |node| node.0.into());
    [
        ("clients", shape.clients, 1, MAX_CLIENTS),
        ("depth", shape.depth, 0, MAX_DEPTH),
        ("keys", shape.keys, 1, MAX_DEPTH),
        ("value_bytes", shape.value_bytes, 0, MAX_VALUE_BYTES),
        ("writes_percent", shape.writes_percent, 0, 100),
        ("others_percent", shape.others_percent, 0, 100),
        ("node", node, 0, u32::from(catalog.nodes) - 1),
    ]
    .into_iter()
    .try_for_each(|(name, it, min, max)| {
        within(format_args!("{burst}.shape.{name}"), it, min, max)
    })?;
    span(format_args!("{burst}.shape.sends_for"), shape.sends_for)?;
    span(format_args!("{burst}.shape.reads_after"), shape.reads_after.unwrap_or_default())
}

/// Names fields relative to the fault.
struct FaultCheck<'a> {
    fault: &'a Fault,
    catalog: &'a Catalog,
    is_alone: bool,
}

impl FaultCheck<'_> {
    fn all(&self) -> Checked {
        span("lasts", self.fault.lasts)?;
        if let Some(trigger) = &self.fault.on {
            let Trigger { probe, role, sent, incoming, after, .. } = trigger;
            match (&**probe, role, sent, incoming, after) {
                (probe, None, None, None, None) => site("on.probe", probe, &self.catalog.probes)?,
                ("", Some(role), None, None, None) => named("on.role", role, &self.catalog.roles)?,
                ("", None, Some(kind), None, None) => self.message_kind("on.sent", kind)?,
                ("", None, None, Some(kind), None) => self.message_kind("on.incoming", kind)?,
                ("", None, None, None, Some(_)) => {}
                _ => {
                    let problem =
                        "give only one of `probe`, `role`, `sent`, `incoming` and `after`";
                    return Err(PlanError::new("on", problem));
                }
            }
            span("on.delay", trigger.delay)?;
        }
        self.target("target", &self.fault.target)?;
        self.action().map_err(|error| {
            let kind = self.fault.action.kind();
            PlanError::new(format_args!("do.{kind}.{}", error.field), error.problem)
        })
    }

    fn action(&self) -> Checked {
        match &self.fault.action {
            Action::Partition { from: Some(from), .. } => self.target("from", from),
            Action::Loss(pick)
            | Action::Duplicate(pick)
            | Action::Corrupt(pick)
            | Action::Clog(pick) => self.pick("", pick),
            Action::Lull { per_million, except } => {
                within("per_million", per_million.0, 0, Chance::CERTAIN.0)?;
                except.iter().try_for_each(|it| named("except", it, &self.catalog.operations))
            }
            Action::Reorder { pick, by, .. } | Action::Echo { pick, by } => {
                self.pick("pick.", pick).and(span("by", *by))
            }
            Action::Rollback { by }
            | Action::DiskSlow { by }
            | Action::ReadSlow { by }
            | Action::CpuSlow { by } => span("by", *by),
            Action::Spare { hangs_for, stale_peers, .. } => {
                span("hangs_for", *hangs_for)?;
                stale_peers.iter().try_for_each(|peers| self.target("stale_peers", peers))
            }
            Action::Reconfigure(settings) => settings.iter().try_for_each(|(name, &value)| {
                if !self.is_alone {
                    named(name, name, &self.catalog.node_settings)?;
                }
                let limits = setting(name, self.catalog)?;
                within(name, value, limits.min, limits.max)
            }),
            Action::Operator(words) => {
                let steps = self.catalog.runbook.iter().map(|(name, _)| name.as_str());
                one_of("step", words.split(' ').next().unwrap_or_default(), steps).map(drop)
            }
            Action::Throttle(throttle) => {
                bandwidth(throttle.bytes_per_second)?;
                throttle.to.iter().try_for_each(|to| self.target("to", to))
            }
            Action::ThrottleClients { bytes_per_second, per_million } => {
                bandwidth(*bytes_per_second).and(chance("per_million", *per_million))
            }
            Action::ThrottleDisk { bytes_per_second } => bandwidth(*bytes_per_second),
            Action::ClockOffset { micros } | Action::ClockBreak { micros } => {
                let limit = MAX_SPAN.as_micros() as i64;
                within("micros", *micros, -limit, limit)
            }
            Action::ClockDrift { per_million } => {
                within("per_million", *per_million, -MAX_DRIFT, MAX_DRIFT)
            }
            Action::Preempt { per_million } => chance("per_million", *per_million),
            Action::AccessStall { per_second, by, sites } => {
                if let Some(bad) = sites.iter().find(|it| reprise_host::split_site(it).is_none()) {
                    return Err(PlanError::new(
                        "sites",
                        format!("`{bad}` is not like `main+0x1c`"),
                    ));
                }
                within("per_second", *per_second, 0, 1_000_000).and(span("by", *by))
            }
            Action::SiteStall(site) => {
                reprise_host::StallSite::parse(site).map(drop).ok_or_else(|| {
                    PlanError::new(
                        "site",
                        format!("`{site}` is not like `main+0x1c`, `fsync` or `*`"),
                    )
                })
            }
            Action::ThreadStall { per_million, by } => {
                chance("per_million", *per_million).and(span("by", *by))
            }
            Action::Buggify { site: name, per_million } => {
                site("site", name, &self.catalog.buggify_sites)?;
                chance("per_million", *per_million)
            }
            Action::Partition { from: None, .. }
            | Action::Crash
            | Action::PowerLoss
            | Action::Pause
            | Action::Suspend
            | Action::Freeze
            | Action::Upgrade
            | Action::Downgrade
            | Action::Terminate
            | Action::Swizzle
            | Action::BreakConnections
            | Action::DiskStall
            | Action::JobStall
            | Action::SyncFailure
            | Action::ReadError
            | Action::WriteError
            | Action::DiskFull
            | Action::DiskNearlyFull { .. }
            | Action::FewDescriptors { .. }
            | Action::BitRot
            | Action::SaveDisk(_)
            | Action::LoadDisk(_)
            | Action::MisdirectedWrite
            | Action::Wipe => Ok(()),
        }
    }

    fn message_kind(&self, field: &str, kind: &str) -> Checked {
        match reprise_plan::is_stream_kind(kind) {
            true => Ok(()),
            false => named(field, kind, &self.catalog.message_kinds),
        }
    }

    fn pick(&self, prefix: &str, pick: &Pick) -> Checked {
        chance(format_args!("{prefix}per_million"), pick.per_million)?;
        if let Some(kind) = &pick.kind {
            self.message_kind(&format!("{prefix}kind"), kind)?;
        }
        pick.to.iter().try_for_each(|to| self.target(&format!("{prefix}to"), to))
    }

    fn target(&self, field: &str, target: &Target) -> Checked {
        match target {
            Target::Prober if self.fault.on.is_none() => {
                Err(PlanError::new(field, "`prober` needs a trigger; add `on`, or name a node"))
            }
            Target::All | Target::Prober | Target::Replaced | Target::OldMachine(_) => Ok(()),
            Target::Nodes(nodes) => {
                nodes.iter().try_for_each(|node| within(field, node.0, 0, self.catalog.nodes - 1))
            }
            Target::Role(role) => named(field, role, &self.catalog.roles),
            Target::AnyOf(targets) => targets.iter().try_for_each(|one| self.target(field, one)),
            Target::AllBut(target) => self.target(field, target),
        }
    }
}
