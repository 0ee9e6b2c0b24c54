//! Directories that earlier versions wrote, whole, torn and damaged. The server's `fixtures/` says how.

use chainkv_core::engine::{Keys, StorageError};
use chainkv_core::{
    BackupError, Contents, NODES, Position, Settings, is_half_restored, segment_number,
};
use chainkv_fuzz::{Memory, Rig, config, unpack, unpack_folder};
use chainkv_old_formats::{OldReplica, Relation};
use reprise_host::Disk;
use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use xxhash_rust::xxh3::xxh3_64_with_seed;

type Files = BTreeMap<String, Vec<u8>>;

static FORMAT_1: LazyLock<[Files; NODES]> = LazyLock::new(|| unpack("format-1.tar.gz", "data"));
static FORMAT_2: LazyLock<[Files; NODES]> = LazyLock::new(|| unpack("format-2.tar.gz", "data"));

/// Converts node 0's files, in many small steps, and checks that they stay as they were.
fn convert_beside(
    files: &Files,
    others: &[Files],
    data: &Arc<Memory>,
    salvage: bool,
) -> Result<Position, BackupError> {
    let small = Settings { checkpoint_keys: 200, segment_bytes: 1 << 10, ..Settings::default() };
    let (old, mut random) = (Memory::of(files.clone()), || fastrand::u64(..));
    let disks = Vec::from_iter(others.iter().cloned().map(Memory::of));
    let others = Vec::from_iter(disks.iter().map(|disk| OldReplica::read(&**disk).unwrap()));
    let replica = OldReplica::read(&*old)?;
    let converted = replica.convert(&others, data.clone(), &config(0, small), salvage, &mut random);
    assert!(old.files() == *files, "the old files were changed");
    Ok(converted?.0)
}

fn convert(files: &Files, data: &Arc<Memory>, salvage: bool) -> Result<Position, BackupError> {
    convert_beside(files, &FORMAT_1[1..], data, salvage)
}

/// Where the log ends, unless it may be damaged.
fn end_of(files: &Files) -> Result<Position, StorageError> {
    let disk = Memory::of(files.clone());
    let replica = OldReplica::read(&*disk)?;
    let damage = replica.damage().map(|it| StorageError::Damaged(it.into()));
    damage.map_or(Ok(replica.contents().last_position()), Err)
}

/// Upgrades node 0's files, in many small steps.
fn upgrade(disk: &Arc<Memory>) -> Result<(), StorageError> {
    let small = Settings { checkpoint_keys: 500, table_bytes: 256 << 10, ..Settings::default() };
    let disk: Arc<dyn Disk> = disk.clone();
    chainkv_old_formats::upgrade(&disk, &config(0, small), &mut || fastrand::u64(..), &|_| {})
}

/// Boots node 0 as the server does.
fn boot(disk: &Arc<Memory>) -> Result<Rig, StorageError> {
    upgrade(disk)?;
    let disk_of = |node| if node == 0 { disk.clone() } else { Arc::default() };
    Rig::boot(std::array::from_fn(disk_of), Settings::default())
}

#[track_caller]
fn assert_refused_unharmed(files: &Files, reason: &str) {
    let data = Arc::default();
    let error = convert(files, &data, false).unwrap_err().to_string();
    assert!(error.contains(reason) && data.files().is_empty(), "{error}");
}

#[track_caller]
fn assert_is_whole(disk: &Memory) {
    let recovered =
        chainkv_core::recover(Memory::of(disk.files()), &config(0, Settings::default()));
    let keys = recovered.unwrap().contents_at(u64::MAX).unwrap();
    assert!((0..300).all(|n| keys[format!("key{n}").as_bytes()] == format!("value{n}")));
    assert!(keys[&b"alice"[..]] == "700" && keys[&b"bob"[..]] == "300" && keys.len() > 600);
}

