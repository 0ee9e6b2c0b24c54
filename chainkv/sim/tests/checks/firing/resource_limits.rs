//! Injected bugs that `resource_limits` must catch. Most are the real store, with other settings
//! than the plan's.

use super::{fires, quiet, with};
use crate::injected_bug::InjectedBug;
use crate::plan;
use chainkv_core::CheckEvent;
use chainkv_core::engine::RESERVED_KEYS;
use chainkv_sim::ChainKv;
use reprise::NodeId;
use reprise::plan::Seed;
use reprise::{Disk, File, Profile, expand};
use serde_json::json;
use std::sync::Arc;

/// The plan sets `name` to one value, and the store goes by another.
macro_rules! ignoring {
    ($plan:expr, $name:literal = $told:expr => $used:expr, $symptom:literal) => {{
        #[derive(Default)]
        struct Ignores;
        impl InjectedBug for Ignores {
            const SETTINGS: &[(&str, u64)] = &[($name, $used)];
        }
        fires::<Ignores>(&with($plan, &[($name, $told)]), "resource_limits", $symptom);
    }};
}

#[test]
fn resource_limits_catches_a_window_that_is_one_too_wide() {
    let mut plan = quiet();
    plan.workload.rate = 1_000;
    ignoring!(plan, "window_entries" = 1 => 2, "too many entries are uncommitted");
}

#[test]
fn resource_limits_catches_checkpoints_of_the_wrong_size() {
    ignoring!(quiet(), "checkpoint_bytes" = 1_024 => 4_096, "a checkpoint comes too late");
    ignoring!(quiet(), "checkpoint_bytes" = 4_096 => 1 << 20, "a checkpoint comes too late");

    let mut plan = quiet();
    plan.workload.keys = 2_000;
    ignoring!(plan, "checkpoint_keys" = 16 => 100, "a checkpoint comes too late");
}

#[test]
fn resource_limits_catches_log_files_of_the_wrong_size() {
    let often = || with(quiet(), &[("checkpoint_bytes", 4_096), ("segment_bytes", 2_048)]);
    ignoring!(often(), "segment_bytes" = 2_048 => 8_192, "a log file is too long");
    ignoring!(often(), "log_retain_bytes" = 32_768 => 0, "too little log is kept");
}

#[test]
fn resource_limits_catches_a_batch_that_overfills_a_log_file() {
    // What waits while the disks are stalled is then written at once.
    let mut plan =
        plan(json!([{ "at": "400ms", "lasts": "600ms", "target": "all", "do": "disk_stall" }]));
    (plan.workload.clients, plan.workload.rate) = (64, 200);
    plan = with(plan, &[("lanes", 64), ("checkpoint_bytes", 8_192)]);
    ignoring!(plan, "segment_bytes" = 1_024 => 65_536, "a batch is longer than a log file");
}

#[test]
fn resource_limits_catches_a_log_that_outlasts_its_checkpoints() {
    /// Claims checkpoints from before it has them, so the log that they cover stays.
    #[derive(Default)]
    struct OverstatesCheckpoints;
    impl InjectedBug for OverstatesCheckpoints {
        fn emit(&mut self, event: CheckEvent) -> Option<CheckEvent> {
            Some(match event {
                CheckEvent::Checkpointed { index } => {
                    CheckEvent::Checkpointed { index: index + 1_000 }
                }
                other => other,
            })
        }
    }
    let mut plan = quiet();
    let sizes = [("segment_bytes", 1_024), ("checkpoint_bytes", 8_192)];
    let keeping = [("log_retain_bytes", 0), ("log_pin_bytes", 0)];
    plan.settings.extend(sizes.into_iter().chain(keeping).map(|(name, to)| (name.into(), to)));
    fires::<OverstatesCheckpoints>(&plan, "resource_limits", "checkpointed log is never removed");
}

