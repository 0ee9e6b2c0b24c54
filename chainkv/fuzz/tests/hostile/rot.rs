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
