//! Acts on the `buggify!`, `sometimes!`, `always!` and `margin!` of the programs.
//!
//! The trial run collects the hooks that the programs declare, and they become sites of the build. So
//! from here on they are treated just as the sites of handlers are.

use crate::checks::assertions::Assertion;
use crate::checks::exits::is_client;
use crate::loaded::loaded;
use crate::pack::trial;
use crate::unused::UnusedInput;
use reprise_host::tester::{HookKind, Verb};
use reprise_host::{Host, SiteKind};
use reprise_linux::{HookCall, Writer};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The hooks that a system's programs have.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Declared {
    /// Each `sometimes!` and `always!`, with its file and line. The latter is hit when it holds.
    pub probes: BTreeMap<String, (String, u32)>,
    pub buggify_sites: BTreeMap<String, (String, u32)>,
    /// Each `always!` as `name: condition`, so that `verify` can tell when an edit has changed one.
    pub conditions: BTreeSet<String>,
    pub margins: BTreeSet<String>,
    /// The name of each `always!`, and whether any node has it.
    invariants: BTreeMap<String, bool>,
}

impl Declared {
    pub fn is_empty(&self) -> bool {
        self.probes.is_empty() && self.buggify_sites.is_empty() && self.margins.is_empty()
    }

    /// An `always!` that only clients have is one of the workload's checks, so a hunt that never
    /// makes it has not done its job. A node's may guard a rare path, as a handler's may.
    pub fn checks_of_clients(&self) -> impl Iterator<Item = &String> {
        self.invariants.iter().filter(|(_, is_on_a_node)| !**is_on_a_node).map(|(name, _)| name)
    }

    /// Adds those of a program that only faults start, which no hunt is bound to reach.
    pub fn extend(&mut self, other: Declared) {
        self.probes.extend(other.probes);
        self.buggify_sites.extend(other.buggify_sites);
        self.conditions.extend(other.conditions);
        self.margins.extend(other.margins);
    }

    fn add(&mut self, HookCall { kind, name, file, line, condition, machine, .. }: &HookCall) {
        let sites = match kind {
            HookKind::Sometimes | HookKind::Always => &mut self.probes,
            HookKind::Buggify => &mut self.buggify_sites,
            HookKind::Margin => {
                self.margins.insert(name.clone());
                return;
            }
        };
        sites.entry(name.clone()).or_insert_with(|| (file.clone(), *line));
        if *kind == HookKind::Always {
            *self.invariants.entry(name.clone()).or_default() |= !is_client(*machine);
            self.conditions.extend((!condition.is_empty()).then(|| format!("{name}: {condition}")));
        }
    }
}

/// What a hook emits to the checks.
pub enum HookReport {
    /// A process has met an assertion for the first time, or broken it.
    Asserted(Assertion, Writer),
    /// It has a hook that the trial run did not see.
    Undeclared(UnusedInput),
}

/// Says whether the hook fires.
pub fn answer(call: &HookCall, host: &mut dyn Host) -> bool {
    let (loaded, name, is_reached) = (loaded(), &call.name, call.verb == Verb::Reach);
    let is_trial = trial::note(|trial| trial.hooks.add(call)).is_some();
    let is_broken = is_reached && call.kind == HookKind::Always && call.value == 0;
    let is_assertion = matches!(call.kind, HookKind::Sometimes | HookKind::Always);
    if is_assertion && (call.is_first || is_broken) {
        host.emit(&HookReport::Asserted(Assertion::of_hook(call, !is_broken), call.writer.clone()));
    }
    let fires = match call.kind {
        HookKind::Sometimes | HookKind::Always => loaded.site(SiteKind::Probe, name).map(|site| {
            // An invariant may be checked at every step, and its hits would swamp a trace.
            let counts = if call.kind == HookKind::Always { call.is_first } else { is_reached };
            if counts && !is_broken {
                host.probe(site);
            }
            false
        }),
        HookKind::Buggify => {
            loaded.site(SiteKind::Buggify, name).map(|site| is_reached && host.buggify(site))
        }
        HookKind::Margin => loaded.description.trial.hooks.margins.get(name).map(|name| {
            if is_reached {
                host.margin(name, call.value);
            }
            false
        }),
    };
    if fires.is_none() && !is_trial && (call.is_first || !is_reached) {
        let reason = "no program declared this hook in the run without faults";
        host.emit(&HookReport::Undeclared(UnusedInput::new(name, reason)));
    }
    fires.unwrap_or(false)
}
