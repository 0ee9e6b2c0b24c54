//! Tests of the disk alone, without the rest of the simulator.

use super::{Drive, Mount};
use crate::Rng;
use reprise_host::{Disk, File};
use std::collections::BTreeSet;
use std::sync::Arc;

fn contents(file: &dyn File) -> Vec<u8> {
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read(0, &mut bytes).unwrap();
    bytes
}

/// A disk with one file, `data`, whose name and bytes are durable.
fn disk_with(bytes: &[u8]) -> (Arc<Mount>, Arc<dyn File>) {
    let mount = Mount::new(Drive::default());
    let file = mount.directory().create("data").unwrap();
    file.write(0, bytes).unwrap();
    file.sync().unwrap();
    mount.directory().sync().unwrap();
    (mount, file)
}

/// Everything that `look` can find after a power loss.
fn possible<T: Ord>(mount: &Mount, look: impl Fn(&dyn Disk) -> T) -> BTreeSet<T> {
    let after_power_loss = |luck| {
        let mut files = mount.drive().files.clone();
        files.close_all();
        files.lose_power(&mut super::PowerCut::default(), &mut Rng::new(luck));
        look(&*Mount::new(Drive::holding(files)).directory())
    };
    (0..300).map(after_power_loss).collect()
}

fn data(disk: &dyn Disk) -> Vec<u8> {
    contents(&*disk.open("data").unwrap())
}

#[test]
fn syncing_a_file_does_not_make_its_name_durable() {
    let mount = Mount::new(Drive::default());
    mount.directory().create("data").unwrap().sync().unwrap();
    assert_eq!(possible(&mount, |disk| disk.open("data").is_ok()), [false, true].into());
    mount.directory().sync().unwrap();
    assert_eq!(possible(&mount, |disk| disk.open("data").is_ok()), [true].into());
}

#[test]
fn a_store_to_a_mapping_does_not_lengthen_a_file_whose_growth_is_lost() {
    use reprise_plan::Fate::{Dropped, Kept};
    let (mount, file) = disk_with(b"old");
    file.resize(4096).unwrap();
    file.store(2, b"new");
    let mut files = mount.drive().files.clone();
    files.close_all();
    let mut cut = super::PowerCut { chosen: &[Dropped, Kept], ..Default::default() };
    files.lose_power(&mut cut, &mut Rng::new(0));
    assert_eq!(data(&*Mount::new(Drive::holding(files)).directory()), b"oln");
}

#[test]
fn a_whole_sector_is_left_as_it_was_at_some_moment() {
    let (mount, file) = disk_with(b"..|.");
    for (offset, byte) in [(0, b"a"), (1, b"b"), (3, b"c")] {
        file.write(offset, byte).unwrap();
    }
    let promises =
        super::DiskPromises { tear_bytes: 2, blocks_keep_order: true, ..Default::default() };
    let after_power_loss = |luck| {
        let mut files = mount.drive().files.clone();
        files.close_all();
        files.lose_power(
            &mut super::PowerCut { promises, ..Default::default() },
            &mut Rng::new(luck),
        );
        String::from_utf8(data(&*Mount::new(Drive::holding(files)).directory())).unwrap()
    };
    let found: BTreeSet<String> = (0..1000).map(after_power_loss).collect();
    assert_eq!(Vec::from_iter(found), ["..|.", "..|c", "a.|.", "a.|c", "ab|.", "ab|c"]);
}

#[test]
fn a_rename_is_atomic_but_volatile() {
    let (mount, _) = disk_with(b"old");
    let new = mount.directory().create("new").unwrap();
    new.write(0, b"new").unwrap();
    new.sync().unwrap();
    mount.directory().rename("new", "data").unwrap();
    assert_eq!(possible(&mount, data), [b"old".to_vec(), b"new".to_vec()].into());
}

#[test]
fn a_renamed_file_keeps_a_name_even_if_its_old_one_is_used_again() {
    let (mount, _) = disk_with(b"old");
    let disk = mount.directory();
    disk.rename("data", "data.1").unwrap();
    disk.create("data").unwrap();
    disk.rename("data.1", "data.2").unwrap();
    disk.rename("data", "data.1").unwrap();
    disk.create("data").unwrap();
    let holders = |disk: &dyn Disk| {
        let holds = |name: &String| contents(&*disk.open(name).unwrap()) == b"old";
        disk.list().unwrap().into_iter().filter(holds).collect::<String>()
    };
    assert!(possible(&mount, holders).iter().eq(["data", "data.1", "data.2"]));
}

#[test]
fn a_change_that_a_plan_keeps_brings_the_rename_that_freed_its_name() {
    let (mount, _) = disk_with(b"old");
    mount.directory().rename("data", "data.1").unwrap();
    mount.directory().create("data").unwrap();
    let mut files = mount.drive().files.clone();
    let chosen = &[reprise_plan::Fate::Dropped];
    let mut cut = super::PowerCut { chosen, keeps: &[1], ..Default::default() };
    files.lose_power(&mut cut, &mut Rng::new(0));
    assert_eq!(files.names.list(), ["data", "data.1"]);
}

#[test]
fn a_later_removal_can_outlive_an_earlier_creation() {
    let (mount, _) = disk_with(b"old");
    mount.directory().create("next").unwrap();
    mount.directory().remove("data").unwrap();
    let listings = possible(&mount, |disk| disk.list().unwrap().join(" "));
    assert!(listings.iter().eq(["", "data", "data next", "next"]));
}

