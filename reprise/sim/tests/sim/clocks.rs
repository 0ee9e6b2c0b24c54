use crate::lab::{Lab, Story, Toy, ms, one_fault, plan, tell};
use crate::ticker::Ticker;
use reprise::{Inspector, Observation, Profile, expand, run};
use reprise_host::{Event, Host, Node, NodeId, Span, TimerId};
use reprise_plan::{Seed, Violation};
use serde_json::json;

/// By how many microseconds one of node 0's clocks gained on true time between two times.
fn gain(story: &Story, clock: &str, from: u64, until: u64) -> i64 {
    let readings = story.numbers(0, clock);
    let error = |time| {
        let (at, reading) = readings.iter().rfind(|(at, _)| *at < ms(time)).unwrap();
        reading - at.as_micros() as i64
    };
    error(until) - error(from)
}

#[test]
fn an_offset_stays_within_the_bound_and_a_break_does_not() {
    let story = tell::<Ticker>(&one_fault(json!({ "clock_offset": { "micros": -900000 } })));
    assert_eq!([gain(&story, "wall", 900, 1500), gain(&story, "wall", 900, 2500)], [-500_000, 0]);
    let story = tell::<Ticker>(&one_fault(json!({ "clock_break": { "micros": -900000 } })));
    assert_eq!([gain(&story, "wall", 900, 1500), gain(&story, "wall", 900, 2500)], [-900_000, 0]);
    assert_eq!(gain(&story, "monotonic", 900, 1500), 0);
}

#[test]
fn drift_moves_both_clocks_and_never_passes_one_percent() {
    let mut plan = one_fault(json!({ "clock_drift": { "per_million": 10000 } }));
    plan.faults.push(plan.faults[0].clone());
    let story = tell::<Ticker>(&plan);
    assert_eq!(gain(&story, "monotonic", 900, 2500), 10_000);
    assert!((9_500..=10_000).contains(&gain(&story, "wall", 900, 2000)));
}

#[test]
fn a_suspension_stops_only_the_monotonic_clock_and_keeps_the_wall_clock_true_around_it() {
    let story = tell::<Ticker>(&plan(json!([
        { "at": "500ms", "lasts": "500ms", "target": { "nodes": [0] }, "do": "suspend" },
        { "at": "700ms", "lasts": "3s", "target": { "nodes": [0] }, "do": { "clock_break": { "micros": -500000 } } },
        { "at": "3.5s", "lasts": "300ms", "target": { "nodes": [0] }, "do": "suspend" },
    ])));
    assert_eq!(gain(&story, "monotonic", 400, 5000), -500_000);
    assert_eq!([gain(&story, "wall", 400, 2900), gain(&story, "wall", 400, 3300)], [0, -500_000]);
    assert_eq!(story.outcome.faults[2].struck, None);
}

#[test]
fn a_freeze_stops_both_clocks_until_the_wall_clock_is_set_right() {
    let story = tell::<Ticker>(&plan(json!([
        { "at": "500ms", "lasts": "500ms", "target": { "nodes": [0] }, "do": "freeze" },
    ])));
    assert_eq!(gain(&story, "monotonic", 400, 5000), -500_000);
    assert_eq!([gain(&story, "wall", 400, 2900), gain(&story, "wall", 400, 3300)], [-500_000, 0]);
}

/// Checks its timers against its monotonic clock, and has the world check the skew.
struct ClockChecker(reprise_host::Instant);

impl Toy for ClockChecker {
    fn boot(_: NodeId, host: &mut dyn Host) -> Option<ClockChecker> {
        let now = host.now();
        host.set_timer(TimerId(0), ms(100));
        Some(ClockChecker(now))
    }

    fn observe(world: &dyn Inspector, _: Observation<'_>) -> Result<(), Violation> {
        let skew = |(a, b)| world.least_skew(NodeId(a), NodeId(b), world.now());
        let since_lately =
            world.least_skew(NodeId(0), NodeId(1), world.now().saturating_sub(ms(300)));
        match [(0, 1), (1, 2), (0, 2)].map(skew).into_iter().max().unwrap() {
            _ if since_lately > ms(550) => Err(Violation::new("lasting skew", "", "")),
            skew if skew > ms(500) && skew != ms(600) => Err(Violation::new("skew", "", "")),
            _ => Ok(()),
        }
    }
}

impl Node for ClockChecker {
    fn handle(&mut self, host: &mut dyn Host, _: Event<'_>) {
        let now = host.now();
        reprise_host::always!(host, now.since(self.0) >= ms(100), "timers are never early");
        host.emit(&());
        self.0 = now;
        host.set_timer(TimerId(0), ms(100));
    }
}

#[test]
fn any_mix_of_offsets_and_drift_keeps_wall_clocks_within_the_bound_and_timers_on_time() {
    let profile = r#"
        duration = "200s"
        only_faults = ["clock_offset", "clock_drift", "suspend", "pause", "crash"]
        faults.clock_offset.every = "5s"
        faults.clock_drift.every = "10s"
        faults.suspend.every = "20s"
        bursts.count = 0
    "#;
    let profile = Profile::parse::<Lab<ClockChecker>>(profile).unwrap();
    for seed in (0..30).map(Seed) {
        let outcome =
            run::<Lab<ClockChecker>>(&expand::<Lab<ClockChecker>>(&profile, seed), &mut ());
        assert_eq!(outcome.unwrap().violation, None, "seed {seed}");
    }
}

#[test]
fn checks_can_tell_how_long_the_skew_has_lasted() {
    let story = tell::<ClockChecker>(&one_fault(json!({ "clock_break": { "micros": 600000 } })));
    let violation = story.outcome.violation.unwrap();
    assert_eq!(violation.property, "lasting skew");
    assert!((ms(1300)..Span::millis(1430)).contains(&violation.at.unwrap()));
}
