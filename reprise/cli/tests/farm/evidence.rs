//! No failure that a farm has recorded is forgotten, whichever state directory asks.

use crate::cluster::Cluster;
use crate::workdir::{list, text, wait_until};
use reprise_farm::{api::FarmId, coordinator::Database};
use serde_json::Value;

on_both_databases! {
    verify_runs_the_failures_of_every_campaign_on_the_farm,
    a_hunt_rechecks_the_failures_of_its_state_directory_and_those_of_the_farm,
    a_hunt_passes_only_once_it_has_run_every_failure_on_the_farm,
}

pub const ALWAYS: &str = "0..10000/1/fresh_reads/stale/An old answer.";
/// With this, every seed means another plan.
const SHIFT: &str = "# draws a spare setting, which shifts the lot";

/// A build on which nothing fails but the plan that this seed has on the others.
fn partial_fix(cluster: &Cluster, seed: u64) -> String {
    let lot = cluster.workdir.lot(seed);
    let bug = ALWAYS.replace("0..10000", &format!("{lot}..{}", lot + 1));
    cluster.workdir.plant("rest", &[SHIFT, &bug])
}

fn first_id(hunt: &Value) -> String {
    text(&hunt["findings"][0]["id"]).into()
}

fn verify_runs_the_failures_of_every_campaign_on_the_farm(cluster: Cluster) {
    let (workdir, _worker) = (&cluster.workdir, cluster.work("east"));
    let [old, edited] = ["old", "edited"].map(|name| workdir.plant(name, &[ALWAYS]));
    let id = first_id(&cluster.json(1, &format!("hunt {old} --seeds 10..20 --state first")));
    cluster.json(1, &format!("hunt {edited} --seeds 0..2 --state second"));
    let (_, clean) = (partial_fix(&cluster, 15), workdir.plant("clean", &[]));
    let verify =
        |build, state| format!("verify {id} --build ./{build} --state {state} -j2 --seeds 0");

    let partial = cluster.run(&verify("rest", "empty"));
    assert_eq!(partial.json(3)["violation"]["symptom"], "stale");
    assert_eq!(list(&workdir.json(0, "campaigns --state empty")["campaigns"]).len(), 1);
    // A copy knows that it is not the whole history.
    assert_eq!(workdir.json(3, &verify("clean", "second"))["failures_not_rerun"], 10);

    cluster.json(0, &verify("clean", "second"));
    for state in ["second", "third"] {
        let hunt = cluster.json(0, &format!("hunt {clean} --seeds 0..1 --state {state}"));
        assert_eq!(hunt["rechecks"][0]["label"], "gone");
    }
}

fn a_hunt_rechecks_the_failures_of_its_state_directory_and_those_of_the_farm(cluster: Cluster) {
    let (workdir, _worker) = (&cluster.workdir, cluster.work("east"));
    let [old, edited] = ["old", "edited"].map(|name| workdir.plant(name, &[ALWAYS]));
    cluster.json(1, &format!("hunt {old} --seeds 0..3"));
    cluster.json(1, &format!("hunt {old} --seeds 10..15 --state other"));
    // The farm has never had this build.
    workdir.json(1, &format!("hunt {edited} --seeds 20..22 -j1"));
    for seed in [12, 21] {
        let hunt = cluster.json(1, &format!("hunt {} --seeds 0..1", partial_fix(&cluster, seed)));
        let has_all = |it: &Value| it["rerun"] == 10 && it["passed"] == 9;
        assert!(list(&hunt["rechecks"]).iter().any(has_all), "{hunt:#}");
    }
}

/// The last of the first `seeds` that is not in the sample of a hunt's finding.
fn outside_the_sample(hunt: &Value, seeds: u64) -> u64 {
    let sample = list(&hunt["findings"][0]["sample"]);
    (0..seeds).rfind(|seed| !sample.contains(&seed.to_string().into())).unwrap()
}

