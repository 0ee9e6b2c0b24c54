//! The procedures that an operator is given.

use super::*;

#[test]
fn cluster_restarts_nodes_stops_them_keeps_their_data_and_forces_no_second_recovery() {
    isolated(|t| {
        let cluster = Local(t);
        let mut supervisor = cluster.serve(SMALL);
        let addresses = Vec::from_iter((0..5).map(|it| format!("127.0.0.1:{}", Local::PORT + it)));
        assert_same(
            &supervisor.ready(),
            &json!({"addresses": addresses, "pids": cluster.pids(0..5)}),
        );
        (0..5).for_each(|node| assert_eq!(cluster.client(node).ask("GET a"), "nil"));
        let supervisor = under_load(&cluster, Workload::NewKeys, |writers| {
            for in_use in ["--dir=cluster --port=24000", "--dir=other --port=23000"] {
                assert_eq!(t.start(format!("chainkv cluster {in_use}")).wait_within(60), 2);
            }
            for nodes in [0..1, 3..5, 0..5] {
                writers.await_progress();
                let killed = cluster.pids(nodes.clone());
                killed.iter().for_each(|&pid| send(pid, Signal::KILL));
                let are_new = || cluster.pids(nodes.clone()).iter().all(|it| !killed.contains(it));
                wait_until("new processes", TIMEOUT, are_new);
                cluster.await_all();
            }
            for (signal, status) in [(Signal::TERM, 0), (Signal::KILL, -1)] {
                writers.await_progress();
                let pids = cluster.pids(0..5);
                supervisor.signal(signal);
                assert_eq!(supervisor.wait(), status);
                await_end(&pids);
                supervisor = cluster.serve(SMALL);
            }
            writers.await_progress();
            supervisor
        });
        for line in read_events("cluster/node0.log") {
            assert_fields(&line, "time:string level:string node:count pid:count message:string");
        }

        supervisor.signal(Signal::TERM);
        supervisor.wait();
        t.run("rm -r cluster/node[0-3]");
        let again = cluster.start("");
        sleep(8000);
        assert!(
            again.is_running() && cluster.status().1["serving"] == 0,
            "it serves from blank disks"
        );
    });
}

#[test]
fn a_node_whose_disk_is_full_exits_and_rejoins_when_there_is_room() {
    isolated(|t| {
        let disks =
            [0, 1, 2, 3, 4].map(|node| SmallDisk::mount(t, &format!("cluster/node{node}"), 96));
        let cluster = Local(t);
        let _supervisor = cluster.serve(SMALL);
        under_load(&cluster, Workload::NewKeys, |writers| {
            for nodes in [0..1, 3..5, 0..5] {
                writers.await_progress();
                let (before, full) = (cluster.pids(nodes.clone()), &disks[nodes]);
                full.iter().for_each(|disk| disk.fill(0));
                wait_until("a node to exit", 60, || !before.iter().copied().all(is_alive));
                if full.len() < 3 {
                    writers.await_progress()
                } else {
                    sleep(5000)
                }
                full.iter().for_each(SmallDisk::free);
                cluster.await_all();
            }
            writers.await_progress();
        });
        assert_nothing_set_aside(t);
    });
}

#[test]
fn a_machine_is_moved_a_damaged_one_heals_and_one_replica_is_enough_to_recover() {
    isolated(|t| {
        let five = Machines::init(t, SMALL);
        let mut nodes = five.recover(0..5);
        under_load(&five, Workload::NewKeys, |writers| {
            writers.await_progress();
            nodes[1].kill();
            fs::remove_dir_all(data_of(1)).unwrap();
            five.ports.write().unwrap()[1] = 23010;
            t.run("chainkv relocate 1 127.0.0.1:23010 --dir=orders");
            nodes[1] = five.serve(1);
            five.await_all();
            writers.await_progress();

            nodes[2].kill();
            let state = data_of(2) + "/state";
            fs::write(&state, Vec::from_iter(fs::read(&state).unwrap().iter().map(|it| it ^ 1)))
                .unwrap();
            nodes[2] = five.serve(2);
            wait_until("files to be set aside", 60, || {
                t.run(format!("ls {}", data_of(2))).contains("aside.")
            });
            five.await_all();
            writers.await_progress();

            drop(nodes);
            t.run("rm -r orders/node[0134]/data");
            let mut nodes = five.recover(0..3);
            writers.await_progress();
            nodes.extend([3, 4].map(|node| five.serve(node)));
            five.await_all();
            writers.await_progress();
            nodes
        });
    });
}

