//! Lists the sites that threads visit, so that the guided search can aim a `site_stall` at them.
//!
//! Threads run from [watched copies](crate::memory) meanwhile, which change nothing that they can see.
//! Those log each access to memory outside the stack. A stall anywhere else has the same effect as one
//! before the next such access.

use super::shared_sites::{Numbering, SharedSites};
use super::site_stalls::is_io_call;
use super::stacks::is_runtime;
use super::{Kernel, Running, machine};
use reprise_host::Visit;
use rustc_hash::FxHashMap;
use syscalls::x86_64::Sysno;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// So many of a thread's accesses are watched in each period. Any more are mostly those of a long loop, and
/// each takes tens of nanoseconds.
const ACCESSES_PER_PERIOD: u64 = 1 << 18;
/// A site is steady once it has been visited in so many periods, each of so many nanoseconds.
const STEADY_PERIODS: u32 = 5;
const PERIOD: u64 = 1 << 27;
const RECENT_SITES: usize = 1 << 13;
/// An I/O call is told from others by so many frames.
const CALL_FRAMES: usize = 16;

#[derive(Default)]
pub(super) struct Census {
    /// For each thread: the latest period in which it was watched, and its accesses in that.
    accesses: FxHashMap<u32, (u64, u64)>,
    shared: Option<SharedSites>,
    /// For each site: the latest period in which it was visited, and in how many it has been.
    periods: FxHashMap<u64, (u64, u32)>,
    /// Some of the instructions that have been visited, each with the period. They are quicker to look up.
    recent: Vec<(u64, u64)>,
}

impl Census {
    /// Whether a visit is news, and if so, whether the site is now steady.
    fn count(&mut self, site: u64, period: u64) -> Option<bool> {
        let (latest, count) = self.periods.entry(site).or_insert((u64::MAX, 0));
        (std::mem::replace(latest, period) != period).then_some(())?;
        *count += 1;
        matches!(*count, 1 | STEADY_PERIODS).then_some(*count > 1)
    }
}

impl Kernel {
    #[inline]
    pub(super) fn is_taking_census(&self) -> bool {
        let is_spent = |&(period, accesses): &(u64, u64)| {
            period == self.clock.monotonic / PERIOD && accesses >= ACCESSES_PER_PERIOD
        };
        self.scheduler.interest.sites
            && !self.census.accesses.get(&self.threads[self.current].ordinal).is_some_and(is_spent)
    }

    /// Tells an I/O call from those that other code makes. It is made from names, so it means the same in
    /// the next build. An interpreter's stack says little, so the thread and what it uses count too.
    pub(super) fn hash_of_call(&self, call: Sysno) -> u32 {
        let thread = &self.threads[self.current];
        let names = thread
            .name
            .bytes()
            .chain(self.describe_descriptor(thread.registers.rdi as i32).bytes());
        let letters = Vec::from_iter(names.filter(u8::is_ascii_alphabetic));
        let frames = self.unwind(self.current).take(CALL_FRAMES);
        frames.fold(xxh3_64_with_seed(&letters, call as u64), |hash, (_, place, _)| {
            place.function_hash(hash)
        }) as u32
    }
}

impl Running<'_> {
    /// Looks through what has been logged since there was room for so many accesses.
    pub(super) fn count_logged_sites(&mut self, room: u64) {
        if !self.is_taking_census() {
            return;
        }
        let (left, period) = (self.arena.processor.room_in_log(), self.clock.monotonic / PERIOD);
        self.scheduler.steps += room - left;
        let Kernel { census, arena, processes, current_process, threads, current, .. } =
            self.kernel;
        census.recent.resize(RECENT_SITES, (0, 0));
        let (numbering, thread) =
            (Numbering::of(&processes[*current_process]), threads[*current].ordinal);
        let watched = census.accesses.entry(thread).or_default();
        *watched = (period, room - left + if watched.0 == period { watched.1 } else { 0 });
        let is_mapped = |address| processes[*current_process].shares_writable_memory_at(address);
        let mut news = Vec::new();
        for access in (left + 1..=room).rev().map(|place| arena.processor.logged(place)) {
            census.shared.get_or_insert_with(SharedSites::new).learn(access, thread, &numbering);
            let recent = &mut census.recent[access.site as usize % RECENT_SITES];
            if std::mem::replace(recent, (access.site, period)) != (access.site, period) {
                news.extend(
                    census.count(access.site, period).map(|is_steady| {
                        (access.site, is_steady, false, is_mapped(access.address))
                    }),
                );
            }
        }
        let shared = census.shared.iter_mut().flat_map(|shared| shared.news.drain(..));
        for (site, is_steady, is_shared, is_mapped) in
            news.into_iter().chain(shared.map(|(site, _)| (site, false, true, false)))
        {
            let Some(module) = processes[*current_process].memory.module_at(site) else { continue };
            let (file, address) = (&module.executable, site - module.base);
            let key = xxh3_64_with_seed(file.name.as_bytes(), address);
            let name = || {
                let name = file.has_function_at(address).then(|| file.site_name(address));
                name.filter(|name| !is_runtime(&file.name, name))
            };
            let visit =
                Visit { key, is_steady, is_shared, is_mapped, is_atomic: file.is_atomic(address) };
            machine(self.host).visited_site(visit, &name);
        }
    }

    /// Called before the first try of a system call.
    pub(super) fn count_call(&mut self, call: Sysno) {
        if !self.scheduler.interest.sites || !is_io_call(call) {
            return;
        }
        let (stack, period) = (self.hash_of_call(call), self.clock.monotonic / PERIOD);
        let key = xxh3_64(&stack.to_le_bytes());
        if let Some(is_steady) = self.census.count(key, period) {
            if matches!(
                call,
                Sysno::fsync | Sysno::fdatasync | Sysno::msync | Sysno::rename | Sysno::renameat
            ) {
                let (kernel, machine) = (&*self.kernel, machine(self.host));
                kernel
                    .functions(kernel.current)
                    .filter(|name| !is_runtime("", name))
                    .for_each(|name| machine.storing_through(&name));
            }
            let name = || Some(format!("{}#{stack:08x}", call.name()));
            self.machine().visited_site(Visit { key, is_steady, ..Visit::default() }, &name);
        }
    }
}
