//! Nodes that run for only a moment at a time.

use crate::lab::{ALL, Lab};
use reprise::Span;

/// Lets these machines run for 4 ms after each pause.
fn starve(lab: &mut Lab, machines: &[usize], pause: Span, lasts: Span) {
    let end = lab.now() + lasts;
    while lab.now() + pause < end {
        lab.pause(machines);
        lab.wait(pause);
        lab.resume(machines);
        lab.wait(Span::millis(4));
    }
}

/// A cluster on a busy network, which lengthens the usual round trip. Its nodes tick at different times.
fn cluster(seed: u64) -> Lab {
    let mut lab = Lab::new(seed);
    let mut random = fastrand::Rng::with_seed(reprise::plan::salted(seed));
    for machine in ALL {
        lab.wait(Span::millis(random.u64(..500)));
        lab.start(&[machine]);
    }
    lab.recover(&ALL);
    lab.delay(|_, _| Span::millis(8));
    lab.wait(Span::secs(3));
    lab
}

#[test]
fn a_node_that_is_short_of_cpu_leaves_within_five_seconds_and_returns_once_it_has_enough() {
    for seed in 0..30 {
        let mut lab = cluster(seed);
        let victim = lab.order_of_chain()[seed as usize % 5];
        let others: Vec<_> = ALL.into_iter().filter(|&it| it != victim).collect();
        let pause = Span::millis(390 + seed * 4);
        starve(&mut lab, &[victim], pause, Span::secs(5));
        assert!(lab.is_chain(&others), "with seed {seed} it is still in the chain");
        let promised = lab.field(others[0], "promised");
        starve(&mut lab, &[victim], pause, Span::secs(20));
        assert_eq!(lab.field(others[0], "promised"), promised, "with seed {seed} it came back");
        lab.await_chain(&ALL);
    }
}

fn starve_all(seed: u64) {
    let mut lab = cluster(seed);
    let promised = lab.field(0, "promised");
    starve(&mut lab, &ALL, Span::millis(300 + seed * 20), Span::secs(20));
    assert_eq!(lab.field(0, "promised"), promised, "the chain changed with seed {seed}");
}

#[test]
fn the_chain_stays_while_all_nodes_are_short_of_cpu() {
    (0..5).for_each(starve_all);
}

#[test]
fn the_chain_stays_while_all_nodes_pause_for_400_to_700_ms_at_a_time() {
    (5..20).for_each(starve_all);
}

/// The pauses have the period of the tick. They try each phase for three seconds, so for one such spell every
/// heartbeat from some peer waits through a whole pause.
#[test]
fn the_chain_stays_beside_a_node_that_pauses_for_80_ms_four_times_a_second() {
    for seed in 0..3 {
        let mut lab = Lab::with_latencies(seed, Span::micros(50), Span::micros(50));
        lab.recover(&ALL);
        lab.wait(Span::secs(3));
        let order = lab.order_of_chain();
        let (victim, gateway) = (order[2 * seed as usize], order[1]);
        let promised = lab.field(gateway, "promised");
        for phase in (0..250).step_by(2) {
            for _ in 0..12 {
                lab.pause(&[victim]);
                lab.wait(Span::millis(80));
                lab.resume(&[victim]);
                lab.wait(Span::millis(170));
            }
            assert_eq!(lab.field(gateway, "promised"), promised, "seed {seed}, phase {phase}");
            lab.wait(Span::millis(2));
        }
    }
}
