//! Runs a changed build's plans on its base, which may not know all that they name.

use super::Change;
use crate::runner::Run;
use crate::triage::verify::timed;
use crate::triage::{Oracle, TriageError};
use reprise_plan::{Action, Catalog, Failure, Plan, Target, Trigger, Workload};
use std::collections::BTreeMap;

/// The base, made to accept plans that name what the change has added. It guesses at no renaming.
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

impl Lenient<'_> {
    /// The plan as the base runs it.
    pub fn adapted(&self, original: &Plan) -> Result<Plan, TriageError> {
        let mut plan = original.clone();
        let mut lost_aim = Vec::new();
        for (index, fault) in plan.faults.iter_mut().enumerate() {
            if !(fault.on.iter().all(|on| self.knows_trigger(on))
                && self.knows_target(&fault.target))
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
        plan.fixed_settings.retain(|name| self.knows(name, SETTINGS));
        plan.workload.mix.retain(|name, _| self.knows(name, OPERATIONS));
        plan.workload.skip_operations.retain(|name| self.knows(name, OPERATIONS));
        plan.report.properties.retain(|name| self.knows(name, PROPERTIES));
        // An earlier hunt's plan may ignore a property that only the base still has.
        let of_head = PROPERTIES(self.0.head.catalog());
        let is_removed = |name: &String| self.knows(name, PROPERTIES) && !of_head.contains(&name);
        plan.report.ignore.retain(|ignored| !is_removed(&ignored.property));
        Ok(plan)
    }

    /// Whether it lacks the check that reports a failure, or anything that its shrunk plan names. The change
    /// may only have renamed that, or have made an old bug reachable.
    pub fn cannot_show(&self, plan: &Plan, failure: &Failure) -> Result<bool, TriageError> {
        let lacks = |name: &String, sort: Names| {
            sort(self.0.head.catalog()).contains(&name) && !self.knows(name, sort)
        };
        let Workload { mix, skip_operations, .. } = &plan.workload;
        let mut used = mix.keys().filter(|&name| mix[name] > 0 && !skip_operations.contains(name));
        // A new setting is a new feature, unless it may have taken an old one's place.
        let of_head = SETTINGS(self.0.head.catalog());
        let has_lost_a_setting =
            SETTINGS(self.catalog()).iter().any(|name| !of_head.contains(name));
        let adapted = self.adapted(plan)?;
        Ok([PROPERTIES, ASSERTIONS].into_iter().any(|sort| lacks(&failure.property, sort))
            || used.any(|name| lacks(name, OPERATIONS))
            || adapted.faults != plan.faults
            || (has_lost_a_setting && adapted.settings != plan.settings))
    }

    fn knows(&self, name: &String, sort: Names) -> bool {
        sort(self.catalog()).contains(&name) || reprise_plan::is_stream_kind(name)
    }

    /// A value that the base does not allow gives way to its default.
    fn adapt_settings(&self, settings: &mut BTreeMap<String, u64>) {
        settings.retain(|name, value| {
            let mut own = self.catalog().settings.iter().filter(|own| own.name == *name);
            own.any(|own| (own.min..=own.max).contains(value))
        });
    }

    fn knows_trigger(&self, on: &Trigger) -> bool {
        (on.probe.is_empty() || self.catalog().probes.iter().any(|probe| probe.name == on.probe))
            && on.role.iter().all(|role| self.knows(role, ROLES))
            && on.sent.iter().chain(&on.incoming).all(|kind| self.knows(kind, MESSAGES))
    }

    fn knows_target(&self, target: &Target) -> bool {
        match target {
            Target::Role(role) => self.knows(role, ROLES),
            Target::AnyOf(targets) => targets.iter().all(|target| self.knows_target(target)),
            Target::AllBut(target) => self.knows_target(target),
            _ => true,
        }
    }

    /// Says whether the base can make sense of the action afterwards.
    fn adapt_action(&self, action: &mut Action) -> bool {
        if let Some(far_side) = action.far_side_mut() {
            far_side.take_if(|target| !self.knows_target(target));
        }
        match action {
            Action::Buggify { site, .. } => self.knows(site, SITES),
            Action::Lull { except, .. } => {
                except.take_if(|name| !self.knows(name, OPERATIONS));
                true
            }
            Action::Reconfigure(settings) => {
                self.adapt_settings(settings);
                settings.retain(|name, _| self.catalog().node_settings.contains(name));
                true
            }
            Action::Operator(words) => {
                self.knows(&words.split(' ').next().unwrap_or_default().into(), STEPS)
            }
            _ => (action.pick_mut().and_then(|pick| pick.kind.as_mut()))
                .is_none_or(|kind| self.knows(kind, MESSAGES)),
        }
    }
}

impl Oracle for Lenient<'_> {
    fn catalog(&self) -> &Catalog {
        self.0.base.catalog()
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        self.0.base.run(&self.adapted(plan)?)
    }

    fn check(&self, plan: &Plan) -> Result<Run, TriageError> {
        self.0.base.check(&self.adapted(plan)?)
    }

    /// A gate has one budget for all its runs, so none is made on a small chance of being needed.
    fn has_jobs_to_itself(&self) -> bool {
        false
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
