//! Data directories that are torn, of an earlier format, or of a later one.

use chainkv_core::engine::StorageError;
use chainkv_core::{DISK_VERSION, NODES, Recovered, SegmentFormat, Settings, segment_number};
use chainkv_fuzz::{Memory, Rig, config, unpack};
use reprise_host::{Disk, Span};
use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use xxhash_rust::xxh3::xxh3_64_with_seed;

type Files = BTreeMap<String, Vec<u8>>;

const FIRST_LOG: &str = "log.000000000001";

static FORMAT_1: LazyLock<[Files; NODES]> = LazyLock::new(|| unpack("format-1.tar.gz", "data"));

/// Node 0's files, after these commands.
fn written_by(commands: &[u8]) -> Files {
    let mut rig = Rig::serving(Settings::default());
    let conn = rig.log_in();
    for command in commands.split_inclusive(|&byte| byte == b'\n') {
        rig.send(conn, command);
    }
    rig.disks()[0].files()
}

fn recover(files: &Files) -> Result<Recovered, StorageError> {
    chainkv_core::recover(Memory::of(files.clone()), &config(0, Settings::default()))
}

/// Boots node 0 on `disk`, and the others on blank ones.
fn boot(disk: &Arc<Memory>) -> Result<Rig, StorageError> {
    let disk_of = |node| if node == 0 { disk.clone() } else { Arc::default() };
    Rig::boot(std::array::from_fn(disk_of), Settings::default())
}

#[track_caller]
fn assert_refused_unharmed(files: &Files, reason: &str) {
    let disk = Memory::of(files.clone());
    let error = boot(&disk).err();
    assert!(
        matches!(&error, Some(StorageError::Foreign(why)) if why.contains(reason)),
        "{error:?}"
    );
    assert!(disk.files() == *files, "the files were changed");
}

fn format_of(log: &[u8]) -> SegmentFormat {
    SegmentFormat::from_header(log, 1).unwrap().unwrap()
}

/// Where each batch of the first log file begins.
fn offsets(log: &[u8]) -> Vec<usize> {
    let format = format_of(log);
    let next = |&at: &usize| Some(at + format.body(&log[at..], at as u64)?.1);
    let offsets = std::iter::successors(Some(format.first_offset()), next);
    offsets.filter(|&at| at < log.len()).collect()
}

/// Changes the body of the last batch, as a program that knows the key could.
fn rewrite_last_batch(files: &mut Files, change: impl FnOnce(&mut Vec<u8>)) {
    let log = files.get_mut(FIRST_LOG).unwrap();
    let (format, at, mut frame) = (format_of(log), *offsets(log).last().unwrap(), Vec::new());
    let mut body = format.body(&log[at..], at as u64).unwrap().0.to_vec();
    change(&mut body);
    format.frame(at as u64, &mut frame, |buffer| buffer.extend(body));
    log.splice(at.., frame);
}

#[test]
fn an_upgrade_that_is_cut_short_at_any_write_loses_nothing() {
    let contents = |files: &Files| {
        let mut contents = recover(files).unwrap().contents_at(u64::MAX).unwrap();
        contents.retain(|key, _| !key.starts_with(b"\xffchainkv:replies"));
        contents
    };
    let expected = contents(&FORMAT_1[0]);
    assert!(expected.len() > 600 && recover(&FORMAT_1[0]).unwrap().version == 1);
    for writes in 0.. {
        let disk = Memory::of(FORMAT_1[0].clone());
        disk.tear_writes_after(writes);
        let is_complete = boot(&disk).is_ok();
        assert!(contents(&disk.files()) == expected, "after {writes} writes");

        let disk = Memory::of(disk.files());
        assert!(boot(&disk).is_ok());
        let (mut files, mut before) = (disk.files(), FORMAT_1[0].clone());
        assert!(contents(&files) == expected);
        // Older programs go by the checkpoint, so it has to change before the log does.
        assert_eq!(recover(&files).unwrap().version, DISK_VERSION);
        assert!(files.remove("state") != before.remove("state") && files == before);
        if is_complete {
            return assert!(writes > 2);
        }
    }
}

