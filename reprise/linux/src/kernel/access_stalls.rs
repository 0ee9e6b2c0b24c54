//! Stops threads between any two accesses to memory, for the `access_stall` fault.
//!
//! While the fault is in force, threads run from [watched copies](crate::memory) of their code. Their
//! log shows which instructions, or *sites*, are [shared](super::shared_sites). In each *period* a few
//! of those are chosen, and each stops a thread once or twice. So a site that runs once in a while
//! gets as many stalls as one in a busy loop. `journal/stopping-between-accesses.md` has the reasons.
//!
//! Being watched takes no simulated time, and changes nothing that a program can see. What is logged
//! depends only on the program, so a run is the same on any processor, whatever copies earlier runs left.

use super::shared_sites::{Numbering, SharedSites};
use super::split_updates::EarlyLoad;
use super::{Kernel, Running, ThreadId, Wait, machine};
use crate::memory::Handling;
use crate::sys::PAGE;
use crate::sys::switch::{Access, Exit, LOG_ENTRIES, alarm_of};
use reprise_host::{AccessStall, split_site};
use std::collections::{BTreeMap, BTreeSet};

/// A period lasts for so many microseconds.
const PERIOD: u64 = 1 << 16;
/// A machine is watched for so many accesses in each period, which bounds what the fault costs.
const ACCESSES_PER_PERIOD: u64 = 1 << 19;
/// One stall in so many comes a few accesses late. Those that follow a shared one may be shared too,
/// though nothing has shown it yet: a use of the object that another thread is about to free, say.
const STALLS_PER_LATE_ONE: u64 = 4;
const LATENESS_MAX: u64 = 16;
/// Sites that are only suspected of being shared get one stall for so many of the others'.
const STALLS_PER_SUSPECT_ONE: u64 = 4;

pub(super) struct Watching {
    fault: AccessStall,
    is_in_force: bool,
    sites: SharedSites,
    /// If the fault names its sites, the executables in which they have been looked up.
    searched: Option<BTreeSet<(u64, u64)>>,
    /// How many of the shared sites, and of the suspects, have had their chance in this period.
    drawn: [usize; 2],
    /// The sites that are chosen, each with how often it has been reached in this event.
    chosen: BTreeMap<u64, u64>,
    accesses_left: u64,
    /// The threads that it has stopped and that have not run since, each with its ordinal.
    stopped: Vec<(ThreadId, u32)>,
}

fn mix<const N: usize>(words: [u64; N]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(bytemuck::cast_slice(&words))
}

impl Watching {
    fn new(fault: AccessStall, names_sites: bool) -> Watching {
        Watching {
            fault,
            is_in_force: true,
            sites: SharedSites::new(),
            searched: names_sites.then(BTreeSet::new),
            drawn: [0; 2],
            chosen: BTreeMap::new(),
            accesses_left: ACCESSES_PER_PERIOD,
            stopped: Vec::new(),
        }
    }

    fn period(&self) -> u64 {
        self.fault.now.as_micros() / PERIOD
    }

    /// Gives each new site its chance in this period. The count of sites is rounded, so that finding
    /// one more seldom changes the choice. Says whether it chose any.
    fn choose_sites(&mut self) -> bool {
        let (period, wanted) = (self.period(), u64::from(self.fault.per_second) * PERIOD);
        let kinds =
            [(&self.sites.found.all, 1), (&self.sites.suspects.all, STALLS_PER_SUSPECT_ONE)];
        let count = self.chosen.len();
        for ((sites, rarity), drawn) in kinds.into_iter().zip(&mut self.drawn) {
            let among = sites.len().next_power_of_two() as u64 * 1_000_000 * rarity;
            let is_chosen = |&&site: &&u64| mix([self.fault.key, period, site]) % among < wanted;
            self.chosen.extend(sites[*drawn..].iter().filter(is_chosen).map(|&site| (site, 0)));
            *drawn = sites.len();
        }
        self.chosen.len() > count
    }

    /// The luck of the stall that a thread earns by reaching a site, if it does. Each visit is less
    /// likely to than the one before, so that stalls fall both early and deep in a loop.
    fn visit(&mut self, site: u64) -> Option<u64> {
        let visits = self.chosen.get_mut(&site)?;
        *visits += 1;
        let luck = mix([self.fault.key, self.fault.now.as_micros(), site, *visits]);
        luck.is_multiple_of(*visits + 1).then_some(())?;
        // Some races need two threads to stop at one site.
        if mix([luck]).is_multiple_of(2) {
            self.chosen.remove(&site);
        }
        Some(mix([luck, 1]))
    }
}

impl Kernel {
    fn watching(&mut self) -> &mut Watching {
        self.watching.as_mut().expect("threads are being watched")
    }

