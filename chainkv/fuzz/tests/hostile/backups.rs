//! Unusual backups.

use chainkv_core::engine::FileId;
use chainkv_core::{LineageId, Message, Settings, restore, salvage, segment_number, verify_backup};
use chainkv_fuzz::{Memory, Rig, config};
use reprise_host::{ConnId, NodeId, Span};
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
fn a_backup_is_verified_as_its_device_holds_it() {
    let ([data, ..], sound) =
        (Rig::serving(Settings::default()).disks(), Arc::new(Memory::default()));
    salvage(&*data, sound.clone(), &config(0, Settings::default())).unwrap();
    for name in sound.files().into_keys() {
        let backup = Memory::of(sound.files());
        verify_backup(&*backup).unwrap();
        backup.rot_beneath_cache(&name, 10);
        assert!(verify_backup(&*backup).is_err(), "{name}");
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

#[test]
fn backups_that_have_vanished_make_no_others_cut_each_other_off() {
    let mut rig = Rig::serving(Settings::default());
    let backups = [(); 7].map(|()| rig.connect_as(Some(NodeId(2))));
    rig.send(backups[2], &[0]);
    rig.connect_as(Some(NodeId(2)));
    let closed = Vec::from_iter((0..7).filter(|&it| rig.is_closed(backups[it])));
    assert_eq!(closed, [0, 1, 3]);
}

const MEBIBYTE: usize = 1 << 20;

fn fetch(rig: &mut Rig, backup: ConnId, reach: u64, file: FileId, offset: u64) {
    let (length, mut bytes) = (MEBIBYTE as u64, Vec::new());
    let request = Message::SnapshotFetch { reach, file, offset, length, verify: false };
    request.encode(LineageId::default(), &mut bytes);
    rig.send(backup, &[&(bytes.len() as u32).to_le_bytes(), &bytes[..]].concat());
}

/// Writes 500 values, and asks for a backup with too little room and then with enough.
fn assert_lends_once_it_fits(value_bytes: usize, too_little: u64, enough: u64) {
    let mut rig = Rig::serving(Settings::default());
    let disk = rig.disks()[1].clone();
    // A process measures only a disk that had a limit when it booted.
    disk.leave_room(1 << 30);
    rig.restart(1, disk.clone());
    rig.wait(Span::secs(10));
    let (client, backup) = (rig.log_in(), rig.connect_to(1, Some(NodeId(0))));
    for key in 0..500 {
        assert_eq!(rig.ask(client, &format!("SET {key} {}\n", "v".repeat(value_bytes))), "+OK\r\n");
    }
    for (room, is_lent) in [(too_little, false), (enough, true)] {
        disk.leave_room(room);
        for _ in 0..3 {
            rig.wait(Span::millis(1_300));
            fetch(&mut rig, backup, 500, FileId { origin: 0, number: 0 }, 0);
        }
        assert!(!rig.status(1).contains("full_disk"), "the backup has filled the disk");
        assert_eq!(!rig.hear(backup).is_empty(), is_lent);
    }
}

#[test]
fn a_node_makes_no_checkpoint_for_a_backup_until_that_fits() {
    assert_lends_once_it_fits(2_000, 500_000, 2_500_000);
}

#[test]
fn a_large_checkpoint_for_a_backup_does_not_need_twice_its_size() {
    assert_lends_once_it_fits(20_000, 10_300_000, 14_000_000);
}

/// Asks for sixteen chunks of a mebibyte, and tells how many come at once.
fn fetch_chunks(rig: &mut Rig, backup: ConnId, file: FileId) -> usize {
    for offset in 0..16 {
        fetch(rig, backup, 0, file, offset);
    }
    rig.hear(backup).len() / MEBIBYTE
}

/// The client that waits is node 0's.
fn assert_copy_gives_way(lender: usize) {
    let mut rig = Rig::serving(Settings { checkpoint_bytes: 1_200_000, ..Settings::default() });
    let (client, backup) = (rig.log_in(), rig.connect_to(lender, Some(NodeId(4))));
    for key in 0..25 {
        let value = "v".repeat(50_000);
        let set = format!("*3\r\n$3\r\nSET\r\n$2\r\n{key:02}\r\n$50000\r\n{value}\r\n");
        assert_eq!(rig.ask(client, &set), "+OK\r\n");
    }
    rig.wait(Span::secs(1));
    let mut tables =
        rig.disks()[lender].files().into_iter().filter(|it| it.1.len() > MEBIBYTE + 16);
    let table = tables.find_map(|(name, _)| FileId::from_name(&name)).unwrap();
    // The first request only begins the loan.
    assert_eq!([(); 2].map(|()| fetch_chunks(&mut rig, backup, table)), [15, 16]);

    rig.partition(true);
    assert_eq!(rig.ask(client, "SET key value\n"), "");
    rig.wait(Span::millis(250));
    assert_eq!(fetch_chunks(&mut rig, backup, table), 8, "it does not give way");
    rig.wait(Span::millis(250));
    assert_eq!(rig.hear(backup).len() / MEBIBYTE, 8);
}

#[test]
fn a_copy_gives_way_to_waiting_clients_but_does_not_stop() {
    assert_copy_gives_way(0);
}

#[test]
fn a_copy_that_gives_way_still_outruns_the_merges() {
    let mut rig = Rig::serving(Settings { checkpoint_keys: 32, ..Settings::default() });
    let [waiting, writer] = [(); 2].map(|()| rig.log_in());
    let (backup, value) = (rig.connect_to(0, Some(NodeId(4))), "v".repeat(50_000));
    for key in 0..32 {
        let set = format!("*3\r\n$3\r\nSET\r\n$2\r\n{key:02}\r\n$50000\r\n{value}\r\n");
        assert_eq!(rig.ask(writer, &set), "+OK\r\n");
    }
    rig.wait(Span::secs(1));
    let mut tables = rig.disks()[0].files().into_iter().filter(|file| file.1.len() > MEBIBYTE + 16);
    let table = tables.find_map(|(name, _)| FileId::from_name(&name)).unwrap();
    assert_eq!([(); 2].map(|()| fetch_chunks(&mut rig, backup, table)), [15, 16]);

    // This client's request is lost, and it waits until that is sent again.
    rig.partition(true);
    assert_eq!(rig.ask(waiting, "GET 00\n"), "");
    rig.partition(false);
    rig.wait(Span::millis(250));
    assert_eq!(fetch_chunks(&mut rig, backup, table), 8);
    // A few bytes of log, which are merged with the long values between them.
    let pairs = String::from_iter((0..32).map(|key| format!(" {key:02}x v")));
    for _ in 0..8 {
        assert_eq!(rig.ask(writer, &format!("MSET{pairs}\n")), "+OK\r\n");
    }
    assert!(rig.hear(backup).len() / MEBIBYTE >= 3);
    assert_eq!(rig.ask(waiting, ""), "");
}

/// A known issue.
#[test]
#[should_panic(expected = "it does not give way")]
fn it_gives_way_to_the_clients_of_another_node_than_its_lender() {
    assert_copy_gives_way(1);
}
