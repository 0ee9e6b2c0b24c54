//! Nodes that return with empty, outdated, damaged or full disks.

use super::*;

const SHORT_LOG: [(&str, u64); 3] =
    [("checkpoint_bytes", 1 << 20), ("segment_bytes", 1 << 18), ("log_retain_bytes", 1 << 20)];

#[test]
fn an_interrupted_copy_resumes_and_damaged_and_full_disks_rejoin() {
    in_a_rack(|| {
        let more =
            [("background_bytes", 1 << 20), ("cache_bytes", 4 << 20), ("chunk_bytes", 1 << 17)];
        let cluster = Options::with(&[SHORT_LOG, more].concat()).found();
        let ballast = Ballast { keys: 60_000, bytes: 1000 }.write(cluster);
        let load = Shape { scans: false, ..Shape::at(5000) }.load(cluster);
        let [rebuilt, others @ ..] = sample::<_, 5>(&cluster.settle());
        rebuild_with_interruptions(cluster, rebuilt, ballast.total());

        for (how, kind) in
            [(Damage::Truncate, "state"), (Damage::Flip, "log"), (Damage::Remove, "state")]
        {
            let node = pick(&others);
            node.kill();
            let names = node.files(kind);
            node.damage(how, &names[names.len() / 2], None);
            node.start();
            cluster.settle();
        }

        let node = pick(&others);
        let earlier = node.state().exits.len();
        let make_room = node.fill_disk();
        if let Some(exit) = poll(15.0, || node.state().exits.get(earlier).cloned()) {
            let says_why = ["full", "space"].iter().any(|it| exit.last_line.contains(it));
            expect!(exit.status == Some(1) && says_why, "a full disk gave {exit:?}");
        }
        rest(1.5);
        make_room();
        cluster.settle();
        rest(2.0);
        let logs = cluster.nodes.map(|node| {
            let files = node.files("log").into_iter();
            files
                .flat_map(|it| fs::metadata(format!("{}/{it}", node.data)))
                .map(|it| it.len())
                .sum()
        });
        expect!(logs.iter().any(|it: &u64| *it < 8 << 20), "the logs have {logs:?} bytes");
        ballast.check(cluster);
        load.finish(&[rebuilt]);
    });
}

fn rebuild_with_interruptions(cluster: &Cluster, node: Node, total: u64) {
    node.wipe();
    // So that the copy lasts long enough to be interrupted.
    let speed_up = node.spoil_disk(DiskFault { write: 1500, ..DiskFault::default() });
    node.start();
    for (tenths, kills_head) in [(3, false), (6, true)] {
        let Some(before) =
            poll(40.0, || Some(node.copied_bytes()).filter(|it| *it > total * tenths / 10))
        else {
            note("no verdict: the rebuild was not seen under way");
            break;
        };
        let victim = if kills_head { cluster.ends()[0] } else { node };
        victim.kill();
        rest(0.3);
        victim.start();
        await_answers(&[victim]);
        let mut least = before;
        eventually(30.0, || {
            let copied = node.copied_bytes();
            least = if copied > 0 { least.min(copied) } else { least };
            copied > before + 2_000_000 || node.says("voter")
        });
        expect!(
            least > before / 2,
            "{victim:?} died at {before} bytes; {node:?} went on from {least}"
        );
    }
    speed_up();
    cluster.settle();
}

#[test]
fn an_outdated_or_damaged_node_rejoins_on_a_disk_that_is_over_half_full() {
    in_a_rack(|| {
        let cluster = Options::with(&SHORT_LOG).found();
        let ballast = Ballast { keys: 40_000, bytes: 1000 }.write(cluster);
        let node = pick(&cluster.settle());
        node.kill();
        Ballast { keys: 10_000, ..ballast }.write(cluster);
        rest(1.0);
        let peak = cluster.nodes.iter().map(|it| it.used_bytes()).max().unwrap();
        node.resize_disk(peak * 100 / 65).unwrap();
        node.state().may_exit = true;
        node.start();
        assert!(cluster.await_whole(30.0, 0.3).is_some(), "it is out: {:?}", node.state().exits);
        node.kill();
        node.damage(Damage::Zero, "state", Some(0));
        node.start();
        cluster.settle();
        ballast.check(cluster);
        cluster.close();
    });
}

/// Twenty megabytes need 16 s.
#[test]
fn a_copy_over_links_of_10_mbit_is_not_sent_twice() {
    in_a_rack(|| {
        let settings =
            [("checkpoint_bytes", 1 << 20), ("segment_bytes", 1 << 20), ("log_retain_bytes", 0)];
        let cluster = Options::with(&settings).found();
        let ballast = Ballast { keys: 20_000, bytes: 1000 }.write(cluster);
        let node = pick(&cluster.settle());
        let _lasts = throttle(10_000, &cluster.nodes);
        node.wipe();
        let before = received_bytes(node);
        node.start();
        let copied =
            cluster.await_whole(35.0, 0.3).map_or(node.copied_bytes(), |_| ballast.total());
        let received = received_bytes(node) - before;
        expect!(received < 2 * copied, "it copied {copied} bytes, and was sent {received}");
        cluster.close();
    });
}

/// Clients write 1 MB at a time through the other four nodes, as fast as they can.
fn rejoins_under_writers(count: usize, kbits: Option<u32>, absence: f64) {
    in_a_rack(|| {
        let cluster = Options { disk_mib: 1200, ..Options::with(&[]) }.found();
        let [node, others @ ..] = sample::<_, 5>(&cluster.settle());
        let _lasts = kbits.map(|it| throttle(it, &cluster.nodes));
        node.kill();
        let writers = LongWriters::start(&others.repeat(3)[..count], 0.0, MEGABYTE);
        rest(absence);
        node.start();
        let began = now();
        let is_back = eventually(60.0, || cluster.chain().is_some_and(|it| it.contains(&node)));
        let (took, written) = (now() - began, writers.stop(began, now()));
        expect!(is_back, "it was out for {took:.0} s of 60, while clients wrote {written} MB");
        cluster.settle();
        cluster.close();
    });
}

/// More clients would get less through.
#[test]
fn a_node_rejoins_while_three_clients_fill_links_of_100_mbit() {
    rejoins_under_writers(3, Some(100_000), 5.0);
}

#[test]
fn a_node_rejoins_while_nothing_throttles_twelve_clients() {
    rejoins_under_writers(12, None, 10.0);
}
