//! Decides which short plan to run next, and learns from what each run showed.
//!
//! Other processes, and later ones, get only its plans with their new features, and [`Strategy::shares`].

use super::feature_map::{Entry, FeatureMap, OVERHEAD};
use super::features::{Detail, Extractor, Hit, RunFeatures};
use super::hidden_damage::{self, Leads};
use super::precedents;
use super::shares::{Shares, Spent};
use super::sightings::Seen;
use super::size::UsualSize;
use super::specialists::{Context, SPECIALISTS};
use crate::expand::{Moment, Mutator, reaction_time};
use crate::profile::{Rules, Signal};
use crate::run::run_in;
use crate::{Rng, System, Watcher};
use reprise_plan::{Catalog, NodeId, Outcome, Plan, PlanError, Seed, Span};
use std::collections::BTreeMap;
use std::rc::Rc;

/// This many runs are made before any is mutated, so that what is rare can be told from what is
/// not.
const RUNS_BEFORE_MUTATIONS: u64 = 4;

/// A process takes its runs to stand for those of at most so many others. In a wider hunt, it would give
/// up on each feature and lead after one try.
const PROCESSES_MAX: u64 = 64;
/// A lesson may claim any count, and no product of counts and costs may overflow.
const RUNS_MAX: u64 = 1 << 20;

/// A plan that is about to run. The search loop may change its `calm_for`, and nothing else.
pub(super) struct Candidate {
    pub plan: Plan,
    /// Who pays for it, unless it came from the corpus.
    turn: Option<Turn>,
    follows_lead: bool,
}

impl Candidate {
    /// The specialist that made it, if one did.
    pub fn specialist(&self) -> Option<&'static str> {
        let name = |turn: Turn| turn.made_by.map_or("random", |place| SPECIALISTS[place].name);
        self.turn.map(name).or(self.follows_lead.then_some("leads"))
    }
}

#[derive(Clone, Copy)]
struct Turn {
    family: usize,
    /// None for one of the extra random plans.
    specialist: Option<usize>,
    /// None also if that specialist had nothing to work on.
    made_by: Option<usize>,
    /// How many turns share the cost of the run.
    shared_by: u64,
}

/// The account of the profile, or of one of its variants.
struct Family {
    share: u64,
    spent: Spent,
    specialists: Shares,
}

pub(super) struct Strategy {
    rules: Rules,
    catalog: Catalog,
    rng: Rng,
    features: FeatureMap,
    leads: Leads,
    /// The profile's, and then its variants'.
    families: Vec<Family>,
    usual_size: UsualSize,
    /// A running mean of what a turn costs, in events.
    usual_cost: u64,
    runs: u64,
    /// The hunt's processes have made about so many runs between them.
    hunt_runs: u64,
}

impl Strategy {
    pub fn new(rules: Rules, catalog: Catalog, seed: Seed) -> Strategy {
        let mut rng = Rng::new(seed.0);
        let variants = rules.variants.iter().map(|it| (it.share, it));
        let families = [(100, &rules)].into_iter().chain(variants).map(|(share, rules)| {
            let (spent, specialists) =
                (Spent::new(&mut rng), Shares::new(rules, &catalog, &mut rng));
            Family { share: specialists.scale(share), spent, specialists }
        });
        Strategy {
            families: families.collect(),
            usual_size: UsualSize::new(&rules, &catalog),
            usual_cost: OVERHEAD,
            features: FeatureMap::default(),
            leads: Leads::default(),
            runs: 0,
            hunt_runs: 0,
            rules,
            catalog,
            rng,
        }
    }

    /// `own` of those runs are this process's, whether or not it could learn from them.
    pub fn set_hunt_runs(&mut self, runs: u64, own: u64) {
        self.hunt_runs = runs;
        let elsewhere = (runs.saturating_sub(own) / own.max(1)).min(PROCESSES_MAX);
        (self.features.runs_elsewhere, self.leads.runs_elsewhere) = (elsewhere, elsewhere);
    }