#[test]
fn a_length_is_volatile() {
    let (mount, file) = disk_with(b"abcdef");
    file.resize(2).unwrap();
    assert_eq!(possible(&mount, data), [b"ab".to_vec(), b"abcdef".to_vec()].into());
}

#[test]
fn writes_are_reordered_and_torn_within_a_sector_but_touch_nothing_else() {
    let (mount, file) = disk_with(&[b'.'; 40]);
    file.write(10, b"aaaaa").unwrap();
    file.write(20, b"bbbbb").unwrap();
    let found = possible(&mount, data);
    assert!(
        found
            .iter()
            .all(|bytes| [&bytes[..10], &bytes[15..20], &bytes[25..]].concat() == [b'.'; 30])
    );
    assert!(found.iter().any(|bytes| bytes[10..25] == *b"..........bbbbb"));
    assert!(found.iter().any(|bytes| bytes[10..15] == *b"aa..."));
    assert!(found.iter().flatten().any(|byte| !b".ab".contains(byte)));
}

#[test]
fn after_a_failed_sync_the_cache_shows_bytes_that_only_rewriting_can_save() {
    let (mount, file) = disk_with(b"oldold");
    file.write(0, b"newnew").unwrap();
    mount.drive().device_faults.failing_sync = Some(0);
    assert!(file.sync().is_err());
    let file = mount.directory().open("data").unwrap();
    file.write(0, b"NEW").unwrap();
    file.sync().unwrap();
    assert_eq!(possible(&mount, data), [b"NEWold".to_vec()].into());

    let next_process = Mount::new(mount.drive().hand_over()).directory().open("data").unwrap();
    assert_eq!(contents(&*next_process), b"NEWnew");
    next_process.drop_cache().unwrap();
    assert_eq!(contents(&*next_process), b"NEWold");
}

#[test]
fn removing_a_file_makes_room_on_a_full_disk() {
    let (mount, file) = disk_with(b"");
    mount.directory().create("reserve").unwrap().resize(100).unwrap();
    mount.drive().fill(0, u64::MAX);
    assert!(file.resize(1).is_err());
    mount.directory().remove("reserve").unwrap();
    assert!(file.resize(100).is_ok() && file.resize(101).is_err());
}

#[test]
fn the_undo_records_agree_with_keeping_two_plain_copies() {
    let (mount, file) = disk_with(b"");
    let (mut cached, mut durable) = (Vec::new(), Vec::new());
    let mut syncs = std::collections::VecDeque::new();
    let mut rng = Rng::new(1);
    for _ in 0..3_000 {
        let (before, generation) = (durable.clone(), mount.drive().files.generation());
        let offset = if rng.percent(50) { cached.len() } else { rng.below(12_000) as usize };
        match rng.below(10) {
            0 => {
                file.resize(offset as u64).unwrap();
                cached.resize(offset, 0);
            }
            1 | 2 => syncs.push_back((mount.begin_sync(&*file), cached.clone())),
            3..=5 => {
                let Some((point, covered)) = syncs.pop_front() else { continue };
                mount.drive().finish_sync(point).unwrap();
                durable = covered;
            }
            _ => {
                let bytes = vec![rng.next_u64() as u8; rng.log_uniform(1, 9_000) as usize];
                file.write(offset as u64, &bytes).unwrap();
                cached.resize(cached.len().max(offset + bytes.len()), 0);
                cached[offset..offset + bytes.len()].copy_from_slice(&bytes);
            }
        }
        let mut read = Vec::new();
        mount.drive().files.read_durable("data", 0, &mut read);
        assert!(read == durable && contents(&*file) == cached);
        assert!(durable.starts_with(&before) || mount.drive().files.generation() != generation);
    }
}

#[test]
fn a_power_loss_leaves_no_resize_half_done() {
    let (mount, file) = disk_with(b"old");
    file.resize(40_000).unwrap();
    file.write(9_000, &[1; 5_000]).unwrap();
    file.resize(80_000).unwrap();
    file.write(50_000, b"new").unwrap();
    let whole_sectors =
        super::DiskPromises { tear_bytes: 512, blocks_keep_order: true, ..Default::default() };
    let atomic = super::DiskPromises { atomic_length: true, ..whole_sectors };
    for promises in [Default::default(), whole_sectors, atomic] {
        let length_after_power_loss = |luck| {
            let mut files = mount.drive().files.clone();
            files.close_all();
            let mut cut = super::PowerCut { promises, ..Default::default() };
            files.lose_power(&mut cut, &mut Rng::new(luck));
            data(&*Mount::new(Drive::holding(files)).directory()).len()
        };
        let lengths = BTreeSet::from_iter((0..1000).map(length_after_power_loss));
        assert_eq!(lengths, [3, 40_000, 80_000].into());
    }
}

#[test]
fn a_power_loss_that_shortens_an_append_counts_as_harm() {
    let (mount, file) = disk_with(b"old");
    file.write(3, &[1; 5_000]).unwrap();
    let mut shortened = 0;
    for luck in 0..1000 {
        let mut files = mount.drive().files.clone();
        files.close_all();
        let harmed = files.lose_power(&mut super::PowerCut::default(), &mut Rng::new(luck));
        if data(&*Mount::new(Drive::holding(files)).directory()).len() < 5_003 {
            assert!(harmed > 0, "luck {luck}");
            shortened += 1;
        }
    }
    assert!(shortened > 0);
}
