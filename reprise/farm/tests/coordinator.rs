//! Coordinators as their clients see them, over real sockets, on both databases.

use reprise_campaign::guided::failure_id;
use reprise_campaign::{Batch, Mode};
use reprise_farm::api::{Client, Ending, Error, FarmId, NewToken, Role, Status};
use reprise_farm::coordinator::{Config, Coordinator, Database, Tls, Tokens};
use reprise_farm::fixtures::{FakeWorker, TestDatabase, fake, on_both_databases, own_address};
use reprise_plan::Seed;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

on_both_databases!(
    a_hunt_carries_on_through_another_coordinator,
    a_copy_has_the_plan_of_every_failing_short_run,
    one_users_idle_requests_hold_up_neither_workers_nor_other_users,
    each_request_needs_the_right_token,
    a_failure_found_under_a_revoked_token_is_recorded_under_the_new_one,
    a_dump_of_the_database_does_not_open_the_dashboard,
    a_database_of_another_version_is_refused_with_advice_and_left_unchanged,
    a_malformed_request_gets_a_clear_error_and_changes_nothing,
    over_tls_a_client_trusts_only_its_authority,
);

fn config(database: &TestDatabase) -> Config {
    Config { listen: ([127, 0, 0, 1], 0).into(), ..Config::new(&database.location()) }
}

fn token(database: &TestDatabase, name: &str, role: Role) -> String {
    let token = NewToken::new(name, role);
    Database::open(&database.location()).unwrap().create_token(&token).unwrap();
    token.secret.0
}

fn until(mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed().as_secs() < 180, "it never happened");
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn submit(user: &Client, seeds: &str) -> FarmId {
    user.upload(b"build").unwrap();
    user.submit(&fake::submission("build", seeds)).unwrap().id
}

fn fake_worker(name: &str) -> FakeWorker {
    FakeWorker::new(name, |seed| seed.0.is_multiple_of(5).then(|| "lost write".into()))
}

fn work_until(
    user: &Client,
    id: FarmId,
    fake_workers: &mut [(Client, FakeWorker)],
    done: fn(Status) -> bool,
) {
    until(|| {
        for (client, worker) in &mut *fake_workers {
            worker.work(u64::MAX);
            worker.apply(client.exchange(&worker.exchange()).unwrap());
        }
        done(user.status(id).unwrap())
    });
}

/// Sends bytes as they are, and gives the status and the body of the answer.
fn raw(coordinator: &Coordinator, request: &str, headers: &str, body: &str) -> (u16, String) {
    let mut stream = TcpStream::connect(coordinator.url().trim_start_matches("http://")).unwrap();
    let request =
        format!("{request} HTTP/1.1\r\nhost: farm\r\nconnection: close\r\n{headers}\r\n{body}");
    stream.write_all(request.as_bytes()).unwrap();
    let mut answer = String::new();
    stream.read_to_string(&mut answer).unwrap();
    (answer[9..12].parse().unwrap(), answer.split_once("\r\n\r\n").unwrap().1.into())
}

fn send(coordinator: &Coordinator, token: &str, request: &str, body: &str) -> (u16, String) {
    let headers = format!("authorization: Bearer {token}\r\ncontent-length: {}\r\n", body.len());
    raw(coordinator, request, &headers, body)
}

fn a_hunt_carries_on_through_another_coordinator(database: TestDatabase) {
    let first = Coordinator::start(Config { listen: own_address(), ..config(&database) }).unwrap();
    // Nothing answers at the second address yet, so every client settles on the first.
    let second = std::net::TcpListener::bind(own_address()).unwrap().local_addr().unwrap();
    let urls = format!("{},http://{second}", first.url());
    let client = |name, role| Client::new(&urls, &token(&database, name, role), None).unwrap();
    let user = client("ann", Role::User);
    let mut fake_workers =
        ["a", "b", "c"].map(|name| (client(name, Role::Worker), fake_worker(name)));
    let id = submit(&user, "0..200");
    work_until(&user, id, &mut fake_workers, |status| status.seeds_checked > 30);

    first.stop().unwrap();
    let _second = Coordinator::start(Config { listen: second, ..config(&database) }).unwrap();
    work_until(&user, id, &mut fake_workers, |status| status.finished);
    let status = user.status(id).unwrap();
    assert_eq!((status.ending, status.findings_shrunk), (Some(Ending::Complete), 1));
    assert!(user.failing_seeds(id).unwrap().iter().map(|it| it.0).eq((0..200).step_by(5)));
    assert_eq!(user.audit(id).unwrap().problems, [""; 0]);
    let mut build = Vec::new();
    fake_workers[0].0.download(&status.build_id, &mut build).unwrap();
    assert_eq!(build, b"build");
}

