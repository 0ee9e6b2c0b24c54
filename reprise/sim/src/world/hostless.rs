//! Hooks that are reached with no `Host` at hand, as deep inside a library.
//!
//! Such a site has no access to the world. So before a handler runs, the world copies the buggify
//! faults that are in force into a thread-local variable. The sites that were hit are collected
//! from there at the handler's next host call, or at its end.

use super::sites::SiteIndex;
use super::{Task, World};
use crate::Rng;
use crate::digest::hash_bytes;
use crate::luck::{Purpose, mix};
use reprise_host::private::{HOSTLESS_HOOK, Reached, linkme};
use reprise_host::{NodeId, SiteKind};
use reprise_plan::Action;
use std::cell::RefCell;
use std::panic::Location;

/// What one handler's sites need, and what they did.
pub(super) struct Hostless {
    /// For each buggify fault in force: its site's name's hash, its index, its chance and its
    /// generator.
    in_force: Vec<(u64, usize, u32, Rng)>,
    /// Each site that was reached, and the fault that made it fire.
    reached: Vec<(Reached, Option<usize>)>,
    index: SiteIndex,
}

thread_local! {
    /// Present only while a node's own code runs, so that checks and tracing hit no site.
    static CURRENT: RefCell<Option<Hostless>> = const { RefCell::new(None) };
}

#[linkme::distributed_slice(HOSTLESS_HOOK)]
#[linkme(crate = linkme)]
static HOOK: fn(Reached) -> Option<bool> = reach;

fn reach(hook: Reached) -> Option<bool> {
    CURRENT.with_borrow_mut(|current| {
        let Hostless { in_force, reached, index } = current.as_mut()?;
        let Reached::Site(site) = hook else {
            reached.push((hook, None));
            return Some(false);
        };
        let name = (site.kind == SiteKind::Buggify).then(|| hash_bytes(site.name.as_bytes()));
        let mut faults = in_force.iter_mut().filter(|(hash, ..)| Some(*hash) == name);
        let fired =
            faults.find_map(|(_, fault, chance, rng)| rng.per_million(*chance).then_some(*fault));
        // The handler may crash before its sites are collected.
        if site.kind == SiteKind::Probe {
            index.mark(index.number(site), true);
        }
        reached.push((hook, fired));
        Some(fired.is_some())
    })
}

impl World<'_> {
    #[cold]
    pub(super) fn begin_hostless(&mut self, node: NodeId) {
        let (now, key) = (self.now, self.key(Purpose::Buggify, node.0.into()));
        let in_force = self.sites.in_force_on(node).filter_map(|(name, index)| {
            let state = &self.faults[index];
            let Action::Buggify { per_million, .. } = state.fault.action else { return None };
            (now < state.until).then(|| (name, index, per_million.0, state.rng_for(mix(key, now))))
        });
        CURRENT.set(Some(Hostless {
            in_force: in_force.collect(),
            reached: Vec::new(),
            index: self.sites.index.clone(),
        }));
    }

    /// Counts the sites that were reached since the last host call, unless the process is dead. It
    /// stops at an invariant that was broken, and gives its name and place.
    #[cold]
    pub(super) fn collect_hostless(
        &mut self,
        node: NodeId,
        task: Task,
        is_alive: bool,
    ) -> Option<(&'static str, &'static Location<'static>)> {
        let reached = CURRENT.with_borrow_mut(|current| {
            current.as_mut().map(|hostless| std::mem::take(&mut hostless.reached))
        });
        for (hook, fired) in reached.unwrap_or_default() {
            match (hook, fired) {
                (Reached::Site(site), _) if site.kind == SiteKind::Probe => match is_alive {
                    true => self.hit_probe(site, node, task),
                    false => self.sites.mark_uncounted(site),
                },
                (Reached::Held(assertion), _) => self.checks_made.add_assertion(assertion),
                _ if !is_alive => {}
                (Reached::Site(site), Some(fault)) => {
                    self.took_effect(fault, || format!("{} fired", site.name))
                }
                (Reached::Site(_), None) => {}
                (Reached::Margin(name, value), _) => self.note_margin(name, value),
                (Reached::Violated(invariant, place), _) => return Some((invariant, place)),
            }
        }
        None
    }

    /// Switches the sites off, and gives what [`World::resume_hostless`] needs.
    #[inline]
    pub(super) fn suspend_hostless(&self) -> Option<Hostless> {
        self.sites.any_hostless.then(|| CURRENT.take()).flatten()
    }

    #[inline]
    pub(super) fn resume_hostless(&self, suspended: Option<Hostless>) {
        if suspended.is_some() {
            CURRENT.set(suspended);
        }
    }
}
