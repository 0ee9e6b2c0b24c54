//! A gate as one job of the farm's, which CI submits and may leave.

use crate::cluster::Cluster;
use crate::workdir::{list, number, text, wait_until};
use reprise_farm::api::{Client, GateStage, GateStep};
use serde_json::Value;
use std::collections::BTreeSet;
use std::ops::Range;

on_both_databases! {
    the_farm_gives_a_verdict_after_its_submitter_has_left,
    each_recorded_failure_of_an_author_needs_a_receipt_however_many_there_are,
}

const OLD: &str = "0..5000/1/fresh_reads/stale/A reply is old.";
const NEW: &str = "9000..10000/1/liveness/stuck/Nothing moves.";
const DECLARED: &str = "# declares the stale read of lot 0";

fn client(cluster: &Cluster) -> Client {
    Client::new(&cluster.url, &cluster.token, None).unwrap()
}

/// Gives the farm a commit of main that has these bugs.
fn push(cluster: &Cluster, commit: &str, bugs: &[&str], seeds: &str) -> Value {
    let build = cluster.workdir.plant(commit, bugs);
    let hunt = format!("hunt {build} --branch main --commit {commit} --seeds {seeds} --no-shrink");
    let reply = cluster.run(&format!("{hunt} --state main"));
    reply.json(reply.status())
}

fn the_farm_gives_a_verdict_after_its_submitter_has_left(cluster: Cluster) {
    let base = cluster.workdir.plant("aaaaaaa", &[OLD]);
    cluster.detach(&format!("{base} --branch main --commit aaaaaaa --seeds 0..1 --state main"));
    let gates = [("harmless", &[OLD][..]), ("buggy", &[OLD, NEW])].map(|(name, bugs)| {
        let head = cluster.workdir.plant(name, bugs);
        let token = cluster.make_token(name, "user");
        let gate = format!("hunt --detach {head} --base aaaaaaa --seeds 0..60 --state of-{name}");
        let submitted = cluster.start_as(&token, &gate).finish().json(0);
        text(&submitted["campaign"]).to_owned()
    });
    let _worker = cluster.work("east");
    let status = |name: &String| client(&cluster).status(name.parse().unwrap()).unwrap();
    wait_until(|| gates.iter().all(|name| status(name).finished));
    assert!(gates.iter().all(|name| status(name).gate == Some(GateStage::Compared)));
    assert_eq!(gates.each_ref().map(|name| status(name).passed), [true, false]);

    let passed = cluster.json(0, &format!("hunt --resume {} --state later", gates[0]));
    let inherited = &passed["findings"][0];
    assert_eq!(inherited["origin"], "inherited");
    let receipt = &inherited["receipts"][0];
    let replay =
        format!("replay {} --build {}", text(&receipt["plan"]), text(&receipt["build_id"]));
    cluster.workdir.json(1, &format!("{replay} --state later"));
    let failed = cluster.json(1, &format!("hunt --resume {} --state later", gates[1]));
    let new = &failed["findings"][0];
    assert!(
        new["origin"] == "introduced" && new["symptom"] == "stuck" && new["shrunk"] == true,
        "{new:#}"
    );
    cluster.json(0, "farm audit");
}

/// Has a branch record more failures than one recheck has room for. Returns a gate's options, with which it
/// meets none by itself, and the lot of a late one.
fn record_many_failures(cluster: &Cluster, options: &str) -> (String, u64) {
    let first = cluster.workdir.plant("first", &["0..9900/1/fresh_reads/stale/It is old."]);
    let crashes = "faults.crash = { percent = 100, every = '20ms', lasts = '1ms' }";
    cluster
        .workdir
        .write("large.toml", &format!("{}\n{crashes}", cluster.workdir.read("lots.toml")));
    let first = first.replace("lots.toml", "large.toml");
    let hunt = format!("hunt {first} --seeds 0..300 --no-shrink {options} --state earlier");
    let campaign = text(&cluster.json(1, &hunt)["campaign"]).parse().unwrap();
    let failing = client(cluster).failing_seeds(campaign).unwrap();
    let mut lots = failing.iter().rev().map(|seed| cluster.workdir.lot(seed.0));
    let late = lots.find(|lot| *lot >= 100).unwrap();
    let quiet = (0..).find(|&seed| cluster.workdir.lot(seed) >= 9_900).unwrap();
    (format!("--base ./base --seeds {quiet}..{}", quiet + 1), late)
}

fn stale(lots: Range<u64>, words: &str) -> String {
    format!("{lots:?}/1/fresh_reads/stale/{words}")
}

