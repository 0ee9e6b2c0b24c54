//! Hunts that are interrupted or killed.

use crate::workdir::{Workdir, number, text, wait_until};
use nix::sys::signal::Signal::{SIGCONT, SIGINT, SIGKILL, SIGSTOP, SIGTSTP};
use reprise_campaign::State;

/// Gives an end to the first campaign, which was killed while it had none. So no hunt can have
/// finished before its kill. The range has `seeds`, or if need be more, so that `left` are yet to
/// do.
pub fn give_an_end(workdir: &Workdir, seeds: u64, left: u64) -> String {
    let state = State::open(&workdir.path(".reprise")).unwrap();
    let checked = state.checked(state.campaigns().unwrap()[0].id).unwrap();
    let range = format!("0..{}", seeds.max(checked.last().map_or(0, |range| range.end) + left));
    let record = rusqlite::Connection::open(workdir.path(".reprise/results.sqlite")).unwrap();
    record.execute("UPDATE campaigns SET goal = json_set(goal, '$.seeds', ?)", [&range]).unwrap();
    range
}

/// The number of seeds that the first campaign has on record.
fn on_record(workdir: &Workdir) -> u64 {
    workdir.json(0, "campaigns")["campaigns"][0]["seeds_checked"].as_u64().unwrap_or(0)
}

fn wait_for_progress(workdir: &Workdir, before: u64) -> u64 {
    wait_until(|| on_record(workdir) > before);
    on_record(workdir)
}

#[test]
fn ctrl_c_keeps_the_results_so_far_and_prints_them() {
    let workdir = Workdir::new();
    let hunt = workdir.start("hunt --build CLEAN --seeds 0..1000000000 --jobs 2 --json");
    let seen = wait_for_progress(&workdir, 0);
    assert_eq!(workdir.json(0, "report")["status"], "running");
    assert!(text(&workdir.json(2, "hunt --resume hunt-1")["error"]).contains("still running"));

    hunt.signal(SIGINT);
    let mut summary = hunt.finish().json(2);
    assert_eq!(
        summary.as_object_mut().unwrap().remove("error").unwrap(),
        "hunt-1 was stopped early"
    );
    assert_eq!(summary["status"], "stopped");
    assert!(number(&summary["seeds_checked"]) >= seen);
    assert_eq!(workdir.json(0, "report"), summary);
    assert_eq!(workdir.build_processes(), 0);
}

#[test]
fn a_hunt_that_is_killed_again_and_again_ends_like_an_undisturbed_one() {
    let (calm, stormy) = (Workdir::new(), Workdir::new());
    let words = "hunt --build CLEAN --profile bug.toml --jobs 2 --seeds";
    for workdir in [&calm, &stormy] {
        workdir.profile("bug.toml", &["bug_early_reply"]);
    }

    let endless = format!("{words} 0..1000000000");
    for words in [&endless, "hunt --resume --jobs 3", "hunt --resume hunt-1 --jobs 1"] {
        let before = on_record(&stormy);
        let hunt = stormy.start(words);
        wait_for_progress(&stormy, before);
        hunt.signal(SIGKILL);
        hunt.finish();
        // What is resumed is the profile as it was.
        stormy.write("bug.toml", "");
    }
    assert_eq!(stormy.json(0, "report")["status"], "stopped");

    let undisturbed = calm.start(&format!("{words} {} --json", give_an_end(&stormy, 6000, 1000)));
    let (resumed, undisturbed) =
        (stormy.json(1, "hunt --resume -j2"), undisturbed.finish().json(1));
    for field in ["status", "seeds_checked", "seeds_failed", "stats", "coverage"] {
        assert_eq!(resumed[field], undisturbed[field], "{field}");
    }
    assert_eq!(stormy.json(0, "seeds")["failing"], calm.json(0, "seeds")["failing"]);
    assert_eq!(resumed["findings"][0]["shrunk"], true);
}

#[test]
fn no_build_outlives_a_killed_driver() {
    let workdir = Workdir::new();
    workdir.profile("spin.toml", &["die_by_spin"]);
    let hunt = workdir.start("hunt --build CLEAN --profile spin.toml --seeds 0..100 --jobs 2");
    wait_until(|| workdir.json(0, "campaigns")["campaigns"][0]["status"] == "running");
    wait_until(|| workdir.build_processes() >= 2);
    hunt.signal(SIGKILL);
    hunt.finish();
    wait_until(|| workdir.build_processes() == 0);
}

#[test]
fn a_paused_hunt_does_not_keep_its_report_from_being_read() {
    let workdir = Workdir::new();
    let hunt = workdir.start("hunt --build CLEAN --seeds 0..1000000000 --jobs 1");
    let seen = wait_for_progress(&workdir, 0);
    hunt.signal(SIGSTOP);
    assert!(number(&workdir.json(0, "report")["seeds_checked"]) >= seen);
}

#[test]
fn killing_a_guided_searchs_processes_blames_no_correct_system() {
    let workdir = Workdir::new();
    // Recovery is slow, so it often misses a shortened calm.
    workdir.write("slow.toml", "[settings]\nsync_latency_us = 20000\n");
    let mut hunt =
        workdir.start("hunt --guided --build CLEAN --profile slow.toml --seconds 8 -j2 --json");
    let driver = hunt.0.as_mut().unwrap();
    while driver.try_wait().unwrap().is_none() {
        std::thread::sleep(std::time::Duration::from_millis(200));
        let threads = std::fs::read_dir(format!("/proc/{}/task", driver.id())).unwrap().flatten();
        let lists =
            threads.filter_map(|it| std::fs::read_to_string(it.path().join("children")).ok());
        for child in lists.collect::<String>().split_whitespace() {
            let _ =
                nix::sys::signal::kill(nix::unistd::Pid::from_raw(child.parse().unwrap()), SIGKILL);
        }
    }
    assert_eq!(workdir.json(0, "report")["seeds_failed"], 0);
}

