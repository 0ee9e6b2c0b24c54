//! Profiles: what a seed may expand into. `defaults.toml` explains every field.

mod check;
mod layers;
mod range;

pub(crate) use range::Range;

use crate::renamed::Renamed;
use crate::{System, catalog};
use layers::Layer;
use reprise_plan::{Action, Burst, FaultChoice, FaultKind, Plan, PlanError, Reporting, Span};
use serde::Deserialize;
use std::collections::BTreeMap;
use toml::Table;

/// The ranges and rates from which [`expand`](crate::expand) draws a plan.
#[derive(Clone, Debug)]
pub struct Profile(pub(crate) Rules);

impl Profile {
    /// The system's own profile.
    ///
    /// # Panics
    ///
    /// If that is malformed. `Profile::parse("")` returns the same as a `Result`.
    pub fn reference<S: System>() -> Profile {
        Profile::parse::<S>("").unwrap_or_else(|error| panic!("{error}"))
    }

    /// Reads a profile, which need only say how it differs from the system's reference profile.
    pub fn parse<S: System>(toml: &str) -> Result<Profile, PlanError> {
        let catalog = catalog::<S>();
        let read = |layers: &[&Table], reference: Option<&Rules>| {
            let (mut rules, renamed) = (layers::read(layers)?, Renamed(S::RENAMED));
            rules.aim.roles.iter_mut().for_each(|role| renamed.update(role));
            renamed.update_keys(&mut rules.settings);
            renamed.update_keys(&mut rules.buggify.sites);
            if catalog.runbook.is_empty() {
                rules.faults.entry(FaultKind::Operator).and_modify(|rule| rule.percent = 0);
            }
            check::check(&rules, &catalog)?;
            check::calm(&rules, reference, &catalog).map(|()| rules)
        };
        let in_reference = |error: PlanError| {
            PlanError::new(error.field, format!("in the reference profile: {}", error.problem))
        };
        let reference =
            Layer::parse(S::spec().reference_profile, S::VARIANTS).map_err(in_reference)?;
        let own = read(&[&reference.fields], None).map_err(in_reference)?;
        let user = Layer::parse(toml, &[])?;
        let mut rules = read(&[&reference.fields, &user.fields], Some(&own))?;

        // The system's variants could bring back what the user's profile rules out.
        let shipped = reference.variants.iter().filter(|_| !user.changes_runs());
        let mut variants: BTreeMap<_, _> =
            shipped.map(|(name, it)| (name, vec![&reference.fields, it, &user.fields])).collect();
        for (name, variant) in &user.variants {
            variants.entry(name).or_insert(vec![&reference.fields, &user.fields]).push(variant);
        }
        for (name, layers) in variants {
            let variant = read(&layers, Some(&own)).map_err(layers::in_variant(name))?;
            rules.variants.push(Rules { variant: name.clone(), ..variant });
        }
        Ok(Profile(rules))
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Rules {
    /// It changes no run. Each profile has its own corpus, so a new name starts an empty one.
    #[serde(default, rename = "name")]
    _name: String,
    /// Its name, if it is a variant of a profile.
    #[serde(skip)]
    pub variant: String,
    /// Its variants, if it is not one.
    #[serde(skip)]
    pub variants: Vec<Rules>,
    /// A variant's share of the search, where the profile's own is 100.
    pub share: u32,
    pub duration: Span,
    pub calm: Span,
    pub only_faults: Option<Vec<FaultKind>>,
    /// The kinds whose `percent` holds despite `only_faults`, since a later layer gave it.
    #[serde(skip)]
    pub exceptions: Vec<FaultKind>,
    #[serde(default)]
    pub report: Reporting,
    pub workload: WorkloadRules,
    pub bursts: BurstRules,
    pub load_windows: LoadWindowRules,
    pub shapes: ShapeRules,
    pub aim: AimRules,
    pub long_fault: LongFaultRules,
    pub guided: GuidedRules,
    pub settings: BTreeMap<String, SettingRule>,
    pub buggify: BuggifyRules,
    pub faults: BTreeMap<FaultKind, FaultRule>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct WorkloadRules {
    pub clients: Range<u32>,
    pub keys: Range<u32>,
    pub key_skew: Range<u32>,
    pub zipf_percent: u32,
    pub steered_percent: u32,
    pub hot_keys_move_every: Range<Span>,
    pub value_bytes_min: Range<u32>,
    pub value_bytes_max: Range<u32>,
    pub rate: Range<u32>,
    pub mix: BTreeMap<String, u32>,
    pub omit_percent: u32,
    pub essential: Vec<String>,
    pub mix_spread: u32,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct BurstRules {
    pub count: Range<u32>,
    pub lasts: Range<Span>,
    pub rate: Range<u32>,
    pub aimed_percent: u32,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct LoadWindowRules {
    pub percent: u32,
    pub lasts: Range<Span>,
    pub rate: Range<u32>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ShapeRules {
    pub operations: Range<u32>,
    pub bytes: Range<u32>,
    pub flood_bytes: u32,
    pub clients: Range<u32>,
    pub idle_clients: Range<u32>,
    pub depth: Range<u32>,
    pub keys: Range<u32>,
    pub value_bytes: Range<u32>,
    pub reads_after: Range<Span>,
}

impl ShapeRules {
    /// The most that one burst sends or asks for.
    pub fn bytes_max(&self) -> u32 {
        self.bytes.high.max(self.flood_bytes)
    }

    /// Whether a burst has a shape, and asks for no more than these rules allow.
    pub fn allow(&self, burst: &Burst) -> bool {
        burst.shape.is_some_and(|shape| match shape.depth {
            0 => burst.operations() <= self.idle_clients.high.into(),
            _ => {
                shape.clients <= self.clients.high
                    && shape.depth <= self.depth.high
                    && shape.keys <= self.keys.high
                    && shape.value_bytes <= self.value_bytes.high
                    && shape.reads_after <= Some(self.reads_after.high)
                    && burst.operations() <= self.operations.high.into()
                    && burst.operations() * u128::from(shape.value_bytes) <= self.bytes_max().into()
            }
        })
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct AimRules {
    pub role_percent: u32,
    pub roles: Vec<String>,
    pub steps: BTreeMap<String, u32>,
    pub probe_percent: u32,
    pub episode_percent: u32,
    pub episode_gap: Range<Span>,
    pub patterns: Range<u32>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct LongFaultRules {
    pub percent: u32,
    pub lasts: Range<Span>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct GuidedRules {
    /// Old profiles give the length of a search here. A search now lasts as long as its hunt.
    #[serde(default, rename = "events")]
    _events: serde::de::IgnoredAny,
    pub read_after_write_percent: u32,
    pub signals: Vec<Signal>,
    /// After so many runs of a hunt, half of all turns still go to extra random plans.
    pub runs_at_half_random: u32,
    /// Once a hunt has had a failure so often, most short runs go past it. Zero means never.
    pub goes_past_after: u32,
    /// Replaces the usual share of each specialist that it names.
    pub shares: BTreeMap<String, u32>,
    /// An older name for `shares.random`.
    pub fresh_percent: Option<u32>,
    /// Old profiles give the share of a style of mutation that is gone.
    #[serde(default, rename = "pointed_percent")]
    _pointed_percent: serde::de::IgnoredAny,
}

/// A kind of feature: one way in which a moment of a run can be new.
///
/// Several are made of *markers*. A marker is a probe, the shape of a log line, a kind of message,
/// a role that was gained or a boot, when it comes on a node that has not had it lately.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Signal {
    /// A node had a marker for the first or second time, or got a stale message of some kind.
    Probes,
    /// On one node, one marker or fault came straight after another.
    Sequences,
    /// Old profiles may name these, which found no bugs sooner and are gone. A signal's place in this
    /// list is part of its features' IDs.
    #[serde(rename = "states", alias = "ignorance", alias = "echoes")]
    #[serde(alias = "counter_order", alias = "standings")]
    Removed,
    /// A node with some roles handled a kind of message from a node with some roles.
    Messages,
    /// A node reached some disk call with certain changes unsynced.
    #[serde(alias = "disks")]
    CrashPoints,
    /// A write was acknowledged soon after a marker, combined with how many nodes had synced since
    /// the write was sent.
    Acknowledgements,
    /// A run came within some distance of breaking a rule.
    Margins,
    /// An executable synced, renamed, connected or the like from some stack. That is a marker.
    CallSites,
    /// Some step of the runbook brought a marker that its run had not shown outside a step.
    Steps,
}

impl Rules {
    fn with_exceptions(mut self, exceptions: Vec<FaultKind>) -> Rules {
        if let Some(only) = &mut self.only_faults {
            let percent =
                |kind| self.faults.get(kind).map_or(self.buggify.percent, |it| it.percent);
            only.retain(|kind| !exceptions.contains(kind));
            only.extend(exceptions.iter().filter(|&kind| percent(kind) > 0));
        }
        Rules { exceptions, ..self }
    }

    /// The variant that a plan was drawn from, or these rules if they have no such variant.
    pub fn of(&self, plan: &Plan) -> &Rules {
        self.variants.iter().find(|it| it.variant == plan.variant).unwrap_or(self)
    }

    /// The settings that every seed takes from the profile. Their defaults may be outside it.
    pub fn fixed_settings(&self) -> Vec<String> {
        let fixed = self
            .settings
            .iter()
            .filter(|(_, rule)| rule.percent.unwrap_or(100) == 100 || rule.otherwise.is_some());
        fixed.map(|(name, _)| name.clone()).collect()
    }

    /// A profile with neither bursts nor load windows wants no load beyond its background.
    pub fn has_shapes(&self) -> bool {
        self.shapes.operations.high > 0
            && (self.bursts.count.high > 0 || self.load_windows.percent > 0)
    }

    pub fn fault_choice(&self) -> FaultChoice {
        let name = |kind: &FaultKind| kind.name().into();
        let used = self.faults.iter().filter(|(_, rule)| rule.percent > 0);
        FaultChoice {
            only: self.only_faults.as_ref().map(|kinds| kinds.iter().map(name).collect()),
            sometimes: used.map(|(kind, _)| name(kind)).collect(),
        }
    }

    /// The faults that the driver might add to a plan, but that no seed has.
    pub fn forbidden_faults(&self) -> Vec<FaultKind> {
        reprise_plan::Plan::PLAIN_FAULTS.into_iter().filter(|&kind| !self.allows(kind)).collect()
    }

    /// Whether any run may have this kind of fault.
    pub fn allows(&self, kind: FaultKind) -> bool {
        match (&self.only_faults, kind) {
            (_, FaultKind::SaveDisk) if self.allows(FaultKind::LoadDisk) => true,
            (Some(kinds), _) => kinds.contains(&kind),
            (None, FaultKind::Buggify) => self.buggify.percent > 0,
            // The original may be held or lost, so an echo can be a first delivery that is out of order.
            (None, FaultKind::Echo)
                if self.allows(FaultKind::Duplicate) && self.allows(FaultKind::Reorder) =>
            {
                true
            }
            (None, FaultKind::Lull) if self.workload.rate.high > 0 => true,
            (None, _) => self.faults[&kind].percent > 0,
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct SettingRule {
    pub range: Range<u64>,
    /// Every seed, unless given.
    pub percent: Option<u32>,
    /// What the other seeds have, if not the setting's default.
    pub otherwise: Option<u64>,
    /// The range for the short runs of a guided search, if it differs.
    pub guided: Option<Range<u64>>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct BuggifyRules {
    pub percent: u32,
    pub sites_percent: u32,
    pub per_million: Range<u32>,
    pub whole_run_percent: u32,
    pub lasts: Range<Span>,
    pub sites: BTreeMap<String, Range<u32>>,
}

impl BuggifyRules {
    /// The range of a site's `per_million`.
    pub fn chances(&self, site: &str) -> Range<u32> {
        *self.sites.get(site).unwrap_or(&self.per_million)
    }
}

/// A kind has only those of the optional fields that `defaults.toml` gives it.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct FaultRule {
    pub percent: u32,
    pub every: Range<Span>,
    #[serde(default)]
    pub lasts: Range<Span>,
    #[serde(default)]
    pub per_million: Range<u32>,
    #[serde(default)]
    pub by: Range<Span>,
    pub bytes_per_second: Option<Range<u64>>,
    #[serde(default)]
    pub longer_than: Range<u32>,
    #[serde(default)]
    pub spare: Range<u32>,
    #[serde(default)]
    pub room_percent: Range<u32>,
}

impl FaultRule {
    /// Brings the strength of an action of this kind within the rule's ranges.
    pub fn conform(&self, action: &mut Action) {
        if let Some(pick) = action.pick_mut() {
            pick.per_million.0 = self.per_million.clamp(pick.per_million.0);
            let length = pick.longer_than.filter(|_| self.longer_than.high > 0);
            pick.longer_than = length.map(|bytes| self.longer_than.clamp(bytes));
        }
        if let Some((rate, range)) = action.rate_mut().zip(self.bytes_per_second) {
            *rate = range.clamp(*rate);
        }
        if let Action::Preempt { per_million }
        | Action::Lull { per_million, .. }
        | Action::ThreadStall { per_million, .. }
        | Action::ThrottleClients { per_million, .. } = action
        {
            per_million.0 = self.per_million.clamp(per_million.0);
        }
        match action {
            Action::Reorder { by, .. }
            | Action::Echo { by, .. }
            | Action::Rollback { by }
            | Action::DiskSlow { by }
            | Action::ReadSlow { by }
            | Action::CpuSlow { by }
            | Action::Spare { hangs_for: by, .. }
            | Action::AccessStall { by, .. }
            | Action::ThreadStall { by, .. } => *by = self.by.clamp(*by),
            Action::FewDescriptors { spare } => *spare = self.spare.clamp(*spare),
            Action::DiskNearlyFull { room_percent } => {
                *room_percent = self.room_percent.clamp(*room_percent);
            }
            Action::ClockOffset { micros } | Action::ClockBreak { micros } => {
                let size = self.by.clamp(Span::micros(micros.unsigned_abs())).as_micros() as i64;
                *micros = if *micros < 0 { -size } else { size };
            }
            Action::ClockDrift { per_million } => {
                let size = self.per_million.clamp(per_million.unsigned_abs()) as i32;
                *per_million = if *per_million < 0 { -size } else { size };
            }
            _ => {}
        }
    }
}
