//! Pipelines that are long, or hold a long request. A library would repeat one whose connection is
//! closed, or whose send stands still for five seconds.

use chainkv_core::Settings;
use chainkv_fuzz::Rig;
use reprise_host::{ConnId, Span};

fn list(words: &[&str]) -> String {
    let bulks = words.iter().map(|word| format!("${}\r\n{word}\r\n", word.len()));
    format!("*{}\r\n{}", words.len(), bulks.collect::<String>())
}

/// Sends as redis-py does.
fn send_all(rig: &mut Rig, conn: ConnId, pipeline: &str) {
    for piece in pipeline.as_bytes().chunks(6_000) {
        let is_taken = (0..50).any(|_| {
            let is_taken = rig.send(conn, piece);
            rig.wait(Span::millis(if is_taken { 0 } else { 100 }));
            is_taken
        });
        assert!(is_taken, "the send stood still");
    }
}

fn first_words(replies: &str) -> String {
    replies.lines().map(|it| it.split(' ').next().unwrap()).collect::<Vec<_>>().join(" ")
}

#[test]
fn a_command_with_very_many_keys_gets_an_error_and_keeps_its_connection() {
    let mut rig = Rig::serving(Settings::default());
    let (conn, many) = (rig.log_in(), list(&[vec!["MGET"], vec!["k"; 140_000]].concat()));
    send_all(&mut rig, conn, &format!("INCR n\n{many}MULTI\nINCR n\n{many}EXEC\nINCR n\n"));
    assert_eq!(first_words(&rig.ask(conn, "")), ":1 -ERR +OK +QUEUED -ERR -EXECABORT :2");
    rig.wait(Span::secs(5));
    assert!(!rig.is_closed(conn));
}

#[test]
fn a_request_that_is_too_large_closes_its_connection_only_after_its_pipeline() {
    let value = "*1\r\n$4\r\nPING\r\n".repeat(200_000);
    for words in [vec!["SET", "k", &value, "NX"], vec!["DEL"; 150_000], vec!["DEL"; 400_000]] {
        let mut rig = Rig::serving(Settings::default());
        let (conn, large) = (rig.log_in(), list(&words));
        send_all(&mut rig, conn, &format!("INCR n\n{large}INCR n\n{large}INCR n\n"));
        assert_eq!(
            first_words(&rig.ask(conn, "")),
            format!(":1 -ERR{}", " -UNAVAILABLE".repeat(3))
        );
        rig.wait(Span::millis(500));
        assert!(rig.is_closed(conn));
    }
}

fn writes(mebibytes: usize) -> String {
    format!("SET k {}\n", "v".repeat(1_017)).repeat(mebibytes << 10)
}

/// With no chain, commands are as slow as can be.
fn send_slow_pipelines(clients: usize, mebibytes: usize) {
    let mut rig = Rig::serving(Settings { request_timeout_ms: 60_000, ..Settings::default() });
    let conns: Vec<_> = (0..clients).map(|_| rig.log_in()).collect();
    rig.partition(true);
    conns.iter().for_each(|&conn| send_all(&mut rig, conn, &writes(mebibytes)));
    rig.partition(false);
    rig.wait(Span::secs(10));
    for conn in conns {
        assert!(rig.ask(conn, "") == "+OK\r\n".repeat(mebibytes << 10));
    }
}

#[test]
fn slow_pipelines_are_each_taken_in_up_to_their_quota() {
    send_slow_pipelines(2, 31);
}

/// Checks that each reply is an answer until the first refusal, and gives how many were answered.
fn count_answers(rig: &mut Rig, conn: ConnId, commands: usize) -> usize {
    let mut replies = String::new();
    for _ in 0..10 {
        rig.wait(Span::secs(1));
        replies += &rig.ask(conn, "");
    }
    let replies = Vec::from_iter(replies.lines());
    assert_eq!(replies.len(), commands);
    let answers = replies.iter().take_while(|reply| !reply.starts_with('-')).count();
    let is_refusal = |reply: &&str| reply.starts_with("-UNAVAILABLE the node is overloaded");
    assert!(replies[answers..].iter().all(is_refusal));
    answers
}

