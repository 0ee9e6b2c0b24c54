//! Verifies that a backup of an intact replica restores to the same keys and values, and that a
//! backup with one file cut short or one bit flipped is refused and leaves nothing behind.

use super::durability::PROPERTY;
use chainkv_core::{BackupError, Config, recover, restore, salvage};
use reprise::plan::Violation;
use reprise::{Disk, DiskError, Inspector, Rng};
use std::sync::Arc;

pub fn check(world: &dyn Inspector, config: &Config) -> Result<(), Violation> {
    let node = config.node;
    let broken = |symptom, what: &dyn std::fmt::Display| Violation {
        nodes: vec![node],
        ..Violation::new(PROPERTY.0, symptom, format!("a backup of intact {node}: {what}"))
    };
    let empty_disk = || {
        let disk = world.durable_copy(node);
        let emptied = disk.list().and_then(|all| all.iter().try_for_each(|it| disk.remove(it)));
        emptied.map(|()| disk).expect("a copy has no faults")
    };
    let (backup, restored, spare) = (empty_disk(), empty_disk(), empty_disk());
    match salvage(&*world.durable_copy(node), backup.clone(), config) {
        Err(BackupError::Blank) => return Ok(()),
        made => made.and_then(|_| restore(&*backup, restored.clone(), config, true)),
    }
    .map_err(|error| broken("sound backup refused", &error))?;

    let contents = |disk: Arc<dyn Disk>| recover(disk, config)?.contents_at(u64::MAX);
    if contents(restored) != contents(world.durable_copy(node)) {
        return Err(broken("backup restores other data", &"its keys differ from the replica's"));
    }
    let name = damage(&*backup, Rng::new(world.event_number())).expect("a copy has no faults");
    if restore(&*backup, spare.clone(), config, true).is_ok() || spare.list() != Ok(Vec::new()) {
        return Err(broken("damaged backup restored", &format!("{name} was damaged")));
    }
    Ok(())
}

/// Damages one file, and gives its name.
fn damage(backup: &dyn Disk, mut rng: Rng) -> Result<String, DiskError> {
    let mut names = backup.list()?;
    let name = names.swap_remove(rng.below(names.len() as u64) as usize);
    let file = backup.open(&name)?;
    let (size, mut byte) = (file.size()?, [0]);
    let at = rng.below(size.max(1));
    if size == 0 {
        backup.remove(&name)?;
    } else if rng.below(2) == 0 {
        file.resize(at)?;
    } else {
        file.read(at, &mut byte)?;
        file.write(at, &[byte[0] ^ 1])?;
    }
    Ok(name)
}
