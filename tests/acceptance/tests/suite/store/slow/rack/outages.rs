//! All five go down, and come back with old or empty disks.

use super::*;

const SETTINGS: [(&str, u64); 9] = [
    ("checkpoint_bytes", 65536),
    ("checkpoint_keys", 512),
    ("segment_bytes", 32768),
    ("log_retain_bytes", 65536),
    ("cache_bytes", 262_144),
    ("chunk_bytes", 16384),
    ("table_bytes", 32768),
    ("level_ratio", 4),
    ("request_timeout_ms", 1500),
];

#[test]
fn nodes_that_may_lack_the_newest_data_wait_and_no_power_cut_loses_a_write() {
    in_a_rack(|| {
        let options = Options {
            power_cuts: true,
            disk_mib: 400,
            sync_micros: 2000,
            ..Options::with(&SETTINGS)
        };
        let cluster = options.found();
        let load = Shape::at(4000).load(cluster);
        rest(1.0);
        cluster.nodes.iter().for_each(|it| drop(it.save_disk().unwrap()));
        for _ in 0..2 {
            cut_power(&cluster.settle_for(0.5 + fastrand::f64()));
            for node in sample::<_, 5>(&cluster.nodes) {
                node.start();
                rest(0.3 * fastrand::f64());
            }
        }
        all_but_one_return(cluster, Machine::roll_back).start();

        all_but_one_return(cluster, Machine::wipe);
        expect!(!recovers(), "`recover` must refuse four blank disks and an absent node");
        must_wait(cluster, &cluster.nodes);
        expect!(recovers(), "`recover` must go on from one replica");

        an_old_disk_meets_two_outdated_nodes(cluster);
        cluster.settle();
        load.finish(&[]);
    });
}

/// Starts these nodes, which are then all that run.
fn must_wait(cluster: &Cluster, nodes: &[Node]) {
    nodes.iter().for_each(|it| it.start());
    await_answers(nodes);
    let began = now();
    rest(3.5);
    let served = cluster.chains_since(began).pop().or(cluster.chain());
    expect!(served.is_none(), "{nodes:?} had to wait, and served in {served:?}");
}

/// Gives the node that is still down.
fn all_but_one_return(cluster: &Cluster, harm: fn(Node)) -> Node {
    let chain = cluster.settle();
    // The head is the member that is least likely to have synced what the tail acknowledged.
    let survivor = pick(&[chain[0], pick(&chain)]);
    let others = cluster.other_than(&[survivor]);
    cut_power(&chain);
    others.iter().copied().for_each(harm);
    must_wait(cluster, &others);
    survivor
}

fn an_old_disk_meets_two_outdated_nodes(cluster: &Cluster) {
    let [one, other, member, rest_of_chain @ ..] = sample::<_, 5>(&cluster.settle());
    member.save_disk().unwrap();
    let heal = cut(&links_with_ends(&[1], &[one, other]));
    eventually(10.0, || cluster.chain().is_some_and(|it| it.len() == 3));
    rest(1.0);
    cut_power(&cluster.other_than(&[one, other]));
    member.roll_back();
    heal();
    must_wait(cluster, &[one, other, member]);
    rest_of_chain.iter().for_each(|it| it.start());
}
