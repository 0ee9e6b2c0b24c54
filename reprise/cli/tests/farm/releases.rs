//! Whether a commit is safe to release, in a terminal and in a real browser.

use crate::cluster::Cluster;
use crate::dashboard::sign_in;
use crate::workdir::{list, number, text, wait_until};
use reprise_browser::Browser;
use serde_json::json;

on_both_databases! {
    each_commit_of_a_branch_has_its_own_answer,
}

const PICTURES: &str = env!("CARGO_TARGET_TMPDIR");
const MARKUP: &str = r#""><img id="planted">"#;

fn each_commit_of_a_branch_has_its_own_answer(cluster: Cluster) {
    let bug = format!("0..5000/1/fresh_reads/{MARKUP}/A reply is old.");
    let quiet = (0..).find(|&seed| cluster.workdir.lot(seed) >= 5_000).unwrap();
    let hunt = |status, [commit, parent]: [&str; 2], bugs: &[&str], options: &str| {
        let build = cluster.workdir.plant(commit, bugs);
        let source = format!("--branch main --commit {commit} --parent {parent}");
        cluster.json(status, &format!("hunt {build} {source} {options} --state of-{commit}"))
    };
    let answer = |status, commit: &str| cluster.json(status, &format!("release {commit}"));
    assert_eq!(answer(2, "aaaaaaa")["systems"], json!([]));
    assert!(text(&answer(2, "main")["error"]).contains("no git revision"));
    let lucky = format!("--seeds {quiet}..{}", quiet + 1);
    hunt(0, ["aaaaaaa", "0000000"], &[], &format!("{lucky} --detach --properties liveness"));
    assert_eq!(answer(2, "aaaa")["systems"][0]["reason"], "No run has been made yet.");
    let _worker = cluster.work("east");
    cluster.json(0, "hunt --resume");
    assert!(text(&answer(2, "aaaa")["systems"][0]["reason"]).starts_with("No hunt has checked"));
    hunt(0, ["aaaaaaa", "0000000"], &[], &lucky);
    assert_eq!(answer(0, "aaaaaaa")["systems"][0]["effort"]["seeds"], 2);

    // This one's hunt misses the bug that the next one's finds.
    hunt(0, ["bbbbbbb", "aaaaaaa"], &[&bug], &lucky);
    answer(0, "bbbbbbb");
    let id = hunt(1, ["ccccccc", "bbbbbbb"], &[&bug], "--seeds 0..9")["findings"][0]["id"].take();
    assert_eq!(answer(1, "ccccccc")["systems"][0]["findings"][0]["id"], id);
    wait_until(|| cluster.run("release bbbbbbb").status() == 2);
    assert_eq!(answer(2, "bbbbbbb")["systems"][0]["findings"][0]["standing"], "unproven");
    hunt(0, ["ccccccc", "bbbbbbb"], &[&bug], "--follow --budget 2");
    wait_until(|| cluster.run("release bbbbbbb").status() == 1);
    answer(0, "aaaaaaa");
    let system = || answer(1, "ccccccc")["systems"][0].take();
    wait_until(|| !system()["lines"].is_null());

    cluster.run("farm planted").text(2);
    let cost = |is_found, seconds| json!({"is_found": is_found, "core_seconds": seconds});
    let bugs =
        json!({"easy": cost(true, 0.01), "hard": cost(true, 1e6), MARKUP: cost(false, 0.01)});
    cluster
        .workdir
        .write(".reprise/planted.json", &json!({ text(&system()["system"]): bugs }).to_string());
    cluster.json(0, "farm planted");
    assert_eq!(
        system()["planted"],
        json!({"caught": 1, "missed": [MARKUP, "hard"], "given_up_sooner": 1})
    );
    if cluster.server.is_none() {
        look_at_the_pages(&cluster, &system());
    }

    hunt(0, ["ddddddd", "ccccccc"], &[], "--seeds 0..9");
    wait_until(|| cluster.run("release ddddddd").status() == 0);
    answer(1, "ccccccc");
}

fn look_at_the_pages(cluster: &Cluster, system: &serde_json::Value) {
    let mut browser = Browser::start();
    browser.visit(&cluster.url);
    sign_in(&mut browser, &cluster.token);
    browser.follow("#branches a.commit");
    assert_eq!(browser.text("h1"), "Is ccccccc safe to release?No");
    for section in list(&system["sections"]) {
        let shown = browser.text(&format!(".{}", text(&section["id"])));
        assert!(
            ["statement", "cannot_show"].iter().all(|part| shown.contains(text(&section[part]))),
            "{shown}"
        );
    }
    assert!(browser.text(".findings").contains(MARKUP) && browser.count("#planted") == 0);
    assert!(browser.text(".promises .bad") == "broken" && browser.text(".faults").contains("off"));
    let files = system["lines"]["unreached"].as_object().unwrap();
    assert!(number(&system["lines"]["runs"]) > 0 && !files.is_empty());
    assert!(files.keys().all(|file| browser.text(".lines").contains(file)));
    browser.screenshot(PICTURES, "dashboard-release");
    browser.follow(".findings td a");
    assert!(browser.text("main").contains(text(&system["findings"][0]["id"])));

    browser.visit(&format!("{}/commits/aaaaaaa", cluster.url));
    assert!(browser.text("h1").ends_with("Nothing found against it"));
    browser.prefer("dark");
    browser.screenshot(PICTURES, "dashboard-release-clean");
    for (commit, words) in [("eeeeeee", "No build of this commit"), ("main", "digits of its hash")]
    {
        browser.visit(&format!("{}/commits/{commit}", cluster.url));
        assert!(browser.text("main").contains(words));
    }
}
