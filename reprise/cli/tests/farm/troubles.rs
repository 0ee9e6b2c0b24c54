//! Bad rows, slow seeds, full disks and replaced databases cost no more than they must.

use crate::cluster::{Cluster, ENDLESS};
use crate::spool::proxy;
use crate::workdir::{Reply, Running, Workdir, list, text, wait_until};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use reprise_farm::api::{Client, Submission};
use reprise_farm::fixtures::fake;
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};

pub fn execute(cluster: &Cluster, statements: &str) {
    let database = rusqlite::Connection::open(cluster.workdir.path("record.sqlite")).unwrap();
    database.execute_batch(statements).unwrap();
}

#[test]
fn a_panic_costs_one_campaign_and_not_the_coordinator() {
    let cluster = Cluster::on_sqlite();
    let _worker = cluster.work("east");
    execute(
        &cluster,
        "CREATE TRIGGER spoil AFTER INSERT ON failures
         BEGIN UPDATE failures SET failure_type = 99 WHERE campaign = 1; END",
    );
    cluster.workdir.profile("panic.toml", &["die_by_panic"]);
    let hunt = "--build CLEAN --profile panic.toml --seeds 0..1 --no-shrink";
    cluster.detach(hunt);
    let log = || cluster.workdir.read("services.log");
    wait_until(|| log().contains("reprise itself has a bug"));
    wait_until(|| log().contains("cannot be grouped"));
    wait_until(|| cluster.latest()["status"] == "stopped");
    cluster.json(1, &format!("hunt {hunt}"));
}

#[test]
fn a_seed_over_the_run_limit_gets_a_result_that_is_no_pass() {
    let cluster = Cluster::on_sqlite();
    let _worker = cluster.work_with("east", "--run-limit 1");
    let profile = "duration = \"3600s\"\n[workload]\nclients = 200\nrate = 10000\n";
    cluster.workdir.write("long.toml", profile);
    let summary = cluster.json(2, "hunt --build CLEAN --profile long.toml --seeds 0..2");
    let [finding] = list(&summary["findings"]) else { panic!("{summary}") };
    assert_eq!((text(&finding["kind"]), &finding["seeds"]), ("unsupported", &2.into()));
    cluster.json(0, "farm audit");
}

#[test]
fn a_worker_whose_log_is_on_a_full_disk_works() {
    let cluster = Cluster::on_sqlite();
    let words = format!("farm work --farm {} --token-file worker-token --jobs 1", cluster.url);
    let full = File::options().write(true).open("/dev/full").unwrap();
    let mut worker = Running::start(cluster.workdir.command(&words).stderr(full));
    cluster.detach("--build CLEAN --seeds 0..10");
    wait_until(|| {
        assert_eq!(worker.0.as_mut().unwrap().try_wait().unwrap(), None);
        cluster.latest()["seeds_checked"] == 10
    });
}

/// Waits for a line on standard error that has these words.
pub fn await_note(running: &mut Running, words: &str) -> String {
    let errors = running.0.as_mut().unwrap().stderr.as_mut().unwrap();
    BufReader::new(errors).lines().map(Result::unwrap).find(|it| it.contains(words)).unwrap()
}

pub fn back_up(cluster: &Cluster) -> PathBuf {
    let backup = cluster.workdir.path("backup.sqlite");
    execute(cluster, &format!("VACUUM INTO '{}'", backup.display()));
    backup
}

pub fn restore(cluster: &mut Cluster, backup: &Path) {
    cluster.coordinator = None;
    for suffix in ["-wal", "-shm"] {
        let _ = std::fs::remove_file(cluster.workdir.path(&format!("record.sqlite{suffix}")));
    }
    std::fs::rename(backup, cluster.workdir.path("record.sqlite")).unwrap();
    cluster.serve_again();
}

/// Goes back to the database as it was before `submit`. A colleague's clean hunt then gets its name.
fn restore_after<T>(cluster: &mut Cluster, submit: impl FnOnce(&Cluster) -> T) -> (T, Running) {
    let backup = back_up(cluster);
    let submitted = submit(cluster);
    restore(cluster, &backup);
    let worker = cluster.work("east");
    cluster.json(0, "hunt --build CLEAN --seeds 0..3 --state colleague");
    (submitted, worker)
}