    /// Generated code has only its address for a name.
    fn site_name(&self, site: u64) -> String {
        let mut modules = self.processes.iter().filter_map(|(_, it)| it.memory.module_at(site));
        match self.memory().module_at(site).or_else(|| modules.next()) {
            Some(module) => module.executable.site_name(site - module.base),
            None => format!("+{site:#x}"),
        }
    }

    fn may_share_memory(&self) -> bool {
        let process = self.process();
        process.shared_files().next().is_some()
            || !process.memory.marks.shared.is_empty()
            || self.threads.iter().filter(|it| it.1.process == self.current_process).count() > 1
    }
}

impl Running<'_> {
    /// Called in each event in which a thread runs.
    #[inline]
    pub(super) fn look_for_access_stall(&mut self) {
        let fault = self.machine().access_stall();
        if fault.is_some() || self.watching.is_some() {
            self.follow_fault(fault);
        }
    }

    #[cold]
    fn follow_fault(&mut self, fault: Option<AccessStall>) {
        self.rely_on_counts();
        let (mut earlier, mut stopped) = (self.watching.take(), Vec::new());
        if let Some(earlier) = &mut earlier {
            stopped = std::mem::take(&mut earlier.stopped);
            stopped.retain(|&(id, ordinal)| {
                self.threads.get(id).is_some_and(|it| it.ordinal == ordinal)
            });
        }
        let mut watching = match (fault, earlier) {
            (Some(fault), Some(earlier)) if earlier.fault.fault == fault.fault => earlier,
            (Some(fault), _) => {
                Box::new(Watching::new(fault, !self.machine().named_sites(fault.fault).is_empty()))
            }
            (None, Some(earlier)) if !stopped.is_empty() => earlier,
            (None, _) => return,
        };
        let period = watching.period();
        watching.fault = fault.unwrap_or(watching.fault);
        (watching.is_in_force, watching.stopped) = (fault.is_some(), stopped);
        if watching.period() != period {
            (watching.drawn, watching.accesses_left) = ([0; 2], ACCESSES_PER_PERIOD);
        }
        if watching.period() != period || !watching.is_in_force {
            watching.chosen.clear();
        }
        for (&site, visits) in &mut watching.chosen {
            *visits = 0;
            self.arena.processor.set_alarm(site, true);
        }
        self.watching = Some(watching);
    }

    /// Finds the sites that the fault names, in the executables that are new to it.
    fn look_up_named_sites(&mut self) {
        let Kernel { watching, processes, current_process, .. } = &mut *self.kernel;
        let Some(Watching { searched: Some(searched), sites, fault, .. }) = watching.as_deref_mut()
        else {
            return;
        };
        let modules = processes[*current_process].memory.modules.iter().rev();
        for module in modules.take_while(|it| searched.insert((it.base, it.executable.entry))) {
            let named = machine(self.host).named_sites(fault.fault);
            for (name, offset) in named.iter().filter_map(|it| split_site(it)) {
                let found = match name {
                    "" => vec![offset.wrapping_sub(module.base)],
                    _ => module.executable.sites_named(name, offset),
                };
                found.into_iter().for_each(|it| sites.add(module.base.wrapping_add(it)));
            }
        }
    }

    fn set_alarms(&mut self) {
        self.look_up_named_sites();
        let watching = self.watching();
        if watching.is_in_force && watching.choose_sites() {
            let chosen = self.watching.iter().flat_map(|it| it.chosen.keys());
            chosen.for_each(|&site| self.arena.processor.set_alarm(site, true));
        }
    }

    /// Runs the current thread until it has an exit, or is stopped.
    #[cold]
    pub(super) fn run_watched(&mut self, mut early_load: Option<Box<EarlyLoad>>) -> Option<Exit> {
        let current = self.current;
        let Watching { stopped, accesses_left, searched, .. } = self.watching();
        // It has yet to make the access before which it was stopped.
        let mut is_resuming = stopped.extract_if(.., |it| it.0 == current).count() > 0;
        let is_spent = stopped.is_empty() && *accesses_left == 0;
        if is_spent || searched.is_none() && !self.may_share_memory() {
            return Some(self.run_noting_reads());
        }
        self.set_alarms();
        let (mut room, mut late_stall) = (if early_load.is_some() { 1 } else { LOG_ENTRIES }, None);
        self.arena.processor.open_log(room);
        loop {
            if let Err(exit) = self.run_to_access() {
                self.read_log(room);
                return Some(exit.unwrap_or_else(|| self.run_guest()));
            }
            let left = self.arena.processor.room_in_log();
            let access = self.arena.processor.logged(left + 1);
            let stall = match late_stall {
                Some(_) => late_stall.filter(|_| left == 0),
                None if is_resuming && left + 1 == room => None,
                None => self.visit(access.site),
            };
            if stall.is_none() && left > 0 {
                continue;
            }
            self.read_log(room);
            (room, is_resuming) = (LOG_ENTRIES, false);
            let may_be_late = late_stall.is_none() && self.watching().searched.is_none();
            match stall {
                Some(luck) if may_be_late && luck.is_multiple_of(STALLS_PER_LATE_ONE) => {
                    (room, late_stall) = (1 + (luck >> 32) % LATENESS_MAX, stall);
                }
                Some(luck) => {
                    self.leave_copy(Exit::Unlinked);
                    self.stall_before(access, luck);
                    return None;
                }
                None if early_load.is_some() => self.put_back(&*early_load.take()?, access),
                None if self.watching().accesses_left == 0 => {
                    self.leave_copy(Exit::Unlinked);
                    return self.run_unwatched();
                }
                None => {}
            }
            self.arena.processor.open_log(room);
        }
    }

    /// Runs copies until the thread has logged an access that has an alarm or fills the log. Otherwise
    /// it fails with the thread's exit, or with none if its next instruction cannot be copied.
    pub(super) fn run_to_access(&mut self) -> Result<(), Option<Exit>> {
        let mut is_in_copy = self.is_in_copy();
        loop {
            if !is_in_copy {
                let page = self.thread().registers.rip / PAGE * PAGE;
                (self.handling_if_watched(page) == Handling::Watched).then_some(()).ok_or(None)?;
                self.enter_copy(Self::handling_if_watched).ok_or(None)?;
            }
            let exit = self.run_guest();
            is_in_copy = self.is_in_copy();
            match exit {
                Exit::Unlinked if is_in_copy => return Ok(()),
                Exit::Unlinked => {}
                _ => return Err(Some(self.leave_copy(exit))),
            }
        }
    }

    fn is_in_copy(&self) -> bool {
        self.arena.origin_of(self.threads[self.current].registers.rip).is_some()
    }

    /// An alarm may be one that another machine or an earlier period set.
    fn visit(&mut self, site: u64) -> Option<u64> {
        let watching = self.watching();
        if watching.chosen.contains_key(&site) {
            return watching.visit(site);
        }
        let is_needed = watching.chosen.keys().any(|&it| alarm_of(it) == alarm_of(site));
        self.arena.processor.set_alarm(site, is_needed);
        None
    }

    /// Learns from what has been logged since there was room for so many accesses.
    fn read_log(&mut self, room: u64) {
        self.note_logged_reads(room);
        let Kernel { watching, arena, threads, processes, current, scheduler, .. } =
            &mut *self.kernel;
        let (watching, thread) = (watching.as_mut().expect("it has a log"), &threads[*current]);
        let left = arena.processor.room_in_log();
        watching.accesses_left = watching.accesses_left.saturating_sub(room - left);
        scheduler.steps += room - left;
        if watching.searched.is_some() || left == room {
            return;
        }
        let numbering = Numbering::of(&processes[thread.process]);
        for place in (left + 1..=room).rev() {
            watching.sites.learn(arena.processor.logged(place), thread.ordinal, &numbering);
        }
        for (site, is_contested) in std::mem::take(&mut watching.sites.news) {
            if self.scheduler.interest.features {
                let name = self.site_name(site);
                self.machine().found_shared_site(&name, is_contested);
            }
        }
    }

    fn stall_before(&mut self, access: Access, luck: u64) {
        let (id, ordinal) = (self.current, self.thread().ordinal);
        let Kernel { watching, processes, current_process, .. } = &mut *self.kernel;
        let numbering = Numbering::of(&processes[*current_process]);
        let watching = watching.as_mut().expect("threads are being watched");
        watching.sites.await_access(access, ordinal, &numbering);
        watching.stopped.push((id, ordinal));
        let (fault, kernel) = (watching.fault.fault, &*self.kernel);
        let (site, describe) = (kernel.site_name(access.site), || kernel.describe_place());
        let stall = machine(self.host).stall_at(fault, site, luck, &describe);
        self.load_early(access);
        self.hash(access.site);
        self.deschedule(stall.as_micros() * 1_000);
    }

    /// A thread that has used up the period's accesses may be spinning until a stopped one goes on.
    /// Nothing would end its turn if it did so in generated code. So it waits for those first.
    fn run_unwatched(&mut self) -> Option<Exit> {
        let stopped = self.watching.iter().flat_map(|it| &it.stopped);
        let threads = stopped.filter_map(|it| self.threads.get(it.0));
        let now = self.clock.monotonic;
        let wakes_at =
            |it: &super::Thread| if it.wait == Some(Wait::Descheduled) { it.wakes_at } else { now };
        match threads.map(|it| wakes_at(it)).max() {
            Some(latest) => {
                self.deschedule(latest.saturating_sub(now) + 1_000);
                None
            }
            None => Some(self.run_guest()),
        }
    }
}
