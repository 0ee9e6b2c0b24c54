//! How soon service is back after a member stops, and what is not taken for that.

use crate::lab::{ALL, Lab};
use reprise::Span;

const STOP_MAX: Span = Span::millis(200);

/// A chain that has run for a while, one of its members, and another whose clients keep asking.
fn cases() -> impl Iterator<Item = (u64, Lab, usize, usize)> {
    (0..20).map(|seed| {
        let mut lab = Lab::founded(seed);
        lab.wait(Span::millis(2_000 + 37 * seed));
        let (chain, place) = (lab.order_of_chain(), seed as usize % 5);
        let gateway = chain[(place + 1 + seed as usize / 5) % 5];
        lab.set(gateway, "key", "value");
        (seed, lab, chain[place], gateway)
    })
}

fn time_of(lab: &mut Lab, gateway: usize, command: &str) -> Span {
    let began = lab.now();
    let conn = lab.send(gateway, command);
    lab.until(|lab| lab.reply(conn).is_some());
    assert!(!lab.reply(conn).unwrap().starts_with('-'), "`{command}` failed");
    lab.now() - began
}

#[test]
fn one_command_waits_for_a_fifth_of_a_second_after_a_kill_or_a_pause() {
    for command in ["SET key value", "GET key"] {
        for fail in [Lab::kill, Lab::pause] {
            for (seed, mut lab, victim, gateway) in cases() {
                fail(&mut lab, &[victim]);
                let took = time_of(&mut lab, gateway, command);
                assert!(took <= STOP_MAX, "with seed {seed}, `{command}` took {took}");
            }
        }
    }
}

#[test]
fn a_node_that_stutters_stays() {
    for (seed, mut lab, victim, gateway) in cases().take(5) {
        let before = lab.field(gateway, "promised");
        for _ in 0..100 {
            lab.send(gateway, "SET key value");
            lab.pause(&[victim]);
            lab.wait(Span::millis(80));
            lab.resume(&[victim]);
            lab.wait(Span::millis(170));
        }
        assert_eq!(lab.field(gateway, "promised"), before, "with seed {seed}");
    }
}

#[test]
fn a_member_that_only_one_node_misses_for_a_moment_stays() {
    for (seed, mut lab, victim, gateway) in cases() {
        let before = lab.field(gateway, "promised");
        // Its clients wait whichever link that is.
        lab.lose(|from, to, kind| (from, to) == (victim, gateway) || kind == "synced");
        lab.send(gateway, "SET key value");
        lab.wait(Span::millis(500));
        lab.lose(|_, _, _| false);
        lab.wait(Span::secs(3));
        assert_eq!(lab.field(gateway, "promised"), before, "with seed {seed}");
    }
}

#[test]
fn a_node_that_was_paused_itself_loses_nobody() {
    for (seed, mut lab, _, gateway) in cases().take(5) {
        let before = lab.field(gateway, "promised");
        lab.send(gateway, "SET key value");
        lab.wait(Span::millis(1));
        lab.pause(&ALL);
        lab.wait(Span::millis(500));
        lab.resume(&ALL);
        lab.wait(Span::secs(3));
        assert_eq!(lab.field(gateway, "promised"), before, "with seed {seed}");
    }
}

#[test]
fn nobody_is_pinged_while_no_client_waits() {
    let (_, mut lab, _, gateway) = cases().next().unwrap();
    lab.narrow(&ALL, 1 << 30);
    lab.longest_stop(gateway, Span::secs(1));
    lab.wait(Span::secs(10));
    assert_eq!(ALL.map(|machine| lab.seen().sent_to(machine, "ping")), [0; 5]);
}