#[test]
fn a_hunt_does_not_take_the_results_of_another_campaign_that_gets_its_name() {
    let mut cluster = Cluster::on_sqlite();
    let (hunt, _worker) = restore_after(&mut cluster, |cluster| {
        let mut hunt = cluster.start("hunt --build BUGGY --seeds 0..100");
        await_note(&mut hunt, "farm-1");
        hunt.signal(SIGSTOP);
        hunt
    });
    hunt.signal(SIGCONT);
    assert!(text(&hunt.finish().json(2)["error"]).contains("is now another campaign"));
}

#[test]
fn nor_does_a_user_who_comes_back_to_it() {
    let mut cluster = Cluster::on_sqlite();
    let (name, _worker) =
        restore_after(&mut cluster, |it| it.detach("--build BUGGY --seeds 0..100"));
    for command in ["hunt --resume", "report", "farm cancel", "farm audit"] {
        let refusal = cluster.json(2, &format!("{command} {name}"));
        assert!(text(&refusal["error"]).contains("is now another campaign"), "{refusal}");
    }
    let theirs = cluster.latest()["campaign"].take();
    cluster.json(0, &format!("hunt --resume {} --state colleague", text(&theirs)));
}

#[test]
fn nor_does_a_script_that_uses_the_http_api() {
    let mut cluster = Cluster::on_sqlite();
    let (lost, _worker) =
        restore_after(&mut cluster, |it| it.detach("--build BUGGY --seeds 0..100"));
    let theirs = cluster.latest()["campaign"].take();
    let readings = ["", "/results", "/export", "/plans/0", "/failing", "/audit"];
    for (method, path) in readings.map(|it| ("GET", it)).into_iter().chain([("POST", "/cancel")]) {
        let statuses = [&lost, text(&theirs), "farm-1"].map(|name| {
            let mut stream = TcpStream::connect(cluster.url.trim_start_matches("http://")).unwrap();
            let headers = format!("host: farm\r\nauthorization: Bearer {}\r\n", cluster.token);
            write!(stream, "{method} /v1/campaigns/{name}{path} HTTP/1.1\r\n{headers}\r\n")
                .unwrap();
            BufReader::new(stream).lines().next().unwrap().unwrap()[9..12].to_owned()
        });
        assert_eq!(statuses, ["410", "200", "200"], "{method} {path}");
    }
}

#[test]
fn nor_does_one_who_comes_back_from_another_state_directory() {
    let mut cluster = Cluster::on_sqlite();
    let (name, _worker) =
        restore_after(&mut cluster, |it| it.detach("--build BUGGY --seeds 0..100"));
    let refusal = cluster.json(2, &format!("hunt --resume {name} --state elsewhere"));
    assert!(text(&refusal["error"]).contains("is now another campaign"), "{refusal}");
}

#[test]
fn a_hunt_does_not_pass_once_a_restore_has_lost_the_failure_that_it_announced() {
    use reprise_farm::{api::Client, fixtures::FakeWorker};
    let mut cluster = Cluster::on_sqlite();
    let client = Client::new(&cluster.url, &cluster.workdir.read("worker-token"), None).unwrap();
    let mut hunt = cluster.start("hunt --build CLEAN --seeds 0..5");
    wait_until(|| !cluster.latest().is_null());
    let (hunt, _worker) = restore_after(&mut cluster, |_| {
        let mut unlucky = FakeWorker::new("unlucky", |_| Some("stale read".into()));
        wait_until(|| {
            unlucky.apply(client.exchange(&unlucky.exchange()).unwrap());
            unlucky.task().is_some()
        });
        unlucky.work(1);
        client.exchange(&unlucky.exchange()).unwrap();
        await_note(&mut hunt, "Failing seed");
        hunt.signal(SIGSTOP);
        hunt
    });
    hunt.signal(SIGCONT);
    assert!(hunt.finish().json(2).to_string().contains("has lost the failure of seed 0"));
}

#[test]
fn a_hunt_that_begins_while_the_database_is_away_waits_as_long_as_any() {
    let mut cluster = Cluster::on_sqlite();
    cluster.url = proxy(&cluster.url, |_| Some(503));
    let note = await_note(&mut cluster.start("hunt --build CLEAN"), "trying again");
    assert!(note.contains("30 minutes"), "{note}");
}

