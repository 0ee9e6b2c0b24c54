//! Lets old plans and profiles load after a system has renamed something that they mention.

use reprise_plan::{Action, Plan, Target};
use std::collections::BTreeMap;

/// A system's [`RENAMED`](crate::System::RENAMED): each old name with its new one.
#[derive(Clone, Copy)]
pub(crate) struct Renamed(pub &'static [(&'static str, &'static str)]);

impl Renamed {
    pub fn update(self, name: &mut String) {
        if let Some(&(_, new)) = self.0.iter().find(|(old, _)| old == name) {
            *name = new.into();
        }
    }

    pub fn update_keys<V>(self, map: &mut BTreeMap<String, V>) {
        for &(old, new) in self.0 {
            if let Some(value) = map.remove(old) {
                map.insert(new.into(), value);
            }
        }
    }

    pub fn update_plan(self, plan: &mut Plan) {
        self.update_keys(&mut plan.settings);
        plan.fixed_settings.iter_mut().for_each(|name| self.update(name));
        for fault in &mut plan.faults {
            self.update_target(&mut fault.target);
            if let Some(trigger) = &mut fault.on {
                self.update(&mut trigger.probe);
                let names = [&mut trigger.role, &mut trigger.sent, &mut trigger.incoming];
                names.into_iter().flatten().for_each(|name| self.update(name));
            }
            if let Some(Some(far_side)) = fault.action.far_side_mut() {
                self.update_target(far_side);
            }
            if let Some(kind) = fault.action.pick_mut().and_then(|pick| pick.kind.as_mut()) {
                self.update(kind);
            }
            if let Action::Reconfigure(settings) = &mut fault.action {
                self.update_keys(settings);
            }
            if let Action::Buggify { site, .. } = &mut fault.action {
                self.update(site);
            }
        }
    }

    fn update_target(self, target: &mut Target) {
        match target {
            Target::Role(role) => self.update(role),
            Target::AnyOf(targets) => targets.iter_mut().for_each(|it| self.update_target(it)),
            Target::AllBut(target) => self.update_target(target),
            Target::All
            | Target::Nodes(_)
            | Target::Prober
            | Target::Replaced
            | Target::OldMachine(_) => {}
        }
    }
}
