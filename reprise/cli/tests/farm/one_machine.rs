//! `reprise farm up`.

use crate::cluster::{ENDLESS, descendants, is_alive, process_id, start_service};
use crate::workdir::{Running, Workdir, list, number, text, wait_until};
use nix::sys::signal::Signal::{SIGKILL, SIGTERM};
use nix::unistd::Pid;
use reprise_farm::fixtures::own_address;
use serde_json::Value;

fn ask(workdir: &Workdir, farm: &Value, status: i32, words: &str) -> Value {
    let mut command = workdir.command(&format!("{words} --farm {} --json", text(&farm["url"])));
    Running::start(command.env("REPRISE_TOKEN", text(&farm["token"]))).finish().json(status)
}

#[test]
fn a_farm_comes_up_repairs_itself_stops_and_comes_up_again_as_it_was() {
    let workdir = Workdir::new();
    let (up, farm) =
        start_service(&workdir, &format!("farm up --workers 2 --listen {}", own_address()));
    assert_eq!(list(&ask(&workdir, &farm, 0, "farm status")["workers"]).len(), 2);
    assert!(text(&workdir.json(2, "farm up")["error"]).contains("already up"));

    for part in list(&farm["worker_pids"]).iter().chain([&farm["coordinator_pid"]]) {
        nix::sys::signal::kill(Pid::from_raw(number(part) as i32), SIGKILL).unwrap();
    }
    let summary = ask(&workdir, &farm, 1, "hunt --build BUGGY --seeds 0..100 --no-shrink");
    let family = descendants(process_id(&up));
    up.signal(SIGTERM);
    assert_eq!(up.finish().text(0), "");
    assert!(!family.into_iter().any(is_alive));

    let (_up, again) = start_service(&workdir, "farm up --workers 0");
    assert_eq!(again["token"], farm["token"]);
    let report = ask(&workdir, &again, 0, &format!("report {}", text(&summary["campaign"])));
    assert_eq!(report["findings"], summary["findings"]);
}

#[test]
fn nothing_outlives_a_farm_that_is_killed() {
    let workdir = Workdir::new();
    let (up, farm) = start_service(&workdir, "farm up --workers 1 --listen 127.0.0.1:0");
    workdir.profile("spin.toml", &["die_by_spin"]);
    ask(
        &workdir,
        &farm,
        0,
        &format!("hunt --build CLEAN --profile spin.toml --seeds {ENDLESS} --detach"),
    );
    // A coordinator, a worker, its executor and a build.
    wait_until(|| descendants(process_id(&up)).len() >= 4);
    let family = descendants(process_id(&up));
    up.signal(SIGKILL);
    wait_until(|| !family.iter().copied().any(is_alive));
}
