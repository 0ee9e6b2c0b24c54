//! What a finding takes for granted about disks, so that its reader can tell whether it applies.

use reprise_kit::Inspector;
use reprise_plan::Action;

/// One line for each assumption behind the disk faults that have made a difference in this run.
pub fn assumptions(world: &dyn Inspector, sync_keeps_name: bool) -> Vec<String> {
    let strikes = world.strikes();
    let took_effect =
        |action| strikes.iter().any(|it| *it.action == action && it.last_effect.is_some());
    let mut lines = Vec::new();
    if took_effect(Action::PowerLoss) {
        lines.push(
            "a power loss may drop or reorder unsynced writes, creations, renames and removals",
        );
        lines.push("an unsynced write may tear within a sector, and leave zeros or garbage");
        lines.push(match sync_keeps_name {
            true => "syncing a file or its directory saves its name (sync_keeps_name = 1)",
            false => "only syncing a file's directory saves its name (sync_keeps_name = 0)",
        });
    }
    if took_effect(Action::SyncFailure) {
        lines.push("after a failed sync the unwritten pages count as clean, as on Linux");
    }
    lines.into_iter().map(|line| format!("The disk model assumes that {line}.")).collect()
}
