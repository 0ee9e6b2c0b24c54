//! For how long clean failures stop writes.

use super::*;

#[test]
fn one_failure_stops_writes_for_four_seconds_at_most_and_a_clean_loss_for_two() {
    in_a_rack(|| {
        let cluster = Options::with(&[("checkpoint_bytes", 65536)]).found();
        let load = Shape::at(2000).load(cluster);
        let strike = |name, fault: fn(Node) -> Undo| cluster.strike(name, pick(&ROLES), 4.6, fault);
        let losses =
            [cluster.strike("kill", Tail, 4.6, Machine::crash), strike("cut off", cut_off)];
        let others = [
            strike("pause", Machine::pause),
            strike("hears nobody", |node| cut(&incoming(node))),
            strike("is heard by nobody", |node| cut(&outgoing(node))),
            strike("one link cut one way", |node| cut(&[pick(&links_of(node))])),
            strike("full disk", Machine::fill_disk),
            strike("failing disk", Machine::fail_disk),
        ];
        let frozen = [
            strike("frozen disk", Machine::freeze_disk),
            cluster.strike("frozen checkpoints", pick(&ROLES), 9.0, |node| {
                node.spoil_disk(DiskFault { state_sync: FOREVER, ..DiskFault::default() })
            }),
        ];
        let doubles = [("kill", Machine::crash as fn(Node) -> Undo), ("cut off", cut_off)].map(
            |(name, fault)| {
                cluster
                    .strike_all(name, &sample::<_, 2>(&ROLES), 6.0, |nodes| on_each(nodes, fault))
            },
        );
        cluster.settle();

        let ops = load.finish(&[]);
        let writes = Progress::of(&ops, Op::is_write);
        losses
            .iter()
            .chain(&others)
            .chain(&frozen)
            .for_each(|it| writes.expect_stops_within(4.0, it));
        for it in losses.iter().chain(&doubles) {
            // "About 1.3 s" is taken to allow half as much again.
            writes.expect_stops_within(if it.name.contains("Tail") { 2.0 } else { 1.95 }, it);
        }
        for Episode { name, ended, .. } in doubles {
            let count = writes.between(ended - 1.0, ended).len();
            expect!(count > 0, "{name}: {count} writes in its last second");
        }
        for Episode { name, nodes, began, ended } in frozen {
            let own = Progress::of(&ops, |op| op.is_write() && op.node == nodes[0].number);
            let (count, dropped) = (
                own.between(ended - 1.0, ended).len(),
                cluster.dropped_after(&nodes, began, ended),
            );
            expect!(
                count > 0 && dropped.is_some(),
                "{name}: dropped after {dropped:.1?} s, with {count} writes through it in its last second"
            );
        }
    });
}

#[test]
fn under_full_load_the_chain_changes_only_for_a_fault_which_stops_writes_as_briefly() {
    in_a_rack(|| {
        let cluster = Options::with(&[("checkpoint_bytes", 4 << 20)]).found();
        let shape = Shape {
            groups: 3,
            connections: 40,
            keys: 100_000,
            depths: &[1, 8, 16, 32, 64],
            value_bytes: 100,
            ..Shape::at(75_000)
        };
        let load = shape.load(cluster);
        let (began, ended) = (now() + 2.0, now() + 9.0);
        rest(9.0);
        let episodes = [
            cluster.strike("kill", Head, 4.3, Machine::crash),
            cluster.strike("pause", Tail, 4.3, Machine::pause),
        ];
        cluster.settle();
        let ops = load.finish(&[]);
        let rate =
            Progress::of(&ops, |_| true).between(began, ended).len() as f64 / (ended - began);
        note(format_args!("{rate:.0} operations a second, with clients on the same cores"));
        let changes = cluster.epochs(began, ended);
        expect!(
            changes == 0 || stalled(began, ended) > 0.5,
            "{changes} chain changes with no fault"
        );
        let writes = Progress::of(&ops, Op::is_write);
        episodes.iter().for_each(|it| writes.expect_stops_within(4.0, it));
    });
}
