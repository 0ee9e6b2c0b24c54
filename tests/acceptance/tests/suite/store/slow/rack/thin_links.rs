//! Links that lose packets, or carry less than clients send.

use super::*;

/// No episode may stop writes for over 4 s, while five clients also write 1 MB at a time.
fn under_long_writes<const N: usize>(pause: f64, strike: impl FnOnce(&Cluster) -> [Episode; N]) {
    in_a_rack(|| {
        let cluster = Options::with(&[]).found();
        use_small_packets();
        let load = Shape { scans: false, ..Shape::at(500) }.load(cluster);
        let writers = LongWriters::start(&cluster.nodes, pause, MEGABYTE);
        let episodes = strike(cluster);
        cluster.settle_for(0.1);
        writers.stop(0.0, NEVER);
        let writes = Progress::of(&load.finish(&[]), Op::is_write);
        episodes.iter().for_each(|it| writes.expect_stops_within(4.0, it));
    });
}

#[test]
fn writes_go_on_when_the_tail_loses_packets() {
    under_long_writes(0.3, |cluster| {
        let mut ways = [links_of as fn(Node) -> _].into_iter();
        [30, 30, 40, 40, 50, 50, 60].map(|percent| {
            let links = ways.next().unwrap_or(incoming);
            cluster.strike(&format!("{percent}% lost"), Tail, 8.0, |it| lose(percent, &links(it)))
        })
    });
}

/// As behind a switch with the wrong MTU.
#[test]
fn writes_go_on_when_a_node_gets_no_long_packets() {
    let fault = |node| drop_if("meta length gt 1400", &incoming(node));
    under_long_writes(0.3, |it| {
        [Tail, Middle, Tail].map(|role| it.strike("short packets", role, 12.0, fault))
    });
}

#[test]
fn writes_go_on_when_a_node_gets_1_mbit() {
    let fault = |node| throttle(1000, &[node]);
    under_long_writes(0.1, |it| [Middle; 3].map(|role| it.strike("1 Mbit/s", role, 10.0, fault)));
}

#[test]
fn one_change_drops_a_node_that_gets_10_mbit_within_five_seconds() {
    in_a_rack(|| {
        let cluster = Options { disk_mib: 1200, ..Options::with(&[]) }.found();
        use_small_packets();
        for role in [Middle, Tail] {
            let chain = cluster.settle();
            let narrow = [chain[role as usize]];
            let (began, widen) = (now(), throttle(10_000, &narrow));
            let writers = LongWriters::start(&chain[..2].repeat(4), 0.05, 1);
            rest(12.0);
            let (ended, members) = (now(), cluster.chain().unwrap_or_default());
            writers.stop(began, ended);
            widen();
            let took = cluster.dropped_after(&narrow, began, ended).unwrap_or(ended - began);
            expect_within(5.0, began, took, format_args!("dropping the {role:?}"));
            let changes = cluster.epochs(began, ended);
            expect!(changes == 1 && members.len() == 4, "{changes} changes led to {members:?}");
        }
        cluster.settle();
        cluster.close();
    });
}

#[test]
fn twenty_clients_that_overload_100_mbit_fill_a_third_of_it_and_change_no_chain() {
    in_a_rack(|| {
        let cluster = Options::with(&[]).found();
        let load = Shape { connections: 5, scans: false, ..Shape::at(100) }.load(cluster);
        let widen = throttle(100_000, &cluster.nodes);
        let (writers, began) = (LongWriters::start(&cluster.nodes.repeat(4), 0.0, MEGABYTE), now());
        rest(20.0);
        widen();
        let written = writers.stop(0.0, began + 20.0);
        cluster.settle();
        load.finish(&[]);
        let changes = cluster.epochs(began, began + 21.0);
        expect!(changes == 0 && written >= 80, "{changes} changes, and {written} MB of 240");
    });
}

#[test]
fn twenty_clients_that_overload_1_mbit_get_no_chain_proposed() {
    in_a_rack(|| {
        let cluster = Options::with(&[]).found();
        use_small_packets();
        let widen = throttle(1000, &cluster.nodes);
        let writers = LongWriters::start(&cluster.nodes.repeat(4), 0.0, 1);
        let span = now()..now() + 12.0;
        rest(12.0);
        widen();
        let written = writers.stop(span.start, span.end);
        let proposes = |(at, line): &(f64, String)| span.contains(at) && line.contains("proposing");
        let proposers =
            cluster.nodes.iter().filter(|it| it.state().lines.iter().any(proposes)).count();
        expect!(
            proposers == 0,
            "{proposers} nodes proposed a chain, and {written} writes succeeded"
        );
        cluster.close();
    });
}

#[test]
fn behind_a_window_of_one_entry_a_client_that_pauses_still_gets_a_write_through() {
    in_a_rack(|| {
        let cluster = Options::with(&[("window_entries", 1), ("request_timeout_ms", 500)]).found();
        let _lasts = delay(55, &links(|_, _| true));
        rest(2.0);
        let (nodes, ends_at) = (cluster.settle(), now() + 40.0);
        let habits = [(0.3, 1), (0.8, 1), (0.0, 20), (0.0, 20), (0.0, 20)];
        let writers = Vec::from_iter(nodes.iter().flat_map(|node| {
            habits.map(|(pause, depth)| {
                let (mut client, write) =
                    (node.client(10.0), Request::single(format!("SET {} v", serial())));
                spawn(move || {
                    let mut is_served = false;
                    while now() < ends_at {
                        rest(pause);
                        let ops = client.exchange(Mode::Auto, vec![write.clone(); depth]);
                        is_served |= ops.iter().any(|op| op.reply.is_ok() && op.answered < ends_at);
                    }
                    is_served
                })
            })
        }));
        let served: usize = writers.into_iter().map(|it| usize::from(it.join().unwrap())).sum();
        expect!(served == 25, "in 40 s, {served} of 25 clients got a write through");
        cluster.close();
    });
}
