//! Bytes that change on the disks of running nodes.

use chainkv_core::{NODES, Settings};
use chainkv_fuzz::{Memory, Rig};
use reprise_host::Span;

fn small(scrub_ms: u64) -> Settings {
    Settings {
        checkpoint_bytes: 64 << 10,
        segment_bytes: 24 << 10,
        scrub_ms,
        ..Settings::default()
    }
}

fn value() -> String {
    "v".repeat(1_000)
}

fn write(rig: &mut Rig, keys: impl Iterator<Item = usize>) {
    let client = rig.log_in();
    for key in keys {
        assert_eq!(rig.ask(client, &format!("SET key{key:03} {}\n", value())), "+OK\r\n");
    }
}

fn names(disk: &Memory, prefix: &str) -> Vec<String> {
    disk.files().into_keys().filter(|name| name.starts_with(prefix)).collect()
}

fn flip(disk: &Memory, name: &str, at: usize) {
    let (file, mut byte) = (reprise_host::Disk::open(disk, name).unwrap(), [0]);
    file.read(at as u64, &mut byte).unwrap();
    file.write(at as u64, &[byte[0] ^ 1]).unwrap();
}

fn has_found_damage(rig: &Rig, node: usize) -> bool {
    rig.status(node).contains("damage_found:1")
}

/// Whether node 0's scrub notices a change to this byte.
fn is_noticed(mut rig: Rig, name: &str, at: usize) -> bool {
    flip(&rig.disks()[0], name, at);
    rig.wait(Span::millis(1_750));
    has_found_damage(&rig, 0)
}

#[test]
fn the_scrub_reads_each_of_several_tables_with_the_same_bytes() {
    for table in [1, 2] {
        let mut rig = Rig::serving(small(1_000));
        write(&mut rig, std::iter::repeat_n(0, 200));
        let [disk, ..] = rig.disks();
        let tables = names(&disk, "table.");
        assert_eq!(disk.get(&tables[1]), disk.get(&tables[2]));
        assert!(is_noticed(rig, &tables[table], 500), "table {table}");
    }
}

#[test]
fn rot_in_the_log_is_found_by_the_scrub_or_costs_a_boot_nothing() {
    let written = || {
        let mut rig = Rig::serving(small(250));
        write(&mut rig, 0..100);
        rig
    };
    for name in names(&written().disks()[0], "log.") {
        for at in [10, 100, 3_000] {
            let rig = written();
            let [disk, ..] = rig.disks();
            if !is_noticed(rig, &name, at) {
                let config = chainkv_fuzz::config(0, small(0));
                let booted = chainkv_core::recover(disk, &config).unwrap();
                assert_eq!(booted.contents_at(u64::MAX).unwrap().len(), 101, "{name} at {at}");
            }
        }
    }
}

#[test]
fn five_nodes_whose_checkpointed_log_has_rotted_come_back_whole() {
    let mut rig = Rig::serving(small(0));
    write(&mut rig, 0..200);
    for (node, disk) in rig.disks().iter().enumerate() {
        let name = &names(disk, "log.")[node];
        flip(disk, name, [10, 40, 3_000, 9_000, disk.get(name).len() - 1][node]);
    }
    for _ in 0..2 {
        rig = Rig::boot(rig.disks().map(|disk| Memory::of(disk.files())), small(0)).unwrap();
        rig.wait(Span::secs(10));
        assert!((0..NODES).all(|node| !has_found_damage(&rig, node)));
        let client = rig.log_in();
        for key in 0..200 {
            assert!(rig.ask(client, &format!("GET key{key:03}\n")).contains(&value()));
        }
    }
}

#[test]
fn five_nodes_whose_merges_meet_rot_keep_their_data_and_take_writes() {
    let mut rig = Rig::serving(small(0));
    write(&mut rig, 0..100);
    for (node, disk) in rig.disks().iter().enumerate() {
        flip(disk, &names(disk, "table.")[0], 10_000 * (node + 1));
    }
    // Far more checkpoints than may usually wait for a merge.
    write(&mut rig, (100..200).cycle().take(3_000));
    rig.wait(Span::secs(90));
    assert!((0..NODES).all(|node| has_found_damage(&rig, node)));

    let mut rig = Rig::boot(rig.disks().map(|disk| Memory::of(disk.files())), small(0)).unwrap();
    rig.wait(Span::secs(10));
    write(&mut rig, (100..200).cycle().take(500));
    let client = rig.log_in();
    assert!(rig.ask(client, "GET key099\n").contains(&value()));
}