    /// A plan from the family and the specialist whose turn it is.
    pub fn propose(&mut self) -> Candidate {
        if let Some(plan) = self.follow_lead() {
            return Candidate { follows_lead: true, ..self.adopt(plan) };
        }
        loop {
            let (plan, turn) = self.take_turn();
            let Some(shared_by) = self.usual_size.admit(&plan, &mut self.rng) else {
                self.charge(turn, self.usual_cost);
                continue;
            };
            // Charged now, so that a specialist whose runs end in a panic does not keep the turn.
            self.charge(turn, OVERHEAD);
            return Candidate { turn: Some(Turn { shared_by, ..turn }), ..self.adopt(plan) };
        }
    }

    fn follow_lead(&mut self) -> Option<Plan> {
        let Strategy { rules, catalog, rng, features, leads, usual_size, .. } = self;
        let lead = Some(leads.next(rng)?);
        let plan = hidden_damage::propose(&mut Context { rules, catalog, features, rng, lead })?;
        usual_size.admit(&plan, rng).map(|_| plan)
    }

    /// If the specialist has nothing to work on, its turn is spent on a random plan, which may give
    /// it something.
    fn take_turn(&mut self) -> (Plan, Turn) {
        let hunt_runs = self.hunt_runs.max(self.runs);
        let Strategy { rules, catalog, rng, features, families, runs, usual_cost, .. } = self;
        let enabled = (0..families.len()).filter(|&it| families[it].share > 0);
        let place = |&it: &usize| families[it].spent.place(*usual_cost, families[it].share);
        let family = enabled.min_by_key(place).unwrap_or(0);
        // Random plans find shallow bugs soonest, so they get extra turns early on.
        let early = u64::from(rules.guided.runs_at_half_random);
        let is_random =
            *runs < RUNS_BEFORE_MUTATIONS.min(early) || rng.below(early + hunt_runs) < early;
        let specialist =
            families[family].specialists.next(*usual_cost).filter(|_| family > 0 || !is_random);
        let (rules, features) = match family.checked_sub(1) {
            Some(variant) => (&rules.variants[variant], &mut FeatureMap::default()),
            None => (&*rules, features),
        };
        let mut context = Context { rules, catalog, features, rng, lead: None };
        let plan = specialist.and_then(|it| (SPECIALISTS[it].propose)(&mut context));
        let made_by = specialist.filter(|_| plan.is_some());
        let plan = plan.unwrap_or_else(|| context.new_plan().fresh());
        (plan, Turn { family, specialist, made_by, shared_by: 1 })
    }

    fn charge(&mut self, turn: Turn, events: u64) {
        let family = &mut self.families[turn.family];
        family.spent.add(events, family.share);
        turn.specialist.into_iter().for_each(|it| family.specialists.charge(it, events));
    }

    /// A plan from the corpus, to be run as it is. It is valid for this build.
    pub fn adopt(&self, plan: Plan) -> Candidate {
        Candidate { plan, turn: None, follows_lead: false }
    }

    /// A mutation of `parent` around something that happened on `node` at time `at`.
    pub fn branch(&mut self, parent: &Plan, at: Span, node: NodeId) -> Candidate {
        let mut mutator = Mutator::new(
            self.rules.of(parent),
            &self.catalog,
            Seed(self.rng.next_u64()),
            Some(parent),
        );
        mutator.read_after_write_from(at);
        let plan = match self.rng.percent(20) {
            true => mutator.small_mutation(&Moment::plain(at, node)),
            false => mutator.large_mutation(&Moment::plain(at, node)),
        };
        self.adopt(plan)
    }

    /// A variation of a precedent, by a few large steps.
    pub fn vary(&mut self, precedent: &Plan) -> Result<Candidate, PlanError> {
        let plan = precedents::varied(precedent, &self.rules, &self.catalog, &mut self.rng)?;
        Ok(self.adopt(plan))
    }