fn a_hunt_passes_only_once_it_has_run_every_failure_on_the_farm(cluster: Cluster) {
    let (workdir, _worker) = (&cluster.workdir, cluster.work("east"));
    let (old, clean) = (workdir.plant("old", &[ALWAYS]), workdir.plant("clean", &[]));
    let found = cluster.json(1, &format!("hunt {old} --seeds 0..200"));
    let sound = cluster.json(0, &format!("hunt {clean} --seeds 0..1 --state second"));
    assert_eq!(sound["rechecks"][0]["rerun"], 200);
    let rest = partial_fix(&cluster, outside_the_sample(&found, 200));
    cluster.json(1, &format!("hunt {rest} --seeds 0..1 --state third"));
}

#[test]
fn a_hunt_on_a_farm_passes_only_once_every_failure_of_its_state_directory_has_run() {
    let cluster = Cluster::on_sqlite();
    let (workdir, _worker) = (&cluster.workdir, cluster.work("east"));
    let (old, clean) = (workdir.plant("old", &[ALWAYS]), workdir.plant("clean", &[]));
    let found = workdir.json(1, &format!("hunt {old} --seeds 0..200 -j2"));
    cluster.json(0, &format!("hunt {clean} --seeds 0..1 -j2"));
    let rest = partial_fix(&cluster, outside_the_sample(&found, 200));
    cluster.json(1, &format!("hunt {rest} --seeds 0..1 -j2"));
}

#[test]
fn the_failures_that_a_restore_has_lost_are_run_from_their_copy() {
    let mut cluster = Cluster::on_sqlite();
    let record = rusqlite::Connection::open(cluster.workdir.path("record.sqlite")).unwrap();
    record.execute("VACUUM INTO ?", [cluster.workdir.path("backup.sqlite").to_str()]).unwrap();
    let (old, worker) = (cluster.workdir.plant("old", &[ALWAYS]), cluster.work("east"));
    let found = cluster.json(1, &format!("hunt {old} --seeds 0..100"));
    drop(worker);
    (cluster.coordinator, cluster.database) = (None, "backup.sqlite".into());
    cluster.serve_again();
    let (clean, _worker) = (cluster.workdir.plant("clean", &[]), cluster.work("west"));
    // The first of these takes the lost campaign's number.
    for _ in 0..2 {
        cluster.json(0, &format!("hunt {clean} --seeds 0..1 -j2"));
    }
    let rest = partial_fix(&cluster, outside_the_sample(&found, 100));
    cluster.json(1, &format!("hunt {rest} --seeds 0..1 -j2"));
}

#[test]
fn the_copy_of_a_hunt_that_passed_shows_that_failures_are_missing() {
    let cluster = Cluster::on_sqlite();
    let (workdir, _worker) = (&cluster.workdir, cluster.work("east"));
    let (old, clean) = (workdir.plant("old", &[ALWAYS]), workdir.plant("clean", &[]));
    let id = first_id(&cluster.json(1, &format!("hunt {old} --seeds 0..2")));
    let other = cluster.json(1, &format!("hunt {old} --seeds 10..20 --state ci"));
    cluster.json(0, &format!("hunt {clean} --seeds 0..2"));
    let verify = format!("verify {id} --build ./clean -j2 --seeds 0");
    assert_eq!(workdir.json(3, &verify)["failures_not_rerun"], 10);
    cluster.run(&format!("report {}", text(&other["campaign"])));
    workdir.json(0, &verify);
}