/// Takes the database's write lock, unless another process has it.
fn try_lock(workdir: &Workdir) -> Option<rusqlite::Connection> {
    let record = rusqlite::Connection::open(workdir.path(".reprise/results.sqlite")).unwrap();
    record.busy_timeout(std::time::Duration::ZERO).unwrap();
    record.execute_batch("BEGIN IMMEDIATE").is_ok().then_some(record)
}

/// Makes each save take long, so that a pause would fall inside most.
fn with_slow_saves() -> Workdir {
    let workdir = Workdir::new();
    workdir.json(0, "campaigns");
    let slow =
        "CREATE TRIGGER slow AFTER UPDATE ON totals BEGIN SELECT length(randomblob(30000000)); END";
    try_lock(&workdir).unwrap().execute_batch(&format!("{slow}; COMMIT")).unwrap();
    workdir
}

#[test]
fn a_hunt_that_is_frozen_inside_a_save_lets_another_go_on_and_stays_frozen() {
    let workdir = with_slow_saves();
    let hunt = workdir.start("hunt --build CLEAN --seeds 0..1000000000 --jobs 1 --json");
    wait_for_progress(&workdir, 0);
    let id = hunt.0.as_ref().unwrap().id();
    let read = |file: &str| std::fs::read_to_string(file).unwrap();
    let is_paused = || read(&format!("/proc/{id}/status")).contains("(stopped)");
    // SQLite's writer locks this byte.
    let is_its = |lock: &str| lock.contains(&format!("WRITE {id} ")) && lock.ends_with(" 120 120");
    let is_saving = || read("/proc/locks").lines().any(is_its);
    wait_until(|| {
        hunt.signal(SIGCONT);
        wait_until(is_saving);
        hunt.signal(SIGSTOP);
        wait_until(is_paused);
        is_saving()
    });
    let other = workdir.json(0, "hunt --build CLEAN --blind --seeds 0..10 --jobs 1");
    assert_eq!(other["seeds_checked"], 10);
    wait_until(is_paused);
    assert!(!is_saving());
}

#[test]
fn ctrl_z_never_falls_inside_a_save() {
    let workdir = with_slow_saves();
    let hunt = workdir.start("hunt --build CLEAN --seeds 0..1000000000 --jobs 1");
    wait_for_progress(&workdir, 0);
    let status = format!("/proc/{}/status", hunt.0.as_ref().unwrap().id());
    let is_paused = || std::fs::read_to_string(&status).unwrap().contains("(stopped)");
    for _ in 0..3 {
        wait_until(|| try_lock(&workdir).is_none());
        hunt.signal(SIGTSTP);
        wait_until(is_paused);
        assert!(try_lock(&workdir).is_some());
        hunt.signal(SIGCONT);
        wait_until(|| !is_paused());
    }
}

#[test]
fn a_hunt_that_is_continued_before_its_pause_begins_goes_on() {
    let workdir = with_slow_saves();
    let hunt = workdir.start("hunt --build CLEAN --seeds 0..1000000000 --jobs 1");
    wait_for_progress(&workdir, 0);
    let continue_and_see_a_save = || {
        hunt.signal(SIGCONT);
        try_lock(&workdir).is_none()
    };
    wait_until(|| {
        wait_until(continue_and_see_a_save);
        hunt.signal(SIGTSTP);
        // Or else the kernel would drop that signal unseen.
        std::thread::sleep(std::time::Duration::from_millis(10));
        continue_and_see_a_save()
    });
    let after_that_save = wait_for_progress(&workdir, on_record(&workdir));
    wait_for_progress(&workdir, after_that_save);
}

#[test]
fn ctrl_c_ends_a_hunt_that_waits_for_another_processs_lock() {
    let workdir = Workdir::new();
    let mut hunt = workdir.start("hunt --build CLEAN --seeds 0..1000000000 --jobs 1 --json");
    wait_for_progress(&workdir, 0);
    let mut held = None;
    wait_until(|| {
        held = try_lock(&workdir);
        held.is_some()
    });
    hunt.signal(SIGINT);
    wait_until(|| hunt.0.as_mut().unwrap().try_wait().unwrap().is_some());
    let error = hunt.finish().json(2)["error"].take();
    assert!(text(&error).contains("if it is paused"));
    assert!(text(&error).contains(&format!("process {} (driver-", std::process::id())), "{error}");
}

#[test]
fn a_hunt_that_is_resumed_past_its_limit_checks_the_seeds_that_it_had_begun() {
    let workdir = Workdir::new();
    workdir.json(0, "hunt --build CLEAN --seeds 0..1000000000 --seconds 0.2 --jobs 2");
    let state = State::open(&workdir.path(".reprise")).unwrap();
    let campaign = state.campaigns().unwrap()[0].id;
    let begun = state.checked(campaign).unwrap();
    // As if it had been stopped while it waited for them.
    let forget = "DELETE FROM checked; UPDATE campaigns SET finished = FALSE; COMMIT";
    try_lock(&workdir).unwrap().execute_batch(forget).unwrap();
    workdir.json(0, "hunt --resume --jobs 1");
    let checked = state.checked(campaign).unwrap();
    assert!(begun.iter().all(|seeds| checked.gaps(seeds).next().is_none()), "{checked:?}");
}
