//! Stops the thread that reaches a site, for the `site_stall` fault.
//!
//! A site is an instruction, at which a [trap](crate::memory) waits, or an I/O call. Waiting costs next to
//! nothing. The thread only loses its processor, between two instructions, as it could on Linux.

use super::{Kernel, Running, machine};
use crate::loader::Executable;
use reprise_host::{Machine, Patches, StallSite};
use std::collections::BTreeMap;
use std::sync::Arc;
use syscalls::x86_64::Sysno;

#[derive(Default)]
pub(super) struct SiteStalls {
    /// The faults that wait, oldest first.
    faults: Vec<usize>,
    /// Those that wait for an I/O call.
    for_calls: Vec<usize>,
    /// For each fault and file, the addresses in that file of the fault's traps.
    traps: BTreeMap<(usize, *const Executable), Vec<u64>>,
    /// The versions of breakpoints for which all traps are known to be set.
    checked: Vec<(usize, u64)>,
}

impl SiteStalls {
    #[inline]
    pub fn awaits_an_instruction(&self) -> bool {
        self.faults.len() > self.for_calls.len()
    }
}

impl Running<'_> {
    /// Called in each event in which a thread runs.
    #[inline]
    pub(super) fn look_for_site_stalls(&mut self) {
        let (machine, stalls) = (machine(self.host), &mut self.kernel.site_stalls);
        let faults = machine.awaited_sites();
        if *faults != stalls.faults {
            let is_call = |&fault: &usize| {
                matches!(site_of(machine, fault), StallSite::Call(..) | StallSite::AnyCall)
            };
            stalls.for_calls = faults.iter().copied().filter(is_call).collect();
            stalls.faults = faults.into();
            stalls.traps.retain(|(fault, _), _| faults.contains(fault));
            stalls.checked.clear();
        }
    }

    /// Called before the current thread runs, if a fault waits for an instruction.
    #[cold]
    pub(super) fn set_traps(&mut self) {
        let version = self.memory().breakpoint_version();
        if self.site_stalls.checked.contains(&version) {
            return;
        }
        // A trap may be in a stub that only counts.
        self.rely_on_counts();
        let Kernel { site_stalls: stalls, processes, current_process, patches, .. } = self.kernel;
        let (memory, machine) = (&processes[*current_process].memory, machine(self.host));
        let is_confirming = matches!(patches, Patches::Noted | Patches::Needed);
        for &fault in &stalls.faults {
            let (site, luck) = (site_of(machine, fault), machine.luck_of_site(fault));
            for module in &memory.modules {
                // A program that checks its own code must not be blamed for what it finds there.
                if is_confirming && module.executable.is_breakpoint_read() {
                    continue;
                }
                let traps = stalls.traps.entry((fault, Arc::as_ptr(&module.executable)));
                let traps = traps.or_insert_with(|| module.executable.breakpoints_at(site, luck));
                traps.iter().for_each(|address| memory.set_breakpoint(module.base + address));
            }
        }
        stalls.checked.retain(|other| other.1 == version.1);
        stalls.checked.push(version);
    }

    /// Handles an illegal instruction, if it is such a trap. Says whether the thread runs on.
    pub(super) fn meet_trap(&mut self) -> Option<bool> {
        let rip = self.thread().registers.rip;
        self.memory().remove_breakpoint(rip).then_some(())?;
        let module = self.memory().module_at(rip).expect("the trap was in it");
        let (file, address) = (Arc::as_ptr(&module.executable), rip - module.base);
        let stalls = &self.site_stalls;
        let waits_here = |&fault: &usize| {
            stalls.traps.get(&(fault, file)).is_some_and(|traps| traps.contains(&address))
        };
        let fault = stalls.faults.iter().copied().find(waits_here);
        let Some(fault) = fault else { return Some(true) };
        self.stall_for(fault);
        Some(false)
    }

    /// Called before the first try of a system call. Says whether the thread has been stopped instead.
    #[inline]
    pub(super) fn stall_before_call(&mut self, call: Sysno) -> bool {
        if self.site_stalls.for_calls.is_empty() || !is_io_call(call) {
            return false;
        }
        let (kernel, machine) = (&*self.kernel, machine(self.host));
        let stack = std::cell::LazyCell::new(|| kernel.hash_of_call(call));
        let waits_here = |&fault: &usize| match site_of(machine, fault) {
            StallSite::Call(name, wanted) => {
                name == call.name() && wanted.is_none_or(|wanted| wanted == *stack)
            }
            _ => true,
        };
        let fault = kernel.site_stalls.for_calls.iter().copied().find(waits_here);
        // The kernel's own workers have no stack, and make no call of the program's.
        let Some(fault) = fault.filter(|_| self.thread().work.is_none()) else { return false };
        self.stall_for(fault);
        self.thread().is_before_call = true;
        true
    }

    fn stall_for(&mut self, fault: usize) {
        let kernel = &*self.kernel;
        let stall = machine(self.host).reach_awaited_site(fault, &|| kernel.describe_place());
        if !kernel.scheduler.interest.features {
            machine(self.host).note_stalled_stack(fault, kernel.places_on_stack());
        }
        self.deschedule(stall.as_micros() * 1_000);
        self.look_for_site_stalls();
    }
}

fn site_of(machine: &dyn Machine, fault: usize) -> StallSite<'_> {
    StallSite::parse(&machine.named_sites(fault)[0]).expect("the plan is valid")
}

pub(super) fn is_io_call(call: Sysno) -> bool {
    reprise_host::IO_CALLS.binary_search(&call.name()).is_ok()
}
