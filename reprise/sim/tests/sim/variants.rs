//! A search draws on every variant of its profile.

use crate::lab::{Lab, Toy, ms};
use reprise::{Profile, Search};
use reprise_host::{Event, Host, Node, NodeId};
use reprise_plan::{Plan, SearchStep, Seed};

struct Idle;

impl Toy for Idle {
    fn boot(_: NodeId, _: &mut dyn Host) -> Option<Idle> {
        Some(Idle)
    }
}

impl Node for Idle {
    fn handle(&mut self, _: &mut dyn Host, _: Event<'_>) {}
}

/// With no signals every plan is new. Mutations go to whichever variant has rare features.
const PROFILE: &str = "settings.width = 2
    guided.signals = []
    bursts.count = 0
    load_windows.percent = 0
    variants.wide = { share = 25, calm = '4s', settings.width = 64 }
    variants.off = { share = 0 }
    variants.heavy = { share = 10, workload.rate = 3000 }";

fn search(profile: &str, seed: u64) -> Search {
    let profile = Profile::parse::<Lab<Idle>>(profile).unwrap();
    Search::new::<Lab<Idle>>(profile, Seed(seed), &Default::default())
}

/// What many processes run, if each has time for only a few runs.
fn plans() -> Vec<Plan> {
    let of_process = |seed| {
        let mut search = search(PROFILE, seed);
        (0..15).map(move |_| {
            let prepared = search.prepare(SearchStep::Propose).unwrap();
            let plan = prepared.plan().clone();
            search.run::<Lab<Idle>>(prepared, &mut ()).unwrap();
            plan
        })
    };
    (0..600).flat_map(of_process).collect()
}

#[test]
fn each_variant_gets_about_its_share_however_dear_its_runs_are() {
    let plans = plans();
    let work = |variant: &str| -> u64 {
        let own = plans.iter().filter(|plan| plan.variant == variant);
        own.map(|plan| u64::from(plan.workload.rate) * plan.calm_at.as_micros()).sum()
    };
    let shares = ["wide", "heavy", "off"].map(|variant| work(variant) * 100 / work(""));
    assert!(matches!(shares, [15..=40, 2..=30, 0]), "{shares:?}");
    let width = |plan: &Plan| if plan.variant == "wide" { 64 } else { 2 };
    assert!(plans.iter().all(|plan| plan.settings["width"] == width(plan)));
}

#[test]
fn a_variant_for_service_gets_less_when_that_check_is_left_out() {
    let runs_in_variant = |report: &str| {
        let profile = format!(
            "{PROFILE}\n{report}
            [variants.service]
            share = 50
            guided.shares = {{ one_failure = 100, random = 0, extreme_settings = 0, \
                unreliable_cluster = 0, operators = 0, long_faults = 0, cycles = 0, seeds = 0 }}"
        );
        let mut search = search(&profile, 0);
        let is_in_variant = |_: &u32| {
            let prepared = search.prepare(SearchStep::Propose).unwrap();
            let is_in_variant = prepared.plan().variant == "service";
            search.run::<Lab<Idle>>(prepared, &mut ()).unwrap();
            is_in_variant
        };
        (0..1_000).filter(is_in_variant).count()
    };
    let (all, some) = (runs_in_variant(""), runs_in_variant("report.properties = ['early']"));
    assert!(0 < some && some < all / 2, "{some} and {all}");
}

#[test]
fn a_saved_plan_stays_in_its_variant_until_that_is_gone() {
    let plan = plans().into_iter().find(|plan| plan.variant == "wide").unwrap();
    let plan = Plan { calm_for: ms(4_000), ..plan };
    let replayed = |profile| {
        let step = SearchStep::Replay(Box::new(plan.clone()), Default::default());
        search(profile, 0).prepare(step).unwrap().plan().clone()
    };
    assert_eq!(replayed(PROFILE), plan);
    let Plan { variant, settings, calm_for, .. } = replayed("settings.width = 2");
    assert_eq!((&*variant, settings["width"], calm_for), ("", 2, ms(3_000)));
}

#[test]
fn a_mistake_in_a_variant_is_named() {
    let field = |profile| Profile::parse::<Lab<Idle>>(profile).unwrap_err().field;
    assert_eq!(field("variants.a.settings.width = 65"), "variants.a.settings.width");
    assert_eq!(field("variants.a.share = 101"), "variants.a.share");
    assert_eq!(field("variants.a.variants.b.share = 1"), "variants.a.variants");
    assert_eq!(field("variants.a = 1"), "variants");
    assert_eq!(field("variants.''.share = 1"), "variants");
}