#[test]
fn a_farms_hunt_fails_while_a_finding_of_a_local_hunt_still_does() {
    let cluster = Cluster::on_sqlite();
    let (workdir, _worker) = (&cluster.workdir, cluster.work("west"));
    let lot = workdir.lot(0);
    let bug = format!("{lot}..{}/1/fresh_reads/stale/Stale.", lot + 1);
    workdir.json(1, &format!("hunt {} --seeds 0..1 -j1", workdir.plant("old", &[&bug])));
    let hunt = cluster.run(&format!("hunt {} --seeds 1..2", workdir.plant("edited", &[&bug])));
    assert!(!hunt.succeeded(), "it passed although the finding still fails");
    // That copies the campaign again.
    assert_eq!(cluster.json(0, "report farm-1")["verdict"], "failed");
    cluster.json(0, &format!("hunt {} --seeds 1..2", workdir.plant("fixed", &[])));
}

#[test]
fn a_report_does_not_pass_before_the_local_findings_are_rechecked() {
    let cluster = Cluster::on_sqlite();
    let (workdir, _worker) = (&cluster.workdir, cluster.work("west"));
    let lot = workdir.lot(0);
    let bug = format!("{lot}..{}/1/fresh_reads/stale/Stale.", lot + 1);
    workdir.json(1, &format!("hunt {} --seeds 0..1 -j1", workdir.plant("old", &[&bug])));
    let name = cluster.detach(&format!("{} --seeds 1..2", workdir.plant("edited", &[&bug])));
    wait_until(|| cluster.latest()["status"] == "finished");
    let verdict = cluster.json(0, &format!("report {name}"))["verdict"].take();
    assert_eq!(verdict, "failed");
}

#[test]
fn a_farms_hunt_fails_while_a_finding_of_its_own_build_still_does() {
    let cluster = Cluster::on_sqlite();
    let (workdir, _worker) = (&cluster.workdir, cluster.work("west"));
    let lot = workdir.lot(0);
    let old = workdir.plant("old", &[&format!("{lot}..{}/1/fresh_reads/stale/Stale.", lot + 1)]);
    cluster.json(1, &format!("hunt {old} --seeds 0..1 --state first"));
    cluster.json(1, &format!("hunt {old} --seeds 1..2 --state second"));
}

#[test]
fn a_farms_finding_is_not_gone_while_a_failure_that_remained_as_it_still_fails() {
    let cluster = Cluster::on_sqlite();
    let (workdir, _worker) = (&cluster.workdir, cluster.work("west"));
    let hunt = |status, name, bugs: &[&str], seeds| {
        cluster.json(status, &format!("hunt {} --seeds {seeds}", workdir.plant(name, bugs)))
    };
    hunt(1, "old", &["0..10000/1/fresh_reads/stale/Stale."], "0..20");
    let other =
        |seed| format!("{}..{}/1/fresh_reads/lost/Lost.", workdir.lot(seed), workdir.lot(seed) + 1);
    let found = hunt(1, "second", &[&other(3), &other(15)], "100..101")["findings"][0].take();
    let verify = |build| format!("verify {} --build ./{build} -j2 --seeds 0", text(&found["id"]));
    let is_gone = || {
        let listed = cluster.json(0, "findings");
        list(&listed["findings"]).iter().any(|it| it["id"] == found["id"] && it["label"] == "gone")
    };
    let rest = other(if found["example_seed"] == "3" { 15 } else { 3 });
    hunt(1, "half", &[&rest], "100..101");
    assert!(!workdir.run(&verify("half")).succeeded());
    hunt(0, "clean", &[], "100..101");
    assert!(!is_gone());
    workdir.json(0, &verify("clean"));
    hunt(0, "clean", &[], "100..101");
    wait_until(is_gone);
}