#[test]
fn a_node_refuses_data_whose_history_is_unrecorded_and_a_conversion_takes_it_whole() {
    for files in [&FORMAT_1[0], &unpack("format-1-upgraded.tar.gz", "interrupted")[0]] {
        let disk = Memory::of(files.clone());
        let error = boot(&disk).err();
        assert!(
            matches!(&error, Some(StorageError::Foreign(why)) if why.contains("chainkv convert")),
            "{error:?}"
        );
        assert!(disk.files() == *files);

        let data = Arc::default();
        assert_eq!(convert(files, &data, false).ok(), end_of(&FORMAT_1[0]).ok());
        boot(&data).unwrap();
        assert_is_whole(&data);
    }
}

#[test]
fn a_conversion_that_is_killed_at_any_step_is_refused_or_whole_and_can_be_repeated() {
    for steps in 0.. {
        let data = Arc::new(Memory::default());
        data.stop_after(steps);
        let is_complete = convert(&FORMAT_1[0], &data, false).is_ok();
        let data = Memory::of(data.files());
        if !data.files().is_empty() && !is_half_restored(&*data).unwrap() {
            assert_is_whole(&data);
        }
        convert(&FORMAT_1[0], &data, false).unwrap();
        assert_is_whole(&data);
        if is_complete {
            return assert!(steps > 20);
        }
    }
}

#[test]
fn log_files_that_format_1_left_in_an_upgraded_directory_are_rewritten_wherever_that_is_killed() {
    let [files, ..] = unpack("format-1-upgraded.tar.gz", "data");
    for steps in 0.. {
        let disk = Memory::of(files.clone());
        disk.stop_after(steps);
        let is_complete = upgrade(&disk).is_ok();
        let disk = Memory::of(disk.files());
        let status = boot(&disk).unwrap().status(0);
        assert!(status.contains(&format!("last_position:{:?}\r", end_of(&files).unwrap())));
        assert_is_whole(&disk);
        if is_complete {
            return assert!(steps > 10);
        }
    }
}

#[track_caller]
fn assert_has_all_of_format_2(disk: &Memory) {
    assert_is_whole(disk);
    let copy = Memory::of(disk.files());
    let recovered = chainkv_core::recover(copy.clone(), &config(0, Settings::default()));
    let keys = recovered.unwrap().contents_at(u64::MAX).unwrap();
    for n in 0..3_000 {
        let expected = (n % 3 > 0).then_some(["new", "old"][n % 2].as_bytes());
        assert_eq!(keys.get(format!("n{n}").as_bytes()).map(|it| &it[..]), expected, "n{n}");
    }
    assert!((0..50).all(|n| keys[format!("long{n}").as_bytes()] == n.to_string().repeat(30_000)));
    assert_eq!(copy.list(), disk.list(), "stray tables were left");
}

#[test]
fn an_upgrade_from_format_2_that_is_killed_at_any_step_leaves_the_old_files_or_the_new() {
    for steps in 0.. {
        let disk = Memory::of(FORMAT_2[0].clone());
        disk.stop_after(steps);
        let is_complete = upgrade(&disk).is_ok();
        let disk = Memory::of(disk.files());
        if chainkv_old_formats::is_old(&*disk).unwrap() {
            assert!(FORMAT_2[0].iter().all(|(name, bytes)| disk.get(name) == *bytes));
            assert!(disk.open("state.incoming").is_err(), "the old program would open it");
        }
        upgrade(&disk).unwrap();
        assert_has_all_of_format_2(&disk);
        if is_complete {
            return assert!(steps > 50, "{steps}");
        }
    }
}

#[test]
fn an_upgrade_without_room_or_of_another_nodes_data_changes_nothing() {
    for (node, room, reason) in [(0, 1 << 20, "the disk is full"), (1, 1 << 30, "belongs to node")]
    {
        let disk = Memory::of(FORMAT_2[node].clone());
        disk.leave_room(room);
        let error = upgrade(&disk).unwrap_err();
        assert!(matches!(&error, StorageError::Foreign(why) if why.contains(reason)), "{error}");
        assert!(disk.files() == FORMAT_2[node]);
    }
}

