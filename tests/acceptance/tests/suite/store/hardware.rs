//! Faults of the machine: power cuts, frozen disks and skewed clocks.

use super::*;

fn through_power_cuts(settings: &str, workload: Workload) {
    isolated(|t| {
        let five = Machines::init(t, &format!("{SMALL} {settings}"));
        let disks = [0, 1, 2, 3, 4].map(|node| Ext4Disk::mount(t, &data_of(node)));
        let (mut nodes, mut rng) = (five.recover(0..5), fastrand::Rng::with_seed(1));
        under_load(&five, workload, |writers| {
            let mut cut_power = |nodes: Vec<Process>| {
                writers.await_progress();
                sleep(rng.u64(..1000));
                nodes.iter().for_each(|node| node.signal(Signal::KILL));
                drop(nodes);
                disks.iter().for_each(Ext4Disk::lose_power);
            };
            for _ in 0..5 {
                cut_power(nodes);
                nodes = (0..5).map(|node| five.serve(node)).collect();
                five.await_all();
            }
            assert_nothing_set_aside(t);
            cut_power(nodes);
            t.run("find orders/node[0-3]/data -type f -delete");
            let nodes = five.recover(0..5);
            writers.await_progress();
            nodes
        });
    });
}

#[test]
fn acknowledged_writes_survive_power_cuts_and_then_the_loss_of_four_disks() {
    through_power_cuts("", Workload::NewKeys);
}

#[test]
fn so_do_overwrites_and_deletions_in_a_state_that_is_checkpointed_like_a_large_one() {
    let settings = "--set=background_bytes=0 --set=cache_bytes=65536 --set=checkpoint_keys=64";
    through_power_cuts(settings, Workload::Overwrites);
}

#[test]
fn a_node_whose_disk_is_frozen_serves_through_the_others_or_answers_with_an_error() {
    isolated(|t| {
        let five = Machines::init(t, &format!("{SMALL} --set=cache_bytes=65536"));
        let disks = [0, 1, 2, 3, 4].map(|node| Ext4Disk::mount(t, &data_of(node)));
        let _nodes = five.recover(0..5);
        let mut clients = [0, 1, 2, 3, 4].map(|node| five.client(node));
        under_load(&five, Workload::Overwrites, |writers| {
            for place in [0, 2, 4] {
                five.await_all();
                writers.await_progress();
                let node = five.chain(0)[place];
                disks[node].freeze();
                clients[node].insist(format!("SET place {place}"), "OK");
                assert_eq!(clients[node].insist("GET place", "$"), place.to_string());
                writers.await_progress();
                disks[node].thaw();
            }
            five.await_all();
            disks.iter().for_each(Ext4Disk::freeze);
            for reply in
                together(&mut clients, |it| [(); 2].map(|()| it.ask("SET nowhere saved"))).concat()
            {
                assert!(["UNKNOWN", "UNAVAILABLE"].contains(&&*reply), "with no disk: {reply}");
            }
            disks.iter().for_each(Ext4Disk::thaw);
            five.await_all();
        });
    });
}

#[test]
fn a_lease_read_is_refused_while_two_clocks_are_over_500_ms_apart() {
    isolated(|t| {
        let program = t.store_with_libc_clocks();
        let set_clocks = |seconds: [f64; 5]| {
            t.record(&format!("clocks: {seconds:?}"));
            (0..5).for_each(|node| {
                replace_file(&format!("clock{node}"), &format!("{:+}", seconds[node]))
            });
        };
        set_clocks([0.0; 5]);
        let mut five = Machines::init(t, SMALL);
        five.programs = std::array::from_fn(|node| {
            let clock = format!("FAKETIME_NO_CACHE=1 FAKETIME_TIMESTAMP_FILE=$PWD/clock{node}");
            format!("{FAKETIME} {clock} {program}")
        });
        let _nodes = five.recover(0..5);
        let (mut plain, mut leased) = (five.client(0), five.client(1));
        assert_eq!(leased.ask("READMODE LEASE"), "OK");
        under_load(&five, Workload::NewKeys, |_| {
            // In the third, each clock is within the bound of the tail's.
            for apart in
                [[2.0, 0.0, 0.0, 0.0, 0.0], [0.0, 0.0, 0.0, 0.0, 0.6], [0.0, 0.3, 0.6, 0.3, 0.3]]
            {
                set_clocks([0.0, 0.2, 0.0, 0.0, 0.0]);
                leased.insist("EXISTS count", ":");
                set_clocks(apart);
                // A lease that was granted before may run out its second.
                sleep(1100);
                for _ in 0..30 {
                    let count: u64 = plain.insist("INCR count", ":").parse().unwrap();
                    let reply = leased.ask("GET count");
                    assert!(["NOLEASE", "UNAVAILABLE"].contains(&&*reply), "{apart:?}: {reply}");
                    assert!(plain.insist("GET count", "$").parse::<u64>().unwrap() >= count);
                    sleep(30);
                }
            }
            set_clocks([0.0; 5]);
            leased.insist("EXISTS count", ":1");
        });
    });
}
