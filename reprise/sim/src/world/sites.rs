//! The state of every probe and buggify site.

use super::{NEVER, Task, World};
use crate::catalog::site_number;
use crate::digest::hash_bytes;
use crate::luck::{Draws, Purpose};
use reprise_host::{NodeId, Site, SiteKind, sites};
use reprise_plan::{Action, Catalog, Effect, Plan, SiteInfo};
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Gives each site its place in the catalog, and marks probes where a crash cannot lose them.
#[derive(Clone)]
pub(super) struct SiteIndex {
    /// The linker's table, which costs a check each time that it is asked for.
    table: &'static [Site],
    /// The system's further sites, which follow that table in `numbers`.
    more: &'static [Site],
    /// From the linker's order to the catalog's.
    numbers: Rc<[usize]>,
    /// See [`reprise_plan::recorder::PROBE_MARKS`]. Empty if nobody would read them.
    marks: &'static [AtomicU64],
}

pub(crate) struct Sites {
    pub(super) index: SiteIndex,
    /// Whether the running handler has marked a probe after a fault had killed its process.
    pub(super) has_uncounted_marks: bool,
    pub probes: Vec<Probe>,
    buggify: Vec<Buggify>,
    /// Whether the system has a site that is reached without a host.
    pub(super) any_hostless: bool,
}

pub(crate) struct Probe {
    name_hash: u64,
    pub hits: u32,
    pub last_hit: u64,
    /// The faults that it will set off.
    pub(super) waiting: Vec<usize>,
}

struct Buggify {
    name_hash: u64,
    /// For each node, its draws and the faults in force. Empty if the plan never names the site.
    nodes: Vec<(Draws, Vec<usize>)>,
}

impl SiteIndex {
    /// A site's place among those of its kind in the catalog.
    #[inline]
    pub fn number(&self, site: &'static Site) -> usize {
        let further = || Some(self.table.len() + self.more.element_offset(site)?);
        self.numbers[self.table.element_offset(site).or_else(further).expect("the site is known")]
    }

    #[inline]
    pub fn mark(&self, probe: usize, is_reached: bool) {
        if let Some(mark) = self.marks.get(probe) {
            mark.store(is_reached.into(), Relaxed);
        }
    }
}

impl Sites {
    pub fn new(
        plan: &Plan,
        catalog: &Catalog,
        more: &'static [Site],
        probe_marks: &'static [AtomicU64],
    ) -> Sites {
        let marks = probe_marks.get(1..1 + catalog.probes.len());
        if let Some(marks) = marks {
            marks.iter().for_each(|mark| mark.store(0, Relaxed));
            probe_marks[0].store(marks.len() as u64 + 1, Relaxed);
        }
        let number = |site: &Site| match site.kind {
            SiteKind::Probe => site_number(&catalog.probes, site.name),
            SiteKind::Buggify => site_number(&catalog.buggify_sites, site.name),
        };
        let name_hash = |site: &SiteInfo| hash_bytes(site.name.as_bytes());
        let probe =
            |site| Probe { name_hash: name_hash(site), hits: 0, last_hit: 0, waiting: Vec::new() };
        let unused = |site| Buggify { name_hash: name_hash(site), nodes: Vec::new() };
        let mut buggify: Vec<_> = catalog.buggify_sites.iter().map(unused).collect();
        for fault in &plan.faults {
            if let Action::Buggify { site, .. } = &fault.action {
                let nodes = &mut buggify[site_number(&catalog.buggify_sites, site)].nodes;
                nodes.resize(catalog.nodes.into(), Default::default());
            }
        }
        Sites {
            index: SiteIndex {
                table: sites(),
                more,
                numbers: sites().iter().chain(more).map(number).collect(),
                marks: marks.unwrap_or_default(),
            },
            probes: catalog.probes.iter().map(probe).collect(),
            has_uncounted_marks: false,
            buggify,
            any_hostless: !reprise_host::private::HOSTLESS_SITES.is_empty(),
        }
    }

    /// A killed handler runs to its end, and may yet crash for what it has reached.
    #[cold]
    pub(super) fn mark_uncounted(&mut self, site: &'static Site) {
        self.index.mark(self.index.number(site), true);
        self.has_uncounted_marks = true;
    }

    /// Once that handler has returned, it has had no effect.
    #[cold]
    pub(super) fn clear_uncounted_marks(&mut self) {
        for (number, probe) in self.probes.iter().enumerate() {
            self.index.mark(number, probe.hits > 0);
        }
        self.has_uncounted_marks = false;
    }

    pub(super) fn enable(&mut self, site: Option<usize>, node: NodeId, fault: usize) {
        self.in_force(site, node).push(fault);
    }

    pub(super) fn disable(&mut self, site: Option<usize>, node: NodeId, fault: usize) {
        self.in_force(site, node).retain(|&other| other != fault);
    }

    fn in_force(&mut self, site: Option<usize>, node: NodeId) -> &mut Vec<usize> {
        &mut self.buggify[site.expect("a buggify fault has a site")].nodes[node.index()].1
    }

    /// The buggify faults in force on a node, each with the hash of its site's name.
    pub(super) fn in_force_on(&self, node: NodeId) -> impl Iterator<Item = (u64, usize)> {
        self.buggify.iter().flat_map(move |site| {
            let faults = site.nodes.get(node.index()).into_iter().flat_map(|(_, faults)| faults);
            faults.map(|&fault| (site.name_hash, fault))
        })
    }

    pub(super) fn disarm(&mut self) {
        self.probes.iter_mut().for_each(|probe| probe.waiting.clear());
    }
}

impl World<'_> {
    #[inline]
    pub(super) fn hit_probe(&mut self, site: &'static Site, node: NodeId, task: Task) {
        let number = self.sites.index.number(site);
        self.sites.index.mark(number, true);
        let probe = &mut self.sites.probes[number];
        probe.hits = probe.hits.saturating_add(1);
        probe.last_hit = self.now;
        self.recorder.digest.add(probe.name_hash);
        self.recorder.note(|| Effect::Probe(site.name.into()));
        if self.next_sample != NEVER && self.recorder.watcher.probed(node, number) {
            self.next_sample = 0;
        }
        if !probe.waiting.is_empty() && !self.is_replaced(node) {
            self.trigger(number, node, task);
        }
    }

    #[inline]
    pub(super) fn reach_buggify(&mut self, site: &'static Site, node: NodeId) -> bool {
        let number = self.sites.index.number(site);
        let state = &mut self.sites.buggify[number];
        self.recorder.digest.add(!state.name_hash);
        let Some((draws, in_force)) = state.nodes.get_mut(node.index()) else { return false };
        // Drawn outside a fault's window too, so that narrowing the window changes no decision.
        let now = self.machines[node.index()].local_time;
        let bits = draws.next(self.luck ^ Purpose::Buggify.of(node.0.into()), now);
        let fires = |&fault: &usize| {
            let state = &self.faults[fault];
            matches!(state.fault.action, Action::Buggify { per_million, .. }
                if now < state.until && state.rng_for(bits).per_million(per_million.0))
        };
        let Some(fault) = in_force.iter().copied().find(fires) else { return false };
        self.took_effect(fault, || format!("{} fired", site.name));
        true
    }
}
