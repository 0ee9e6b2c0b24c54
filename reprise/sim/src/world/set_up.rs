//! The set-up: the time from the first boot until the system [is ready](crate::System::is_ready).
//!
//! A plan's times count from readiness, so its clock stands at `starts_at` during the set-up, while
//! the world's clock runs. The world itself needs to know nothing of that: at readiness it takes a
//! copy of the plan in which every time is later. Times that leave the world, in outcomes, traces
//! and checks, go through [`World::plan_time`], so that they can be compared with the plan's.

use super::{Due, NEVER, World};
use crate::disk::{Drive, FileSystem, Mount};
use reprise_plan::script::{Bytes, Files};
use reprise_plan::{Plan, Span};
use std::cell::OnceCell;

/// The time that a run takes beyond its plan.
pub(crate) struct Overtime {
    pub booted_at: u64,
    /// [`NEVER`] until the system is ready.
    ready_at: u64,
    /// By how much the calm has been lengthened.
    pub calm: u64,
}

impl Overtime {
    pub fn new(booted_at: u64) -> Overtime {
        Overtime { booted_at, ready_at: NEVER, calm: 0 }
    }

    /// How long the set-up had taken at this time of the world's.
    #[inline]
    pub fn set_up(&self, at: u64) -> u64 {
        at.min(self.ready_at).saturating_sub(self.booted_at)
    }
}

impl<'a> World<'a> {
    #[inline]
    pub fn is_setting_up(&self) -> bool {
        self.recorder.overtime.ready_at == NEVER
    }

    /// How far the world's clock is ahead of the plan's.
    #[inline]
    pub fn delay(&self) -> u64 {
        self.recorder.overtime.set_up(self.now)
    }

    /// What the plan's clock shows at this time of the world's.
    #[inline]
    pub fn plan_time(&self, at: u64) -> Span {
        Span::micros(at - self.recorder.overtime.set_up(at))
    }

    /// Ends the set-up, and schedules the plan from now on. `delayed` is a place for its copy.
    pub fn begin_plan(&mut self, delayed: &'a OnceCell<Plan>) {
        self.recorder.overtime.ready_at = self.now;
        if self.delay() > 0 {
            self.plan = delayed.get_or_init(|| delay(self.plan, Span::micros(self.delay())));
            self.faults.iter_mut().zip(&self.plan.faults).for_each(|(it, fault)| it.fault = fault);
        }
        let plan = self.plan;
        self.calm_at = plan.calm_at.as_micros();
        self.director = plan.workload.read_after_write.map(|it| super::Director::new(it).into());
        // A search aims faults at what it samples, and none can strike during the set-up.
        if self.recorder.watcher.wants_samples() {
            self.next_sample = 0;
            for node in self.nodes() {
                self.machine(node).mount.drive().device_faults.reports_points = true;
            }
        }
        for change in &plan.luck_changes {
            self.schedule(change.at.as_micros(), Due::Luck(change.luck.0));
        }
        if let Some(script) = &plan.script {
            self.schedule(self.now, Due::Story);
            for (name, files) in &script.images {
                let disk = disk_with(files);
                self.images.extend(self.nodes().map(|node| ((name.as_str(), node), disk.clone())));
            }
        }
        self.schedule_faults();
        self.schedule_writes_before_faults();
        self.schedule(self.calm_at, Due::Calm);
        self.schedule((plan.calm_at + plan.calm_for).as_micros(), Due::End);
    }
}

fn disk_with(files: &Files) -> FileSystem {
    let mount = Mount::new(Drive::holding(FileSystem::default()));
    let directory = mount.directory();
    let write = |(name, bytes): (&String, &Bytes)| {
        let file = directory.create(name)?;
        file.write(0, &bytes.0).and_then(|()| file.sync())
    };
    files.iter().try_for_each(write).and_then(|()| directory.sync()).expect("it has no faults");
    mount.drive().files.durable_copy()
}

/// Moves every time that the world reads. Arrivals come from the plan as it was given.
fn delay(plan: &Plan, by: Span) -> Plan {
    let mut plan = plan.clone();
    let load = &mut plan.workload;
    let times = [&mut plan.starts_at, &mut plan.calm_at]
        .into_iter()
        .chain(plan.faults.iter_mut().map(|fault| &mut fault.at))
        .chain(plan.luck_changes.iter_mut().map(|change| &mut change.at))
        .chain(load.read_after_write.iter_mut().map(|it| &mut it.from))
        .chain(load.only_during.iter_mut().flatten().flat_map(|it| [&mut it.from, &mut it.until]));
    times.for_each(|time| *time = Span::micros(time.as_micros().saturating_add(by.as_micros())));
    plan
}
