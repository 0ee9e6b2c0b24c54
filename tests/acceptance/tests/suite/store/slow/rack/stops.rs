//! Planned stops.

use super::*;

#[test]
fn a_stopping_node_answers_its_clients_and_no_request_to_another_fails() {
    in_a_rack(|| {
        let cluster = Options::with(&[]).found();
        let load = Shape::at(8000).load(cluster);
        let stops =
            [(Head, 0), (Middle, 0), (Tail, 0), (Tail, 0), (Tail, 1)].map(|(role, wanted)| {
                let (node, began) = (cluster.settle()[role as usize], now());
                let status = if wanted == 0 { node.terminate(30.0).0 } else { order_restart(node) };
                node.start();
                expect!(status == Some(wanted), "the {role:?} ended with {status:?}");
                cluster.await_whole(30.0, 0.3);
                (node, began, now())
            });
        let [head, _, middle, ..] = cluster.settle();
        assert!(head.client(10.0).ask(format!("SET z:long {}", "v".repeat(60_000))).is_ok());
        stop_behind_pipelines(middle);
        middle.start();
        cluster.settle();

        let ops = load.finish(&[]);
        for (node, began, ended) in stops {
            let failed = ops.iter().find(|op| match op.node == node.number {
                true => op.reply.is_closed() && (op.sent..op.answered).contains(&began),
                false => {
                    (began..ended).contains(&op.answered)
                        && op.reply.code().is_some_and(|it| it != "ERR")
                }
            });
            let failed = failed.map(Op::to_string);
            expect!(failed.is_none(), "what failed as {node:?} stopped at {began:.3}: {failed:?}");
        }
    });
}

fn order_restart(node: Node) -> Option<i32> {
    node.state().may_exit = true;
    node.client(10.0).ask("CHAINKV RESTART");
    poll(12.0, || node.state().exits.first()?.status)
}

/// Two clients have sent whole pipelines, and read steadily: one of them at 6 MB/s.
fn stop_behind_pipelines(node: Node) {
    let readers =
        [vec!["INCR z:short"; 20_000], ["GET z:long", "INCR z:count"].repeat(500)].map(|lines| {
            let mut client = node.client(10.0);
            client.send(&lines);
            spawn(move || {
                let replies =
                    lines.iter().map(|_| client.receive()).take_while(|it| !it.is_error());
                let count = replies.inspect(|it| rest(it.text().map_or(0.0, |_| 0.01))).count();
                expect!(count == lines.len(), "a pipeline of {} got {count} replies", lines.len());
            })
        });
    node.terminate(30.0);
    readers.into_iter().for_each(|it| it.join().unwrap());
}

#[test]
fn with_no_chain_answers_come_in_time_and_a_stop_ends_after_five_seconds() {
    in_a_rack(|| {
        let cluster = Options::with(&[]).found();
        let load = Shape { depths: &[1, 2, 4], ..Shape::at(1000) }.load(cluster);
        let [idle, busy, down @ ..] = sample::<_, 5>(&cluster.settle());
        down.iter().for_each(|it| it.kill());
        rest(6.0);
        let mut client = busy.client(30.0);
        client.send(&["GET a", "SET x 1", "PING"].repeat(2));
        let began = now();
        for stop in [idle, busy].map(|node| spawn(|| node.terminate(30.0))) {
            let (status, took) = stop.join().unwrap();
            expect!(status == Some(0), "it ended with {status:?}");
            expect_within(5.5, began, took, "a planned stop");
        }
        cluster.nodes.iter().for_each(|it| it.start());
        cluster.settle();
        load.finish(&[]);
    });
}
