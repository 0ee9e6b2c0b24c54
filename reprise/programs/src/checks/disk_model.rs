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
            "a power loss may drop, reorder or tear any write that no fsync or fdatasync has \
             covered, even within a sector, and may leave zeros or garbage in its place",
        );
        lines.push(match sync_keeps_name {
            true => {
                "creating, renaming or removing a file is durable only once the file or its \
                 directory has been synced, as on ext4 (setting sync_keeps_name = 1)"
            }
            false => {
                "creating, renaming or removing a file is durable only once its directory has been \
                 synced, which is all that POSIX promises (setting sync_keeps_name = 0)"
            }
        });
    }
    if took_effect(Action::SyncFailure) {
        lines.push("after a failed sync the unwritten pages count as clean, as on Linux");
    }
    lines.into_iter().map(|line| format!("The disk model assumes that {line}.")).collect()
}
