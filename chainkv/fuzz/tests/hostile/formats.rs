//! Data directories that are torn, or of a later format.

use chainkv_core::engine::StorageError;
use chainkv_core::{DISK_VERSION, Recovered, SegmentFormat, Settings, segment_number};
use chainkv_fuzz::{Memory, Rig, config};
use std::collections::BTreeMap;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64_with_seed;

type Files = BTreeMap<String, Vec<u8>>;

const FIRST_LOG: &str = "log.000000000001";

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
fn a_checkpoint_of_a_later_format_is_refused_unharmed() {
    let disk = Memory::of(written_by(b"SET a 1\n"));
    let mut engine = chainkv_engine::open(disk.clone(), "state", &Settings::default(), 0).unwrap();
    engine.checkpoint(Vec::new(), &[DISK_VERSION as u8 + 1]).unwrap();
    drop(engine);
    assert_refused_unharmed(&disk.files(), "`state` is in format 6");
}

#[test]
fn a_log_file_of_a_later_format_is_refused_unharmed() {
    let mut files = written_by(b"SET a 1\n");
    let mut later = files[FIRST_LOG][..24].to_vec();
    later[4] = DISK_VERSION as u8 + 1;
    later.extend(xxh3_64_with_seed(&later, 2).to_le_bytes());
    later.extend(b"whatever the future holds");
    files.insert("log.000000000002".into(), later);
    assert_refused_unharmed(&files, "`log.000000000002` is in format 6");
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
    let sound = written_by(b"SET k v\n");
    let mut files = sound.clone();
    // A command's number, the key and the value with their lengths, and the condition.
    rewrite_last_batch(&mut files, |body| *body.iter_mut().nth_back(5).unwrap() = 99);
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

#[test]
fn a_last_batch_that_lacks_only_its_marker_is_kept() {
    let current = written_by(b"SET a 1\nSET b 2\n");
    let (at, sound) = (*offsets(&current[FIRST_LOG]).last().unwrap(), &current);
    for (marker, torn) in [(b"\xc7kv2", &b""[..]), (&[0; 4], b""), (b"\xc6kv1", b"\xc7kv1\x09")] {
        let mut files = sound.clone();
        let log = files.get_mut(FIRST_LOG).unwrap();
        log[at..][..4].copy_from_slice(marker);
        log.extend(torn);
        let disk = Memory::of(files);
        let recovered = chainkv_core::recover(disk.clone(), &config(0, Settings::default()));
        assert_eq!(recovered.unwrap().last_position, recover(sound).unwrap().last_position);
        assert!(log_files(&disk.files()).eq(log_files(sound)));
    }

    let mut files = current.clone();
    rewrite_last_batch(&mut files, |body| body.push(0));
    files.get_mut(FIRST_LOG).unwrap()[at + 3] += 1;
    assert_refused_unharmed(&files, "batches of a later format");
}

fn log_files(files: &Files) -> impl Iterator<Item = (&String, &Vec<u8>)> {
    files.iter().filter(|(name, _)| segment_number(name).is_some())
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
