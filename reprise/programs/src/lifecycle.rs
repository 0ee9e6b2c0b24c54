//! The commands that run before and after a machine's program starts, and before it stops.
//!
//! A machine asks what to do next, and the checks say how each command has ended.

use crate::description::Machine;
use crate::loaded::loaded;
use reprise_host::NodeId;
use std::collections::{BTreeMap, BTreeSet};

/// The setting under which a machine that may change its address does so at each power loss.
pub const NEW_ADDRESSES: &str = "new_addresses";

/// What a machine is to do beside its program.
pub enum Order {
    Nothing,
    /// Ask again soon.
    Wait,
    Run(&'static Machine),
    /// Send the program its signal to stop.
    Stop,
    /// Kill the program, so that all is tried again.
    GiveUp,
}

#[derive(Default)]
pub struct Lifecycles(BTreeMap<NodeId, Lifecycle>);

#[derive(Default)]
struct Lifecycle {
    /// How many of `before_start` have succeeded since the machine got power.
    prepared: usize,
    /// Those of `after_start` that have ever succeeded.
    succeeded: BTreeSet<usize>,
    life: Life,
}

/// What starts afresh with each process.
#[derive(Default)]
struct Life {
    /// The place of the present command in `after_start`, or in `before_stop`.
    step: usize,
    is_running: bool,
    has_failed: bool,
    is_stopping: bool,
}

fn described(machine: NodeId) -> &'static Machine {
    &loaded().description.machines[machine.index()]
}

impl Lifecycles {
    /// Notes that a machine has got power, and says whether it has had any before.
    pub fn power_on(&mut self, machine: NodeId) -> bool {
        let is_known = self.0.contains_key(&machine);
        self.0.entry(machine).or_default().prepared = 0;
        is_known
    }

    /// The command that runs in place of the machine's program, while any of those is left.
    pub fn preparation(&self, machine: NodeId) -> Option<&'static Machine> {
        described(machine).before_start.get(self.0.get(&machine)?.prepared)
    }

    pub fn end_preparation(&mut self, machine: NodeId) {
        self.0.entry(machine).or_default().prepared += 1;
    }

    pub fn start(&mut self, machine: NodeId) {
        self.0.entry(machine).or_default().life = Life::default();
    }

    /// Says whether the stop is new.
    pub fn stop(&mut self, machine: NodeId) -> bool {
        let life = &mut self.0.entry(machine).or_default().life;
        let is_new = !life.is_stopping;
        if is_new {
            *life = Life { is_stopping: true, ..Life::default() };
        }
        is_new
    }

    pub fn is_stopping(&self, machine: NodeId) -> bool {
        self.0.get(&machine).is_some_and(|lifecycle| lifecycle.life.is_stopping)
    }

    pub fn next_order(&mut self, machine: NodeId) -> Order {
        let Lifecycle { succeeded, life, .. } = self.0.entry(machine).or_default();
        let Machine { after_start, before_stop, .. } = described(machine);
        while !life.is_stopping && succeeded.contains(&life.step) && after_start[life.step].once {
            life.step += 1;
        }
        match if life.is_stopping { before_stop } else { after_start }.get(life.step) {
            _ if life.is_running => Order::Wait,
            _ if life.has_failed => Order::GiveUp,
            Some(command) => {
                life.is_running = true;
                Order::Run(command)
            }
            None if life.is_stopping => Order::Stop,
            None => Order::Nothing,
        }
    }

    /// Notes the end of one of `after_start`, and says whether all of those have now succeeded.
    pub fn end_after_start(&mut self, machine: NodeId, has_succeeded: bool) -> bool {
        let Lifecycle { succeeded, life, .. } = self.0.entry(machine).or_default();
        if !life.is_stopping {
            succeeded.extend(has_succeeded.then_some(life.step));
            *life = Life { step: life.step + 1, has_failed: !has_succeeded, ..Life::default() };
        }
        succeeded.len() == described(machine).after_start.len()
    }

    /// The stop goes on even if that has failed.
    pub fn end_before_stop(&mut self, machine: NodeId) {
        let life = &mut self.0.entry(machine).or_default().life;
        (life.step, life.is_running) = (life.step + 1, false);
    }
}
