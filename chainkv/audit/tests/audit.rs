//! A short audit of the real store. It judges safety only, so a slow machine cannot fail it.

use chainkv_audit::schedule::{Episode, Fault, Schedule, Target};
use chainkv_audit::{audit, build_store};
use std::time::Duration;

#[test]
fn real_processes_keep_their_promises_and_forged_records_are_caught() {
    let episodes = [
        (Fault::Cut, Target::Tail, 4_500),
        (Fault::Kill, Target::Head, 500),
        (Fault::Pause, Target::Middle, 2_000),
        (Fault::Rot, Target::Fragile, 100),
        (Fault::Rollback, Target::All, 100),
        (Fault::Wipe, Target::Two, 100),
        (Fault::Kill, Target::All, 100),
        (Fault::Wipe, Target::All, 100),
    ];
    let episode = |(fault, target, millis)| Episode {
        fault,
        target,
        lasts: Duration::from_millis(millis),
        aftershock: false,
    };
    let schedule = Schedule::of(1, episodes.map(episode).into());
    let program = build_store("test").unwrap();
    let directory = tempfile::tempdir().unwrap().keep();
    println!("The record, logs and disks are in {}", directory.display());

    let report = audit(&program, &directory, &schedule, 1_000).unwrap();
    println!("{report}");
    assert_eq!(report.failures, [""; 0]);
    std::fs::remove_dir_all(directory).unwrap();
}