#[test]
fn a_damaged_checkpoint_of_format_2_is_upgraded_whole_or_set_aside() {
    let (sound, mut set_aside) = (&FORMAT_2[0]["state"], 0);
    let places = (100..sound.len()).step_by(4096).filter(|&at| sound[at] != 0);
    for at in [20, 4096 + 20].into_iter().chain(places.step_by(23)) {
        let mut files = FORMAT_2[0].clone();
        files.get_mut("state").unwrap()[at] ^= 1;
        files.insert("state.incoming".into(), sound.clone());
        let disk = Memory::of(files.clone());
        boot(&disk).unwrap();
        match disk.files().get("aside.0.state") {
            Some(kept) => set_aside += usize::from(*kept == files["state"]),
            None => assert_has_all_of_format_2(&disk),
        }
        assert!(set_aside == 0 || at > 2 * 4096, "one sound header is enough");
    }
    assert!(set_aside > 10, "{set_aside}");
}

#[test]
fn rot_in_any_log_file_of_format_2_is_upgraded_whole_or_set_aside() {
    let logs = FORMAT_2[0].keys().filter(|name| segment_number(name).is_some());
    for (place, name) in logs.enumerate() {
        let mut files = FORMAT_2[0].clone();
        files.get_mut(name).unwrap()[60] ^= 1;
        let disk = Memory::of(files.clone());
        boot(&disk).unwrap();
        if place == 0 || !disk.files().contains_key("aside.0.state") {
            assert_has_all_of_format_2(&disk);
            assert_eq!(end_of(&files), end_of(&FORMAT_2[0]), "a conversion would lose entries");
        }
    }
}

#[test]
fn a_damaged_log_is_converted_only_when_that_is_asked_for() {
    let mut files = FORMAT_1[0].clone();
    files.values_mut().nth_back(1).unwrap()[20] ^= 1;
    assert_refused_unharmed(&files, "--salvage");
    assert!(convert(&files, &Arc::default(), true).unwrap() < end_of(&FORMAT_1[0]).unwrap());
}

#[test]
fn a_log_that_has_lost_a_file_is_salvaged_up_to_the_gap() {
    let logs = |files: &Files| {
        Vec::from_iter(files.keys().filter(|it| segment_number(it).is_some()).cloned())
    };
    let (whole, mut ends) = (&FORMAT_1[0], Vec::new());
    for name in logs(whole).split_last().unwrap().1 {
        let [mut lost, mut emptied] = [whole.clone(), whole.clone()];
        lost.remove(name);
        emptied.insert(name.clone(), Vec::new());
        for files in [lost, emptied].iter().filter(|files| end_of(files).is_err()) {
            assert_refused_unharmed(files, "--salvage");
            ends.push(convert(files, &Arc::default(), true).unwrap());
        }
    }
    assert!(ends.is_sorted() && *ends.last().unwrap() < end_of(whole).unwrap(), "{ends:?}");
    assert!(ends.chunks(2).all(|pair| pair[0] == pair[1]), "{ends:?}");
}

fn last_log(files: &mut Files) -> &mut Vec<u8> {
    files.iter_mut().rfind(|(name, _)| segment_number(name).is_some()).unwrap().1
}

#[test]
fn a_log_that_ends_before_its_planned_stop_is_damaged() {
    let mut stopped = unpack_folder("format-1.tar.gz", "backup");
    stopped.remove("manifest");
    end_of(&stopped).unwrap();
    let length = last_log(&mut stopped).len();
    for kept in [0, length / 2, length - 1] {
        let mut files = stopped.clone();
        last_log(&mut files).truncate(kept);
        assert!(matches!(end_of(&files), Err(StorageError::Damaged(_))), "{kept} bytes");
    }
}

#[test]
fn a_killed_nodes_log_that_has_lost_more_than_one_write_is_damaged() {
    let (mut files, offsets) = (FORMAT_1[0].clone(), batch_offsets());
    last_log(&mut files)[offsets[offsets.len() - 2] + 17..].fill(0);
    assert_refused_unharmed(&files, "--salvage");
}

