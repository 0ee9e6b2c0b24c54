//! Under a fault that never ends, service resumes within 30 s if three voters with sound disks are well
//! connected. These stories consult no declared bug, and know of no excuse.

use crate::lab::{ALL, Lab};
use chainkv_core::{Message, NODES};
use reprise::test::{Action, Pick, Span};

const OUTAGE_MAX: Span = Span::secs(30);
const ROUND: Span = Span::millis(500);
/// Service has resumed once this many rounds in a row have succeeded.
const ROUNDS: u32 = 8;
const LONG: usize = 1_200;

/// Gives the chain too, head first.
fn serving(seed: u64) -> (Lab, [usize; NODES]) {
    let mut lab = Lab::new(seed);
    lab.settings = Default::default();
    lab.start(&ALL);
    lab.recover(&ALL);
    ALL.into_iter().for_each(|machine| lab.set(machine, "key", "value"));
    lab.wait(Span::millis(1_000 + 37 * (seed % 16)));
    let chain = lab.order_of_chain();
    (lab, chain)
}

/// Short writes, long writes and reads must all succeed, through each of three nodes.
fn resumes(lab: &mut Lab) -> bool {
    let long = format!("SET long {}", "v".repeat(LONG));
    let commands = [("SET key value", "+OK"), (&long, "+OK"), ("GET key", "value")];
    let (end, mut good_rounds) = (lab.now() + OUTAGE_MAX, 0);
    while good_rounds < ROUNDS && (good_rounds > 0 || lab.now() < end) {
        let sent = ALL.map(|it| commands.map(|(command, reply)| (lab.send(it, command), reply)));
        lab.wait(ROUND);
        let served = sent.iter().filter(|sent| {
            sent.iter().all(|&(conn, reply)| lab.reply(conn).as_deref() == Some(reply))
        });
        good_rounds = if served.count() > NODES / 2 { good_rounds + 1 } else { 0 };
    }
    good_rounds == ROUNDS
}

#[test]
fn service_resumes_under_partitions_that_leave_three_nodes_connected() {
    let links: Vec<_> = ALL.into_iter().flat_map(|a| (0..a).map(move |b| (a, b))).collect();
    let mut stopped = Vec::new();
    for cuts in (1..1 << links.len()).step_by(5) {
        let is_cut = |a: usize, b: usize| {
            links
                .iter()
                .position(|&it| it == (a.max(b), a.min(b)))
                .is_some_and(|at| cuts >> at & 1 == 1)
        };
        let is_in_trio =
            |&(a, b): &_| !is_cut(a, b) && (0..b).any(|c| !is_cut(a, c) && !is_cut(b, c));
        if links.iter().any(is_in_trio) {
            let (mut lab, _) = serving(cuts);
            lab.lose(|from, to, _| is_cut(from, to));
            stopped.extend((!resumes(&mut lab)).then_some(cuts));
        }
    }
    assert!(stopped.is_empty(), "service never resumed with {stopped:?}");
}

#[test]
fn service_resumes_if_three_nodes_each_reach_only_the_other_two() {
    for seed in 0..64 {
        let (mut lab, mut nodes) = serving(seed);
        fastrand::Rng::with_seed(reprise::plan::salted(seed)).shuffle(&mut nodes);
        lab.lose(|from, to, _| nodes[..3].contains(&from) && nodes[..3].contains(&to));
        assert!(resumes(&mut lab), "service never resumed with seed {seed}");
    }
}

/// Each of two nodes reaches a bare quorum, in which one link is missing.
#[test]
fn two_nodes_do_not_take_turns_at_chains_that_cannot_start() {
    for seed in 0..32 {
        let (mut lab, [a, b, c, d, e]) = serving(seed);
        let cuts = [(a, c), (c, a), (a, d), (d, a), (b, c), (e, d)];
        let both_ways = seed % 4 == 0;
        lab.lose(|from, to, _| {
            cuts.contains(&(from, to)) || both_ways && cuts.contains(&(to, from))
        });
        let began = lab.now();
        assert!(resumes(&mut lab), "service never resumed with seed {seed}");
        let outage = lab.now().saturating_sub(began + ROUND * u64::from(ROUNDS));
        assert!(outage <= Span::secs(8), "service stopped for {outage} with seed {seed}");
    }
}

#[test]
fn service_resumes_whichever_kind_of_message_a_node_cannot_send_or_receive() {
    let mut stopped = Vec::new();
    for (seed, kind) in (0..).zip(Message::KINDS) {
        for (place, sends) in [0, 2, 4].into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let (mut lab, chain) = serving(seed);
            lab.lose(|from, to, it| it == kind && chain[place] == if sends { from } else { to });
            stopped.extend((!resumes(&mut lab)).then_some((kind, place, sends)));
        }
    }
    assert!(stopped.is_empty(), "service never resumed with {stopped:?}");
}

