//! `hunt --base` fails for what a change brought, and for nothing else.

use crate::workdir::{Workdir, list, number, text};
use reprise_campaign::Goal;
use reprise_campaign::guided::{Searcher, Shared};
use reprise_driver::runner::{BuildCache, Runner};
use reprise_plan::Seed;
use serde_json::Value;
use std::sync::{Arc, Mutex};

const OLD: &str = "0..5000/1/fresh_reads/stale/A reply is *old* | <b>.";

fn origins(hunt: &Value) -> Vec<&str> {
    list(&hunt["findings"]).iter().map(|it| text(&it["origin"])).collect()
}

/// Each failure of an inherited finding has a receipt, whose plan fails so on the base.
fn assert_receipts_replay(workdir: &Workdir, hunt: &Value) {
    for finding in list(&hunt["findings"]) {
        let receipts = list(&finding["receipts"]);
        let excused: u64 = receipts.iter().map(|receipt| number(&receipt["failures"])).sum();
        assert!(excused >= number(&finding["seeds"]).max(1), "{finding:#}");
        for receipt in receipts {
            assert_eq!(receipt["build_id"], hunt["base_build_id"]);
            let replay =
                format!("replay {} --build {}", text(&receipt["plan"]), text(&receipt["build_id"]));
            assert!(workdir.run(&replay).text(1).contains(text(&finding["symptom"])));
        }
    }
}

/// The hunt of a build with these bugs, against a base that has [`OLD`].
fn gate(workdir: &Workdir, bugs: &[&str]) -> String {
    workdir.plant("base", &[OLD]);
    format!("hunt {} --base ./base --seeds 0..60 -j1", workdir.plant("head", bugs))
}

#[test]
fn an_inherited_bug_is_listed_apart_and_does_not_end_a_search_for_the_first() {
    let workdir = Workdir::new();
    // The base does not know the new setting, which every plan has.
    let hunt = gate(&workdir, &[OLD, "# draws a spare setting"]);
    let passed = workdir.json(0, &format!("{hunt} --first --markdown pr.md --junit pr.xml"));
    assert_eq!((origins(&passed), number(&passed["seeds_checked"])), (vec!["inherited"], 60));
    assert_receipts_replay(&workdir, &passed);
    assert_eq!(workdir.json(0, "report")["findings"], passed["findings"]);
    assert_eq!(passed["campaign"], "hunt-1");

    let summary = workdir.read("pr.md");
    assert!(summary.contains("reprise: passed") && summary.contains("**inherited**"), "{summary}");
    assert!(!summary.contains("*old*") && !summary.contains("<b>"), "{summary}");
    assert!(workdir.read("pr.xml").contains("failures=\"0\""));
}

#[test]
fn an_inherited_bug_has_the_name_that_a_hunt_of_the_base_gave_it_though_its_recheck_passes() {
    let workdir = Workdir::new();
    let lots = [0, 1].map(|seed| workdir.lot(seed));
    let [one, other] = lots.map(|lot| format!("{lot}..{}/1/fresh_reads/stale/It is old.", lot + 1));
    let base = workdir.plant("base", &[&one, &other]);
    let first = workdir.json(1, &format!("hunt {base} --seeds 0..1 --no-shrink -j1"));
    let head = workdir.plant("head", &[&other]);
    let passed = workdir.json(0, &format!("hunt {head} --base ./base --seeds 1..2 -j1"));
    assert_eq!(origins(&passed), ["inherited"]);
    assert_eq!(passed["findings"][0]["id"], first["findings"][0]["id"]);
    assert_receipts_replay(&workdir, &passed);
}

#[test]
fn a_rare_symptom_of_the_base_is_still_known_after_a_hunt_of_another_build() {
    let workdir = Workdir::new();
    let lot = workdir.lot(900);
    let rare = format!("{lot}..{}/1/fresh_reads/stale/It is old.", lot + 1);
    let [base, other, head] = ["base", "other", "head"].map(|name| workdir.plant(name, &[&rare]));
    for build in [base, other] {
        workdir.json(1, &format!("hunt {build} --seeds 900..901 --no-shrink -j1"));
    }
    workdir.json(0, &format!("hunt {head} --base ./base --seeds 0..1 -j1"));
    let state = reprise_campaign::State::open(&workdir.path(".reprise")).unwrap();
    assert_eq!(state.campaign("hunt-3".parse().unwrap()).unwrap().goal.gate.symptoms.len(), 1);
}

