//! Backups of unusual directories.

use chainkv_core::{Settings, restore, salvage, segment_number};
use chainkv_fuzz::{Memory, Rig, config};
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