#[test]
fn another_nodes_data_or_a_changed_backup_is_not_converted() {
    assert_refused_unharmed(&FORMAT_1[1], "belongs to node n1");
    let mut files = FORMAT_1[0].clone();
    let manifest = b"\x01\x05state\x07";
    files.insert(
        "manifest".into(),
        [&manifest[..], &xxh3_64_with_seed(manifest, 0).to_le_bytes()].concat(),
    );
    assert_refused_unharmed(&files, "has changed since");
}

#[test]
fn logs_are_called_one_history_only_if_they_show_it() {
    let relation = |archive: &str, ours: (&str, usize), theirs: (&str, usize)| {
        let disk = |(folder, node): (_, usize)| {
            Memory::of(unpack(&format!("format-1-{archive}.tar.gz"), folder)[node].clone())
        };
        let (ours, theirs) = (disk(ours), disk(theirs));
        OldReplica::read(&*ours).unwrap().relation_to(&OldReplica::read(&*theirs).unwrap())
    };
    assert_eq!(
        relation("forked", ("recovered", 0), ("recovered", 1)),
        Relation::SameHistory(Ordering::Equal)
    );
    assert_eq!(
        relation("lagging", ("lagging", 0), ("lagging", 4)),
        Relation::SameHistory(Ordering::Less)
    );
    assert_eq!(relation("forked", ("recovered", 0), ("abandoned", 1)), Relation::Diverged);
    assert_eq!(relation("one-away", ("recovered", 0), ("left", 1)), Relation::Unknown);
}

#[test]
fn a_last_batch_that_lacks_only_its_marker_is_converted() {
    for (marker, torn) in [(b"\xc7kv2", &b""[..]), (&[0; 4], b""), (b"\xc6kv1", b"\xc7kv1\x09")] {
        let mut files = FORMAT_1[0].clone();
        let log = files.values_mut().nth_back(1).unwrap();
        log[*batch_offsets().last().unwrap()..][..4].copy_from_slice(marker);
        log.extend(torn);
        assert_eq!(end_of(&files), end_of(&FORMAT_1[0]));
    }
}

/// Stands for a checkpoint of format 1, which nothing can write any more.
struct OneKey(&'static [u8], &'static [u8]);

impl Keys for OneKey {
    fn keys_estimate(&self) -> u64 {
        1
    }

    fn scan(
        &self,
        first: &[u8],
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), StorageError> {
        _ = first <= self.0 && visit(self.0, self.1);
        Ok(())
    }
}

#[test]
fn a_conversion_refuses_a_clients_key_that_is_now_reserved() {
    let count = &b"\xffchainkv:"[..];
    for (key, value) in
        [(count, "mine"), (count, "5"), (b"\xffchainkv:abc", ""), (b"\xffchainkv:other", "1")]
    {
        let disk = Memory::of(FORMAT_1[0].clone());
        let (old, keys) = (OldReplica::read(&*disk).unwrap(), OneKey(key, value.as_bytes()));
        let contents = Contents { keys: &keys, ..old.contents() };
        let error = contents.check_reserved_keys().unwrap_err().to_string();
        assert!(error.contains("are now reserved") && error.contains("would undo transfers"));
    }
}

