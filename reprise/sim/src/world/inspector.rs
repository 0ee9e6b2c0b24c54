//! The implementation of [`Inspector`].

use super::World;
use crate::disk::{Drive, Mount};
use crate::service::Struck;
use crate::{Damage, DiskWork, FiredFault, Inspector, Survival};
use reprise_host::{Disk, NodeId, Span};
use reprise_plan::{Violation, Window};
use std::cell::RefMut;
use std::sync::Arc;

impl World<'_> {
    fn drive(&self, node: NodeId) -> RefMut<'_, Drive> {
        self.machines[node.index()].mount.inspect()
    }

    /// The time for whoever is running, which a wait inside a handler puts ahead of the world's.
    #[inline]
    fn present(&self) -> u64 {
        self.running.map_or(self.now, |node| self.machines[node.index()].local_time)
    }

    /// The faults that have struck, for the check of service.
    pub fn struck(&self) -> Vec<Struck> {
        let struck = self.faults.iter().enumerate().filter(|(_, it)| it.effect.struck.is_some());
        struck
            .map(|(index, state)| Struck {
                index,
                nodes: state.effect.nodes.iter().copied().collect(),
                far_side: self.nodes_among(state.far_side),
                during: Window {
                    from: self.plan_time(state.from),
                    until: self.plan_time(state.until),
                },
                effects: state.effect.between,
            })
            .collect()
    }
}

impl Inspector for World<'_> {
    fn now(&self) -> Span {
        self.plan_time(self.present())
    }

    fn since_boot(&self) -> Span {
        Span::micros(self.present() - self.recorder.overtime.booted_at)
    }

    fn margin(&self, name: &'static str, value: u64) {
        self.note_margin(name, value);
    }

    fn event_number(&self) -> u64 {
        self.recorder.current()
    }

    #[inline]
    fn reported(&self, checked: Result<(), Violation>) -> Result<(), Violation> {
        checked.or_else(|violation| self.filter(violation).map_or(Ok(()), Err))
    }

    fn reports(&self, property: &str) -> bool {
        let properties = &self.plan.report.properties;
        properties.is_empty() || properties.iter().any(|it| it == property)
    }

    fn note_check(&self, name: &str) {
        self.checks_made.add(name);
    }

    fn note_excuse(&self, reason: &str) {
        self.note_gap(reprise_plan::Catalog::EXCUSED, reason);
    }

    fn is_searched(&self) -> bool {
        self.recorder.watcher.wants_samples()
    }

    fn least_skew(&self, a: NodeId, b: NodeId, since: Span) -> Span {
        let [a, b] = [a, b].map(|node| &self.machines[node.index()].wall);
        Span::micros(a.least_distance(b, since.as_micros() + self.delay(), self.present()))
    }

    fn suspended_for(&self, node: NodeId) -> Span {
        Span::micros(self.machines[node.index()].monotonic.stopped_for(self.present()))
    }

    fn jobs_spawned(&self, node: NodeId) -> u32 {
        self.machines[node.index()].jobs_spawned
    }

    fn disk_work(&self, node: NodeId) -> DiskWork {
        let machine = &self.machines[node.index()];
        let handler_calls = machine.mount.calls() - machine.job_calls;
        DiskWork { handler_calls, ..machine.disk_work }
    }

    fn open_files(&self, node: NodeId) -> usize {
        self.drive(node).files.open_handles()
    }

    fn fired_faults(&self) -> Vec<FiredFault<'_>> {
        let struck = self.faults.iter().filter(|state| state.effect.struck.is_some());
        struck
            .map(|state| FiredFault {
                action: &state.fault.action,
                nodes: &state.effect.nodes,
                far_side: self.nodes_among(state.far_side).iter().collect(),
                from: self.plan_time(state.from),
                until: self.plan_time(state.until),
                last_effect: state.effect.between.map(|(_, last)| last),
            })
            .collect()
    }

    fn old_machine(&self) -> NodeId {
        self.old_machine.get()
    }

    fn damage(&self) -> &[Damage] {
        &self.damage
    }

    fn begun_steps(&self) -> &[crate::BegunStep] {
        &self.operator.begun
    }

    fn allowed_losses(&self) -> &[crate::AllowedLoss] {
        &self.operator.losses
    }

    fn survival(&self) -> Survival {
        self.survival
    }

    fn durable_files_from(&self, node: NodeId, first: &str) -> Vec<String> {
        self.drive(node).files.durable_files_from(first)
    }

    fn read_durable(&self, node: NodeId, name: &str, offset: u64, into: &mut Vec<u8>) {
        self.drive(node).files.read_durable(name, offset, into);
    }

    fn durable_generation(&self, node: NodeId) -> u64 {
        self.drive(node).files.generation()
    }

    fn disk_version(&self, node: NodeId) -> u64 {
        // Each process has a mount of its own, so its count starts from zero.
        let machine = &self.machines[node.index()];
        u64::from(machine.life) << 40 | machine.mount.uses()
    }

    fn durable_copy(&self, node: NodeId) -> Arc<dyn Disk> {
        Mount::new(Drive::holding(self.drive(node).files.durable_copy())).directory()
    }
}