#[test]
fn a_new_bug_fails_the_gate_however_much_it_looks_like_an_old_one() {
    let twin = OLD.replace("0..5000", "9000..10000");
    for new in ["9000..10000/1/liveness/stuck/Nothing moves.", &twin] {
        let workdir = Workdir::new();
        // The old bug comes first, so that the new one's failures are put down to it.
        let first = (0..).find(|&seed| workdir.lot(seed) < 5_000).unwrap();
        let hunt = gate(&workdir, &[OLD, new]).replace("0..60", &format!("{first}..100"));
        // The second time, the state directory knows both bugs.
        for options in ["", "--first"] {
            let failed = workdir.json(1, &format!("{hunt} {options}"));
            assert_eq!(origins(&failed)[0], "introduced");
            assert!(options == "--first" || origins(&failed)[1..] == ["inherited"]);
            let finding = &failed["findings"][0];
            workdir.json(1, &format!("replay {}", text(&finding["id"])));
            workdir.json(0, &format!("replay {} --build ./base", text(&finding["plan"])));
        }
    }
}

#[test]
fn a_new_bug_is_found_among_the_short_runs_of_an_old_one() {
    let workdir = Workdir::new();
    let guided = |bugs| gate(&workdir, bugs).replace("--seeds 0..60", "--runs 900");
    let passed = workdir.json(0, &guided(&[OLD]));
    // None is only counted, however many there are.
    assert!(number(&passed["guided_failed"]) > 256 && passed["guided_failures_ignored"] == 0);
    assert_receipts_replay(&workdir, &passed);
    let failed = workdir.json(1, &guided(&[OLD, &OLD.replace("0..5000", "5000..8000")]));
    assert_eq!(origins(&failed)[0], "introduced");
}

#[test]
fn what_the_total_budget_leaves_unjudged_is_undecided() {
    let workdir = Workdir::new();
    let seed = (0..).find(|&seed| workdir.lot(seed) < 5_000).unwrap();
    let hunt =
        gate(&workdir, &[OLD, "# edited"]).replace("0..60", &format!("{seed}..{}", seed + 1));
    let short = workdir.json(1, &format!("{hunt} --total-budget 0.000001"));
    assert_eq!(origins(&short), ["undecided"]);
    assert_eq!(short["findings"][0]["comparison"]["doubt"], "unfinished");
    workdir.json(0, &format!("{hunt} --total-budget 1000"));
}

#[test]
fn a_gate_that_was_stopped_blames_nothing_and_can_be_resumed() {
    let workdir = Workdir::new();
    let hunt = gate(&workdir, &[OLD, "# edited"]);
    workdir.json(0, &hunt);
    std::fs::remove_file(workdir.path(".reprise/campaigns/hunt-1/rounds")).unwrap();
    assert_eq!(workdir.json(0, "report")["verdict"], "incomplete");
    assert_eq!(origins(&workdir.json(0, "hunt --resume hunt-1 -j1")), ["inherited"]);
}

#[test]
fn a_new_bug_is_found_behind_an_old_one_that_is_too_rare_to_be_met_beforehand() {
    let workdir = Workdir::new();
    let lots = format!("{}..{}", workdir.lot(40), workdir.lot(40) + 1);
    let [old, new] =
        ["fresh_reads/stale/Old.", "liveness/stuck/New."].map(|bug| format!("{lots}/1/{bug}"));
    let hunt = gate(&workdir, &[&old, &new]);
    workdir.plant("base", &[&old]);
    let failed = workdir.json(1, &hunt);
    assert_eq!(origins(&failed), ["introduced", "inherited"]);
    assert_eq!(failed["findings"][0]["symptom"], "stuck");
}

#[test]
fn a_check_that_only_the_base_has_is_undecided_until_it_is_named_as_removed() {
    for (check, edited) in
        [(&b"lottery.ready"[..], &b"pottery.ready"[..]), (b"!asserts", b"lot >= 0")]
    {
        let workdir = Workdir::new();
        let hunt = gate(&workdir, &[]).replace("0..60", "0..2");
        let mut executable = std::fs::read(workdir.path("head")).unwrap();
        while let Some(start) = executable.windows(check.len()).position(|bytes| bytes == check) {
            executable[start..][..check.len()].copy_from_slice(edited);
        }
        std::fs::write(workdir.path("head"), executable).unwrap();
        assert!(text(&workdir.json(2, &hunt)["shortfall"]).contains("`lottery.ready`"));
        workdir.json(0, &format!("{hunt} --removed lottery.ready"));
    }
}

