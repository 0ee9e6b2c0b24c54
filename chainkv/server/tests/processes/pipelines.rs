//! Clients that send a whole pipeline before they read any of it, as redis-py does.

use crate::harness::{Cluster, eventually, free_ports, read, signal};
use rustix::process::Signal;
use std::io::{BufRead, BufReader, Write};
use std::net::{Shutdown, TcpStream};
use std::time::Duration;

const ECHO_BYTES: usize = 60_000;

/// Sends so many pairs of a long `ECHO` and an `INCR`. Gives how many were executed.
fn executed(client_bytes: u64, pairs: usize) -> usize {
    let memory = format!("--set=client_bytes={client_bytes}");
    let cluster =
        Cluster::serving_with(free_ports(5), &[&memory, "--set=request_timeout_ms=60000"]);
    cluster.await_full_chain();
    let mut client = TcpStream::connect(("127.0.0.1", cluster.port + 2)).unwrap();
    client.set_write_timeout(Some(Duration::from_secs(25))).unwrap();
    let text = "v".repeat(ECHO_BYTES);
    let pair = format!("*2\r\n$4\r\nECHO\r\n${ECHO_BYTES}\r\n{text}\r\nINCR count\n");
    (0..pairs).for_each(|_| client.write_all(pair.as_bytes()).expect("the node reads on"));

    let lines = BufReader::new(client).lines().map(Result::unwrap);
    let replies: Vec<_> = lines.filter(|line| !line.starts_with('$')).take(2 * pairs).collect();
    assert_eq!(replies.len(), 2 * pairs, "every command has a reply");
    let (answers, refusals) = replies.split_at(replies.partition_point(|it| !it.starts_with('-')));
    assert!(refusals.iter().all(|it| it.starts_with("-UNAVAILABLE the node is overloaded")));
    for (number, answers) in answers.chunks_exact(2).enumerate() {
        assert!(answers[0] == text && answers[1] == format!(":{}", number + 1));
    }
    let count = answers.len() / 2;
    assert_eq!(read(cluster.port, "GET count"), count.to_string());
    count
}

#[test]
fn a_pipeline_that_fits_in_memory_is_executed_although_its_replies_do_not_fit() {
    assert_eq!(executed(1 << 30, 1_500), 1_500);
}

#[test]
fn the_rest_of_a_longer_pipeline_is_refused_command_by_command() {
    assert!((250..1_500).contains(&executed(8 << 20, 1_500)));
}

#[test]
fn many_clients_that_have_yet_to_read_are_held_up_and_not_cut_off() {
    const CLIENTS: usize = 12;
    const ECHOES: usize = 450;
    let options = ["--set=client_bytes=134217728", "--set=request_timeout_ms=60000"];
    let cluster = Cluster::serving_with(free_ports(5), &options);
    let echo = format!("*2\r\n$4\r\nECHO\r\n${ECHO_BYTES}\r\n{}\r\n", "v".repeat(ECHO_BYTES));
    let send = || {
        let mut client = TcpStream::connect(("127.0.0.1", cluster.port + 2)).unwrap();
        client.set_write_timeout(Some(Duration::from_secs(25))).unwrap();
        (0..ECHOES).for_each(|_| client.write_all(echo.as_bytes()).expect("it is not cut off"));
        client
    };
    let clients: Vec<TcpStream> = std::thread::scope(|scope| {
        let senders: Vec<_> = (0..CLIENTS).map(|_| scope.spawn(send)).collect();
        senders.into_iter().map(|sender| sender.join().unwrap()).collect()
    });
    std::thread::scope(|scope| {
        for client in clients {
            scope.spawn(|| {
                let lines = BufReader::new(client).lines().map_while(Result::ok);
                let replies = lines.filter(|line| !line.starts_with('$')).take(ECHOES);
                assert_eq!(replies.count(), ECHOES, "every command has a reply");
            });
        }
    });
}

#[test]
fn a_client_that_half_closes_behind_its_commands_gets_their_replies() {
    let cluster = Cluster::serving_with(free_ports(5), &["--set=request_timeout_ms=60000"]);
    cluster.await_full_chain();
    let node = cluster.pids()[2];
    let mut client = TcpStream::connect(("127.0.0.1", cluster.port + 2)).unwrap();
    client.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    // So the end arrives with the commands, however this thread is scheduled.
    signal(node, Signal::STOP);
    client.write_all(b"INCR count\nPING\nINCR count\nPING\nGET count\nINCR cou").unwrap();
    client.shutdown(Shutdown::Write).unwrap();
    signal(node, Signal::CONT);
    let replies = std::io::read_to_string(client).unwrap();
    assert_eq!(replies, ":1\r\n+PONG\r\n:2\r\n+PONG\r\n$1\r\n2\r\n");
}

#[test]
fn a_half_close_is_not_late_because_the_node_was_paused() {
    let cluster = Cluster::serving_with(free_ports(5), &["--set=request_timeout_ms=60000"]);
    let node = cluster.pids()[2];
    eventually("this thread is quick enough to half-close in time", || {
        cluster.await_full_chain();
        let mut client = TcpStream::connect(("127.0.0.1", cluster.port + 2)).unwrap();
        let began = std::time::Instant::now();
        client.write_all("GET none\nPING\n".repeat(1_000).as_bytes()).unwrap();
        client.peek(&mut [0]).unwrap();
        signal(node, Signal::STOP);
        std::thread::sleep(Duration::from_millis(10));
        client.shutdown(Shutdown::Write).unwrap();
        let is_prompt = began.elapsed() < Duration::from_millis(200);
        std::thread::sleep(Duration::from_millis(300));
        signal(node, Signal::CONT);
        let pongs = std::io::read_to_string(client).unwrap().matches("+PONG").count();
        assert!(pongs == 1_000 || !is_prompt, "only {pongs} came");
        is_prompt
    });
}

#[test]
fn a_client_that_reads_slowly_is_slowed_and_not_refused() {
    const ECHOES: usize = 700;
    let cluster = Cluster::serving_with(free_ports(5), &["--set=client_bytes=8388608"]);
    let echo = format!("*2\r\n$4\r\nECHO\r\n${ECHO_BYTES}\r\n{}\r\n", "v".repeat(ECHO_BYTES));
    let client = TcpStream::connect(("127.0.0.1", cluster.port + 2)).unwrap();
    let (mut writer, began) = (client.try_clone().unwrap(), std::time::Instant::now());
    std::thread::spawn(move || (0..ECHOES).try_for_each(|_| writer.write_all(echo.as_bytes())));
    let lines = BufReader::new(client).lines().map(Result::unwrap);
    let mut replies = lines.filter(|line| !line.starts_with('$'));
    for number in 0..ECHOES {
        let reply = replies.next().unwrap();
        assert!(reply.len() == ECHO_BYTES, "{reply}");
        // 600 KB a second, for five seconds.
        let due = Duration::from_millis(100) * number.min(50) as u32;
        std::thread::sleep(due.saturating_sub(began.elapsed()));
    }
}
