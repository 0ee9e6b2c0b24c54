//! Remembers the sites that an executable's threads visit, so that a `site_stall` can wait at them.
//!
//! Listing them makes a run several times slower, so only a few runs do. A *steady* site is one to which
//! a node keeps coming back, and any plan can wait there. The others are *occasional*, like those of
//! a recovery or a compaction. They are kept with the plan that first reached them.

use crate::Rng;
use reprise_host::{StallSite, Visit};
use reprise_plan::{Plan, Span};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::rc::Rc;

/// It bounds the memory.
const SITES_MAX: usize = 200_000;
/// The least tried of this many groups is taken.
const DRAWS: usize = 3;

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
}

impl Visits {
    pub fn add(&mut self, visit: Visit, at: Span, name: &dyn Fn() -> Option<String>) {
        let place = self.places.entry(visit.key).or_insert_with(|| {
            self.sites.push(Visited { name: name()?, first_at: at, visit });
            Some(self.sites.len() - 1)
        });
        if let Some(place) = *place {
            self.sites[place].visit.is_steady |= visit.is_steady;
        }
    }
}

/// A site, and when it was first reached.
pub(super) type Reached = (String, Span);

/// The sites of one function, or one I/O call from one stack.
#[derive(Default)]
struct Group {
    sites: Vec<Reached>,
    tries: u64,
}

/// Groups take turns, so that a long function gets no more stalls than a short one.
#[derive(Default)]
struct Groups {
    all: Vec<Group>,
    by_name: BTreeMap<String, usize>,
}

impl Groups {
    fn add(&mut self, group: &str, site: Reached) {
        let place = *self.by_name.entry(group.into()).or_insert_with(|| {
            // A newcomer would otherwise take every turn until it had caught up.
            let tries = self.all.last().map_or(0, |last| last.tries);
            self.all.push(Group { tries, sites: Vec::new() });
            self.all.len() - 1
        });
        self.all[place].sites.push(site);
    }

    fn pick(&mut self, rng: &mut Rng) -> Option<Reached> {
        let drawn = (0..DRAWS).map(|_| rng.below(self.all.len() as u64) as usize);
        let place = drawn.min_by_key(|&place| self.all.get(place).map(|group| group.tries))?;
        let group = self.all.get_mut(place)?;
        group.tries += 1;
        rng.pick(&group.sites).cloned()
    }
}

/// Some sites, by sort.
#[derive(Default)]
pub(super) struct Sites {
    /// Threads that share data under locks can affect each other only at these.
    atomic: Groups,
    calls: Groups,
    others: Groups,
}

impl Sites {
    fn add(&mut self, Visited { name, first_at, visit }: Visited) {
        let (sort, group) = match StallSite::parse(&name) {
            Some(StallSite::Instruction(function, _)) if visit.is_atomic => {
                (&mut self.atomic, function)
            }
            Some(StallSite::Instruction(function, _)) => (&mut self.others, function),
            _ => (&mut self.calls, &*name),
        };
        sort.add(group, (name.clone(), first_at));
    }

    pub fn pick(&mut self, rng: &mut Rng) -> Option<Reached> {
        let Sites { atomic, calls, others } = self;
        // A sort with few groups has soon had all that it needs.
        let weights = [(4, &*atomic), (2, &*calls), (1, &*others)];
        let [of_atomic, of_calls, of_others] =
            weights.map(|(weight, sort)| weight * (sort.all.len() as u64).isqrt());
        match rng.below(of_atomic + of_calls + of_others) {
            ticket if ticket < of_atomic => atomic.pick(rng),
            ticket if ticket < of_atomic + of_calls => calls.pick(rng),
            _ => others.pick(rng),
        }
    }
}

#[derive(Default)]
pub(super) struct Census {
    /// Whether the next run is to list its sites.
    pub is_due: bool,
    /// How many runs have been asked to, and how many plans have been made from what they listed.
    pub asked: u64,
    pub used: u64,
    pub steady: Sites,
    /// Each plan that reached new occasional sites, with how many, and those sites.
    occasional: Vec<(Rc<Plan>, u64, Sites)>,
    /// Each site's key, and whether it was steady.
    known: FxHashSet<(u64, bool)>,
}

impl Census {
    pub fn is_empty(&self) -> bool {
        self.known.is_empty()
    }

    pub fn add(&mut self, plan: &Rc<Plan>, visits: Visits) {
        let (mut count, mut occasional) = (0, Sites::default());
        for site in visits.sites.into_iter().take(SITES_MAX.saturating_sub(self.known.len())) {
            let Visit { key, is_steady, .. } = site.visit;
            if self.known.contains(&(key, true)) || !self.known.insert((key, is_steady)) {
                continue;
            } else if is_steady {
                self.steady.add(site);
            } else {
                count += 1;
                occasional.add(site);
            }
        }
        self.occasional.extend((count > 0).then(|| (plan.clone(), count, occasional)));
    }

    /// A plan with the occasional sites that it reached first. The more of those, the likelier it is.
    pub fn occasion(&mut self, rng: &mut Rng) -> Option<(Rc<Plan>, &mut Sites)> {
        let all = self.occasional.iter_mut();
        let drawn = all.map(|occasion| (rng.next_u64() / occasion.1.isqrt(), occasion));
        drawn.min_by_key(|(draw, _)| *draw).map(|(_, (plan, _, sites))| (plan.clone(), sites))
    }
}