#[test]
#[should_panic(expected = "node 1 exits: damaged data")]
fn a_node_that_cannot_merge_does_not_wait_for_ever_for_an_absent_one() {
    let mut rig = Rig::serving(small(0));
    rig.cut_off(4);
    rig.wait(Span::secs(10));
    write(&mut rig, 0..100);
    let disk = &rig.disks()[1];
    flip(disk, &names(disk, "table.")[0], 10_000);
    write(&mut rig, 100..500);
    rig.wait(Span::secs(90));
}

fn field(rig: &Rig, node: usize, name: &str) -> String {
    let prefix = format!("{name}:");
    rig.status(node).lines().find_map(|it| it.strip_prefix(&prefix)).unwrap().into()
}

fn set_aside(rig: &Rig) -> Vec<usize> {
    (0..NODES).filter(|&node| !names(&rig.disks()[node], "aside.").is_empty()).collect()
}

/// Repeats a command for up to a minute, until it succeeds.
fn insist(rig: &mut Rig, command: &str) -> Option<String> {
    let mut client = None;
    for _ in 0..600 {
        let conn = *client.get_or_insert_with(|| {
            let conn = rig.log_in();
            rig.send(conn, command.as_bytes());
            conn
        });
        match rig.ask(conn, "") {
            reply if reply.starts_with('-') => client = None,
            reply if !reply.is_empty() => {
                rig.leave(conn);
                return Some(reply);
            }
            _ => {}
        }
        rig.wait(Span::millis(100));
    }
    None
}

#[track_caller]
fn assert_is_whole(rig: &mut Rig, keys: usize) {
    for node in 0..NODES {
        let state = ["voter", "blank", "damage_found"].map(|name| field(rig, node, name));
        assert_eq!(state, ["1", "0", "0"], "node {node}");
    }
    for key in 0..keys {
        assert!(insist(rig, &format!("GET key{key:03}\n")).unwrap().contains(&value()));
    }
}

fn rot_first_blocks(disk: &Memory) {
    names(disk, "table.").iter().for_each(|name| flip(disk, name, 500));
}

const HARMS: [fn(&Memory, &str); 4] = [
    |disk, name| flip(disk, name, 3_000),
    |disk, name| disk.fail_sector(name, 3_000),
    |disk, name| disk.put(name, disk.get(name)[..3_000].into()),
    |disk, name| reprise_host::Disk::remove(disk, name).unwrap(),
];

#[test]
fn the_last_survivor_hands_on_all_its_data_whichever_log_file_has_rotted() {
    // The checkpoint covers the first file, and not the fourth.
    for (file, harm) in [0, 3].into_iter().flat_map(|file| HARMS.map(|harm| (file, harm))) {
        let mut rig = Rig::serving(small(0));
        rig.supervise(Span::secs(1));
        write(&mut rig, 0..110);
        let [disk, ..] = rig.disks();
        harm(&disk, &names(&disk, "log.")[file]);
        rig.partition(true);
        rig.wait(Span::secs(10));
        (1..NODES).for_each(|node| rig.restart(node, Default::default()));
        rig.partition(false);
        rig.wait(Span::secs(20));
        assert_eq!(set_aside(&rig), [0; 0]);

        let ids = Vec::from_iter((0..NODES).map(|node| field(&rig, node, "boot_id")));
        let operator = rig.log_in();
        rig.ask(operator, &format!("AUTH operator {}\n", chainkv_fuzz::PASSWORD));
        assert_eq!(rig.ask(operator, &format!("CHAINKV RECOVER {}\n", ids.join(" "))), "+OK\r\n");
        rig.wait(Span::secs(30));
        assert_is_whole(&mut rig, 110);
    }
}

#[test]
fn a_chain_forms_though_the_best_log_rots_after_a_restart_of_all() {
    let mut rig = Rig::serving(small(0));
    write(&mut rig, 0..70);
    let mut disks = rig.disks().map(|disk| Memory::of(disk.files()));
    write(&mut rig, 70..110);
    disks[3] = Memory::of(rig.disks()[3].files());
    let mut rig = Rig::boot(disks.clone(), small(0)).unwrap();
    rig.supervise(Span::secs(1));
    names(&disks[3], "log.").iter().for_each(|name| flip(&disks[3], name, 100));
    rig.wait(Span::secs(30));
    assert_is_whole(&mut rig, 110);
}

#[test]
fn five_nodes_that_have_found_rot_in_their_newest_log_come_back_whole() {
    let mut rig = Rig::serving(small(1_000));
    write(&mut rig, 0..110);
    rig.disks().iter().for_each(|disk| flip(disk, names(disk, "log.").last().unwrap(), 100));
    rig.wait(Span::secs(5));
    let mut rig = Rig::boot(rig.disks().map(|disk| Memory::of(disk.files())), small(0)).unwrap();
    rig.wait(Span::secs(10));
    assert_is_whole(&mut rig, 110);
}

