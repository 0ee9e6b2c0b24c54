//! What a finding takes for granted about disks, so that its reader can tell whether it applies.

use reprise::Inspector;
use reprise_plan::Action;
use std::collections::BTreeMap;

/// One line for each assumption behind the disk faults that have made a difference in this run.
pub fn assumptions(world: &dyn Inspector, settings: &BTreeMap<String, u64>) -> Vec<String> {
    let is_set = |name| settings.get(name).is_some_and(|&value| value > 0);
    let fired_faults = world.fired_faults();
    let took_effect =
        |action| fired_faults.iter().any(|it| *it.action == action && it.last_effect.is_some());
    let mut lines = Vec::new();
    if took_effect(Action::PowerLoss) {
        lines.push("a power loss may drop or reorder unsynced writes, and drop unsynced names");
        lines.push(match is_set("names_keep_order") {
            true => "names are saved in order, as on ext4 and XFS (names_keep_order = 1)",
            false => "saving one name saves no earlier one, as on btrfs (names_keep_order = 0)",
        });
        lines.push(match (settings["tear_bytes"], is_set("tears_leave_garbage")) {
            (2.., _) => {
                "an unsynced write may tear between sectors, but not within one (tear_bytes)"
            }
            (_, true) => "an unsynced write may tear within a sector, and leave zeros or garbage",
            (_, false) => "an unsynced write may tear within a sector (tears_leave_garbage = 0)",
        });
        lines.push(match is_set("sync_keeps_name") {
            true => "syncing a file or its directory saves its name (sync_keeps_name = 1)",
            false => "only syncing a file's directory saves its name (sync_keeps_name = 0)",
        });
    }
    if took_effect(Action::SyncFailure) {
        lines.push("after a failed sync the unwritten pages count as clean, as on Linux");
    }
    lines.into_iter().map(|line| format!("The disk model assumes that {line}.")).collect()
}
