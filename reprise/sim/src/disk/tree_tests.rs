use super::{DiskPromises, Drive, FileSystem, Mount, PowerCut};
use crate::{InitialEntry, Rng};
use reprise_host::{DiskError, File, FileTree, PathError};
use std::collections::BTreeSet;
use std::sync::Arc;

/// A disk that holds the directories `/a` and `/b`.
fn disk(sync_keeps_name: bool) -> (Arc<Mount>, Arc<dyn FileTree>) {
    let entries = ["/a", "/b"].map(|path| InitialEntry {
        path: path.into(),
        contents: None,
        has_settings: false,
    });
    let mount = Mount::new(Drive::holding(FileSystem::with_tree(&entries, &Default::default())));
    mount.drive().device_faults.sync_keeps_name = sync_keeps_name;
    (mount.clone(), mount.tree())
}

fn paths(tree: &dyn FileTree, directory: &str) -> Vec<String> {
    let entries = tree.list(directory).unwrap().into_iter();
    let below = |(name, metadata): (String, reprise_host::Metadata)| {
        let path = format!("{directory}/{name}");
        if metadata.is_directory { paths(tree, &path) } else { vec![path] }
    };
    entries.flat_map(below).collect()
}

/// Every set of files that a power loss can leave.
fn after_power_loss(mount: &Mount) -> BTreeSet<String> {
    after_power_loss_with(mount, DiskPromises::default())
}

fn after_power_loss_with(mount: &Mount, promises: DiskPromises) -> BTreeSet<String> {
    let outcome = |seed| {
        let mut files = mount.drive().files.clone();
        files.close_all();
        files.lose_power(&mut PowerCut { promises, ..Default::default() }, &mut Rng::new(seed));
        let copy = Mount::new(Drive::holding(files.durable_copy())).tree();
        let found = paths(&*Mount::new(Drive::holding(files)).tree(), "");
        assert_eq!(paths(&*copy, ""), found);
        found.join(" ")
    };
    (0..200).map(outcome).collect()
}

fn set<const N: usize>(outcomes: [&str; N]) -> BTreeSet<String> {
    outcomes.map(String::from).into()
}

#[test]
fn syncing_a_directory_saves_its_own_entries_and_no_others() {
    let (mount, tree) = disk(false);
    tree.create("/a/x").unwrap();
    tree.create("/b/y").unwrap().sync().unwrap();
    tree.open("/a").unwrap().sync().unwrap();
    assert_eq!(after_power_loss(&mount), set(["/a/x", "/a/x /b/y"]));
}

#[test]
fn names_that_keep_order_survive_only_with_all_earlier_ones() {
    let (mount, tree) = disk(true);
    tree.create("/a/w").unwrap();
    tree.create("/b/x").unwrap().sync().unwrap();
    tree.create("/b/y").unwrap();
    tree.create("/b/z").unwrap();
    assert_eq!(after_power_loss(&mount).len(), 8);
    let promises = DiskPromises { names_keep_order: true, ..Default::default() };
    let prefixes = set(["/a/w /b/x", "/a/w /b/x /b/y", "/a/w /b/x /b/y /b/z"]);
    assert_eq!(after_power_loss_with(&mount, promises), prefixes);
}

#[test]
fn a_synced_file_is_lost_with_its_unsynced_directory_unless_a_sync_keeps_the_name() {
    for (keeps_name, outcomes) in [(false, set(["", "/a/new/x"])), (true, set(["/a/new/x"]))] {
        let (mount, tree) = disk(keeps_name);
        tree.make_directory("/a/new").unwrap();
        tree.create("/a/new/x").unwrap().sync().unwrap();
        tree.open("/a/new").unwrap().sync().unwrap();
        assert_eq!(after_power_loss(&mount), outcomes);
    }
}