fn each_recorded_failure_of_an_author_needs_a_receipt_however_many_there_are(cluster: Cluster) {
    let _workers = ["east", "west"].map(|name| cluster.work(name));
    let (options, lot) = record_many_failures(&cluster, "");
    let [below, above] = [0..lot, lot + 1..9_900].map(|lots| stale(lots, "It is old."));
    let new = stale(lot..lot + 1, "A cache has kept a reply for too long.");
    let gate = |status, name: &str, bugs: &[&str]| {
        let plant =
            |name, bugs| cluster.workdir.plant(name, bugs).replace("lots.toml", "large.toml");
        let (_, head) = (plant("base", &[&below, &above]), plant(name, bugs));
        cluster.json(status, &format!("hunt {head} {options} --state of-{name}"))
    };
    let passed = gate(0, "harmless", &[&below, &above]);
    let name = text(&passed["campaign"]).parse().unwrap();
    let recheck = client(&cluster).results(name).unwrap().rechecks.remove(0);
    assert_eq!(recheck.rerun, recheck.recorded);
    let (stored, count) = (recheck.remaining[0].stored.len(), recheck.remaining[0].count);
    assert!(stored > 0 && count > 200, "{stored} of {count}");
    assert_eq!(gate(1, "buggy", &[&below, &above, &new])["findings"][0]["origin"], "introduced");
}

#[test]
fn a_followers_gate_runs_only_a_sample_of_mains_failures_while_their_bug_is_there() {
    let cluster = Cluster::on_sqlite();
    let _workers = ["east", "west"].map(|name| cluster.work(name));
    let clean = cluster.workdir.plant("clean", &[]);
    cluster.json(0, &format!("hunt {clean} --branch main --commit aaaaaaa --follow --budget 1"));
    let (options, _) =
        record_many_failures(&cluster, "--branch main --commit bbbbbbb --parent aaaaaaa");
    let bug = stale(0..9_899, "It is old.");
    let [_, head] = ["base", "head"].map(|name| cluster.workdir.plant(name, &[&bug]));
    let head = head.replace("lots.toml", "large.toml");
    let passed = cluster.json(0, &format!("hunt {head} {options} --state gate"));
    assert!((1..=64).contains(&number(&passed["rechecks"][0]["rerun"])), "{passed:#}");
}

#[test]
fn mains_bug_keeps_its_one_name_in_every_authors_gate() {
    let cluster = Cluster::on_sqlite();
    let (_worker, ci) = (cluster.work("east"), cluster.make_token("ci", "ci"));
    let mut names = BTreeSet::from([
        push(&cluster, "aaaaaaa", &[OLD], "0..20")["findings"][0]["id"].to_string(),
    ]);
    // Main moves on, and no hunt of it has met the bug again.
    let quiet = (0..).find(|&seed| cluster.workdir.lot(seed) >= 5_000).unwrap();
    let later = cluster.workdir.plant("bbbbbbb", &[OLD]);
    let other = cluster.make_token("other", "user");
    let hunt =
        format!("hunt {later} --branch main --commit bbbbbbb --seeds {quiet}..{}", quiet + 1);
    cluster.start_as(&other, &format!("{hunt} --state other")).finish().json(0);
    for (author, base) in
        [("ann", "aaaaaaa"), ("bob", "aaaaaaa"), ("cy", "bbbbbbb"), ("ann", "bbbbbbb")]
    {
        let head = cluster.workdir.plant(&format!("{author}-{base}"), &[OLD]);
        let gate = format!("hunt {head} --base {base} --seeds 20..40 --author {author}");
        let passed =
            cluster.start_as(&ci, &format!("{gate} --state of-{author}-{base}")).finish().json(0);
        names.extend(list(&passed["findings"]).iter().map(|finding| finding["id"].to_string()));
        assert_eq!(cluster.latest()["owner"], author);
    }
    assert_eq!(names.len(), 1, "{names:?}");
    // The next gate is told of the last one's receipts and symptoms, under their own profile.
    let head = cluster.workdir.plant("next", &[OLD]);
    let next = cluster.detach(&format!("{head} --base bbbbbbb --seeds 0..1 --state of-next"));
    let earlier = client(&cluster)
        .dossier(next.parse().unwrap(), &GateStep::Prepare { removed: vec![] })
        .unwrap()
        .earlier;
    assert!(earlier.iter().all(|hunt| hunt.goal.profile.is_some()));
    let mut findings = earlier.iter().flat_map(|hunt| &hunt.findings);
    assert!(findings.any(|finding| finding.is_inherited()));
    assert_eq!(earlier.last().unwrap().goal.gate.symptoms.len(), 1);
    let tracked = cluster.json(0, "findings");
    assert!(
        list(&tracked["findings"]).iter().all(|own| names.contains(&own["id"].to_string())),
        "{tracked:#}"
    );
}