#[test]
fn a_listed_short_run_whose_plan_was_not_copied_is_not_replayed_as_a_seed() {
    let workdir = Workdir::new();
    workdir.profile("panic.toml", &["die_by_panic"]);
    workdir.json(
        1,
        "hunt --build CLEAN --profile panic.toml --guided --seeds 0..1 --first --no-shrink",
    );
    let failing = workdir.json(0, "seeds")["failing"].take();
    let is_short_run = |id: &&str| id.parse::<u64>().unwrap() >> 63 == 1;
    let run = list(&failing).iter().map(text).find(is_short_run).unwrap();
    workdir.json(1, &format!("replay {run} --build CLEAN"));

    let state = rusqlite::Connection::open(workdir.path(".reprise/results.sqlite")).unwrap();
    state.execute_batch("DELETE FROM plans").unwrap();
    let refusal = workdir.json(2, &format!("replay {run} --build CLEAN"));
    assert!(text(&refusal["error"]).contains("lacks its plan"), "{refusal}");
}

/// Hunts one seed, which fails on a worker that is then cut off, and passes on the one that this gives.
/// The failure is reported once the hunt has exited.
fn hunt_with_a_late_failure(cluster: &Cluster) -> (Reply, Running) {
    use reprise_farm::{api::Client, coordinator::Database, fixtures::FakeWorker};
    let client = Client::new(&cluster.url, &cluster.workdir.read("worker-token"), None).unwrap();
    let mut cut_off = FakeWorker::new("cut-off", |_| Some("stale read".into()));
    let hunt = cluster.start("hunt --build CLEAN --seeds 0..1");
    wait_until(|| {
        cut_off.apply(client.exchange(&cut_off.exchange()).unwrap());
        cut_off.task().is_some()
    });
    cut_off.work(1);
    let database = Database::open(cluster.workdir.path("record.sqlite").to_str().unwrap()).unwrap();
    database.advance_clock(std::time::Duration::from_secs(60)).unwrap();
    let worker = cluster.work("east");
    let reply = hunt.finish();

    let late = reprise_farm::api::Exchange { want: 0, leaving: true, ..cut_off.exchange() };
    client.exchange(&late).unwrap();
    wait_until(|| database.status("farm-1".parse().unwrap()).unwrap().finished);
    (reply, worker)
}

/// A worker that is cut off looks like one that has died, and a hunt must end though machines die.
#[test]
fn a_silent_workers_seed_is_run_again_and_its_late_failure_takes_the_pass_back() {
    let cluster = Cluster::on_sqlite();
    let (hunt, _worker) = hunt_with_a_late_failure(&cluster);
    let summary = hunt.json(0);
    assert_eq!(summary["seeds_checked"], 1, "only the second run counts");
    assert_eq!(summary["silent_leases"], 1);

    let report = cluster.json(0, &format!("report {}", text(&summary["campaign"])));
    assert_eq!(report["verdict"], "failed");
    assert_eq!(report["findings"][0]["kind"], "nondeterminism");
    let client = Client::new(&cluster.url, &cluster.token, None).unwrap();
    let status = client.status("farm-1".parse().unwrap()).unwrap();
    assert!(status.reopened && !status.passed);
    cluster.json(0, "farm audit");
}

#[test]
fn the_next_hunt_tells_of_a_failure_that_came_after_an_earlier_one_had_passed() {
    let cluster = Cluster::on_sqlite();
    let (hunt, _worker) = hunt_with_a_late_failure(&cluster);
    assert_eq!(hunt.json(0)["silent_leases"], 1);
    assert_eq!(cluster.workdir.json(0, "report farm-1")["verdict"], "passed");
    let errors = || cluster.run("hunt --build CLEAN --seeds 1..2").errors();
    assert!(errors().contains(&format!("{} had passed", text(&hunt.json(0)["campaign"]))));
    assert_eq!(cluster.workdir.json(0, "report farm-1")["verdict"], "failed");
    assert!(!errors().contains("had passed"));
}

#[test]
fn a_hunt_from_an_empty_state_directory_tells_of_it_too() {
    let cluster = Cluster::on_sqlite();
    let (hunt, _worker) = hunt_with_a_late_failure(&cluster);
    let warning = format!("{} had passed", text(&hunt.json(0)["campaign"]));
    let (next, bob) =
        ("hunt --build CLEAN --seeds 1..2 --state", cluster.make_token("bob", "user"));
    assert!(cluster.run(&format!("{next} ci")).errors().contains(&warning));
    assert!(!cluster.start_as(&bob, &format!("{next} bob")).finish().errors().contains(&warning));
}