#[test]
fn a_directory_moves_atomically_with_all_that_is_in_it() {
    let (mount, tree) = disk(true);
    tree.make_directory("/a/old").unwrap();
    for path in ["/a/old/x", "/a/old/y"] {
        tree.create(path).unwrap().sync().unwrap();
    }
    tree.rename("/a/old", "/b/new").unwrap();
    assert_eq!(after_power_loss(&mount), set(["/a/old/x /a/old/y", "/b/new/x /b/new/y"]));
    tree.open("/b").unwrap().sync().unwrap();
    assert_eq!(after_power_loss(&mount), set(["/b/new/x /b/new/y"]));
}

#[test]
fn a_hard_link_keeps_a_file_whose_first_name_is_gone() {
    let (mount, tree) = disk(false);
    tree.create("/a/x").unwrap().write(0, b"data").unwrap();
    tree.link("/a/x", "/b/y").unwrap();
    assert_eq!(tree.stat("/a/x"), tree.stat("/b/y"));
    tree.remove_file("/a/x").unwrap();
    for path in ["/a", "/b"] {
        tree.open(path).unwrap().sync().unwrap();
    }
    assert_eq!(tree.stat("/b/y").unwrap().size, 4);
    assert_eq!(after_power_loss(&mount), set(["/b/y"]));
}

#[test]
fn calls_on_paths_fail_as_they_do_on_linux() {
    let (_, tree) = disk(false);
    tree.create("/a/x").unwrap();
    assert_eq!(tree.create("/a/x").err(), Some(PathError::Exists));
    assert_eq!(tree.create("/c/x").err(), Some(PathError::NotFound));
    assert_eq!(tree.stat("/a/x/y"), Err(PathError::NotDirectory));
    assert_eq!(tree.make_directory("/"), Err(PathError::Exists));
    assert_eq!(tree.remove_directory("/a"), Err(PathError::NotEmpty));
    assert_eq!(tree.remove_file("/b"), Err(PathError::IsDirectory));
    assert_eq!(tree.rename("/a", "/a/inside"), Err(PathError::Invalid));
    assert_eq!(tree.rename("/b", "/a"), Err(PathError::NotEmpty));
    assert_eq!(tree.rename("/a/x", "/b"), Err(PathError::IsDirectory));
}

#[test]
fn a_sync_that_keeps_a_files_name_keeps_its_hard_links_too() {
    let (mount, tree) = disk(true);
    tree.create("/a/x").unwrap().sync().unwrap();
    tree.make_directory("/b/new").unwrap();
    tree.link("/a/x", "/b/new/y").unwrap();
    tree.remove_file("/a/x").unwrap();
    tree.open("/b/new/y").unwrap().sync().unwrap();
    assert_eq!(after_power_loss(&mount), set(["/b/new/y"]));
}

fn contents(file: &dyn File) -> Vec<u8> {
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read(0, &mut bytes).unwrap();
    bytes
}

fn contents_after_power_loss(mount: &Mount, path: &str, seed: u64) -> Vec<u8> {
    let mut files = mount.drive().files.clone();
    files.close_all();
    files.lose_power(&mut super::PowerCut::default(), &mut Rng::new(seed));
    contents(&*Mount::new(Drive::holding(files)).tree().open(path).unwrap())
}

#[test]
fn a_sync_of_one_page_saves_all_of_that_page_and_changes_no_read() {
    let mut others_were_lost = false;
    for seed in 0..300 {
        let ((mount, tree), mut rng) = (disk(true), Rng::new(seed));
        let file = tree.create("/a/x").unwrap();
        let mut expected = Vec::new();
        for _ in 0..4 {
            for _ in 0..rng.below(5) {
                let (start, length) = (rng.below(12_000) as usize, 1 + rng.below(6_000) as usize);
                if rng.percent(20) {
                    expected.resize(start, 0);
                    file.resize(start as u64).unwrap();
                } else {
                    expected.resize(expected.len().max(start + length), 0);
                    expected[start..][..length].fill(1 + rng.below(255) as u8);
                    file.write(start as u64, &expected[start..][..length]).unwrap();
                }
            }
            let page = rng.below(4) as usize * 4096;
            file.part(page as u64 + 7..page as u64 + 8).unwrap().sync().unwrap();
            assert!(contents(&*file) == expected, "seed {seed}");
            let found = contents_after_power_loss(&mount, "/a/x", seed);
            let byte = |bytes: &[u8], at: usize| bytes.get(at).copied().unwrap_or(0);
            assert!(
                (page..page + 4096).all(|at| byte(&found, at) == byte(&expected, at)),
                "{seed}"
            );
            others_were_lost |= found != expected;
        }
        file.sync().unwrap();
        assert!(contents_after_power_loss(&mount, "/a/x", seed) == expected, "seed {seed}");
    }
    assert!(others_were_lost);
}

