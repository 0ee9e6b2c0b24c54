//! Nodes whose disks are slow, or hang.

use super::*;
use std::time::Instant;

/// Runs a test on five nodes under load, whose data outgrows their caches.
fn with_slow_disks(sizes: &str, test: impl FnOnce(&Machines, &[SlowDisk; 5], &Writers)) {
    isolated(|t| {
        let mut five = Machines::init(t, &format!("{sizes} --set=cache_bytes=65536"));
        let disks = [0, 1, 2, 3, 4].map(|node| SlowDisk::mount(t, &data_of(node)));
        five.programs = disks.each_ref().map(|disk| disk.environment() + " chainkv");
        let _nodes = five.recover(0..5);
        under_load(&five, Workload::Overwrites, |writers| {
            five.await_all();
            writers.await_progress();
            test(&five, &disks, writers);
        });
    });
}

/// For so long, this member stays in its epoch, and its commits go on.
#[track_caller]
fn assert_commits_without_a_change(five: &Machines, node: usize, seconds: u64) {
    let (epoch, began) = (five.says(node, "promised"), Instant::now());
    while began.elapsed().as_secs() < seconds {
        let committed = five.says(node, "committed_index");
        wait_until("a commit", 30, || five.says(node, "committed_index") != committed);
        assert_eq!(five.says(node, "promised"), epoch, "the chain has changed");
    }
}

#[track_caller]
fn assert_dropped(five: &Machines, writers: &Writers, node: usize) {
    let other = (node + 1) % 5;
    wait_until("a chain of four", 60, || five.chain(other).len() == 4);
    writers.await_progress();
    assert!(!five.chain(other).contains(&node), "the slow node {node} is kept");
}

#[track_caller]
fn assert_write_takes(client: &mut Client, at_least_millis: i64) {
    let began = Instant::now();
    assert_eq!(client.ask("SET slow yes"), "OK");
    assert!(began.elapsed().as_millis() as i64 >= at_least_millis, "it did not wait for a sync");
}

#[test]
fn when_every_disk_is_slow_the_chain_stays_and_writes_and_reads_go_on() {
    with_slow_disks(SMALL, |five, disks, writers| {
        let mut client = five.client(0);
        assert_eq!(client.ask("SET warm yes"), "OK");
        for millis in [450, 700] {
            disks.iter().for_each(|disk| disk.sync_in(millis));
            assert_commits_without_a_change(five, 0, 20);
            assert_eq!(client.ask("GET warm"), "$yes");
            assert_write_takes(&mut client, millis);
        }
        // The members' syncs overlap, so this shows that a write waits for that of each member.
        for slowest in 0..5 {
            (0..5).for_each(|node| disks[node].sync_in(if node == slowest { 900 } else { 300 }));
            assert_write_takes(&mut client, 900);
        }
        disks.iter().for_each(|disk| disk.sync_in(0));
        writers.await_progress();
    });
}

fn slow_down_each(five: &Machines, disks: &[SlowDisk; 5], writers: &Writers) {
    for place in [0, 2, 4] {
        let node = five.chain(0)[place];
        for (millis, seconds) in [(600, 5), (3000, 12)] {
            disks[node].sync_in(millis);
            assert_dropped(five, writers, node);
            assert_commits_without_a_change(five, (node + 1) % 5, seconds);
        }
        disks[node].sync_in(0);
        writers.await_progress();
        five.await_all();
    }
}

#[test]
fn one_slow_node_is_dropped_stays_out_and_rejoins_when_it_has_recovered() {
    with_slow_disks("", slow_down_each);
}

#[test]
fn so_it_is_with_log_files_so_small_that_it_must_rejoin_by_snapshot() {
    with_slow_disks(SMALL, slow_down_each);
}

#[test]
fn a_disk_that_slows_by_steps_is_dropped_too() {
    with_slow_disks(SMALL, |five, disks, writers| {
        let node = five.chain(0)[2];
        for millis in [5, 10, 20, 40, 80, 160, 320, 600] {
            disks[node].sync_in(millis);
            sleep(1500);
        }
        assert_dropped(five, writers, node);
        for millis in [1500, 2300] {
            disks[node].sync_in(millis);
            assert_commits_without_a_change(five, (node + 1) % 5, 6);
        }
        assert_dropped(five, writers, node);
        disks[node].sync_in(0);
        five.await_all();
    });
}

#[test]
fn a_node_whose_disk_hangs_even_on_reads_still_answers_and_never_with_an_old_value() {
    with_slow_disks(SMALL, |five, disks, writers| {
        let mut clients = [0, 1, 2, 3, 4].map(|node| five.client(node));
        clients.iter_mut().for_each(|client| assert_eq!(client.ask("READMODE LEASE"), "OK"));
        let is_refusal = |reply: &str| ["NOLEASE", "UNAVAILABLE"].contains(&reply);
        for place in [0, 2, 4] {
            let (node, mut reads) = (five.chain(0)[place], 0);
            disks[node].hang();
            clients[node].insist("INCR n", ":");
            while reads < 20 {
                let least: u64 = clients[(node + 1) % 5].insist("INCR n", ":").parse().unwrap();
                let found = clients[node].ask("GET n");
                if !is_refusal(&found) {
                    assert!(
                        found[1..].parse::<u64>().is_ok_and(|it| it >= least),
                        "{found} after {least}"
                    );
                    reads += 1;
                }
            }
            writers.await_progress();
            disks[node].sync_in(0);
            five.await_all();
        }

        let cold = &writers.acknowledged()[..500];
        for disk in disks {
            disk.take_blocked_calls();
            disk.hang();
        }
        together(clients.iter_mut().zip(cold), |(client, key)| {
            let reply = client.ask(format!("MGET {}", cold.join(" ")));
            assert!(is_refusal(&reply), "with no disk, a cold read got {reply:.40}");
            let reply = client.ask(format!("INCR {key}"));
            assert!(["UNKNOWN", "UNAVAILABLE"].contains(&&*reply), "a write got {reply}");
        });
        assert!(disks.iter().any(|it| it.take_blocked_calls().contains("pread")), "no read waited");
        disks.iter().for_each(|disk| disk.sync_in(0));
        five.await_all();
    });
}