#[test]
fn nothing_is_open_without_tls_and_a_secret_and_a_wrong_directory_is_refused() {
    isolated(|t| {
        let five = Machines::init(t, SMALL);
        let (mut nodes, stranger) = (five.recover(0..5), || five.stranger(0).unwrap());
        let [password, token] =
            ["password", "metrics-token"].map(|it| read(format!("orders/client/{it}")));
        let (password, token, mut idle) = (password.trim(), token.trim(), stranger());
        idle.connection.send_bytes(b"").unwrap();
        for line in ["GET a", "SET a 1", "INFO", "MULTI", "HELLO 3", "CHAINKV RESTART"] {
            assert_eq!(stranger().ask(line), "NOAUTH", "{line}");
        }
        for guess in ["", &password[..password.len() - 1], &format!("{password}x"), token] {
            let mut client = stranger();
            assert_eq!(client.ask(format!("AUTH {guess}")), "WRONGPASS");
            assert!(["NOAUTH", CLOSED].contains(&&*client.ask("GET a")));
        }
        for order in ["CHAINKV RESTART", "CHAINKV RECOVER 1 2 3"] {
            assert_eq!(five.client(0).ask(order), "NOPERM");
        }
        let mut persistent = stranger();
        assert_eq!([(); 18].map(|()| persistent.ask("GET a"))[17], CLOSED);
        let mut plain = Client::open(t, 23000, None).unwrap();
        plain.send(b"PING\r\n");
        assert!(!plain.rest().contains("PONG"), "it answers in plain text");
        for weak in ["-tls1_2 -connect 127.0.0.1:23000", "-tls1_3 -connect 127.0.0.1:23001"] {
            let openssl = t.start(format!("openssl s_client -ign_eof {weak}"));
            assert!(openssl.wait_within(60) != 0 && openssl.stderr().contains("alert"), "{weak}");
        }

        let metrics = |header: &str| {
            let mut client = stranger();
            let headers = format!("host: node\r\nconnection: close\r\n{header}");
            client.send(format!("GET /metrics HTTP/1.1\r\n{headers}\r\n").as_bytes());
            client.rest()
        };
        let bearer = |secret: &str| format!("authorization: Bearer {secret}\r\n");
        for header in ["", &bearer(&token[..token.len() - 1])] {
            let page = metrics(header);
            assert!(page.split(' ').nth(1) == Some("401") && !page.contains("chainkv_"), "{page}");
        }
        let page = wait_for("the metrics to count five members", 180, || {
            Some(metrics(&bearer(token))).filter(|it| it.contains("chainkv_chain_members 5"))
        });
        for name in
            t.run(r#"grep -rhoP '\bchainkv_\w+' --include='*operating.md'  "$ROOT/docs""#).lines()
        {
            assert!(page.contains(&format!("# TYPE {name} ")), "there is no metric {name}");
        }

        nodes.truncate(3);
        let (file, rest) = ("orders/node4/node.toml", "node = 4\ndirectory = 'data'");
        let right = read(file);
        for wrong in [
            right.replace("\"data\"", "'../node0/data'"),
            right.replace("\"data\"", "'../node3/data'"),
            right.replace("127.0.0.1:23008", "127.0.0.1:23000"),
            right.clone() + "nonsense = 1\n",
            format!("cluster = 'orders'\n{rest}\nlisten = '0.0.0.0:23010'"),
            format!(
                "cluster = 'other'\n{rest}\nlisten = '127.0.0.1:23010'\npeer_listen = '127.0.0.1:23011'"
            ),
        ] {
            t.file(file, &wrong);
            assert_eq!(five.serve(4).wait_within(60), 2, "{wrong}");
        }
        assert_nothing_set_aside(t);
        idle.reply();
        assert_eq!(idle.reply(), CLOSED, "a silent stranger keeps its connection");
    });
}
