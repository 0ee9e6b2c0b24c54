//! Verifies that a node which ends the run waiting for room needs that room. The files that hold
//! its data, with the free space that the manual asks for, must be more than its disk holds.
//!
//! It does not check how much of the manifest's tables is dead. `log_size.rs` checks the log.

use super::files::PROPERTY;
use chainkv_core::{Config, Settings};
use reprise::Inspector;
use reprise::plan::Violation;

/// How the manual's names begin for the files that hold data, or wait for an operator.
const DATA_FILES: [&str; 6] = ["state", "table.", "partial.", "log.", "aside.", "superseded."];

pub fn check_is_needed(
    world: &dyn Inspector,
    config: &Config,
    disk_bytes: u64,
) -> Result<(), Violation> {
    let (node, disk) = (config.node, world.durable_copy(config.node));
    let recovered = chainkv_core::recover(disk.clone(), config).ok();
    let names = disk.list().expect("a copy has no faults");
    let size = |name: &String| disk.open(name).and_then(|it| it.size()).expect("it was listed");
    // On a disk that is damaged or has part of a copy, any table may be needed.
    let recovered = recovered.filter(|_| !names.iter().any(|it| it.starts_with("state.incoming")));
    let is_data = |name: &&String| match &recovered {
        Some(recovered) if name.starts_with("table.") => recovered.has_table(name),
        _ => DATA_FILES.iter().any(|start| name.starts_with(start)),
    };
    let kept: u64 = names.iter().filter(is_data).map(size).sum();
    let Settings { checkpoint_bytes, table_bytes, level_ratio, .. } = config.settings;
    let merge = 2 * level_ratio * table_bytes;
    let spare = kept / 5 + 12 * checkpoint_bytes + merge;
    if kept + spare > disk_bytes {
        return Ok(());
    }
    let summary = format!(
        "{node} waits for room on a disk of {disk_bytes} bytes, though its data takes {kept}, \
         and needs {spare} more to grow"
    );
    let broken = Violation::new(PROPERTY.0, "a disk is full though the data fits", summary);
    Err(Violation { nodes: vec![node], ..broken })
}