#[test]
fn a_hunt_that_is_stopped_by_too_many_ignored_failures_does_not_pass() {
    let cluster = Cluster::on_sqlite();
    let _worker = cluster.work("east");
    let hunt = cluster.start("hunt --build CLEAN --budget 100000");
    cluster.await_progress();
    let (none, many) = (r#""seeds_ignored":0"#, r#""seeds_ignored":10000000"#);
    execute(&cluster, &format!("UPDATE progress SET state = replace(state, '{none}', '{many}')"));
    let reply = hunt.finish();
    assert!(reply.json(2).to_string().contains("too many failures"));
    assert_eq!(cluster.latest()["status"], "stopped");
}

#[test]
fn a_hunt_waits_out_an_outage_of_a_farm_that_has_answered_its_state_directory() {
    let mut cluster = Cluster::on_sqlite();
    let name = cluster.detach("--build CLEAN --seeds 0..1");
    cluster.coordinator = None;
    for (state, wait) in [(".reprise", "30 minutes"), ("elsewhere", "30 seconds")] {
        let mut hunt = cluster.start(&format!("hunt --resume {name} --state {state}"));
        let note = await_note(&mut hunt, "trying again");
        assert!(note.contains(wait), "{note}");
    }
}

#[test]
fn a_short_run_that_the_system_refuses_is_no_pass() {
    let cluster = Cluster::on_sqlite();
    let _workers = ["a", "b", "c"].map(|name| cluster.work(name));
    let build = cluster.workdir.plant("picky", &["# refuses short runs of every tenth lot"]);
    cluster.workdir.write("lots.toml", &cluster.workdir.read("lots.toml").replace("1s", "30s"));
    let summary = cluster.json(2, &format!("hunt {build} --budget 4 --no-shrink"));
    assert_eq!(summary["verdict"], "unsupported", "{summary}");
    assert!(summary["findings"].to_string().contains("this lot needs a long run"), "{summary}");
}

#[test]
fn the_audit_covers_findings_whose_campaigns_ended_too_long_ago_to_be_listed() {
    let cluster = Cluster::on_sqlite();
    let (_worker, token) = (cluster.work("east"), cluster.make_token("bob", "user"));
    let colleague = Client::new(&cluster.url, &token, None).unwrap();
    let database = rusqlite::Connection::open(cluster.workdir.path("record.sqlite")).unwrap();
    let ask = |query| database.query_one(query, [], |row| row.get::<_, String>(0)).unwrap();
    cluster.workdir.profile("panic.toml", &["die_by_panic"]);
    let find = || {
        cluster.json(1, "hunt --build CLEAN --profile panic.toml --seeds 0..1 --no-shrink");
        // It is listed until its last jobs are done, which may be after the hunt.
        let open = "SELECT '' || count(*) FROM progress JOIN campaigns ON id = campaign
                    WHERE open = 1 AND owner = 'user'";
        wait_until(|| ask(open) == "0");
    };
    find();
    // Their numbers are between those of the two hunts, but they end last.
    let background = format!("hunt --background --build CLEAN --seeds {ENDLESS}");
    cluster.start_as(&token, &background).finish().json(0);
    let model = colleague.campaigns().unwrap().remove(0);
    for _ in 1..100 {
        let submission = Submission {
            build_id: model.build_id.clone(),
            catalog: serde_json::from_str(&ask("SELECT catalog FROM campaigns WHERE id = 1"))
                .unwrap(),
            goal: model.goal.clone(),
            priority: model.priority,
            ..fake::submission("", ENDLESS)
        };
        colleague.submit(&submission).unwrap();
    }
    find();
    for it in colleague.campaigns().unwrap().iter().filter(|it| it.owner == "bob") {
        colleague.cancel(it.id).unwrap();
    }
    wait_until(|| colleague.campaigns().unwrap().iter().all(|it| it.owner == "bob"));
    cluster.json(0, "farm audit");

    execute(&cluster, "UPDATE chunks SET data = x'00'");
    let audit = cluster.json(1, "farm audit");
    let is_gone = |it| text(it).ends_with("the build that its findings need is gone");
    assert_eq!(Vec::from_iter(list(&audit["problems"]).iter().map(is_gone)), [true, true]);
}