    /// Runs a candidate exactly as a replay of its plan would.
    pub fn run<S: System>(
        &mut self,
        candidate: &Candidate,
        watcher: &mut dyn Watcher,
    ) -> Result<(Outcome, RunFeatures), PlanError> {
        let mut signals = self.rules.guided.signals.clone();
        signals.retain(|&signal| signal != Signal::Removed);
        let (plan, idle_gap) = (&candidate.plan, reaction_time(&self.rules) / 8);
        let mut extractor = Extractor::new(watcher, &self.catalog, &signals, plan, idle_gap);
        extractor.list_visits(std::mem::take(&mut self.features.census.is_due));
        let outcome = run_in::<S>(&self.catalog, plan, &mut extractor)?;
        let (cost, mut seen) = (extractor.cost(), extractor.finish());
        if let Some(visits) = seen.visits.take() {
            // A census is too dear to waste, but a plan that fails is not worth going back to.
            self.features.census.add(outcome.violation.is_none().then_some(plan), visits);
        }
        if let Some(turn) = candidate.turn {
            self.charge(turn, cost / turn.shared_by);
            let earlier = self.runs.min(31);
            self.usual_cost =
                (self.usual_cost * earlier + OVERHEAD + cost / turn.shared_by) / (earlier + 1);
        }
        Ok((outcome, seen))
    }

    /// Learns from a run that passed. Returns what no earlier run had shown, the most telling first. The
    /// corpus keeps a plan for the sake of these, so each must mean the same in every build.
    pub fn learn(&mut self, candidate: Candidate, seen: RunFeatures) -> Vec<Seen> {
        self.runs += 1;
        let (plan, mut new) = (Rc::new(candidate.plan), Vec::new());
        if candidate.follows_lead {
            self.leads.charge(seen.cost / self.usual_cost, &seen.leads);
        }
        for (symptom, moment) in seen.leads {
            let run = Entry::new(&plan, moment, Detail::None, seen.cost);
            let nth = self.leads.add(symptom, run, !candidate.follows_lead, &mut self.rng);
            new.extend(nth.map(|nth| Seen::Lead { symptom, nth, moment, events: seen.cost }));
        }
        self.features.cues.add(seen.cues);
        self.features.sites.add(seen.sites);
        self.features.settled = seen.settled;
        let mut hits = self.features.add(&plan, seen.hits, &mut self.rng);
        // A new feature is worth less the more of its kind there are.
        hits.sort_by_key(|hit| self.features.count(hit.signal));
        if let Some(Turn { family, specialist: Some(specialist), .. }) = candidate.turn {
            let worth = |hit: &Hit| 1_000_000 / (100 + self.features.count(hit.signal));
            let reward = hits.first().map_or(0, worth) as u64;
            self.families[family].specialists.reward(specialist, reward);
        }
        new.extend(hits.into_iter().map(Seen::Feature));
        new
    }

    /// Learns what another process's run of this plan showed, as about so many runs have by now.
    pub fn learn_lesson(&mut self, plan: Plan, seen: Vec<Seen>, runs: u64) {
        let plan = Rc::new(plan);
        for seen in seen {
            match seen {
                Seen::Feature(hit) if self.rules.guided.signals.contains(&hit.signal) => {
                    self.features.add_new(&plan, &hit, runs.clamp(1, RUNS_MAX));
                }
                Seen::Feature(_) => {}
                Seen::Lead { symptom, moment, events, .. } => {
                    let run = Entry::new(&plan, moment, Detail::None, events);
                    self.leads.add(symptom, run, true, &mut self.rng);
                }
            }
        }
    }

    /// What each specialist has earned, by name, for a later search to start from.
    pub fn shares(&self) -> BTreeMap<String, u32> {
        self.families[0].specialists.factors()
    }

    /// Starts from an earlier search's [`Strategy::shares`], whose names and values may be
    /// anything.
    pub fn set_shares(&mut self, shares: &BTreeMap<String, u32>) {
        self.families[0].specialists.set_factors(shares);
    }
}