#[test]
fn verify_asks_for_the_farm_until_a_detached_hunt_is_copied() {
    let cluster = Cluster::on_sqlite();
    let (workdir, _worker) = (&cluster.workdir, cluster.work("east"));
    let (old, _) = (workdir.plant("old", &[ALWAYS]), workdir.plant("clean", &[]));
    // This one cannot have the finding.
    cluster.detach(&format!("{} --seeds 0..1", workdir.plant("older", &[])));
    let id = first_id(&cluster.json(1, &format!("hunt {old} --seeds 0..2")));
    let detached = cluster.detach(&format!("{old} --seeds 10..20"));
    let verify = format!("verify {id} --build ./clean -j2 --seeds 0");
    workdir.json(3, &verify);
    cluster.json(1, &format!("hunt --resume {detached}"));
    workdir.json(0, &verify);
}

#[test]
fn a_forerunners_later_failures_do_not_keep_a_finding_from_being_fixed() {
    let cluster = Cluster::on_sqlite();
    let (workdir, _worker) = (&cluster.workdir, cluster.work("east"));
    let (old, clean) = (workdir.plant("old", &[ALWAYS]), workdir.plant("clean", &[]));
    let edited = workdir.plant("edited", &["0..10000/1/fresh_reads/lost/No answer."]);
    cluster.json(1, &format!("hunt {old} --seeds 0..3"));
    let id = first_id(&cluster.json(1, &format!("hunt {edited} --seeds 0..3")));
    cluster.json(1, &format!("hunt {old} --seeds 10..13"));
    cluster.json(0, &format!("hunt {clean} --seeds 0..1"));
    cluster.json(0, &format!("verify {id} --build ./clean -j2 --seeds 0"));
}

#[test]
fn a_hunt_rechecks_the_failures_that_a_killed_coordinator_has_not_grouped() {
    let mut cluster = Cluster::on_sqlite();
    let _worker = cluster.work("east");
    let old = cluster.workdir.plant("old", &[&ALWAYS.replace("10000", "1000")]);
    let clean = cluster.workdir.plant("clean", &[]);
    let name = cluster.detach(&format!("{old} --seeds 0..100000000 --no-shrink"));
    let database = Database::open(cluster.workdir.path("record.sqlite").to_str().unwrap()).unwrap();
    let status = || database.status(FarmId(1)).unwrap();
    wait_until(|| status().findings > 0);
    cluster.coordinator = None;
    let before = status().seeds_failed;
    cluster.serve_again();
    wait_until(|| status().seeds_failed > before);
    cluster.run(&format!("farm cancel {name}"));
    let recorded = status().seeds_failed;
    let hunt = cluster.json(0, &format!("hunt {clean} --seeds 0..1"));
    assert!(hunt["rechecks"][0]["rerun"].as_u64() >= Some(recorded), "{recorded}: {hunt:#}");
}

#[test]
fn a_copys_failures_are_run_though_a_restored_farm_has_their_campaign() {
    let mut cluster = Cluster::on_sqlite();
    let name =
        cluster.detach(&format!("{} --seeds 0..100", cluster.workdir.plant("old", &[ALWAYS])));
    let record = rusqlite::Connection::open(cluster.workdir.path("record.sqlite")).unwrap();
    record.execute("VACUUM INTO ?", [cluster.workdir.path("backup.sqlite").to_str()]).unwrap();
    let worker = cluster.work("east");
    let found = cluster.json(1, &format!("hunt --resume {name}"));
    drop(worker);
    (cluster.coordinator, cluster.database) = (None, "backup.sqlite".into());
    cluster.serve_again();
    cluster.run(&format!("farm cancel {name}"));
    let (clean, _worker) = (cluster.workdir.plant("clean", &[]), cluster.work("west"));
    cluster.json(0, &format!("hunt {clean} --seeds 0..1 -j2"));
    let rest = partial_fix(&cluster, outside_the_sample(&found, 100));
    cluster.json(1, &format!("hunt {rest} --seeds 0..1 -j2"));
}