#[test]
fn nodes_that_are_killed_as_they_begin_their_first_new_log_file_go_on() {
    for length in [0, 3, 16, 31, 32, 40] {
        let mut rig = Rig::boot(FORMAT_1.clone().map(Memory::of), Settings::default()).unwrap();
        let mut upgraded = rig.disks().map(|disk| disk.files());
        rig.wait(Span::secs(10));
        for (files, disk) in upgraded.iter_mut().zip(rig.disks()) {
            let (name, log) =
                disk.files().into_iter().find(|it| !files.contains_key(&it.0)).unwrap();
            assert!(segment_number(&name).is_some());
            files.insert(name, log[..length].into());
        }
        let mut rig = Rig::boot(upgraded.map(Memory::of), Settings::default()).unwrap();
        rig.wait(Span::secs(10));
        let conn = rig.log_in();
        assert_eq!(rig.ask(conn, "TRANSFER alice bob 1 ID pay7\nGET bob\n"), ":1\r\n$3\r\n300\r\n");
        assert_eq!(recover(&rig.disks()[0].files()).unwrap().version, DISK_VERSION);
    }
}

#[test]
fn an_upgrade_moves_long_replies_out_of_the_summary() {
    let disk = Memory::of(FORMAT_1[0].clone());
    assert!(boot(&disk).is_ok());
    let engine = chainkv_engine::open(disk.open("state").unwrap(), 1 << 20, u64::MAX).unwrap();
    let view = engine.view().unwrap();
    assert!(view.summary().unwrap().len() < 1_000);
    let replies = view.get(b"\xffchainkv:replies\x03\x00").unwrap().unwrap();
    assert!(replies.ends_with(&[b'v'; 3_000]));
}

#[test]
fn an_upgrade_refuses_a_clients_key_that_is_now_reserved() {
    let count = &b"\xffchainkv:"[..];
    for (key, value) in
        [(count, "mine"), (count, "5"), (b"\xffchainkv:abc", ""), (b"\xffchainkv:other", "1")]
    {
        let disk = Memory::of(FORMAT_1[0].clone());
        let mut engine =
            chainkv_engine::open(disk.open("state").unwrap(), 1 << 20, u64::MAX).unwrap();
        let summary = engine.view().unwrap().summary().unwrap();
        engine.checkpoint(vec![(key.into(), Some(value.into()))], &summary).unwrap();
        drop(engine);
        assert_refused_unharmed(&disk.files(), "are now reserved");
        assert_refused_unharmed(&disk.files(), "would undo transfers");
    }
}

#[test]
fn an_upgrade_goes_by_the_last_logged_write_of_a_reserved_key() {
    // A batch of format 1 with one request, which follows the log's last.
    let append = |files: &mut Files, command: &[u8]| {
        let last = recover(files).unwrap().last_position;
        let (name, log) = files.iter_mut().nth_back(1).unwrap();
        let mut rest = &log[..];
        let mut number = 0;
        while let Some((length, _)) = rest.get(4..).and_then(<[u8]>::split_first_chunk) {
            number = u64::from(rest[16] & 0x7f) | u64::from(rest[17]) << 7;
            rest = &rest[16 + u32::from_le_bytes(*length) as usize..];
        }
        let varint = |number: u64| [number as u8 | 0x80, (number >> 7) as u8];
        let epoch =
            [&[last.epoch.counter as u8][..], &last.epoch.proposer.0.to_le_bytes()].concat();
        let request = [1, 2, 0, 1, 0, 1, command.len() as u8];
        let body =
            [&varint(number + 1)[..], &epoch, &[0], &epoch, &varint(last.index), &request, command]
                .concat();
        let checksum =
            xxh3_64_with_seed(&body, segment_number(name).unwrap() << 32 ^ log.len() as u64);
        log.extend(
            [&b"\xc7kv1"[..], &(body.len() as u32).to_le_bytes(), &checksum.to_le_bytes(), &body]
                .concat(),
        );
    };
    let mut files = FORMAT_1[0].clone();
    append(&mut files, b"\x03\x0a\xffchainkv:k\x01v\x00");
    assert_refused_unharmed(&files, "are now reserved");
    append(&mut files, b"\x05\x01\x0a\xffchainkv:k");
    assert!(boot(&Memory::of(files.clone())).is_ok());
    assert!(recover(&files).is_ok());
}

#[test]
fn a_checkpoint_of_a_later_format_is_refused_unharmed() {
    let disk = Memory::of(written_by(b"SET a 1\n"));
    let mut engine = chainkv_engine::open(disk.open("state").unwrap(), 1 << 20, u64::MAX).unwrap();
    engine.checkpoint(Vec::new(), &[DISK_VERSION as u8 + 1]).unwrap();
    drop(engine);
    assert_refused_unharmed(&disk.files(), "`state` is in format 3");
}