#[test]
fn a_check_whose_source_has_changed_is_undecided_until_it_is_named() {
    let workdir = Workdir::new();
    std::fs::copy(&*crate::workdir::CLEAN, workdir.path("base")).unwrap();
    std::fs::copy(&*crate::workdir::CLEAN, workdir.path("head")).unwrap();
    let hunt = "hunt --build ./head --base ./base --seeds 0..2 -j1";
    workdir.edit_source("head", "clients.write(conn, &[kind]);", "clients.write(conn, &[TAKE]);");
    workdir.json(0, hunt);

    workdir.edit_source("head", "ticket < floor", "ticket+9<floor");
    assert!(text(&workdir.json(2, hunt)["shortfall"]).contains("`fresh_reads`"));
    workdir.json(0, &format!("{hunt} --removed fresh_reads --removed unique_tickets"));
}

#[test]
fn a_base_that_does_not_exist_is_an_error() {
    let reply = Workdir::new().run("hunt --build CLEAN --base nowhere");
    reply.text(2);
    assert!(reply.errors().contains("neither a git revision"), "{}", reply.errors());
}

#[test]
fn a_bug_that_handlers_declare_fails_no_hunt_and_hides_no_twin_from_the_gate() {
    let (workdir, declaration) = (Workdir::new(), "# declares the stale read of lot 0");
    let hunt = format!("hunt {} --seeds 0..60 -j1", workdir.plant("base", &[OLD, declaration]));
    assert_eq!(workdir.json(0, &hunt)["findings"][0]["declared_as"], "old");

    let twin = OLD.replace("0..5000", "8000..10000");
    let head = workdir.plant("head", &[OLD, &twin, declaration]);
    let failed = workdir.json(1, &format!("hunt {head} --base ./base --seeds 0..60 -j1"));
    assert_eq!(origins(&failed), ["introduced", "inherited"]);

    let fixed = format!("hunt {} --seeds 0..9", workdir.plant("fixed", &[declaration]));
    assert!(workdir.json(0, &fixed)["known_bugs"][0]["not_reproduced"].is_string());
}

#[test]
fn a_hunt_counts_what_it_spends_on_declared_bugs() {
    let (workdir, declaration) = (Workdir::new(), "# declares the stale read of lot 0");
    let hunt = format!("hunt {} --seeds 0..60 -j1", workdir.plant("base", &[OLD, declaration]));
    let hunt = workdir.json(0, &hunt);
    let [all, known] = ["cpu_seconds", "recheck_cpu_seconds"].map(|name| hunt[name].as_f64());
    assert!(Some(0.0) < known && known < all, "{known:?} of {all:?}");
}

#[test]
fn a_declared_bug_is_replayed_once_a_failure_has_its_symptom_and_excuses_only_if_it_shows() {
    let (workdir, declaration) = (Workdir::new(), "# declares the stale read of lot 0");
    let hunt = |status, name: &str, bugs: &[&str]| {
        let build = workdir.plant(name, bugs);
        workdir.json(status, &format!("hunt {build} --blind --runs 60 -j2 --state {name}-state"))
    };
    let fixed = hunt(0, "fixed", &[declaration]);
    assert!(fixed["known_bugs"][0]["not_reproduced"].is_null());

    let present = hunt(0, "present", &[OLD, declaration]);
    assert_eq!(present["findings"][0]["declared_as"], "old");

    let twin = hunt(1, "twin", &[&OLD.replace("0..5000", "5000..10000"), declaration]);
    assert!(twin["known_bugs"][0]["not_reproduced"].is_string(), "{twin:#}");
    assert!(twin["findings"][0]["declared_as"].is_null() && twin["findings"][1].is_null());
}

#[test]
fn the_summary_warns_if_the_base_is_the_build_itself() {
    let workdir = Workdir::new();
    workdir
        .json(0, &format!("{} --markdown pr.md", gate(&workdir, &[OLD]).replace("/head", "/base")));
    assert!(workdir.read("pr.md").contains("the very same build"));
}