#[test]
fn only_a_ci_token_acts_for_an_author() {
    let cluster = Cluster::on_sqlite();
    let (ci, hunt) = (cluster.make_token("ci", "ci"), "hunt --build CLEAN --seeds 0..1 --detach");
    let refusal = cluster.json(2, &format!("{hunt} --author ann"));
    assert!(text(&refusal["error"]).contains("role ci"), "{refusal}");
    let as_ci = |status, words: &str| cluster.start_as(&ci, words).finish().json(status);
    as_ci(2, &format!("{hunt} --author {}", "x".repeat(129)));
    as_ci(2, "farm token list --author admin");
    assert_eq!(as_ci(0, &format!("{hunt} --author="))["owner"], "ci");
    assert_eq!(as_ci(0, &format!("{hunt} --author zoë&co=[bot]"))["owner"], "zoë&co=[bot]");
    let own = as_ci(0, &format!("{hunt} --author user"));
    cluster.json(0, &format!("farm cancel {}", text(&own["campaign"])));
}

#[test]
fn a_standing_hunt_has_the_declarations_of_a_commit_that_only_a_gate_has_brought() {
    let cluster = Cluster::on_sqlite();
    let first = cluster.workdir.plant("aaaaaaa", &[]);
    cluster.json(0, &format!("hunt {first} --branch main --commit aaaaaaa --follow --budget 1"));
    let next = cluster.workdir.plant("bbbbbbb", &[OLD, DECLARED]);
    let commit = "--branch main --commit bbbbbbb --parent aaaaaaa";
    let gate = cluster.detach(&format!("{next} {commit} --base aaaaaaa --seeds 0..1"));
    cluster.json(0, &format!("farm cancel {gate}"));
    let standing = || {
        let latest = client(&cluster).campaigns().unwrap().remove(0);
        Some(latest).filter(|status| {
            status.source.as_ref().is_some_and(|own| own.is_standing && own.commit.id == "bbbbbbb")
        })
    };
    wait_until(|| standing().is_some());
    let _worker = cluster.work("east");
    wait_until(|| standing().is_some_and(|status| status.seeds_checked > 0));
    assert_eq!(standing().unwrap().goal.declared.len(), 1);
}

#[test]
fn workers_find_the_changed_lines_that_no_run_reaches() {
    let cluster = Cluster::on_sqlite();
    let _workers = ["east", "west"].map(|name| cluster.work(name));
    cluster.workdir.plant("base", &[]);
    let head = cluster.workdir.plant("head", &[]);
    cluster.workdir.edit_source("base", "let mut spec = Testbed::spec();", "//");
    cluster.workdir.edit_source("base", "default: 0, min: 0, max: 9 }", "default: 1");
    let gate = format!("hunt {head} --base ./base --seeds 0..8 -j1");
    let here = cluster.workdir.json(0, &format!("{gate} --state local"))["lines"]["changed"].take();
    assert!(here["lines"] == 2 && here["unreached"].as_object().unwrap().len() == 1, "{here:#}");
    assert_eq!(cluster.json(0, &gate)["lines"]["changed"], here);
    assert_eq!(cluster.json(0, "hunt --resume --state later")["lines"]["changed"], here);
}

#[test]
fn a_worker_notices_that_a_change_edits_a_check() {
    let cluster = Cluster::on_sqlite();
    let _worker = cluster.work("east");
    let head = cluster.workdir.plant("head", &[]);
    cluster.workdir.plant("base", &[]);
    cluster.workdir.edit_source("head", "ticket < floor", "ticket+9<floor");
    let gate = format!("hunt {head} --base ./base --seeds 0..2");
    assert!(text(&cluster.json(2, &gate)["shortfall"]).contains("`fresh_reads`"));
    cluster.json(0, &format!("{gate} --removed fresh_reads --removed unique_tickets"));
}

#[test]
fn a_gate_whose_base_is_of_another_system_says_so() {
    let cluster = Cluster::on_sqlite();
    let _worker = cluster.work("east");
    let raft = &*crate::workdir::RAFT_REPLIES_EARLY;
    let answer = cluster.json(2, &format!("hunt --build CLEAN --base {raft} --seeds 0..1"));
    assert!(text(&answer["error"]).contains("is of another system"), "{answer:#}");
}