#[test]
fn a_log_file_of_a_later_format_is_refused_unharmed() {
    let mut files = written_by(b"SET a 1\n");
    let mut later = files[FIRST_LOG][..24].to_vec();
    later[4] += 1;
    later.extend(xxh3_64_with_seed(&later, 2).to_le_bytes());
    later.extend(b"whatever the future holds");
    files.insert("log.000000000002".into(), later);
    assert_refused_unharmed(&files, "`log.000000000002` is in format 3");
}

#[test]
fn batches_with_another_marker_are_refused_unharmed() {
    let mut files = written_by(b"SET a 1\nSET b 2\nSET c 3\n");
    let log = files.get_mut(FIRST_LOG).unwrap();
    offsets(log).iter().rev().take(2).for_each(|at| log[at + 3] += 1);
    assert_refused_unharmed(&files, "batches of a later format");
}

#[test]
fn an_unknown_entry_or_command_is_refused_unharmed() {
    let sound = written_by(b"DEL k\n");
    let mut files = sound.clone();
    // A command's number, its count of keys, and the key with its length.
    rewrite_last_batch(&mut files, |body| *body.iter_mut().nth_back(3).unwrap() = 99);
    assert_refused_unharmed(&files, "a command of a later format");

    let mut files = sound;
    rewrite_last_batch(&mut files, |body| body.push(0));
    assert_refused_unharmed(&files, "batches of a later format");
}

#[test]
fn a_torn_value_that_holds_batches_is_only_a_torn_write() {
    let mut files = written_by(format!("SET memo {}\n", "v".repeat(4_000)).as_bytes());
    let last = recover(&files).unwrap().last_position;
    let log = files.get_mut(FIRST_LOG).unwrap();
    log.truncate(log.len() - 100);
    // A client can know the formats and guess the places, but not the key.
    let mut header = log[..8].to_vec();
    header.extend([0; 16]);
    header.extend(xxh3_64_with_seed(&header, 1).to_le_bytes());
    let (at, mut frame) = (log.len() - 600, Vec::new());
    format_of(&header).frame(at as u64, &mut frame, |body| body.extend([0; 22]));
    log[at..][..frame.len()].copy_from_slice(&frame);
    let at = log.len() - 300;
    let checksum = xxh3_64_with_seed(&[0; 22], 1 << 32 ^ at as u64).to_le_bytes();
    log[at..][..38].copy_from_slice(&[&b"\xc7kv1\x16\0\0\0"[..], &checksum, &[0; 22]].concat());
    assert_eq!(recover(&files).unwrap().last_position.index, last.index - 1);
}

/// Node 0's files of format 1, and the front of a batch with one request of this many bytes.
fn torn_in_format_1(length: usize) -> Files {
    let mut files = FORMAT_1[0].clone();
    let epoch = [1; 9];
    let varint = [length as u8 | 0x80, (length >> 7) as u8 | 0x80, (length >> 14) as u8];
    let front = [&[9][..], &epoch, &[0], &epoch, &[9, 1, 2, 0, 1, 0, 1], &varint].concat();
    let claimed = ((front.len() + length) as u32).to_le_bytes();
    let log = files.values_mut().nth_back(1).unwrap();
    log.extend([&b"\xc7kv1"[..], &claimed, b"checksum", &front].concat());
    files
}

#[test]
fn an_upgrade_survives_such_a_value_too_and_still_sees_damage() {
    let last = recover(&FORMAT_1[0]).unwrap().last_position;
    // The file may end early, or have its full length with the end unwritten.
    for unwritten in [0, 500 - 38] {
        let mut files = torn_in_format_1(500);
        let (name, log) = files.iter_mut().nth_back(1).unwrap();
        let place = segment_number(name).unwrap() << 32 ^ log.len() as u64;
        let checksum = xxh3_64_with_seed(&[0; 22], place).to_le_bytes();
        log.extend([&b"\xc7kv1\x16\0\0\0"[..], &checksum, &vec![0; 22 + unwritten]].concat());
        assert_eq!(recover(&files).unwrap().last_position, last);
    }

    for at in 0..200 {
        let mut files = FORMAT_1[0].clone();
        files.values_mut().nth_back(1).unwrap()[at] ^= 0x80;
        assert!(matches!(recover(&files), Err(StorageError::Damaged(_))), "byte {at}");
    }
}

#[test]
fn an_upgrade_cuts_no_batch_off_for_damage_to_the_length_and_checksum_before_it() {
    let offsets = batch_offsets();
    assert!(offsets.len() > 2);
    for &[at, next] in offsets.array_windows().take(8) {
        for (end, mask) in [(at + 9, 0xff), (at + 16, 0x5a), (at + 20, 0x81), (next, 0x37)] {
            let mut files = FORMAT_1[0].clone();
            let log = files.values_mut().nth_back(1).unwrap();
            log[at + 4..end].iter_mut().for_each(|byte| *byte ^= mask);
            assert!(matches!(recover(&files), Err(StorageError::Damaged(_))), "{at} to {end}");
        }
    }
}

