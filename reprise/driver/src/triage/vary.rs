//! Variations of a plan: the same faults, with other luck, timing and load.
//!
//! A shrunk plan is fragile. Its fault windows may cover a single message and it has hardly any
//! load, so almost any edit to the system makes it pass. A variation widens the windows and
//! restores some load.

use crate::runner::Run;
use crate::triage::timeline;
use reprise_plan::{
    Action, Burst, Catalog, Chance, Fault, NodeId, Plan, Seed, Span, StallSite, Target, salted,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Each of these strikes at an instruction that luck picks, so one alone would seldom hit the right one.
const STALLS_PER_FORGOTTEN_SITE: u32 = 12;
/// The rate of added bursts, if the plan has none to copy, as a multiple of its background.
const BURST_FACTOR: u32 = 100;
/// Variations are derived from variations, so the background load needs a ceiling.
const ARRIVALS_ENOUGH: u64 = 2_000;

/// Numbered draws under one key.
pub(crate) struct KeyedRng {
    key: u64,
    count: u64,
}

impl KeyedRng {
    pub fn new(luck: Seed, number: u64) -> KeyedRng {
        KeyedRng { key: xxh3_64_with_seed(&number.to_le_bytes(), salted(luck.0)), count: 0 }
    }

    pub fn roll(&mut self) -> u64 {
        self.count += 1;
        xxh3_64_with_seed(&self.count.to_le_bytes(), self.key)
    }

    pub fn below(&mut self, limit: u64) -> u64 {
        self.roll() % limit.max(1)
    }

    pub fn one_in(&mut self, count: u64) -> bool {
        self.below(count) == 0
    }

    /// Up to `longest`, with each halving down to a thousandth of it equally likely.
    pub fn span(&mut self, longest: Span) -> Span {
        let scale = longest.as_micros() >> self.below(11);
        Span::micros(self.below(scale))
    }
}

/// The same plan with other luck throughout.
pub(crate) fn reroll(plan: &Plan, number: u64) -> Plan {
    let luck = Seed(KeyedRng::new(plan.luck, number).roll());
    let mut rerolled = Plan { luck, luck_changes: Vec::new(), ..plan.clone() };
    timeline::rewind(&mut rerolled);
    rerolled
}

/// Variation `number` of a plan. It never has a shorter calm, or faults of another kind.
pub fn vary(plan: &Plan, catalog: &Catalog, number: u64) -> Plan {
    let mut varied = reroll(plan, number);
    let rng = &mut KeyedRng::new(varied.luck, number);
    if rng.one_in(8) {
        return varied;
    }
    if !rng.one_in(4) {
        restore_load(&mut varied, rng);
    }
    for fault in &mut varied.faults {
        if rng.one_in(2) {
            widen(fault, rng);
        }
    }
    // Timers that began at boot meet the faults in another phase.
    let delay = rng.span(Span::secs(4));
    timeline::insert(&mut varied, Span::ZERO, delay);
    if !varied.faults.is_empty() && rng.one_in(2) {
        let fault = &varied.faults[rng.below(varied.faults.len() as u64) as usize];
        let (at, length) = (fault.at.saturating_sub(timeline::TICK), rng.span(Span::secs(2)));
        if rng.one_in(2) {
            timeline::insert(&mut varied, at, length);
        } else {
            let from = at.saturating_sub(length).max(at / 2);
            timeline::cut(&mut varied, reprise_plan::Window { from, until: at });
            timeline::rewind(&mut varied);
        }
    }
    if rng.one_in(4) {
        add_bursts(&mut varied, rng);
    }
    if rng.one_in(8) {
        let shift = rng.below(catalog.nodes.into()) as u8;
        let rotated =
            Vec::from_iter((0..catalog.nodes).map(|it| NodeId((it + shift) % catalog.nodes)));
        varied.faults.iter_mut().for_each(|fault| renumber(fault, &rotated));
    }
    if rng.one_in(2) {
        varied.calm_at += rng.span(Span::secs(16));
    }
    varied
}

/// The plan with its faults much later, earlier and further apart. A shrunk plan's come so early that
/// all its variations may share a probe which only tells of the system's age.
pub(crate) fn at_other_times(plan: &Plan) -> impl Iterator<Item = Plan> {
    const DELAYS_AND_SCALES: [(u64, u64); 8] =
        [(8, 1000), (16, 1000), (32, 1000), (64, 1000), (0, 30), (0, 250), (0, 4000), (16, 4000)];
    (0..).zip(DELAYS_AND_SCALES).map(|(number, (seconds, thousandths))| {
        let mut moved = reroll(plan, number);
        timeline::scale(&mut moved, thousandths);
        timeline::insert(&mut moved, Span::ZERO, Span::secs(seconds));
        moved
    })
}

/// The plan with each fault aimed at the role that its node had in a run, since other luck may give that
/// role to another node.
pub(crate) fn aimed_by_role(plan: &Plan, run: &Run) -> Plan {
    let mut plan = plan.clone();
    let effects = run.outcome.iter().flat_map(|outcome| &outcome.faults);
    for (fault, effect) in plan.faults.iter_mut().zip(effects) {
        if let (Target::Nodes(_), Some(role)) = (&fault.target, effect.roles.first()) {
            fault.target = Target::Role(role.clone());
        }
    }
    plan
}

/// The plan with its `buggify!` sites on for seconds, on every node, if it has any. Shrinking leaves a site
/// on for the one instant at which it fired, and other luck seldom reaches it just then.
pub(crate) fn with_lasting_buggify(plan: &Plan) -> Option<Plan> {
    const TIME_TO_FIRE: Span = Span::secs(3);
    /// The most that a seed draws by default. A site that always fires may stop all progress.
    const CHANCE: Chance = Chance(250_000);
    let mut lasting = Plan { calm_at: plan.calm_at + TIME_TO_FIRE, ..plan.clone() };
    for fault in &mut lasting.faults {
        if let Action::Buggify { site, .. } = &fault.action {
            let action = Action::Buggify { site: site.clone(), per_million: CHANCE };
            let at = fault.at.saturating_sub(TIME_TO_FIRE).max(plan.starts_at);
            let lasts = fault.at - at + fault.lasts + TIME_TO_FIRE;
            *fault = Fault { salt: fault.salt, ..Fault::timed(at, lasts, Target::All, action) };
        }
    }
    (lasting.faults != plan.faults).then_some(lasting)
}

/// Moves the faults against the system's timers, and perhaps runs the plan up to a tenth faster or
/// slower. So no variation relies on one build's exact timing, which any edit may change.
pub(crate) fn jittered(mut plan: Plan, rng: &mut KeyedRng) -> Plan {
    if rng.one_in(2) {
        timeline::scale(&mut plan, 900 + rng.below(201));
    }
    let delay = Span::micros(rng.below(Span::secs(1).as_micros()));
    timeline::insert(&mut plan, Span::ZERO, delay);
    plan
}

/// Limits a variation's background load to a few times the original's. More would overload a correct
/// system, which then misses its deadline for recovery.
pub(crate) fn with_capped_load(mut varied: Plan, original: &Plan) -> Plan {
    const RATE_FACTOR_MAX: u32 = 4;
    let rate = &mut varied.workload.rate;
    *rate = original.workload.rate.saturating_mul(RATE_FACTOR_MAX).min(*rate);
    varied
}

/// Lets access stalls find their own sites, throughout the run. An edit moves the instructions that they
/// name, and a plan that then stalls nothing would pass for a fix. Site stalls strike anywhere in their
/// functions, which soon shows a bug that is still there, or in half of the plans anywhere at all.
pub(crate) fn forget_sites(mut plan: Plan) -> Plan {
    // A kill would fall within only the first of several stalls.
    let is_kill = |fault: &Fault| matches!(fault.action, Action::Crash | Action::PowerLoss);
    let stalls = if plan.faults.iter().any(is_kill) { 1 } else { STALLS_PER_FORGOTTEN_SITE };
    let (strikes_anywhere, mut added) = (KeyedRng::new(plan.luck, 0).one_in(2), Vec::new());
    for fault in &mut plan.faults {
        if let Action::SiteStall(name) = &mut fault.action
            && let Some(site) = StallSite::parse(name)
        {
            let (vague, anywhere) = (site.in_any_build(), site.anywhere());
            let copies = if vague.is_some() { 1..stalls } else { 0..0 };
            *name = if strikes_anywhere { anywhere.into() } else { vague.unwrap_or(name.clone()) };
            added.extend(
                copies.map(|copy| Fault { salt: fault.salt.wrapping_add(copy), ..fault.clone() }),
            );
        }
        if let Action::AccessStall { sites, .. } = &mut fault.action
            && !std::mem::take(sites).is_empty()
        {
            (fault.at, fault.on, fault.lasts) =
                (plan.starts_at, None, plan.calm_at - plan.starts_at);
        }
    }
    plan.faults.extend(added);
    plan
}

/// A variation with the stalls of the plan from which it stems, whatever [`forget_sites`] made of them.
pub(crate) fn with_sites_of(original: &Plan, mut varied: Plan) -> Plan {
    varied.faults.truncate(original.faults.len());
    for (fault, own) in varied.faults.iter_mut().zip(&original.faults) {
        if matches!(own.action, Action::SiteStall(_)) {
            fault.action = own.action.clone();
        }
    }
    varied
}

/// The numbers of calls that a plan's faults let pass before they fire.
pub(crate) fn call_counts(plan: &mut Plan) -> impl Iterator<Item = &mut u32> {
    let counts = plan.faults.iter_mut().flat_map(|Fault { on, crash_point, .. }| {
        let after_probe = on.as_mut().filter(|it| !it.probe.is_empty());
        let awaited = crash_point.as_mut().filter(|it| it.before.is_some());
        [after_probe.map(|it| &mut it.after_calls), awaited.map(|it| &mut it.skip)]
    });
    counts.flatten()
}

fn restore_load(plan: &mut Plan, rng: &mut KeyedRng) {
    let workload = &mut plan.workload;
    workload.skip_clients.clear();
    if rng.one_in(2) {
        workload.skip_operations.clear();
    }
    if !rng.one_in(4) {
        (workload.only_during, workload.choices.only) = (None, None);
    }
    let arrivals = u64::from(workload.rate) * plan.calm_at.as_micros() / 1_000_000;
    if rng.one_in(4) && arrivals < ARRIVALS_ENOUGH {
        workload.rate = workload.rate.saturating_mul(4);
    }
}

/// Puts operations in flight where faults fire and end.
pub(crate) fn add_bursts(plan: &mut Plan, rng: &mut KeyedRng) {
    let workload = &mut plan.workload;
    let copied = workload.bursts.iter().filter(|it| it.shape.is_none()).map(|it| it.rate).max();
    let rate = copied.unwrap_or(workload.rate.saturating_mul(BURST_FACTOR));
    for edge in plan.faults.iter().flat_map(|fault| [fault.at, fault.at + fault.lasts]) {
        if rng.one_in(2) {
            let lead = Span::millis(1 + rng.below(10));
            workload.bursts.push(Burst::new(edge.saturating_sub(lead), lead * 2, rate));
        }
    }
}

fn widen(fault: &mut Fault, rng: &mut KeyedRng) {
    if is_window(&fault.action) {
        let lead = rng.span(Span::secs(8)).min(fault.at / 2);
        fault.at = fault.at - lead;
        fault.lasts += lead + rng.span(Span::secs(8));
    } else {
        fault.lasts += rng.span(fault.lasts.max(Span::millis(500)) * 2);
    }
}

/// Whether the action picks among the messages or firings of its window.
pub(crate) fn is_window(action: &Action) -> bool {
    action.pick().is_some()
        || matches!(
            action,
            Action::Buggify { .. }
                | Action::Preempt { .. }
                | Action::ThreadStall { .. }
                | Action::AccessStall { .. }
        )
}

/// Renumbers the nodes that a fault names, since other luck may assign the roles differently. `new` has
/// each node's new number. A machine that a spare has replaced keeps its own.
pub(crate) fn renumber(fault: &mut Fault, new: &[NodeId]) {
    fn within(target: &mut Target, new: &[NodeId]) {
        match target {
            Target::Nodes(named) => {
                named.iter_mut().for_each(|node| *node = *new.get(node.index()).unwrap_or(node))
            }
            Target::AnyOf(targets) => targets.iter_mut().for_each(|it| within(it, new)),
            Target::AllBut(target) => within(target, new),
            Target::All
            | Target::Role(_)
            | Target::Prober
            | Target::Replaced
            | Target::OldMachine(_) => {}
        }
    }
    within(&mut fault.target, new);
    if let Some(Some(far_side)) = fault.action.far_side_mut() {
        within(far_side, new);
    }
}

#[test]
fn renumbering_leaves_a_replaced_machine_alone() {
    let fault = |nodes| format!(r#"{{"at": "1s", "target": {{"nodes": {nodes}}}, "do": "crash"}}"#);
    let [mut renumbered, expected] =
        ["[0, 2]", "[1, 2]"].map(|it| serde_json::from_str::<Fault>(&fault(it)).unwrap());
    renumber(&mut renumbered, &[NodeId(1), NodeId(0)]);
    assert_eq!(renumbered, expected);
}