#[test]
fn resource_limits_catches_log_that_is_pinned_with_no_transfer() {
    #[derive(Default)]
    struct KeepsTooMuchLog;
    impl InjectedBug for KeepsTooMuchLog {
        const SETTINGS: &[(&str, u64)] = &[("log_retain_bytes", 1 << 20)];
    }
    let sizes = [("segment_bytes", 1_024), ("checkpoint_bytes", 8_192), ("log_retain_bytes", 0)];
    fires::<KeepsTooMuchLog>(
        &with(quiet(), &sizes),
        "resource_limits",
        "checkpointed log is never removed",
    );
}

#[test]
fn resource_limits_catches_a_stray_log_file() {
    #[derive(Default)]
    struct LeavesStrayFile(bool);
    impl InjectedBug for LeavesStrayFile {
        fn sync(&mut self, disk: &dyn Disk, file: &Arc<dyn File>) -> Arc<dyn File> {
            if !std::mem::replace(&mut self.0, true) {
                disk.create("log.000000000000").unwrap();
            }
            file.clone()
        }
    }
    let sizes = [("segment_bytes", 1_024), ("checkpoint_bytes", 8_192), ("log_retain_bytes", 0)];
    fires::<LeavesStrayFile>(&with(quiet(), &sizes), "resource_limits", "a stray log file");
}

#[test]
fn resource_limits_catches_a_leak_that_fills_a_small_disk() {
    /// A file grows at each sync, until it has all the room but what the log needs.
    #[derive(Default)]
    struct LeaksSpace;
    impl InjectedBug for LeaksSpace {
        fn sync(&mut self, disk: &dyn Disk, file: &Arc<dyn File>) -> Arc<dyn File> {
            if disk.free_bytes().unwrap() > 16_000 {
                let leaked = disk.open_or_create("leaked").unwrap();
                leaked.write(leaked.size().unwrap(), &[1; 1_000]).unwrap();
            }
            file.clone()
        }
    }
    let profile = include_str!("../../../profiles/small-disks.toml");
    let mut plan = expand::<ChainKv>(&Profile::parse::<ChainKv>(profile).unwrap(), Seed(0));
    plan.faults.clear();
    // Whether `liveness` fails too depends on which disks fill first.
    plan.report.properties = vec!["resource_limits".into()];
    fires::<LeaksSpace>(&plan, "resource_limits", "a disk is full though the data fits");
}

/// Every table is one that the manifest names, and every key in those is live.
#[test]
fn resource_limits_catches_a_leak_inside_the_tables() {
    #[derive(Default)]
    struct LeaksKeys;
    impl InjectedBug for LeaksKeys {
        fn edit_disk(_: NodeId, disk: Arc<dyn Disk>) {
            let mut engine = chainkv_engine::open(disk, "state", &Default::default(), 7).unwrap();
            let summary = engine.view().summary().to_vec();
            for number in (0..3).filter(|_| !summary.is_empty()) {
                let key = |nth| [RESERVED_KEYS.start, b"leak", &[number, nth]].concat().into();
                let leaked = (0..80).map(|nth| (key(nth), Some(vec![0; 500].into())));
                engine.checkpoint(leaked.collect(), &summary).unwrap();
            }
        }
    }
    let profile = include_str!("../../../profiles/small-disks.toml");
    let plan = expand::<ChainKv>(&Profile::parse::<ChainKv>(profile).unwrap(), Seed(0));
    let sizes = [("disk_bytes", 260_000), ("checkpoint_bytes", 1_024), ("table_bytes", 2_048)];
    let mut plan = with(plan, &sizes);
    let restart = json!([{ "at": "4s", "lasts": "1s", "target": "all", "do": "crash" }]);
    plan.faults = crate::plan(restart).faults;
    assert_eq!(crate::run::<ChainKv>(&plan).violation, None);
    plan.report.properties = vec!["resource_limits".into()];
    fires::<LeaksKeys>(&plan, "resource_limits", "a disk is full though the data fits");
}