#[test]
fn the_copy_of_a_colleagues_hunt_does_not_make_up_for_missing_failures() {
    let cluster = Cluster::on_sqlite();
    let (workdir, _worker) = (&cluster.workdir, cluster.work("east"));
    let (old, bob) = (workdir.plant("old", &[ALWAYS]), cluster.make_token("colleague", "user"));
    cluster.json(1, &format!("hunt {old} --seeds 10..20 --state ci"));
    let bobs = cluster.start_as(&bob, &format!("hunt {old} --seeds 30..50 --state bob"));
    let bobs = bobs.finish().json(1);
    let id = first_id(&cluster.json(1, &format!("hunt {old} --seeds 0..2")));
    cluster.run(&format!("report {}", text(&bobs["campaign"])));
    assert_eq!(list(&workdir.json(0, "campaigns")["campaigns"]).len(), 2);
    workdir.plant("clean", &[]);
    let verify = format!("verify {id} --build ./clean -j2 --seeds 0");
    assert_eq!(workdir.json(3, &verify)["failures_not_rerun"], 10);
}

#[test]
fn verify_leaves_out_only_failures_of_other_branches_that_neither_build_can_run() {
    verify_beside_another_branch(false);
}

#[test]
fn verify_leaves_out_the_same_with_a_copy_of_their_campaign() {
    verify_beside_another_branch(true);
}

fn verify_beside_another_branch(is_copied: bool) {
    let cluster = Cluster::on_sqlite();
    let (workdir, _worker) = (&cluster.workdir, cluster.work("east"));
    let (old, bob) = (workdir.plant("old", &[ALWAYS]), cluster.make_token("colleague", "user"));
    let hunt = format!("hunt {old} --seeds 0..5 --branch main --commit bbbbbbb");
    let id = first_id(&cluster.json(1, &hunt));
    workdir.plant("clean", &[]);
    workdir.plant("topic", &["# draws a spare setting", ALWAYS]);
    workdir.write("spare.toml", "duration = '1s'\nsettings.spare = 7");
    // Or his finding would have another name.
    cluster.start_as(&bob, &format!("hunt {old} --seeds 5..8 --state bob")).finish().json(1);
    let hunt_as_bob = |options| {
        let hunt = format!("hunt --build ./topic --profile spare.toml --state bob {options}");
        cluster.start_as(&bob, &hunt).finish().json(1);
    };
    let verify = format!("verify {id} --build ./clean -j2 --seeds 0");

    hunt_as_bob("--seeds 10..15 --branch topic --commit aaaaaaa");
    assert_eq!(cluster.json(0, &verify)["failures_not_rerun"], 6);
    if is_copied {
        cluster.run(&format!("report {}", text(&cluster.latest()["campaign"])));
        cluster.json(1, &hunt);
        assert_eq!(cluster.json(0, &verify)["failures_not_rerun"], 6);
    }
    // Here it is the edit that makes the build refuse them.
    cluster.json(3, &format!("{verify} --before ./topic"));
    hunt_as_bob("--seeds 20..25 --branch main --commit ccccccc");
    cluster.json(3, &verify);
}

/// Has the farm judge a build as the fix on `main` of a bug whose failures are all a topic branch's.
/// Gives the finding's labels on the two.
fn judge(cluster: &Cluster, topic: &str, fix: &str) -> [Value; 2] {
    let _worker = cluster.work("east");
    let main =
        format!("{} --branch main --commit bbbbbbb", cluster.workdir.plant("old", &[ALWAYS]));
    cluster.json(1, &format!("hunt {topic} --seeds 10..20 --branch topic --commit aaaaaaa"));
    cluster.json(1, &format!("hunt {main} --seeds 0..1"));
    let lead = cluster.make_token("lead", "user");
    let follow = format!(
        "hunt {fix} --branch main --commit ccccccc --parent bbbbbbb --follow --blind --budget 0.01 \
         --state lead"
    );
    cluster.start_as(&lead, &follow).finish().json(0);
    let on = |branch| cluster.json(0, &format!("findings --branch {branch}"))["findings"][0].take();
    wait_until(|| on("main").to_string().contains("ccccccc"));
    ["main", "topic"].map(|branch| on(branch)["label"].take())
}

