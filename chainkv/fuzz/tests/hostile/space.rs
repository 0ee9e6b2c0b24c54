//! The room that the log and the tables take.

use crate::scans::set_long;
use chainkv_core::Settings;
use chainkv_fuzz::Rig;
use reprise_host::Span;

const MIB: u64 = 1 << 20;

/// The most that any node's files of one kind take.
fn most_bytes(rig: &Rig, kind: &str) -> u64 {
    let sizes = rig.disks().map(|disk| {
        let files = disk.files().into_iter().filter(|(name, _)| name.starts_with(kind));
        files.map(|(_, bytes)| bytes.len() as u64).sum()
    });
    sizes.into_iter().max().unwrap()
}

#[test]
fn old_log_neither_fills_a_small_disk_nor_stays_on_one_that_others_fill() {
    let settings =
        Settings { checkpoint_bytes: MIB, segment_bytes: MIB / 2, ..Settings::default() };
    let mut rig = Rig::serving(settings);
    rig.disks().iter().for_each(|disk| disk.leave_room(16 * MIB));
    let conn = rig.log_in();
    for _ in 0..400 {
        rig.wait(Span::millis(25));
        set_long(&mut rig, conn, "hot");
    }
    assert!(most_bytes(&rig, "log.") > 4 * MIB);
    rig.disks().iter().for_each(|disk| disk.leave_room(MIB));
    rig.wait(Span::secs(2));
    assert!(most_bytes(&rig, "log.") < 3 * MIB);
}

#[test]
fn a_store_that_is_emptied_and_left_idle_frees_its_tables() {
    let settings =
        Settings { checkpoint_bytes: 4 * MIB, log_retain_bytes: 0, ..Settings::default() };
    let mut rig = Rig::serving(settings);
    let (conn, keys) = (rig.log_in(), Vec::from_iter((0..400).map(|it| format!("document{it}"))));
    keys.iter().for_each(|key| set_long(&mut rig, conn, key));
    assert_eq!(rig.ask(conn, &format!("DEL {}\n", keys.join(" "))), ":400\r\n");
    assert!(most_bytes(&rig, "table.") > 20 * MIB);
    rig.wait(Span::secs(15));
    assert!(most_bytes(&rig, "table.") < 16 * MIB);
}
