//! More users than cores.

use crate::farm::*;
use reprise_farm::api::{Exchange, FarmId};
use reprise_farm::fixtures::{TestDatabase, on_both_databases};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

on_both_databases!(
    ten_users_for_each_core_all_have_turns_where_their_searches_are_parked,
    searches_have_no_turns_while_each_user_has_a_core,
);

const TURN: Duration = Duration::from_secs(2);

fn ten_users_for_each_core_all_have_turns_where_their_searches_are_parked(database: TestDatabase) {
    let (farm, mut workers) = (Farm::on(database), fake_workers(4, never));
    farm.talk_to_all(&mut workers);
    farm.pass(TURN);
    let submit = |user| farm.submit(&format!("user-{user}"), "0..100000000");
    let mut last_turns = BTreeMap::<FarmId, u32>::from_iter((0..40).map(|user| (submit(user), 0)));
    let (mut parked, mut cold) = (vec![BTreeSet::new(); 4], 0);
    for turn in 0..60 {
        for (worker, parked) in workers.iter_mut().zip(&mut parked) {
            // A spot check would take a whole turn here.
            worker.outbox.iter_mut().for_each(|piece| piece.spot_check = None);
            let exchange =
                Exchange { searches: parked.iter().copied().collect(), ..worker.exchange() };
            worker.apply(farm.db.exchange(&[&exchange]).unwrap().remove(0));
            let (lease, _) = &worker.leases[0];
            assert_eq!(lease.search.turn, Some(TURN));
            last_turns.insert(lease.campaign, turn);
            cold += u32::from(parked.insert(lease.campaign) && turn >= 20);
            // A few seeds cost as much as several turns, which puts their users behind all others.
            worker.seed_time = if turn == 11 { 8 * TURN } else { TURN };
            worker.work(u64::MAX);
        }
        farm.pass(TURN);
        let longest_wait = TURN * (turn - last_turns.values().min().unwrap());
        assert!(longest_wait <= Duration::from_secs(30), "{longest_wait:?} at turn {turn}");
    }
    assert!(cold <= 16, "{cold} of the last 160 turns began afresh");
}

fn searches_have_no_turns_while_each_user_has_a_core(database: TestDatabase) {
    let (farm, mut workers) = (Farm::on(database), fake_workers(4, never));
    farm.talk_to_all(&mut workers);
    (0..4).for_each(|user| _ = farm.submit(&format!("user-{user}"), "0..100000000"));
    farm.talk_to_all(&mut workers);
    assert!(workers.iter().all(|worker| worker.leases[0].0.search.turn.is_none()));
}
