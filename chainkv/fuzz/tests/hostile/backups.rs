//! Unusual backups.

use chainkv_core::{Settings, restore, salvage, segment_number};
use chainkv_fuzz::{Memory, Rig, config};
use reprise_host::NodeId;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The least `segment_bytes` gives more files than this, with the log that is retained by default.
#[test]
fn a_backup_of_very_many_log_files_can_be_restored() {
    let config = config(0, Settings::default());
    let mut files = Rig::serving(Settings::default()).disks()[0].files();
    let last = files.keys().filter_map(|name| segment_number(name)).max().unwrap();
    let header = files[&format!("log.{last:012}")][..24].to_vec();
    for number in last + 1..170_000 {
        let checksum = xxh3_64_with_seed(&header, number).to_le_bytes();
        files.insert(format!("log.{number:012}"), [&header[..], &checksum].concat());
    }
    let (backup, data) = (Arc::new(Memory::default()), Arc::new(Memory::default()));
    let position = salvage(&*Memory::of(files), backup.clone(), &config).unwrap();
    for _ in 0..2 {
        assert_eq!(restore(&*backup, data.clone(), &config, true).unwrap().0, position);
    }
}

#[test]
fn five_backups_for_one_node_do_not_cut_each_other_off() {
    let mut rig = Rig::serving(Settings::default());
    let backups = [(); 5].map(|()| rig.connect_as(Some(NodeId(2))));
    assert_eq!(backups.map(|conn| rig.is_closed(conn)), [false; 5]);

    // They may all have died unnoticed, so another is never refused.
    let sixth = rig.connect_as(Some(NodeId(2)));
    assert!(!rig.is_closed(sixth));
    assert_eq!(backups.map(|conn| rig.is_closed(conn)), [true, false, false, false, false]);
}
