//! Remembers the sites that an executable's threads visit, so that a `site_stall` can wait at them.
//!
//! Listing them makes a run several times slower, so only a few runs do. A *steady* site is one to which
//! a node keeps coming back, and any plan can wait there. The others are *occasional*, like those of
//! a recovery or a compaction. They are kept with the plan that first reached them.

use crate::Rng;
use reprise_host::{StallSite, Visit};
use reprise_plan::{Plan, Span};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

/// It bounds the memory.
const SITES_MAX: usize = 200_000;
/// Each census waits for this many more turns than the one before did.
const TURNS_PER_CENSUS: u64 = 30;

/// A site as one run showed it.
struct Visited {
    name: String,
    first_at: Span,
    visit: Visit,
}

/// The sites that one run has visited.
#[derive(Default)]
pub(super) struct Visits {
    sites: Vec<Visited>,
    /// By key, the place in `sites` of each that is worth a stall.
    places: FxHashMap<u64, Option<usize>>,
    /// The packages that were on the stack when a file was synced or renamed.
    pub storing: BTreeSet<String>,
}

impl Visits {
    pub fn add(&mut self, visit: Visit, at: Span, name: &dyn Fn() -> Option<String>) {
        let place = self.places.entry(visit.key).or_insert_with(|| {
            self.sites.push(Visited { name: name()?, first_at: at, visit });
            Some(self.sites.len() - 1)
        });
        if let Some(place) = *place {
            self.sites[place].visit.is_steady |= visit.is_steady;
            self.sites[place].visit.is_shared |= visit.is_shared;
            self.sites[place].visit.is_mapped |= visit.is_mapped;
        }
    }
}

/// The Go package of a function or a site, or its outermost two Rust modules or C++ namespaces. Other
/// languages have all their functions in one, whose name is empty.
pub(super) fn package_of(name: &str) -> &str {
    let name = name.trim_start_matches(['<', '&']);
    if let Some((end, _)) = name.match_indices("::").take(2).last() {
        return &name[..end];
    }
    let last_folder = name.rfind('/').unwrap_or(0);
    name[last_folder..].find('.').map_or("", |dot| &name[..last_folder + dot])
}

/// A site, and when it was first reached.
pub(super) type Reached = (String, Span);

/// Sites of one sort.
#[derive(Default)]
struct Pool {
    sites: Vec<Reached>,
    /// The places in `sites` of those of each function.
    groups: Vec<Vec<usize>>,
    by_function: BTreeMap<String, usize>,
}

impl Pool {
    fn add(&mut self, function: &str, site: Reached) {
        let group = *self.by_function.entry(function.into()).or_insert(self.groups.len());
        self.groups.resize(self.by_function.len(), Vec::new());
        self.groups[group].push(self.sites.len());
        self.sites.push(site);
    }

    /// A short function may lie wholly within the window of a race, and a long one may hold it. So
    /// half of the picks treat all functions alike, and half all sites.
    fn pick(&self, rng: &mut Rng) -> Option<&Reached> {
        let group = rng.pick(&self.groups)?;
        if rng.percent(50) { rng.pick(&self.sites) } else { self.sites.get(*rng.pick(group)?) }
    }
}

/// Some sites, by sort.
#[derive(Default)]
pub(super) struct Sites {
    /// Threads that share data under locks can affect each other only at these.
    atomic: Pool,
    /// Memory that is mapped to be shared holds no private object, as the heap mostly does.
    mapped: Pool,
    /// Those that share other data without locks can at these.
    shared: Pool,
    calls: Pool,
    /// A stall at one of these stands for one at a lock in a library, say.
    others: Pool,
}

impl Sites {
    fn add(&mut self, Visited { name, first_at, visit }: Visited) {
        let (pool, function) = match StallSite::parse(&name) {
            Some(StallSite::Instruction(function, _)) if visit.is_atomic => {
                (&mut self.atomic, function)
            }
            Some(StallSite::Instruction(function, _)) if visit.is_mapped => {
                (&mut self.mapped, function)
            }
            Some(StallSite::Instruction(function, _)) if visit.is_shared => {
                (&mut self.shared, function)
            }
            Some(StallSite::Instruction(function, _)) => (&mut self.others, function),
            _ => (&mut self.calls, &*name),
        };
        pool.add(function, (name.clone(), first_at));
    }