#[test]
fn a_rebuild_ends_though_all_peers_lack_the_same_checkpointed_log() {
    for harm in HARMS {
        let mut rig = Rig::serving(small(0));
        write(&mut rig, 0..100);
        rig.disks().iter().for_each(|disk| harm(disk, &names(disk, "log.")[0]));
        rig.restart(2, Default::default());
        rig.wait(Span::secs(20));
        assert_is_whole(&mut rig, 100);
    }
}

#[test]
fn a_boot_does_without_unreadable_checkpointed_log_and_sets_nothing_aside_for_other() {
    let mut rig = Rig::serving(small(0));
    write(&mut rig, 0..100);
    for (file, is_needed) in [(0, false), (3, true)] {
        let disks = rig.disks().map(|disk| Memory::of(disk.files()));
        disks[2].fail_sector(&names(&disks[2], "log.")[file], 3_000);
        let booted = Rig::boot(disks.clone(), small(0));
        if is_needed {
            assert!(booted.is_err() && disks[2].files() == rig.disks()[2].files());
        } else {
            let mut rig = booted.unwrap();
            rig.wait(Span::secs(10));
            assert_is_whole(&mut rig, 100);
        }
    }
}

#[test]
fn an_unreadable_sector_is_mended_like_rot_and_stops_no_rebuild() {
    for scrub_ms in [0, 1_000] {
        let mut rig = Rig::serving(Settings { log_retain_bytes: 0, ..small(scrub_ms) });
        rig.supervise(Span::millis(200));
        write(&mut rig, 0..100);
        for disk in &rig.disks()[2..] {
            disk.fail_sector(&names(disk, "table.")[0], 10_000);
        }
        rig.restart(1, Default::default());
        rig.wait(Span::secs(90));
        assert_eq!(set_aside(&rig), [2, 3, 4]);
        assert_is_whole(&mut rig, 100);
    }
}

#[test]
fn requests_that_meet_rot_on_four_nodes_are_answered_with_no_operator() {
    // A write is looked up by its gateway, which is node 0. Others meet their rot only if that has some too.
    for (command, reply, rotten) in [
        ("DBSIZE\n", ":151", 1..5),
        ("SCAN 0 COUNT 1000\n", "key099", 1..5),
        ("GET key000\n", "vvv", 1..5),
        ("SET key000 other NX\n", "$-1", 0..4),
    ] {
        let mut rig = Rig::serving(small(0));
        rig.supervise(Span::secs(5));
        write(&mut rig, 0..150);
        rig.disks()[rotten].iter().for_each(|disk| rot_first_blocks(disk));
        assert!(insist(&mut rig, command).is_some_and(|it| it.contains(reply)), "{command}");
        rig.wait(Span::secs(60));
        assert!(!set_aside(&rig).is_empty(), "{command}");
        assert!(insist(&mut rig, "GET key000\n").unwrap().contains(&value()));
        assert!(insist(&mut rig, "SET other 1\n").is_some());
    }
}

#[test]
fn reads_that_meet_rot_on_all_five_leave_three_copies_that_take_writes() {
    let mut rig = Rig::serving(Settings { log_retain_bytes: 0, ..small(0) });
    rig.supervise(Span::ZERO);
    write(&mut rig, 0..150);
    rig.disks().iter().for_each(|disk| rot_first_blocks(disk));
    assert_eq!(insist(&mut rig, "DBSIZE\n"), None);
    rig.wait(Span::secs(20));
    assert!(set_aside(&rig).len() <= 2);
    write(&mut rig, 100..110);
    assert!(insist(&mut rig, "GET key050\n").unwrap().contains(&value()));
}

#[test]
fn nodes_that_cannot_merge_are_mended_before_their_logs_lack_room() {
    let mut rig = Rig::serving(Settings { log_retain_bytes: 0, log_pin_bytes: 0, ..small(0) });
    rig.supervise(Span::secs(1));
    write(&mut rig, 0..100);
    for disk in &rig.disks()[1..] {
        flip(disk, &names(disk, "table.")[0], 10_000);
        disk.leave_room(2 << 20);
    }
    for key in (100..200).cycle().take(4_000) {
        assert!(insist(&mut rig, &format!("SET key{key:03} {}\n", value())).is_some());
    }
    rig.wait(Span::secs(60));
    assert_is_whole(&mut rig, 200);
}