fn each_request_needs_the_right_token(database: TestDatabase) {
    let coordinator = Coordinator::start(config(&database)).unwrap();
    let roles = [
        ("ann", Role::User),
        ("workers", Role::Worker),
        ("root", Role::Admin),
        ("bob", Role::User),
    ];
    let [user, worker, admin, other] = roles.map(|(name, role)| token(&database, name, role));
    let client = |token| Client::new(coordinator.url(), token, None).unwrap();
    let (id, build) = (submit(&client(&user), "0..9"), fake::build("build").0);

    let about = ["", "/audit", "/export", "/failing", "/results"];
    let mut requests =
        about.map(|it| (format!("GET /v1/campaigns/{id}{it}"), vec![&worker])).to_vec();
    requests.extend([
        (format!("GET /v1/builds/{build}"), vec![]),
        (format!("PUT /v1/builds/{build}"), vec![&worker]),
        (format!("GET /v1/builds/{build}/size"), vec![&worker]),
        (format!("GET /v1/chunks/{}", reprise_farm::api::ChunkHash::of(b"build")), vec![]),
        ("POST /v1/chunks".into(), vec![&worker]),
        ("GET /v1/campaigns".into(), vec![&worker]),
        ("POST /v1/campaigns".into(), vec![&worker]),
        (format!("POST /v1/campaigns/{id}/cancel"), vec![&worker, &other]),
        (format!("GET /v1/campaigns/{id}/dossier"), vec![&worker]),
        (format!("GET /v1/campaigns/{id}/lines"), vec![&worker]),
        ("GET /v1/commits/abcd".into(), vec![&worker]),
        ("POST /v1/planted".into(), vec![&worker]),
        ("GET /v1/commits/abc/builds".into(), vec![&worker]),
        ("POST /v1/commits/abc/builds".into(), vec![&worker]),
        ("POST /v1/exchange".into(), vec![&user, &admin]),
        ("GET /v1/overview".into(), vec![&worker]),
        ("GET /v1/tokens".into(), vec![&user, &worker]),
        ("POST /v1/tokens".into(), vec![&user, &worker]),
        ("POST /v1/tokens/1/revoke".into(), vec![&user, &worker]),
    ]);
    for (request, wrong) in requests {
        assert_eq!(raw(&coordinator, &request, "", "").0, 401, "{request}");
        assert_eq!(send(&coordinator, "guess", &request, "").0, 401, "{request}");
        for token in wrong {
            assert_eq!(send(&coordinator, token, &request, "").0, 403, "{request}");
        }
    }
    assert_eq!(client(&user).status(id).unwrap().ending, None);
    assert_eq!(client(&admin).cancel(id).unwrap().ending, Some(Ending::Cancelled));

    client(&admin).revoke_token(1).unwrap();
    until(|| matches!(client(&user).status(id), Err(Error::Refused { status: 401, .. })));
}

fn a_failure_found_under_a_revoked_token_is_recorded_under_the_new_one(database: TestDatabase) {
    let coordinator = Coordinator::start(config(&database)).unwrap();
    let [old, new, admin] = [("old", Role::Worker), ("new", Role::Worker), ("ann", Role::Admin)]
        .map(|(name, role)| Client::new(coordinator.url(), &token(&database, name, role), None))
        .map(Result::unwrap);
    let id = submit(&admin, "0..1");
    let mut worker = fake_worker("worker");
    worker.apply(old.exchange(&worker.exchange()).unwrap());
    worker.work(1);

    admin.revoke_token(1).unwrap();
    new.exchange(&worker.exchange()).unwrap();
    assert_eq!(admin.status(id).unwrap().seeds_failed, 1);
}