#[test]
fn a_slow_pipeline_beyond_its_quota_is_refused_before_its_send_times_out() {
    let mut rig = Rig::serving(Settings { request_timeout_ms: 60_000, ..Settings::default() });
    let conn = rig.log_in();
    rig.partition(true);
    send_all(&mut rig, conn, &writes(40));
    rig.partition(false);
    assert!(count_answers(&mut rig, conn, 40 << 10) < 40 << 10);
}

/// Sends 6 MiB of this command while other clients fill the memory. Gives how many were executed.
fn send_behind_other_clients(command: &str) -> (Rig, usize) {
    let settings =
        Settings { request_timeout_ms: 60_000, client_bytes: 32 << 20, ..Settings::default() };
    let mut rig = Rig::serving(settings);
    let conn = rig.log_in();
    let mut crowd = Crowd::new(&mut rig, 8, with_id(&writes(1)[..1 << 10]).repeat(4 << 10));
    rig.partition(true);
    crowd.send_for(&mut rig, 3);
    send_all(&mut rig, conn, &command.repeat(6 << 10));
    rig.partition(false);
    let answers = count_answers(&mut rig, conn, 6 << 10);
    let refused = rig.metric(r#"evictions_total{reason="overload"}"#);
    assert_eq!(refused, 1, "no other client is refused in its place");
    (rig, answers)
}

#[test]
fn a_pipeline_that_would_count_twice_does_not_stand_still_behind_other_clients() {
    let increment = format!("INCR {}\n", "n".repeat(1_018));
    let (mut rig, answers) = send_behind_other_clients(&increment);
    let conn = rig.log_in();
    assert_eq!(rig.ask(conn, &increment), format!(":{}\r\n", answers + 1));
}

#[test]
fn nor_does_one_of_plain_sets_which_could_undo_a_later_write() {
    assert!(send_behind_other_clients(&writes(1)[..1 << 10]).1 > 0);
}

fn with_id(commands: &str) -> String {
    format!("MULTI ID load\n{commands}EXEC\n")
}

#[test]
fn a_slow_pipeline_that_is_safe_to_repeat_is_only_slowed() {
    let mut rig = with_32_mebibytes();
    let transfer = format!("TRANSFER {} bob 1 ID rent\n", "a".repeat(1_000));
    let mut client = Crowd::new(&mut rig, 1, transfer.repeat(20 << 10));
    rig.partition(true);
    client.send_for(&mut rig, 14);
    assert_none_refused(&mut rig);
}

#[test]
fn pipelines_whose_replies_wait_are_not_refused_within_their_quota() {
    let mut rig = Rig::serving(Settings::default());
    let conns = [rig.log_in(), rig.log_in()];
    rig.crowd_output(true);
    let pipeline = list(&["ECHO", &"v".repeat(60_000)]).repeat(2) + &writes(31);
    conns.iter().for_each(|&conn| send_all(&mut rig, conn, &pipeline));
    rig.crowd_output(false);
    for conn in conns {
        let replies = rig.ask(conn, "") + &rig.ask(conn, "");
        assert_eq!(replies.matches("+OK").count(), 31 << 10);
    }
}

/// Clients that send as fast as the node reads, in the rounds and pieces of a real host.
struct Crowd {
    pipeline: String,
    /// How much of it each has sent.
    clients: Vec<(ConnId, usize)>,
}

impl Crowd {
    fn new(rig: &mut Rig, clients: usize, pipeline: String) -> Crowd {
        Crowd { pipeline, clients: (0..clients).map(|_| (rig.log_in(), 0)).collect() }
    }

    fn send_round(&mut self, rig: &mut Rig) -> bool {
        let mut has_sent = false;
        for (conn, sent) in &mut self.clients {
            let piece = self.pipeline.as_bytes()[*sent..].chunks(16 << 10).next();
            if let Some(piece) = piece.filter(|piece| rig.send(*conn, piece)) {
                (*sent, has_sent) = (*sent + piece.len(), true);
            }
        }
        has_sent
    }

    fn send_for(&mut self, rig: &mut Rig, seconds: usize) {
        for _ in 0..seconds * 10 {
            while self.send_round(rig) {}
            rig.wait(Span::millis(100));
        }
    }
}

fn with_32_mebibytes() -> Rig {
    Rig::serving(Settings { client_bytes: 32 << 20, ..Settings::default() })
}

fn assert_none_refused(rig: &mut Rig) {
    assert_eq!(rig.metric(r#"evictions_total{reason="overload"}"#), 0, "clients were refused");
}

/// Each of so many clients sends 4 MiB of these commands, while there is no chain.
fn crowd_without_a_chain(clients: usize, commands: &str) -> (Rig, Crowd) {
    let mut rig = with_32_mebibytes();
    let crowd = Crowd::new(&mut rig, clients, commands.repeat((4 << 20) / commands.len()));
    rig.partition(true);
    (rig, crowd)
}

/// With no chain, all batches time out together, and all clients begin their next at once.
fn outrun_the_chain(clients: usize, commands: &str) {
    let writes = commands.trim_start_matches("MULTI\n").trim_end_matches("EXEC\n");
    let (mut rig, mut crowd) = crowd_without_a_chain(clients, &with_id(writes));
    let bystander = rig.log_in();
    for _ in 0..14 {
        crowd.send_for(&mut rig, 1);
        assert_eq!(rig.ask(bystander, "PING\n"), "+PONG\r\n");
    }
    assert_none_refused(&mut rig);

    // Without IDs, they outlast a failover. After that none may stand still until it is sent again.
    let (mut rig, mut crowd) = crowd_without_a_chain(clients, commands);
    crowd.send_for(&mut rig, 3);
    assert_none_refused(&mut rig);
    let sent_before = Vec::from_iter(crowd.clients.iter().map(|&(_, sent)| sent));
    crowd.send_for(&mut rig, 2);
    for (&(_, sent), before) in crowd.clients.iter().zip(sent_before) {
        assert!(sent == crowd.pipeline.len() || sent >= before + (1 << 20), "a send stood still");
    }
}

fn large_writes(count: usize) -> String {
    list(&["SET", "k", &"v".repeat(60_000)]).repeat(count)
}

fn largest_write() -> String {
    list(&[vec!["MSET"], ["k", &"v".repeat(60_000)].repeat(15)].concat())
}

#[test]
fn many_pipelines_of_large_writes_are_slowed_and_not_refused() {
    [20, 50, 75, 150].into_iter().for_each(|clients| outrun_the_chain(clients, &large_writes(1)));
    outrun_the_chain(15, &largest_write());
}

#[test]
fn many_pipelines_of_large_transactions_are_slowed_and_not_refused() {
    for (clients, writes) in [(20, 9), (40, 5), (60, 3)] {
        outrun_the_chain(clients, &format!("MULTI\n{}EXEC\n", large_writes(writes)));
    }
}

#[test]
fn very_many_pipelines_are_all_stopped_before_their_next_read() {
    [440, 470, 500]
        .into_iter()
        .for_each(|clients| outrun_the_chain(clients, &writes(1)[..1 << 10]));
}

#[test]
#[should_panic(expected = "clients were refused")]
fn known_issue_a_burst_of_large_requests_displaces_a_pipeline_that_was_read_ahead() {
    let mut rig = with_32_mebibytes();
    let mut loaders = Crowd::new(&mut rig, 4, writes(7));
    let mut latecomers = Crowd::new(&mut rig, 12, largest_write());
    rig.partition(true);
    loaders.send_for(&mut rig, 2);
    latecomers.send_for(&mut rig, 1);
    assert_none_refused(&mut rig);
}

#[test]
fn a_stall_within_a_request_that_is_too_large_does_not_end_its_pipeline() {
    let large = list(&["SET", "k", &"v".repeat(2 << 20), "NX"]);
    // Within a word, between two, and within a length.
    for left in [500_000, 8, 6] {
        let mut rig = Rig::serving(Settings::default());
        let (conn, quitter) = (rig.log_in(), rig.log_in());
        let (first, second) = large.split_at(large.len() - left);
        send_all(&mut rig, conn, &format!("INCR n\n{first}"));
        send_all(&mut rig, quitter, first);
        assert_eq!(first_words(&(rig.ask(conn, "") + &rig.ask(quitter, ""))), ":1 -ERR -ERR");
        rig.wait(Span::secs(20));
        assert!(!rig.is_closed(conn));
        send_all(&mut rig, conn, &format!("{second}INCR n\n"));
        assert_eq!(first_words(&rig.ask(conn, "")), "-UNAVAILABLE");
        rig.wait(Span::millis(500));
        assert!(rig.is_closed(conn));
        rig.wait(Span::secs(11));
        assert!(rig.is_closed(quitter));
    }
}