#[test]
fn a_change_that_brings_back_a_bug_is_blamed_though_its_declaration_was_left() {
    let (workdir, declaration) = (Workdir::new(), "# declares the stale read of lot 0");
    workdir.plant("base", &[declaration]);
    let head = workdir.plant("head", &[OLD, declaration]);
    let failed = workdir.json(1, &format!("hunt {head} --base ./base --seeds 0..60 -j1"));
    assert_eq!(origins(&failed)[0], "introduced");
}

#[test]
fn a_fix_is_not_blamed_for_the_bug_that_came_second_in_the_bases_runs() {
    let first = "0..10000/1/liveness/stuck/Nothing moves.";
    for (bugs, status, origin) in [(&[first, OLD][..], 0, "inherited"), (&[first], 1, "introduced")]
    {
        let workdir = Workdir::new();
        let hunt = gate(&workdir, &[OLD]);
        workdir.plant("base", bugs);
        assert_eq!(origins(&workdir.json(status, &hunt)), [origin]);
    }
}

#[test]
fn new_nondeterminism_is_not_put_down_to_the_bases() {
    let [old, new] = ["# some lots read an address", "# other lots read an address"];
    let workdir = Workdir::new();
    let seed_of = |lot, from| (from..).find(|&it| workdir.lot(it) % 20 == lot).unwrap();
    let first = seed_of(7, 0);
    // The old leak is met well before the new one.
    let last = seed_of(13, first + 5);
    workdir.plant("base", &[old]);
    for (leaks, status, origin) in [(&[old][..], 0, "inherited"), (&[old, new], 1, "introduced")] {
        let hunt = format!("hunt {} --base ./base -j1", workdir.plant("head", leaks));
        let hunt = format!("{hunt} --seeds {first}..{} --state {origin}", last + 1);
        assert_eq!(origins(&workdir.json(status, &hunt))[0], origin);
    }
}

#[test]
fn a_symptom_is_listed_once_however_many_ways_to_it_are_inherited() {
    let workdir = Workdir::new();
    let bugs = [OLD, "5000..9000/1/fresh_reads/stale/Other words say so."];
    let hunt = gate(&workdir, &bugs);
    workdir.plant("base", &bugs);
    let passed = workdir.json(0, &hunt);
    assert_eq!(origins(&passed), ["inherited"]);
    assert_eq!(passed["findings"][0]["seeds"], passed["seeds_failed"]);
}

#[test]
fn past_its_budget_the_gate_shrinks_only_what_the_base_does_not_repeat() {
    let bugs = ["0..10000/1/fresh_reads/stale/Old.", "0..10000/1/liveness/stuck/Nothing moves."];
    for (count, status, origin) in [(2, 0, "inherited"), (1, 1, "introduced")] {
        let workdir = Workdir::new();
        let hunt = gate(&workdir, &bugs).replace("--seeds 0..60", "--blind --budget 0.000001");
        workdir.plant("base", &bugs[..count]);
        let hunt = workdir.json(status, &hunt);
        let stuck = list(&hunt["findings"]).iter().find(|it| it["symptom"] == "stuck").unwrap();
        assert_eq!((text(&stuck["origin"]), &stuck["shrunk"]), (origin, &(status == 1).into()));
    }
}

#[test]
fn a_fix_is_not_blamed_for_the_bug_that_a_crash_hid_on_the_base() {
    let workdir = Workdir::new();
    let hunt = gate(&workdir, &[OLD]);
    workdir.plant("base", &["# two panics", OLD]);
    let reply = workdir.run(&hunt);
    assert!(!reply.errors().contains("is introduced"), "it is blamed");
    assert!(reply.errors().contains("is undecided"), "{}", reply.errors());
    assert!(reply.errors().contains("declare it as a known bug"), "{}", reply.errors());
}

