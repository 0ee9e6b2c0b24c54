//! Nodes whose disks, links or processors are slow must not set the pace.

use super::*;

/// It must leave the chain within 5 s, unless other nodes' clients no longer notice it.
fn expect_dropped(cluster: &Cluster, ops: &[Op], Episode { name, nodes, began, ended }: &Episode) {
    if let Some(took) = cluster.dropped_after(nodes, *began, *ended) {
        return expect_within(5.0, *began, took, format_args!("{name}: dropping it"));
    }
    let late = ops.iter().filter(|op| op.is_within(*began, *ended) && op.answered > ended - 3.0);
    let others = late.filter(|op| nodes.iter().all(|it| it.number != op.node));
    let medians = [true, false].map(|is_write| {
        let ops = others.clone().filter(|op| op.is_write() == is_write);
        median(ops.map(|op| op.answered - op.sent)).unwrap_or(NEVER)
    });
    expect!(
        medians.iter().all(|it| *it < 0.05),
        "{name}: it stayed; writes and reads took {medians:.3?} s"
    );
}

fn slow_by_steps(node: Node) -> Undo {
    let (recover, mut steps) =
        (node.sync_in(10), [20, 50, 100, 200, 400, 800, 1600, 3200].into_iter());
    let worsening = repeat(0.5, move || steps.next().map(|millis| node.sync_in(millis)));
    Box::new(|| {
        stop([worsening]);
        recover();
    })
}

#[test]
fn a_slow_node_is_dropped_within_five_seconds_and_five_slow_disks_keep_their_chain() {
    in_a_rack(|| {
        let cluster = Options::with(&[]).found();
        let load = Shape::at(2000).load(cluster);
        let (sync, each_way) = (pick(&[100, 300, 900, 1900]), pick(&[60, 200, 500]));
        let episodes = [
            cluster
                .strike(&format!("syncs of {sync} ms"), pick(&ROLES), 7.0, |it| it.sync_in(sync)),
            cluster.strike(&format!("links of {each_way} ms"), pick(&ROLES), 7.0, |it| {
                delay(each_way, &links_of(it))
            }),
            cluster.strike("a disk that slows by steps", pick(&ROLES), 7.0, slow_by_steps),
        ];
        let Episode { began, ended, .. } = cluster.strike_all("all disks slow", &[], 8.0, |_| {
            on_each(&cluster.nodes, |it| it.sync_in(400))
        });
        cluster.settle();
        let ops = load.finish(&[]);
        let writes = Progress::of(&ops, Op::is_write);
        episodes.iter().for_each(|it| writes.expect_stops_within(4.0, it));
        episodes[..2].iter().for_each(|it| expect_dropped(cluster, &ops, it));
        let (changes, count) =
            (cluster.epochs(began, ended), writes.between(began + 4.0, ended).len());
        expect!(
            changes == 0 && count > 0,
            "with all disks slow: {changes} changes, {count} writes"
        );
    });
}

#[test]
fn so_is_a_node_that_gets_4_ms_of_cpu_in_every_400() {
    in_a_rack(|| {
        let cluster = Options::with(&[]).found();
        let load = Shape::at(2000).load(cluster);
        let starve = |node: Node| -> Undo {
            let starving = repeat(0.004, || {
                let resume = node.pause();
                rest(0.4);
                resume();
            });
            Box::new(|| drop(stop([starving])))
        };
        let episodes =
            [Tail, Head, Tail].map(|role| cluster.strike("short of CPU", role, 9.0, starve));
        cluster.settle();
        let ops = load.finish(&[]);
        for episode in &episodes {
            Progress::of(&ops, Op::is_write).expect_stops_within(4.0, episode);
            expect_dropped(cluster, &ops, episode);
        }
    });
}

#[test]
fn neither_one_slow_link_nor_two_far_nodes_go_on_setting_the_pace() {
    in_a_rack(|| {
        let cluster = Options::with(&[]).found();
        let load = Shape::at(1000).load(cluster);
        let link = cluster.strike("one slow link", Middle, 12.0, |node| {
            let successor = cluster.chain().expect("it has just settled")[Middle as usize + 1];
            delay(400, &links_with_ends(&[2], &[node, successor]))
        });
        let far = cluster.strike_all("links of 200 ms", &[Head, Middle], 12.0, |nodes| {
            delay(200, &links_with_ends(&[1, 2], nodes))
        });
        cluster.settle();
        let ops = load.finish(&[]);
        expect_dropped(cluster, &ops, &far);
        // Dropping either end would do, or putting them apart, so this goes by what clients see.
        let late = ops.iter().filter(|op| op.is_within(link.began + 6.0, link.ended));
        let probes = late.filter(|op| op.is_write() && op.key() == PROBE_KEY);
        let took = median(probes.map(|op| op.answered - op.sent)).unwrap_or(NEVER);
        expect!(took < 0.2, "after 6 s of one slow link, the median write took {took:.3} s");
    });
}

#[test]
fn nor_does_a_tail_whose_disk_is_slow_only_for_reads() {
    in_a_rack(|| {
        let cluster =
            Options::with(&[("cache_bytes", 65536), ("checkpoint_bytes", 1 << 20)]).found();
        let ballast = Ballast { keys: 40_000, bytes: 500 }.write(cluster);
        let readers = Vec::from_iter(cluster.settle()[..4].repeat(2).iter().map(|node| {
            let mut client = node.client(10.0);
            repeat(0.02, move || {
                let line = format!("GET {}", ballast_key(fastrand::usize(..ballast.keys)));
                client.exchange(Mode::Auto, vec![Request::single(line)]).remove(0)
            })
        }));
        let Episode { nodes, began, ended, .. } =
            cluster.strike("reads of 1 s", Tail, 15.0, |node| {
                node.spoil_disk(DiskFault { read: 1_000_000, ..DiskFault::default() })
            });
        let late = stop(readers).into_iter().filter(|op| op.is_within(began + 6.0, ended));
        assert!(nodes[0].slow_reads() > 0, "the tail read nothing from its disk");
        let took = median(late.map(|op| op.waited)).unwrap_or(NEVER);
        expect!(took < 0.2, "after 6 s the median read took {took:.3} s");
        cluster.close();
    });
}