#[test]
fn the_farm_closes_no_finding_while_a_plan_that_failed_on_another_branch_still_fails() {
    let cluster = Cluster::on_sqlite();
    let topic = cluster.workdir.plant("topic", &[ALWAYS]);
    assert_eq!(judge(&cluster, &topic, &partial_fix(&cluster, 15)), ["known", "new"]);
}

#[test]
fn failures_that_only_another_branch_can_run_stay_open_there_and_do_not_block_a_fix() {
    let cluster = Cluster::on_sqlite();
    cluster.workdir.plant("topic", &["# draws a spare setting", ALWAYS]);
    cluster.workdir.write("spare.toml", "duration = '1s'\nsettings.spare = 7");
    let (topic, clean) =
        ("--build ./topic --profile spare.toml", cluster.workdir.plant("clean", &[]));
    let _worker = cluster.work("west");
    let old = cluster.workdir.plant("old", &[ALWAYS]);
    cluster.json(1, &format!("hunt {old} --seeds 0..1"));
    assert_eq!(judge(&cluster, topic, &clean), ["gone", "known"]);
}

#[test]
fn another_farm_that_has_the_finding_does_not_make_up_for_missing_failures() {
    let (cluster, other) = (Cluster::on_sqlite(), Cluster::on_sqlite());
    let _workers = [cluster.work("east"), other.work("west")];
    let [old, _] = [&cluster, &other].map(|it| it.workdir.plant("old", &[ALWAYS]));
    cluster.json(1, &format!("hunt {old} --seeds 10..20 --state ci"));
    let [id, _] =
        [&cluster, &other].map(|it| first_id(&it.json(1, &format!("hunt {old} --seeds 0..2"))));
    cluster.workdir.plant("clean", &[]);
    cluster.workdir.write("token", &other.token);
    let verify = format!("verify {id} --build ./clean -j2 --seeds 0");
    let elsewhere = format!("{verify} --farm {} --token-file token", other.url);
    assert_eq!(cluster.workdir.json(3, &elsewhere)["failures_not_rerun"], 10);
    cluster.json(0, &verify);
}

#[test]
fn two_bugs_with_one_symptom_take_the_name_of_the_one_that_the_user_met_first() {
    let cluster = Cluster::on_sqlite();
    let (workdir, _worker) = (&cluster.workdir, cluster.work("east"));
    let bugs = [
        "0..5000/1/fresh_reads/stale/A cached reply was trusted.",
        "5000..10000/1/fresh_reads/stale/Recovery skipped one segment.",
    ];
    let hunt = |name, bugs| format!("hunt {} --seeds 0..9", workdir.plant(name, bugs));
    let (bob, bobs) = (cluster.make_token("colleague", "user"), hunt("second", &bugs[1..]));
    cluster.start_as(&bob, &format!("{bobs} --state bob")).finish().json(1);
    let first = first_id(&cluster.json(1, &hunt("first", &bugs[..1])));
    assert_ne!(first_id(&cluster.json(1, &bobs)), first);
    assert_eq!(first_id(&cluster.json(1, &hunt("both", &bugs))), first);
}

#[test]
fn a_hunt_fails_while_a_colleagues_failure_on_a_followed_branch_still_does() {
    let cluster = Cluster::on_sqlite();
    let (_worker, bob) = (cluster.work("east"), cluster.make_token("colleague", "user"));
    let bugs = [14, 15].map(|seed| cluster.workdir.lot(seed));
    let bugs = bugs.map(|lot| ALWAYS.replace("0..10000", &format!("{lot}..{}", lot + 1)));
    let old = cluster.workdir.plant("old", &[&bugs[0], &bugs[1]]);
    let clean = cluster.workdir.plant("clean", &[]);
    for (options, status) in [("--seeds 14..16", 1), ("--follow --blind --budget 0.01", 0)] {
        let hunt = format!("hunt {old} {options} --branch main --commit aaaaaaa --state bob");
        cluster.start_as(&bob, &hunt).finish().json(status);
    }
    wait_until(|| !list(&cluster.json(0, "findings --branch main")["findings"]).is_empty());

    let on_top = "--seeds 0..1 --branch topic --commit aaaaaaa";
    cluster.json(0, &format!("hunt {clean} {on_top}"));
    cluster.json(1, &format!("hunt {} {on_top}", partial_fix(&cluster, 15)));
}