#[test]
fn a_conversion_goes_by_the_last_logged_write_of_a_reserved_key() {
    // A batch of format 1 with one request, which follows the log's last.
    let append = |files: &mut Files, command: &[u8]| {
        let last = end_of(files).unwrap();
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
    assert!(convert(&files, &Arc::default(), false).is_ok());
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
fn a_conversion_survives_a_torn_value_that_holds_a_batch_and_still_sees_damage() {
    let last = end_of(&FORMAT_1[0]).unwrap();
    // The file may end early, or have its full length with the end unwritten.
    for unwritten in [0, 500 - 38] {
        let mut files = torn_in_format_1(500);
        let (name, log) = files.iter_mut().nth_back(1).unwrap();
        let place = segment_number(name).unwrap() << 32 ^ log.len() as u64;
        let checksum = xxh3_64_with_seed(&[0; 22], place).to_le_bytes();
        log.extend([&b"\xc7kv1\x16\0\0\0"[..], &checksum, &vec![0; 22 + unwritten]].concat());
        assert_eq!(end_of(&files).unwrap(), last);
    }

    for at in 0..200 {
        let mut files = FORMAT_1[0].clone();
        files.values_mut().nth_back(1).unwrap()[at] ^= 0x80;
        assert!(matches!(end_of(&files), Err(StorageError::Damaged(_))), "byte {at}");
    }
}

#[test]
fn a_conversion_cuts_no_batch_off_for_damage_to_the_length_and_checksum_before_it() {
    let offsets = batch_offsets();
    assert!(offsets.len() > 2);
    for &[at, next] in offsets.array_windows().take(8) {
        for (end, mask) in [(at + 9, 0xff), (at + 16, 0x5a), (at + 20, 0x81), (next, 0x37)] {
            let mut files = FORMAT_1[0].clone();
            let log = files.values_mut().nth_back(1).unwrap();
            log[at + 4..end].iter_mut().for_each(|byte| *byte ^= mask);
            assert!(matches!(end_of(&files), Err(StorageError::Damaged(_))), "{at} to {end}");
        }
    }
}

/// Such a batch looks just like a torn one whose value holds batches.
#[test]
fn a_conversion_cuts_no_batch_off_for_damage_to_two_lengths_before_it() {
    for bit in 0..40 * 8 {
        for at in batch_offsets().into_iter().rev().skip(1).take(8) {
            let mut files = FORMAT_1[0].clone();
            let log = files.values_mut().nth_back(1).unwrap();
            log[at + 6] ^= 16;
            log[at + 16 + bit / 8] ^= 1 << (bit % 8);
            assert!(end_of(&files).is_err(), "later batches were cut off");
        }
    }
}

#[test]
fn a_torn_value_that_is_full_of_markers_does_not_hold_up_a_conversion() {
    let mut files = torn_in_format_1(2_000_000);
    let log = files.values_mut().nth_back(1).unwrap();
    let number = &log[*batch_offsets().last().unwrap() + 16..][..2];
    let front = [&b"\xc7kv1\0\0\x0f\0checksum"[..], &[number[0], number[1] + 1]].concat();
    log.extend(front.repeat(110_000));
    assert!(matches!(end_of(&files), Err(StorageError::Damaged(_))));
}

/// Where the batches of node 0's last log file of format 1 begin.
fn batch_offsets() -> Vec<usize> {
    let log = FORMAT_1[0].values().nth_back(1).unwrap();
    let length = |at: usize| u32::from_le_bytes(*log[at + 4..].first_chunk().unwrap()) as usize;
    let next = |&at: &usize| Some(at + 16 + length(at)).filter(|&next| next < log.len());
    std::iter::successors(Some(0), next).collect()
}

/// Nothing in a killed node's own directory says where its log ended.
#[test]
fn a_killed_nodes_log_that_has_lost_whole_batches_is_refused() {
    let [mut cut, mut lost] = [(); 2].map(|()| FORMAT_1[0].clone());
    last_log(&mut cut).truncate(batch_offsets()[1]);
    let last_name = lost.keys().rfind(|name| segment_number(name).is_some()).unwrap().clone();
    lost.remove(&last_name);
    for files in [cut, lost] {
        let end = end_of(&files).unwrap();
        assert!(end < end_of(&FORMAT_1[0]).unwrap());
        assert_refused_unharmed(&files, "goes further");

        // Only the last member still has the writes.
        let mut others = FORMAT_1[1..].to_vec();
        others[..3].iter_mut().for_each(|other| drop(other.remove(&last_name)));
        let error = convert_beside(&files, &others, &Arc::default(), false).unwrap_err();
        assert!(error.to_string().contains("goes further"), "{error}");
        assert_eq!(convert(&files, &Arc::default(), true).unwrap(), end);
    }
}

#[test]
fn a_killed_nodes_log_is_converted_only_beside_those_of_all_other_members() {
    for absent in 1..NODES {
        // Its own directory stands for no other.
        let mut others = FORMAT_1.to_vec();
        others.remove(absent);
        let error = convert_beside(&FORMAT_1[0], &others, &Arc::default(), false).unwrap_err();
        assert!(error.to_string().contains(&format!("node {absent} was not given")), "{error}");
    }
}