#[test]
fn service_resumes_whichever_node_gets_no_long_messages() {
    for seed in 0..15 {
        let (mut lab, chain) = serving(seed);
        let to = Some(lab.target(chain[seed as usize % NODES]));
        for from in ALL.map(|it| lab.target(it)) {
            let pick = Pick { to: to.clone(), longer_than: Some(LONG as _), ..Pick::ALL };
            lab.story().inject(from, Action::Loss(pick));
        }
        assert!(resumes(&mut lab), "service never resumed with seed {seed}");
    }
}

#[test]
fn one_gateway_whose_requests_are_lost_changes_no_chain_and_keeps_no_node_out() {
    let (mut lab, [head, gateway, other, ..]) = serving(0);
    let before = lab.field(head, "promised");
    lab.lose(|from, _, kind| from == gateway && kind == "submit");
    lab.longest_stop(gateway, Span::secs(15));
    assert_eq!(lab.field(head, "promised"), before);
    lab.kill(&[other]);
    lab.longest_stop(gateway, Span::secs(10));
    lab.start(&[other]);
    lab.longest_stop(gateway, Span::secs(10));
    assert!(lab.is_chain(&ALL));
}

/// Its gateways complain, but it is the tail that keeps their reads waiting.
#[test]
fn a_tail_whose_rounds_are_slow_does_not_take_its_replies_for_lost() {
    let mut lab = Lab::new(0);
    lab.settings.request_timeout_ms = 750;
    lab.start(&ALL);
    lab.recover(&ALL);
    let before = lab.field(0, "promised");
    lab.lose_share(20, |_, _, kind| kind == "renew");
    for _ in 0..300 {
        ALL.into_iter().for_each(|machine| _ = lab.send(machine, "GET key"));
        lab.wait(Span::millis(200));
    }
    assert_eq!(lab.field(0, "promised"), before);
}

#[test]
fn nodes_rejoin_after_confirming_a_recovery_that_never_starts() {
    for seed in 0..8 {
        let (mut lab, _) = serving(seed);
        let spare = lab.add_machine(2);
        lab.split(&[&[0, 1, 2], &[spare, 3, 4]]);
        lab.start(&[spare]);
        lab.await_chain(&[0, 1, 2]);
        // Each try has a higher epoch, and this one must outrank the serving chain.
        lab.lose(|_, to, kind| to == spare && kind == "confirmed");
        assert_eq!(lab.force(&[spare, 3, 4]), "+OK");
        lab.wait(Span::secs(6));
        lab.until(|lab| [3, 4].iter().all(|&it| lab.field(it, "chain") != "none"));
        lab.kill(&[spare]);
        lab.set(0, "other", "newer");
        lab.split(&[&ALL]);
        assert!(lab.longest_stop(0, Span::secs(15)) < Span::secs(4), "the three stopped serving");
        lab.await_chain(&ALL);
        assert_eq!(lab.get(4, "other"), "newer");
    }
}

/// How often a spare is told of a new loan before it has been rebuilt.
fn loans_to_a_spare(old_machine_resumes: bool) -> u64 {
    let mut lab = Lab::founded(1);
    let write = |lab: &mut Lab, key: u64| lab.send(0, &format!("SET key{} {key:0100}", key % 600));
    for key in 0..600 {
        write(&mut lab, key);
        lab.wait(Span::millis(5));
    }
    lab.pause(&[4]);
    lab.await_chain(&[0, 1, 2, 3]);
    let spare = lab.add_machine(4);
    // The old machine is still heard, but all that is sent to its node reaches the new one.
    lab.split(&[&[0, 1, 2, 3, spare, 4]]);
    lab.delay(|_, to| if to == spare { Span::millis(30) } else { Span::ZERO });
    lab.start(&[spare]);
    if old_machine_resumes {
        lab.resume(&[4]);
    }
    lab.narrow(&[4], 1 << 30);
    let index = lab.field(0, "last_index").parse().unwrap();
    lab.until(|lab| lab.field(spare, "last_index").parse::<u64>().is_ok_and(|it| it >= index));
    lab.seen().sent_to(4, "snapshot_lent")
}

#[test]
fn a_replaced_machines_heartbeats_do_not_end_the_loan_to_its_replacement() {
    let [alone, beside_it] = [false, true].map(loans_to_a_spare);
    assert!(alone > 0 && beside_it <= 2 * alone, "{beside_it} loans against {alone}");
}

#[test]
fn a_short_entry_is_not_repeated_at_every_tick_on_a_link_that_it_fills() {
    let (mut lab, [head, next, ..]) = serving(0);
    lab.narrow(&ALL, 8_000);
    let began = lab.now();
    lab.send(head, &format!("SET key {}", "v".repeat(7_000)));
    lab.wait(ROUND);
    lab.until(|lab| lab.field(head, "committed_index") == lab.field(head, "last_index"));
    let (copies, took) = (lab.seen().sent_to(next, "append") / 7_000, lab.now() - began);
    assert!(copies <= 7, "it was sent {copies} times in {took}");
}