#[test]
fn a_local_finding_is_not_fixed_by_a_farm_that_refuses_to_name_its_failures() {
    let cluster = Cluster::on_sqlite();
    let (workdir, _worker) = (&cluster.workdir, cluster.work("east"));
    let old = workdir.plant("old", &[ALWAYS]);
    cluster.json(1, &format!("hunt {old} --seeds 10..20 --state other"));
    let id = first_id(&workdir.json(1, &format!("hunt {old} --seeds 0..2 -j1")));
    partial_fix(&cluster, 15);
    let verify = |build| format!("verify {id} --build ./{build} -j1 --seeds 0");
    cluster.start_as("revoked", &verify("rest")).finish().json(3);
    cluster.start_as("revoked", &verify("old")).finish().json(1);
}

#[test]
fn a_whole_fix_is_fixed_beside_another_bug_of_its_property() {
    let cluster = Cluster::on_sqlite();
    let (workdir, _worker) = (&cluster.workdir, cluster.work("east"));
    let bugs = [
        "0..2500/1/fresh_reads/s0/A reply is old.",
        "2500..5000/1/fresh_reads/s1/Money vanished from the books.",
        "5000..7500/1/fresh_reads/s2/Two leaders were elected.",
    ];
    let hunt = cluster.json(1, &format!("hunt {} --seeds 0..60", workdir.plant("old", &bugs)));
    workdir.plant("new", &[bugs[1]]);
    assert_eq!(list(&hunt["findings"]).len(), 3);
    for finding in list(&hunt["findings"]) {
        let verify = format!("verify {} --build ./new -j1 --seeds 64", text(&finding["id"]));
        cluster.json((finding["symptom"] == "s1").into(), &verify);
    }
}

#[test]
fn findings_that_do_not_fit_in_a_submission_are_rechecked_before_it() {
    let cluster = Cluster::on_sqlite();
    let (workdir, _worker) = (&cluster.workdir, cluster.work("east"));
    let (old, clean) = (workdir.plant("old", &[ALWAYS]), workdir.plant("clean", &[]));
    workdir.json(1, &format!("hunt {old} --seeds 0..1 --no-shrink -j1"));
    // Each has a lot of its own, and a plan of 700 kB.
    let copies =
        "WITH RECURSIVE numbers (n) AS (SELECT 0 UNION SELECT n + 1 FROM numbers WHERE n < 9)
        INSERT INTO findings SELECT campaign, json_quote('F-' || n), json_set(finding, '$.id', 'F-' || n,
            '$.plan.settings.lot', n, '$.plan.note', hex(zeroblob(350000))), seeds FROM findings, numbers";
    let results = rusqlite::Connection::open(workdir.path(".reprise/results.sqlite")).unwrap();
    results.execute_batch(copies).unwrap();
    let sound = cluster.json(0, &format!("hunt {clean} --seeds 1..2"));
    let is_shed =
        |lot: &u8| list(&sound["rechecks"]).iter().all(|it| it["id"] != format!("F-{lot}"));
    let lot = (0..10).find(is_shed).unwrap();
    let rest =
        workdir.plant("rest", &[&ALWAYS.replace("0..10000", &format!("{lot}..{}", lot + 1))]);
    cluster.json(1, &format!("hunt {rest} --seeds 1..2 --no-shrink"));
}
