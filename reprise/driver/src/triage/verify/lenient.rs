//! Runs a changed build's plans on its base, which may not know all that they name.

use super::aims::timed;
use super::origin::Change;
use crate::runner::Run;
use crate::triage::{Oracle, TriageError};
use reprise_plan::{Action, Catalog, Failure, Plan, Target, Trigger, Workload};
use std::collections::BTreeMap;

/// The base, made to accept plans that name what the change has added or renamed.
pub(super) struct Lenient<'a>(pub Change<'a>);

/// A catalog's names of one sort.
type Names = fn(&Catalog) -> Vec<&String>;

const ASSERTIONS: Names = |it| it.assertions.iter().filter(|term| !is_term(it, term)).collect();
const MESSAGES: Names = |it| it.message_kinds.iter().collect();
const OPERATIONS: Names = |it| it.operations.iter().collect();
const PROPERTIES: Names = |it| it.properties.iter().map(|it| &it.0).collect();
const ROLES: Names = |it| it.roles.iter().collect();
const SETTINGS: Names = |it| it.settings.iter().map(|it| &it.name).collect();
const SITES: Names = |it| it.buggify_sites.iter().map(|it| &it.name).collect();
const STEPS: Names = |it| it.runbook.iter().map(|it| &it.0).collect();

/// Each `adapt` method returns whether the base can make sense of its argument afterwards.
impl Lenient<'_> {
    fn adapted(&self, original: &Plan) -> Result<Plan, TriageError> {
        let mut plan = original.clone();
        let mut lost_aim = Vec::new();
        for (index, fault) in plan.faults.iter_mut().enumerate() {
            if !(fault.on.iter_mut().all(|on| self.adapt_trigger(on))
                && self.adapt_target(&mut fault.target))
            {
                lost_aim.push(index);
            }
        }
        if !lost_aim.is_empty() {
            // Such a fault strikes when and where it did on the changed build.
            let run = self.0.head.run(original)?;
            for index in lost_aim {
                match timed(&plan, index, &run) {
                    Some(fault) => plan.faults[index] = fault,
                    None => plan.faults[index].target = Target::Nodes(Vec::new()),
                }
            }
        }
        plan.faults.retain_mut(|fault| {
            fault.target != Target::Nodes(Vec::new()) && self.adapt_action(&mut fault.action)
        });
        self.adapt_settings(&mut plan.settings);
        plan.fixed_settings.retain_mut(|name| self.adapt(name, SETTINGS));
        let mix = std::mem::take(&mut plan.workload.mix).into_iter();
        plan.workload.mix = mix
            .filter_map(|(mut name, it)| self.adapt(&mut name, OPERATIONS).then_some((name, it)))
            .collect();
        plan.workload.skip_operations.retain_mut(|name| self.adapt(name, OPERATIONS));
        plan.report.properties.retain_mut(|name| self.adapt(name, PROPERTIES));
        // An earlier hunt's plan may ignore a property that only the base still has.
        let [of_base, of_head] = [self.0.base, self.0.head].map(|it| PROPERTIES(it.catalog()));
        let is_removed = |name: &String| of_base.contains(&name) && !of_head.contains(&name);
        plan.report.ignore.retain(|it| !is_removed(&it.property));
        plan.report.ignore.iter_mut().for_each(|it| _ = self.adapt(&mut it.property, PROPERTIES));
        Ok(plan)
    }

    /// Whether it lacks the check that reports a failure, or an operation or a `buggify!` site of its plan.
    pub fn cannot_show(&self, plan: &Plan, failure: &Failure) -> bool {
        let lacks = |name: &String, sort: Names| {
            sort(self.0.head.catalog()).contains(&name) && !self.adapt(&mut name.clone(), sort)
        };
        let Workload { mix, skip_operations, .. } = &plan.workload;
        let mut used = mix.keys().filter(|&it| mix[it] > 0 && !skip_operations.contains(it));
        [PROPERTIES, ASSERTIONS].into_iter().any(|sort| lacks(&failure.property, sort))
            || used.any(|it| lacks(it, OPERATIONS))
            || (plan.faults.iter())
                .any(|it| matches!(&it.action, Action::Buggify { site, .. } if lacks(site, SITES)))
    }

    /// The base's run, with the change's name for the property that it broke.
    fn translated(&self, mut run: Run) -> Run {
        let reversed = Lenient(Change { base: self.0.head, head: self.0.base });
        run.failure.iter_mut().for_each(|it| _ = reversed.adapt(&mut it.property, PROPERTIES));
        run
    }

    /// A change that adds as many names as it removes is taken to have renamed them.
    fn adapt(&self, name: &mut String, sort: Names) -> bool {
        let (base, head) = (sort(self.0.base.catalog()), sort(self.0.head.catalog()));
        if base.contains(&&*name) || reprise_plan::is_stream_kind(name) {
            return true;
        }
        let removed = Vec::from_iter(base.iter().filter(|it| !head.contains(it)));
        let added = Vec::from_iter(head.iter().filter(|it| !base.contains(it)));
        let place = added.iter().position(|it| **it == name);
        let place = place.filter(|_| added.len() == removed.len());
        place.map(|place| name.clone_from(removed[place])).is_some()
    }

    /// A value that the base does not allow gives way to its default. So does that of a renamed
    /// setting with other limits, which may have another unit.
    fn adapt_settings(&self, settings: &mut BTreeMap<String, u64>) {
        let limits = |oracle: &dyn Oracle, name: &String| {
            let setting = oracle.catalog().settings.iter().find(|it| it.name == *name)?;
            Some((setting.min..=setting.max, setting.default))
        };
        for (own_name, value) in std::mem::take(settings) {
            let mut name = own_name.clone();
            self.adapt(&mut name, SETTINGS);
            let of_base = limits(self.0.base, &name);
            if (name == own_name || of_base == limits(self.0.head, &own_name))
                && of_base.is_some_and(|(allowed, _)| allowed.contains(&value))
            {
                settings.insert(name, value);
            }
        }
    }

    fn adapt_trigger(&self, on: &mut Trigger) -> bool {
        (on.probe.is_empty() || self.catalog().probes.iter().any(|it| it.name == on.probe))
            && on.role.iter_mut().all(|role| self.adapt(role, ROLES))
            && on.sent.iter_mut().chain(&mut on.incoming).all(|kind| self.adapt(kind, MESSAGES))
    }

    fn adapt_target(&self, target: &mut Target) -> bool {
        match target {
            Target::Role(role) => self.adapt(role, ROLES),
            Target::AnyOf(targets) => targets.iter_mut().all(|it| self.adapt_target(it)),
            Target::AllBut(target) => self.adapt_target(target),
            _ => true,
        }
    }

    fn adapt_action(&self, action: &mut Action) -> bool {
        if let Some(far_side) = action.far_side_mut() {
            far_side.take_if(|it| !self.adapt_target(it));
        }
        match action {
            Action::Buggify { site, .. } => self.adapt(site, SITES),
            Action::Lull { except, .. } => {
                except.take_if(|name| !self.adapt(name, OPERATIONS));
                true
            }
            Action::Reconfigure(settings) => {
                self.adapt_settings(settings);
                settings.retain(|name, _| self.catalog().node_settings.contains(name));
                true
            }
            Action::Operator(words) => {
                let arguments = words.split_off(words.find(' ').unwrap_or(words.len()));
                let is_known = self.adapt(words, STEPS);
                *words += &arguments;
                is_known
            }
            _ => (action.pick_mut().and_then(|pick| pick.kind.as_mut()))
                .is_none_or(|kind| self.adapt(kind, MESSAGES)),
        }
    }
}

impl Oracle for Lenient<'_> {
    fn catalog(&self) -> &Catalog {
        self.0.base.catalog()
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        Ok(self.translated(self.0.base.run(&self.adapted(plan)?)?))
    }

    fn check(&self, plan: &Plan) -> Result<Run, TriageError> {
        Ok(self.translated(self.0.base.check(&self.adapted(plan)?)?))
    }

    fn jobs(&self) -> usize {
        self.0.base.jobs()
    }
}

/// Whether this is the condition of one of the catalog's assertions.
fn is_term(catalog: &Catalog, term: &str) -> bool {
    let mut rests = catalog.assertions.iter().filter_map(|name| term.strip_prefix(name));
    rests.any(|it| it.starts_with(": "))
}