#[test]
fn confirming_a_failure_uses_none_of_a_changes_budget() {
    let workdir = Workdir::new();
    workdir.plant("head", &[&OLD.replace("5000", "10000")]);
    let build = BuildCache::new(workdir.path(".reprise")).import(&workdir.path("head")).unwrap();
    let mut runner = Runner::new(&build);
    for base in [None, Some(build.id().clone())] {
        let goal = Goal { base, ..Goal::new("0..1".parse().unwrap()) };
        let shared = Arc::new(Mutex::new(Shared::new(build.id(), 1)));
        let mut searcher = Searcher::new(shared, runner.catalog().unwrap(), &goal, Seed(0));
        let plan = runner.expand(Seed(0), None).unwrap();
        let totals = searcher.finish(&mut runner, plan).unwrap().tally.totals;
        assert_eq!(totals.seeds_failed, 1);
        assert_eq!(totals.recheck_cpu == totals.cpu, goal.base.is_some());
    }
}

#[test]
fn a_summary_counts_inherited_findings_that_are_listed_as_one() {
    let workdir = Workdir::new();
    let _ = ["base", "head"].map(|name| workdir.plant(name, &[]));
    workdir.write("old.toml", "duration = '4s'\n[settings]\nbug_late_copy = 1\nbug_no_resend = 1");
    let hunt = "hunt --build ./head --base ./base --profile old.toml --seeds 609382..609659 -j1";
    let passed = workdir.json(0, hunt);
    assert!(origins(&passed).iter().all(|&it| it == "inherited"), "{passed:#}");
}

#[test]
fn later_gates_keep_an_inherited_bugs_name_and_run_none_of_its_failures_again() {
    let workdir = Workdir::new();
    let gate = |number: u64, bugs: &[&str]| {
        let edit = format!("# edit {number}");
        workdir.plant("base", &[bugs, &[&edit]].concat());
        let head = workdir.plant("head", &[bugs, &[&edit, "# and another"]].concat());
        let seeds = format!("--seeds {}..{}", 20 * number, 20 * number + 20);
        workdir.json(0, &format!("hunt {head} --base ./base {seeds} -j2"))
    };
    let first = gate(0, &[OLD]);
    for number in 1..4 {
        let later = gate(number, &[OLD]);
        assert_eq!(later["findings"][0]["id"], first["findings"][0]["id"]);
        assert!(list(&later["rechecks"]).is_empty(), "{:#}", later["rechecks"]);
    }
    // Once the base has the fix, those failures may show a bug that was listed with the old one.
    let recheck = gate(4, &[])["rechecks"][0].take();
    assert!(number(&recheck["rerun"]) > 20 && recheck["rerun"] == recheck["recorded"], "{recheck}");
}

#[test]
fn a_gate_replays_a_declaration_only_for_a_failure_and_a_stale_one_excuses_nothing() {
    let (workdir, declaration) = (Workdir::new(), "# declares the stale read of lot 0");
    let elsewhere = OLD.replace("0..5000", "5000..10000");
    workdir.plant("base", &[]);
    for (bug, status) in [(OLD, 0), (&elsewhere, 1)] {
        let head = workdir.plant("head", &[bug, declaration]);
        let reply = workdir
            .run(&format!("hunt {head} --base ./base --runs 300 -j1 --state {status} --json"));
        assert_eq!(reply.json(status)["findings"][0]["origin"].is_null(), status == 0);
        assert_eq!(
            reply.errors().contains("`old` excuses nothing"),
            status == 1,
            "{}",
            reply.errors()
        );
    }
}

#[test]
fn a_change_that_brings_back_one_of_two_inherited_bugs_with_a_symptom_is_blamed() {
    let workdir = Workdir::new();
    let seed = (0..).find(|&seed| workdir.lot(seed) >= 5_000).unwrap();
    let lot = workdir.lot(seed);
    let rare = format!("{lot}..{}/1/fresh_reads/stale/Other words say so.", lot + 1);
    let gate = |status, of_base: &[&str], of_head: &[&str], seeds: String| {
        workdir.plant("base", of_base);
        let head = workdir.plant("head", of_head);
        workdir.json(status, &format!("hunt {head} --base ./base --seeds {seeds} -j1"))
    };
    gate(0, &[OLD, &rare], &[OLD, &rare, "# edited"], format!("{seed}..{}", seed + 1));
    // The base now has the rare bug's fix, and these seeds do not meet that bug.
    let others = || format!("{}..{}", seed + 1, seed + 21);
    let failed = gate(1, &[OLD], &[OLD, &rare], others());
    assert_eq!(origins(&failed)[0], "introduced");
    gate(0, &[OLD], &[OLD, "# edited"], others());
}