#[test]
fn a_durable_copy_keeps_hard_links() {
    let (mount, tree) = disk(true);
    let file = tree.create("/b/x").unwrap();
    tree.link("/b/x", "/a/y").unwrap();
    file.sync().unwrap();
    let copy = Mount::new(Drive::holding(mount.drive().files.durable_copy())).tree();
    copy.open("/a/y").unwrap().write(0, b"new").unwrap();
    assert_eq!(copy.peek_contents("/b/x"), b"new");
    assert_eq!(copy.stat("/b/x").unwrap().links, 2);
}

#[test]
fn on_a_full_disk_a_write_says_how_much_it_stored() {
    let (mount, tree) = disk(true);
    let file = tree.create("/a/x").unwrap();
    file.write(0, &[1; 3_000]).unwrap();
    mount.drive().fill(0, u64::MAX);
    assert_eq!(file.write_some(3_000, &[2; 1_000]), Ok(1_000));
    assert_eq!(file.write_some(4_000, &[3; 1_000]), Ok(96));
    assert_eq!(file.write_some(4_096, &[4; 1_000]), Err(DiskError::Full));
    assert_eq!(file.size(), Ok(4_096));
}

#[test]
fn a_synced_file_keeps_a_name_however_it_is_moved_between_new_and_removed_directories() {
    for seed in 0..150 {
        let ((mount, tree), mut rng) = (disk(seed % 2 == 0), Rng::new(seed));
        tree.create("/a/x").unwrap();
        tree.open("/a").unwrap().sync().unwrap();
        for _ in 0..12 {
            let [one, other] = [(); 2].map(|()| *rng.pick(&["/a", "/b", "/c", "/c/d"]).unwrap());
            // Many of these are refused, as for a directory that is not empty.
            match rng.below(8) {
                0 | 1 => drop(tree.make_directory(one)),
                2 => drop(tree.remove_directory(one)),
                3 => drop(tree.rename(one, other)),
                4 => drop(tree.open(one).map(|it| it.sync())),
                _ => drop(tree.rename(&paths(&*tree, "")[0], &format!("{one}/x"))),
            }
        }
        assert!(!after_power_loss(&mount).contains(""), "seed {seed}");
    }
}

#[test]
fn a_file_that_is_cut_and_written_anew_never_mixes_old_and_new_bytes_in_a_sector() {
    let promises = DiskPromises { tear_bytes: 512, blocks_keep_order: true, ..Default::default() };
    for kept in [0, 3] {
        let (mount, tree) = disk(true);
        let file = tree.create("/a/x").unwrap();
        file.write(0, b"follower-of-n2").and_then(|()| file.sync()).unwrap();
        file.resize(kept).and_then(|()| file.write(kept, b"LEADER")).unwrap();
        for seed in 0..200 {
            let mut files = mount.drive().files.clone();
            files.close_all();
            files.lose_power(&mut PowerCut { promises, ..Default::default() }, &mut Rng::new(seed));
            let found = contents(&*Mount::new(Drive::holding(files)).tree().open("/a/x").unwrap());
            assert!(!(found.contains(&b'L') && found.ends_with(b"n2")), "{found:?}");
        }
    }
}