    pub fn pick_call(&self, rng: &mut Rng) -> Option<Reached> {
        self.calls.pick(rng).cloned()
    }

    pub fn pick(&self, rng: &mut Rng) -> Option<Reached> {
        // A pool with few functions has soon had all that it needs.
        let pools = [
            (24, &self.mapped),
            (8, &self.atomic),
            (4, &self.shared),
            (2, &self.calls),
            (1, &self.others),
        ];
        let pools = pools.map(|(weight, pool)| (weight * (pool.groups.len() as u64).isqrt(), pool));
        let mut ticket = rng.below(pools.iter().map(|(weight, _)| weight).sum());
        let mut drawn = pools.iter().filter(|(weight, _)| {
            let is_drawn = ticket < *weight;
            ticket = ticket.wrapping_sub(*weight);
            is_drawn
        });
        drawn.next()?.1.pick(rng).cloned()
    }
}

#[derive(Default)]
pub(super) struct Census {
    /// Whether the next run is to list its sites.
    pub is_due: bool,
    /// How many runs have been asked to, and how many turns are left until the next is.
    asked: u64,
    turns_left: u64,
    pub steady: Sites,
    /// Each plan that reached new occasional sites, with how many, and those sites.
    occasional: Vec<(Rc<Plan>, u64, Sites)>,
    /// Each site's key, and whether it was steady.
    known: FxHashSet<(u64, bool)>,
    storing: BTreeSet<String>,
}

impl Census {
    pub fn is_empty(&self) -> bool {
        self.known.is_empty()
    }

    /// Whether a site is an I/O call, or in a package that has been seen on the way to a sync.
    pub fn is_near_storage(&self, site: &str) -> bool {
        match StallSite::parse(site) {
            Some(StallSite::Instruction(function, _)) => {
                self.storing.contains(package_of(function))
            }
            _ => true,
        }
    }

    /// Says whether the specialist's next plan is to list its sites. Ever fewer do.
    pub fn takes_turn(&mut self) -> bool {
        self.is_due = self.turns_left == 0;
        self.asked += u64::from(self.is_due);
        self.turns_left =
            if self.is_due { self.asked * TURNS_PER_CENSUS } else { self.turns_left - 1 };
        self.is_due
    }

    pub fn add(&mut self, plan: Option<&Plan>, visits: Visits) {
        self.storing.extend(visits.storing);
        let (mut count, mut occasional) = (0, Sites::default());
        for site in visits.sites.into_iter().take(SITES_MAX.saturating_sub(self.known.len())) {
            let Visit { key, is_steady, .. } = site.visit;
            let is_of_use = is_steady || plan.is_some();
            if !is_of_use
                || self.known.contains(&(key, true))
                || !self.known.insert((key, is_steady))
            {
                continue;
            } else if is_steady {
                self.steady.add(site);
            } else {
                count += 1;
                occasional.add(site);
            }
        }
        let plan = plan.filter(|_| count > 0);
        self.occasional.extend(plan.map(|plan| (Rc::new(plan.clone()), count, occasional)));
    }

    /// A plan with the occasional sites that it reached first. The more of those, the likelier it is.
    pub fn occasion(&self, rng: &mut Rng) -> Option<(Rc<Plan>, &Sites)> {
        let all = self.occasional.iter();
        let drawn = all.map(|occasion| (rng.next_u64() / occasion.1.isqrt(), occasion));
        drawn.min_by_key(|(draw, _)| *draw).map(|(_, (plan, _, sites))| (plan.clone(), sites))
    }
}

#[test]
fn a_function_is_known_by_its_package() {
    for (function, package) in [
        ("a.io/db/wal.(*Log).Save.func1", "a.io/db/wal"),
        ("main.serve", "main"),
        ("<ledger::store::Log as raft::Storage>::append", "ledger::store"),
        ("ledger::main", "ledger"),
        ("write_page", ""),
    ] {
        assert_eq!(package_of(function), package);
    }
}
