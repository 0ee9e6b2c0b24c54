//! Skewed, stepped and drifting clocks, and a tail that is stopped while it holds a lease.

use super::*;

fn with_false_clocks() -> &'static Cluster {
    Options { false_clocks: true, ..Options::with(&[]) }.found()
}

#[test]
fn lease_reads_are_served_only_within_the_bound_on_skew_and_are_never_stale() {
    in_a_rack(|| {
        let cluster = with_false_clocks();
        let (load, chain) = (Shape::at(2000).load(cluster), cluster.settle());
        let [one, other] = sample(&chain[..4]);
        let skews = [
            (vec![(one, 0.2), (other, -0.2)], true),
            (vec![(one, 0.6)], false),
            (vec![(one, 0.3), (other, -0.3)], false),
            (vec![(chain[4], -3600.0)], false),
        ];
        let spans = skews.each_ref().map(|(offsets, _)| {
            offsets.iter().for_each(|(node, offset)| node.step_wall_clock(*offset));
            // A lease that was taken before may run out.
            rest(1.1);
            let span = (now(), now() + 1.0);
            rest(1.0);
            chain.iter().for_each(|it| it.correct_wall_clock());
            span
        });

        let stepped_back = |tail: Node| -> Undo {
            let (resume, began) = (tail.pause(), now());
            Box::new(move || {
                tail.step_wall_clock(began - now());
                resume();
            })
        };
        let drifting = |tail| -> Undo {
            chain.iter().for_each(|it| it.drift(if *it == tail { -0.0099 } else { 0.0099 }));
            Box::new(|| ())
        };
        let mode = || pick(&[Mode::Auto, Mode::Lease]);
        read_at_old_tail(cluster, load, mode(), "paused", Machine::pause);
        read_at_old_tail(cluster, load, mode(), "suspended", |tail| tail.freeze(false));
        read_at_old_tail(cluster, load, mode(), "paused and set back", stepped_back);
        read_at_old_tail(cluster, load, mode(), "drifting", drifting);
        cluster.settle();

        let ops = load.finish(&[]);
        for ((offsets, is_allowed), (began, ended)) in skews.into_iter().zip(spans) {
            let reads = ops.iter().filter(|op| op.is_within(began, ended) && op.only_reads());
            let (leased, others): (Vec<_>, Vec<_>) = reads.partition(|op| op.mode == Mode::Lease);
            let (asked, served) =
                (leased.len(), leased.iter().filter(|it| !it.reply.is_error()).count());
            let failed = others.iter().filter(|it| it.reply.is_error()).count();
            expect!(
                asked > 0 && (served > 0) == is_allowed && failed == 0,
                "{offsets:?}: {served} of {asked} lease reads were served, and {failed} others failed"
            );
        }
    });
}

#[test]
fn a_tail_that_was_frozen_with_all_its_clocks_serves_nothing_stale() {
    in_a_rack(|| {
        let cluster = with_false_clocks();
        let load = Shape { modes: &[Mode::ClockFree], ..Shape::at(500) }.load(cluster);
        for mode in [Mode::Auto, Mode::Lease, Mode::ClockFree] {
            read_at_old_tail(cluster, load, mode, "frozen", |tail| tail.freeze(true));
        }
        cluster.settle();
        load.finish(&[]);
    });
}

/// Stops the tail, lets a new chain take a write, and reads at the old tail as it resumes.
fn read_at_old_tail(
    cluster: &Cluster,
    load: &Load,
    mode: Mode,
    how: &str,
    stop: impl FnOnce(Node) -> Undo,
) {
    let tail = cluster.settle()[4];
    let mut reader = tail.client(1.5);
    if load.insist(5.0, tail, Mode::Lease, "GET c:frozen").is_none() {
        note("the tail has no lease");
    }
    // A frozen machine takes no packets.
    let (resume, heal) = (stop(tail), cut_off(tail));
    eventually(15.0, || cluster.chain().is_some_and(|it| !it.contains(&tail)));
    let written = load.insist(15.0, cluster.other_than(&[tail])[0], Mode::Auto, "INCR c:frozen");
    let written = written.expect("a write succeeds without the tail").number();
    resume();
    let (ends_at, mut stale) = (now() + 1.3, 0);
    while now() < ends_at
        && let found @ Some(_) = load.ask_on(&mut reader, mode, "GET c:frozen").number()
    {
        stale += u32::from(found < written);
        rest(0.02);
    }
    expect!(stale == 0, "a tail that was {how} gave {stale} stale reads under {mode:?}");
    heal();
    cluster.nodes.iter().for_each(|it| it.correct_wall_clock());
}
