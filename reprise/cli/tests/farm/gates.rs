//! A gate as one job of the farm's, which CI submits and may leave.

use crate::cluster::Cluster;
use crate::workdir::{list, text, wait_until};
use reprise_farm::api::{Client, GateStage};
use serde_json::Value;
use std::collections::BTreeSet;

on_both_databases! {
    the_farm_gives_a_verdict_after_its_submitter_has_left,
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