/// Such a batch looks just like a torn one whose value holds batches.
#[test]
fn an_upgrade_cuts_no_batch_off_for_damage_to_two_lengths_before_it() {
    for bit in 0..40 * 8 {
        for at in batch_offsets().into_iter().rev().skip(1).take(8) {
            let mut files = FORMAT_1[0].clone();
            let log = files.values_mut().nth_back(1).unwrap();
            log[at + 6] ^= 16;
            log[at + 16 + bit / 8] ^= 1 << (bit % 8);
            assert!(recover(&files).is_err(), "later batches were cut off");
        }
    }
}

#[test]
fn a_torn_value_that_is_full_of_markers_does_not_hold_up_an_upgrade() {
    let mut files = torn_in_format_1(2_000_000);
    let log = files.values_mut().nth_back(1).unwrap();
    let number = &log[*batch_offsets().last().unwrap() + 16..][..2];
    let front = [&b"\xc7kv1\0\0\x0f\0checksum"[..], &[number[0], number[1] + 1]].concat();
    log.extend(front.repeat(110_000));
    assert!(matches!(recover(&files), Err(StorageError::Damaged(_))));
}

#[test]
fn a_last_batch_that_lacks_only_its_marker_is_kept() {
    let current = written_by(b"SET a 1\nSET b 2\n");
    let last_batches = [
        (*offsets(&current[FIRST_LOG]).last().unwrap(), &current),
        (*batch_offsets().last().unwrap(), &FORMAT_1[0]),
    ];
    for (at, sound) in last_batches {
        for (marker, torn) in [(b"\xc7kv2", &b""[..]), (&[0; 4], b""), (b"\xc6kv1", b"\xc7kv1\x09")]
        {
            let mut files = sound.clone();
            let log = files.values_mut().nth_back(1).unwrap();
            log[at..][..4].copy_from_slice(marker);
            log.extend(torn);
            let disk = Memory::of(files);
            let recovered = chainkv_core::recover(disk.clone(), &config(0, Settings::default()));
            assert_eq!(recovered.unwrap().last_position, recover(sound).unwrap().last_position);
            assert!(log_files(&disk.files()).eq(log_files(sound)));
        }
    }

    let mut files = current.clone();
    rewrite_last_batch(&mut files, |body| body.push(0));
    files.get_mut(FIRST_LOG).unwrap()[last_batches[0].0 + 3] += 1;
    assert_refused_unharmed(&files, "batches of a later format");
}

fn log_files(files: &Files) -> impl Iterator<Item = (&String, &Vec<u8>)> {
    files.iter().filter(|(name, _)| segment_number(name).is_some())
}

/// Where the batches of node 0's last log file of format 1 begin.
fn batch_offsets() -> Vec<usize> {
    let log = FORMAT_1[0].values().nth_back(1).unwrap();
    let length = |at: usize| u32::from_le_bytes(*log[at + 4..].first_chunk().unwrap()) as usize;
    let next = |&at: &usize| Some(at + 16 + length(at)).filter(|&next| next < log.len());
    std::iter::successors(Some(0), next).collect()
}

#[test]
fn a_changed_byte_anywhere_before_the_last_batch_is_damage() {
    let sound = written_by(b"SET a 1\nSET b 2\n");
    for at in 0..*offsets(&sound[FIRST_LOG]).last().unwrap() {
        let mut files = sound.clone();
        files.get_mut(FIRST_LOG).unwrap()[at] ^= 1;
        assert!(matches!(recover(&files), Err(StorageError::Damaged(_))), "byte {at}");
    }
}

#[test]
fn files_that_are_only_named_like_the_logs_are_left_alone() {
    let mut files = written_by(b"SET a 1\n");
    let strays = ["log.0", "log.1", "log.2", "log.2027", "log.+00000000002", "log.0000000000002"];
    files.extend(strays.map(|name| (name.into(), b"an operator's notes".to_vec())));
    let disk = Memory::of(files.clone());
    boot(&disk).unwrap();
    let after = disk.files();
    assert!(after[FIRST_LOG].starts_with(&files[FIRST_LOG]), "{:?}", after.keys());
    assert!(strays.iter().all(|name| after.get(*name) == files.get(*name)), "{:?}", after.keys());
}