fn a_malformed_request_gets_a_clear_error_and_changes_nothing(database: TestDatabase) {
    let coordinator = Coordinator::start(config(&database)).unwrap();
    let [user, fake_workers] = [Role::User, Role::Worker].map(|role| token(&database, "ann", role));
    let client = |token| Client::new(coordinator.url(), token, None).unwrap();
    let id = submit(&client(&user), "0..9");
    let mut worker = fake_worker("worker");
    worker.apply(client(&fake_workers).exchange(&worker.exchange()).unwrap());
    worker.work(1);
    let report = serde_json::to_string(&worker.exchange()).unwrap();
    let submission = serde_json::to_string(&fake::submission("build", "5..6")).unwrap();
    let upload = format!("PUT /v1/builds/{}", fake::build("other").0);
    let (submit, exchange) = ("POST /v1/campaigns", "POST /v1/exchange");

    for (token, request, body, complaint) in [
        (&user, submit, "{".into(), "EOF"),
        (&user, submit, submission.replace("5..6", "6..5"), "goal.seeds: range 6..5 is empty"),
        (&user, submit, submission.replace("normal", "canary"), "only the farm"),
        (&user, submit, submission.replace("pretend", "\\u0000"), "printable"),
        (&user, "GET /v1/campaigns/hunt-1", String::new(), "as farm-12 would"),
        (&user, "GET /v1/campaigns/farm-99", String::new(), "farm-99 is unknown"),
        (&user, "GET /v2/campaigns", String::new(), "speaks version 1"),
        (&user, "POST /v1/chunks", "not a chunk".into(), "not compressed with zstd"),
        (&user, &upload, r#"["not a hash"]"#.into(), "64 hexadecimal digits"),
        (&user, &upload, "[]".into(), "its contents are those of"),
        (&fake_workers, exchange, report.replace("\"cores\":1", "\"cores\":0"), "`cores` must be"),
        (
            &fake_workers,
            exchange,
            report.replace("\"0..1\"", "\"1..2\""),
            "one of the piece's seeds",
        ),
        (
            &fake_workers,
            exchange,
            report.replace("\"seeds_failed\":1", "\"seeds_failed\":0"),
            "must count",
        ),
        (
            &fake_workers,
            exchange,
            report.replace("\"secs\":1,", "\"secs\":18446744073709551615,"),
            "a week",
        ),
    ] {
        let (status, answer) = send(&coordinator, token, request, &body);
        assert!(matches!(status, 400 | 404) && answer.contains(complaint), "{complaint}: {answer}");
    }
    for request in [submit, &upload] {
        let headers = format!("authorization: Bearer {user}\r\ncontent-length: 99999999\r\n");
        assert_eq!(raw(&coordinator, request, &headers, "").0, 413);
    }
    let [status] = &client(&user).campaigns().unwrap()[..] else { panic!("not one campaign") };
    assert_eq!((status.id, status.seeds_checked, status.leases), (id, 0, 1));
    assert_eq!(send(&coordinator, &fake_workers, exchange, &report).0, 200);
    assert_eq!(client(&user).status(id).unwrap().seeds_failed, 1);
}

fn over_tls_a_client_trusts_only_its_authority(database: TestDatabase) {
    let folder = tempfile::tempdir().unwrap();
    let [real, impostor] = ["real", "impostor"].map(|name| {
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        let [certificate, key] =
            ["crt", "key"].map(|it| folder.path().join(name).with_extension(it));
        std::fs::write(&certificate, identity.cert.pem()).unwrap();
        std::fs::write(&key, identity.signing_key.serialize_pem()).unwrap();
        Tls { certificate, key }
    });
    let coordinator = Coordinator::start(Config { tls: Some(real.clone()), ..config(&database) });
    let (coordinator, user) = (coordinator.unwrap(), token(&database, "ann", Role::User));
    let client = |url: &str, authority| Client::new(url, &user, authority).unwrap();
    let (url, plain) = (coordinator.url(), coordinator.url().replace("https", "http"));

    assert!(client(url, Some(&real.certificate)).campaigns().is_ok());
    for wrong in [client(url, Some(&impostor.certificate)), client(url, None), client(&plain, None)]
    {
        assert!(wrong.with_timeout(Duration::ZERO).campaigns().is_err());
    }
}

#[test]
fn a_coordinator_outlives_its_database_and_is_ready_only_while_it_can_write() {
    let mut database = TestDatabase::postgres();
    let coordinator = Coordinator::start(config(&database)).unwrap();
    let user = token(&database, "ann", Role::User);
    let check = |path| raw(&coordinator, &format!("GET {path}"), "", "").0;
    let TestDatabase::Postgres(server) = &mut database else { unreachable!() };

    server.crash();
    assert_eq!(check("/readyz"), 503);
    assert_eq!(
        (check("/healthz"), send(&coordinator, &user, "GET /v1/campaigns", "").0),
        (200, 503)
    );
    server.restart();
    until(|| check("/readyz") == 200);
    submit(&Client::new(coordinator.url(), &user, None).unwrap(), "0..1");
}

fn a_dump_of_the_database_does_not_open_the_dashboard(database: TestDatabase) {
    let coordinator = Coordinator::start(config(&database)).unwrap();
    let secret = token(&database, "ann", Role::User);
    let stored = database.text(match database {
        TestDatabase::Sqlite(_) => "SELECT lower(hex(hash)) FROM tokens",
        TestDatabase::Postgres(_) => "SELECT encode(hash, 'hex') FROM tokens",
    });
    let with_cookie = |value: &str| {
        raw(&coordinator, "GET /", &format!("cookie: reprise_reader={value}\r\n"), "").0
    };
    let as_token = |value: &str| send(&coordinator, value, "GET /v1/campaigns", "").0;

    let cookie = Tokens::fingerprint(&secret);
    assert_eq!((with_cookie(&cookie), as_token(&cookie)), (200, 401));
    assert_eq!((with_cookie(&stored), as_token(&stored)), (401, 401));
}

fn a_database_of_another_version_is_refused_with_advice_and_left_unchanged(database: TestDatabase) {
    token(&database, "ann", Role::User);
    database.execute("UPDATE farm SET layout = 4");
    let query = "SELECT layout || ' ' || transactions || ' ' || state || name FROM farm, tokens";
    let before = database.text(query);

    let error = Coordinator::start(config(&database)).err().unwrap().to_string();
    assert!(error.contains("its layout is 4") && error.contains("--database"), "{error}");
    assert_eq!(database.text(query), before);
}

fn a_copy_has_the_plan_of_every_failing_short_run(database: TestDatabase) {
    const RUNS: u64 = 2_100;
    let coordinator = Coordinator::start(config(&database)).unwrap();
    let [user, client] = [("ann", Role::User), ("workers", Role::Worker)].map(|(name, role)| {
        Client::new(coordinator.url(), &token(&database, name, role), None).unwrap()
    });
    user.upload(b"build").unwrap();
    let mut submission = fake::submission("build", "1..2");
    (submission.goal.mode, submission.goal.shrink) = (Mode::Mixed, false);
    let id = user.submit(&submission).unwrap().id;

    let mut worker = fake_worker("finder");
    worker.apply(client.exchange(&worker.exchange()).unwrap());
    worker.work(1);
    let batch = &mut worker.outbox[0].batch;
    for plan in (0..RUNS).map(Seed).map(fake::plan) {
        let (id, mut seen) = (failure_id(&plan), Batch::default());
        fake::check(&mut seen, id, Duration::ZERO, Some("stale read"));
        let Batch { failures, examples, .. } = seen;
        batch.append(Batch { failures, examples, plans: [(id, plan)].into(), ..Batch::default() });
    }
    (batch.tally.totals.seeds_failed, batch.tally.totals.guided.failed) = (RUNS, RUNS);
    work_until(&user, id, &mut [(client, worker)], |status| status.finished);
    assert_eq!(user.export(id).unwrap().plans.len() as u64, RUNS);
}

fn one_users_idle_requests_hold_up_neither_workers_nor_other_users(database: TestDatabase) {
    let coordinator = Coordinator::start(config(&database)).unwrap();
    let [user, client] = [("ann", Role::User), ("workers", Role::Worker)].map(|(name, role)| {
        Client::new(coordinator.url(), &token(&database, name, role), None).unwrap()
    });
    let head = format!(
        "POST /v1/corpora HTTP/1.1\r\nhost: farm\r\nauthorization: Bearer {}\r\n\
         content-length: {}\r\nexpect: 100-continue\r\n\r\n",
        token(&database, "bob", Role::User),
        8 << 20,
    );
    let idle = [(); 12].map(|()| {
        let mut stream = TcpStream::connect(&coordinator.url()["http://".len()..]).unwrap();
        stream.write_all(head.as_bytes()).unwrap();
        stream.set_nonblocking(true).unwrap();
        stream
    });
    // A request is told to continue once it has its room, and is turned away if it gets none.
    let answers = || {
        let answer = |stream: &TcpStream| {
            let mut start = [0; 12];
            stream.peek(&mut start).is_ok_and(|it| it == 12).then(|| start.ends_with(b"100"))
        };
        Vec::from_iter(idle.iter().filter_map(answer))
    };
    until(|| !answers().is_empty());
    let id = submit(&user, "1..2");
    work_until(&user, id, &mut [(client, fake_worker("east"))], |status| status.finished);
    until(|| answers().len() == idle.len());
    assert!(answers().into_iter().filter(|&has_room| has_room).count() < 4);
}

#[test]
fn the_kubernetes_recipe_gives_a_coordinator_a_folder_for_temporary_files() {
    let recipe = std::fs::read_to_string("../../deploy/kubernetes/coordinators.yaml").unwrap();
    assert!(recipe.contains("{name: tmp, mountPath: /tmp}") && recipe.contains("emptyDir"));
}

#[test]
fn one_users_slow_requests_take_one_place_in_a_queue_and_others_are_served_meanwhile() {
    let database = TestDatabase::postgres();
    let coordinator = Coordinator::start(config(&database)).unwrap();
    let [ann, eve] = ["ann", "eve"].map(|name| token(&database, name, Role::User));
    let id = submit(&Client::new(coordinator.url(), &ann, None).unwrap(), "0..1");
    database.execute(
        "ALTER TABLE plans RENAME TO kept;
         CREATE VIEW plans AS SELECT seed, campaign, plan FROM kept
             UNION ALL SELECT -1, 1, '' FROM pg_sleep(1000)",
    );
    let request = format!(
        "GET /v1/campaigns/{id}/plans/0 HTTP/1.1\r\nhost: farm\r\nauthorization: Bearer {eve}\r\n\r\n"
    );
    let _waiting = [(); 100].map(|()| {
        let mut stream = TcpStream::connect(&coordinator.url()["http://".len()..]).unwrap();
        stream.write_all(request.as_bytes()).unwrap();
        stream
    });
    let query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    let places = || database.text(query).parse::<u32>().unwrap();
    until(|| places() > 0);
    for _ in 0..5 {
        assert!(places() < 3);
        until(|| send(&coordinator, &ann, &format!("GET /v1/campaigns/{id}/failing"), "").0 == 200);
    }
}

#[test]
fn large_answers_are_made_one_at_a_time_and_small_ones_do_not_wait_for_them() {
    let database = TestDatabase::postgres();
    let coordinator = Coordinator::start(config(&database)).unwrap();
    let users = ["ann", "bob", "cy", "eve"].map(|name| token(&database, name, Role::User));
    let ann = Client::new(coordinator.url(), &users[0], None).unwrap();
    let [large, small] = ["0..1", "1..2"].map(|seeds| submit(&ann, seeds));
    // Whoever reads the large campaign's results is stuck there.
    database.execute(
        "INSERT INTO findings VALUES (1, 'F-1', 0, '', '', '', 0, repeat('x', 5000000), '');
         CREATE FUNCTION stall(id BIGINT, catalog TEXT) RETURNS TEXT STABLE LANGUAGE plpgsql
             AS 'BEGIN IF id = 1 THEN PERFORM pg_sleep(1000); END IF; RETURN catalog; END';
         ALTER TABLE campaigns RENAME TO kept;
         CREATE VIEW campaigns AS
             SELECT id, owner, build, system, goal, stall(id, catalog) AS catalog FROM kept",
    );
    let ask = |(user, part)| {
        let mut stream = TcpStream::connect(&coordinator.url()["http://".len()..]).unwrap();
        let head = format!("host: farm\r\nauthorization: Bearer {user}");
        write!(stream, "GET /v1/campaigns/{large}/{part} HTTP/1.1\r\n{head}\r\n\r\n").unwrap();
        stream
    };
    let requests = users.iter().flat_map(|user| [(user, "results"), (user, "export")]);
    let _waiting = Vec::from_iter(requests.map(ask));
    let query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    until(|| database.text(query) != "0");
    for _ in 0..5 {
        ann.results(small).unwrap();
        assert!(database.text(query).parse::<u32>().unwrap() <= 1);
    }
}

#[test]
fn another_version_of_reprise_is_refused_and_other_tools_are_not() {
    let database = TestDatabase::sqlite();
    let coordinator = Coordinator::start(config(&database)).unwrap();
    let exchange = serde_json::to_string(&FakeWorker::new("old", |_| None).exchange()).unwrap();
    for (role, request, body) in
        [(Role::User, "GET /v1/campaigns", ""), (Role::Worker, "POST /v1/exchange", &exchange)]
    {
        let secret = token(&database, "ann", role);
        // Earlier versions called themselves ureq, as may a tool that only reads.
        let unversioned = if role == Role::Worker { 403 } else { 200 };
        for (agent, expected) in
            [("ureq/3.6.1", unversioned), ("reprise/9.0.0+1", 403), ("curl/8", 200)]
        {
            let size = body.len();
            let headers = format!(
                "authorization: Bearer {secret}\r\nuser-agent: {agent}\r\ncontent-length: {size}\r\n"
            );
            let (status, answer) = raw(&coordinator, request, &headers, body);
            assert_eq!(
                (status, answer.contains("the farm's version")),
                (expected, expected == 403)
            );
        }
    }
}

#[test]
fn a_coordinator_without_tls_refuses_an_address_beyond_this_machine_before_it_listens() {
    let (database, listen) = (TestDatabase::sqlite(), "192.0.2.1:7700".parse().unwrap());
    let refusal = Coordinator::start(Config { listen, ..config(&database) }).err().unwrap();
    assert!(refusal.to_string().contains("--tls-certificate"), "{refusal}");
}

#[test]
fn after_a_stop_the_sqlite_file_alone_has_all_that_was_acknowledged() {
    let [database, backup] = [(); 2].map(|()| TestDatabase::sqlite());
    let coordinator = Coordinator::start(config(&database)).unwrap();
    // SQLite empties its log by itself only when the last connection closes.
    let _other = Database::open(&database.location()).unwrap();
    let user = Client::new(coordinator.url(), &token(&database, "ann", Role::User), None).unwrap();
    let id = submit(&user, "0..10");
    coordinator.stop().unwrap();
    std::fs::copy(database.location(), backup.location()).unwrap();
    Database::open(&backup.location()).unwrap().status(id).unwrap();
}

#[test]
fn a_loan_ends_when_the_token_that_opened_it_is_revoked() {
    let database = TestDatabase::sqlite();
    let coordinator = Coordinator::start(config(&database)).unwrap();
    let [revoked, kept] = ["a", "b"].map(|letter| {
        let key = letter.repeat(32);
        let terms = serde_json::json!({ "key": key, "build": fake::build("old").0 }).to_string();
        let token = token(&database, "eve", Role::User);
        assert_eq!(send(&coordinator, &token, "POST /v1/loans", &terms).0, 200);
        key
    });
    let is_open = |key| send(&coordinator, key, "POST /v1/loan", r#"{"want":1}"#).0 == 200;
    assert!(is_open(&revoked));
    Database::open(&database.location()).unwrap().revoke_token(1).unwrap();
    until(|| {
        assert!(is_open(&kept));
        !is_open(&revoked)
    });
}