#[test]
fn a_node_that_cannot_merge_does_not_wait_for_ever_for_one_that_cannot_join() {
    let mut rig = Rig::serving(Settings { log_retain_bytes: 0, ..small(0) });
    rig.supervise(Span::secs(1));
    write(&mut rig, 0..100);
    let too_small = Memory::of([].into());
    too_small.leave_room(40 << 10);
    rig.restart(4, too_small);
    rig.wait(Span::secs(10));
    let disk = &rig.disks()[1];
    flip(disk, &names(disk, "table.")[0], 10_000);
    write(&mut rig, 100..500);
    rig.wait(Span::secs(90));
    assert_eq!((set_aside(&rig), &*field(&rig, 4, "blank")), (vec![1], "1"));
    assert!(!has_found_damage(&rig, 1));
}

#[test]
fn damaged_files_that_fill_a_disk_go_once_a_chain_serves_and_no_sooner() {
    let mut rig = Rig::serving(Settings { log_retain_bytes: 0, ..small(0) });
    rig.supervise(Span::secs(1));
    write(&mut rig, 0..100);
    let disk = Memory::of(rig.disks()[2].files());
    disk.put("state", vec![0; 1 << 20]);
    disk.leave_room(0);
    rig.partition(true);
    rig.restart(2, disk);
    rig.wait(Span::secs(20));
    assert_eq!(set_aside(&rig), [2]);
    rig.partition(false);
    rig.wait(Span::secs(30));
    assert_is_whole(&mut rig, 100);
}

fn during_outage(rig: &mut Rig, work: impl FnOnce(&mut Rig)) {
    rig.disks().iter().for_each(|disk| disk.fail_reads(true));
    work(rig);
    assert!((0..NODES).all(|node| has_found_damage(rig, node)));
    rig.disks().iter().for_each(|disk| disk.fail_reads(false));
}

#[test]
fn merges_go_on_after_an_outage_of_reads_whatever_other_damage_is_known() {
    let nothing: fn(&Memory, &str) = |_, _| {};
    for (harm, lasts) in [(nothing, false), (HARMS[0], true), (HARMS[1], true)] {
        let mut rig = Rig::serving(small(if lasts { 1_000 } else { 0 }));
        write(&mut rig, 0..110);
        rig.disks().iter().for_each(|disk| harm(disk, &names(disk, "log.")[3]));
        rig.wait(Span::secs(2));
        during_outage(&mut rig, |rig| write(rig, (0..110).cycle().take(2_000)));
        let piled_up = rig.disks().map(|disk| names(&disk, "table.").len());
        rig.wait(Span::secs(5));
        for (node, disk) in rig.disks().iter().enumerate() {
            assert!(names(disk, "table.").len() < piled_up[node] / 2, "node {node}");
            assert_eq!(has_found_damage(&rig, node), lasts);
        }
    }
}

#[test]
fn writes_resume_after_an_outage_of_reads_that_has_filled_the_disks() {
    let mut rig = Rig::serving(Settings { log_retain_bytes: 0, ..small(0) });
    rig.supervise(Span::secs(1));
    write(&mut rig, 0..100);
    rig.disks().iter().for_each(|disk| disk.leave_room(2 << 20));
    let set = |rig: &mut Rig, key| insist(rig, &format!("SET key{key:03} {}\n", value())).is_some();
    let takes_writes = |rig: &mut Rig| (0..100).cycle().take(4_000).all(|key| set(rig, key));
    during_outage(&mut rig, |rig| assert!(!takes_writes(rig)));
    assert!(takes_writes(&mut rig));
    rig.wait(Span::secs(60));
    assert_is_whole(&mut rig, 100);
    assert_eq!(set_aside(&rig), [0; 0]);
}

#[test]
fn rot_is_found_and_mended_after_an_outage_of_reads() {
    let mut rig = Rig::serving(small(1_000));
    rig.supervise(Span::secs(1));
    write(&mut rig, 0..100);
    during_outage(&mut rig, |rig| rig.wait(Span::secs(2)));
    rig.wait(Span::secs(1));
    assert_is_whole(&mut rig, 100);
    rot_first_blocks(&rig.disks()[3]);
    rig.wait(Span::secs(40));
    assert_eq!(set_aside(&rig), [3]);
    assert_is_whole(&mut rig, 100);
}

/// Every key is sound on four nodes, but no node can lend a whole copy.
#[test]
#[should_panic(expected = "no node was mended")]
fn known_issue_rot_in_different_places_on_all_five_is_not_mended() {
    let mut rig = Rig::serving(Settings { log_retain_bytes: 0, ..small(0) });
    rig.supervise(Span::ZERO);
    write(&mut rig, 0..150);
    for (node, disk) in rig.disks().iter().enumerate() {
        flip(disk, &names(disk, "table.")[1], 10_000 * (node + 1));
    }
    assert!(insist(&mut rig, "DBSIZE\n").is_some(), "no node was mended");
}
