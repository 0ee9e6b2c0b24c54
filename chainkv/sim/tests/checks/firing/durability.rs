//! Injected bugs that `durability` must catch.

use super::{LOCAL_READS, fires, quick_restart, quiet, with};
use crate::injected_bug::InjectedBug;
use chainkv_core::{SegmentFormat, segment_number};
use reprise::{Disk, File, NodeId};
use std::sync::Arc;

#[derive(Default)]
pub struct SkipsSync;

impl InjectedBug for SkipsSync {
    fn sync(&mut self, disk: &dyn Disk, file: &Arc<dyn File>) -> Arc<dyn File> {
        // Every replica stops at the same write. Their files' sizes differ with their batching.
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read(0, &mut bytes).unwrap();
        let has_rare_key = bytes.windows(4).any(|it| it == b"\x03r11");
        if has_rare_key { disk.open("state").unwrap() } else { file.clone() }
    }
}

#[test]
fn durability_catches_a_missing_sync_with_no_fault_at_all() {
    // With one write at a time, no replica can sync a write that another has batched with the rare key's.
    let mut plan = with(quiet(), LOCAL_READS);
    (plan.workload.clients, plan.workload.mix) = (1, [("set".into(), 1)].into());
    fires::<SkipsSync>(&plan, "durability", "acknowledged but on no disk");
}

#[test]
fn durability_catches_one_replica_that_does_not_sync() {
    #[derive(Default)]
    struct OneSkipsSync(bool);
    impl InjectedBug for OneSkipsSync {
        fn before_boot(&mut self, me: NodeId, _: &dyn Disk) {
            self.0 = me == NodeId(2);
        }

        fn sync(&mut self, disk: &dyn Disk, file: &Arc<dyn File>) -> Arc<dyn File> {
            if self.0 { SkipsSync.sync(disk, file) } else { file.clone() }
        }
    }
    let violation =
        fires::<OneSkipsSync>(&quiet(), "durability", "acknowledged before it was synced");
    assert_eq!(violation.nodes[0], NodeId(2));
}

/// The newest log file's number, handle and bytes.
fn last_segment(disk: &dyn Disk) -> Option<(u64, Arc<dyn File>, Vec<u8>)> {
    let name = disk.list().unwrap().into_iter().rfind(|name| segment_number(name).is_some())?;
    let file = disk.open(&name).unwrap();
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read(0, &mut bytes).unwrap();
    Some((segment_number(&name)?, file, bytes))
}

#[test]
fn durability_catches_a_recovery_that_cuts_off_good_entries() {
    #[derive(Default)]
    struct CutsLog;
    impl InjectedBug for CutsLog {
        fn before_boot(&mut self, _: NodeId, disk: &dyn Disk) {
            if let Some((number, file, bytes)) = last_segment(disk) {
                let format = SegmentFormat::from_header(&bytes, number).unwrap().unwrap();
                let first = format.first_offset();
                let (_, size) = format.body(&bytes[first..], first as u64).unwrap();
                file.resize((first + size) as u64).unwrap();
            }
        }
    }
    fires::<CutsLog>(&quick_restart(), "durability", "acknowledged write erased at boot");
}

#[test]
fn durability_catches_by_real_recovery_what_following_the_log_cannot() {
    #[derive(Default)]
    struct CorruptsLog;
    impl InjectedBug for CorruptsLog {
        fn sync(&mut self, _: &dyn Disk, file: &Arc<dyn File>) -> Arc<dyn File> {
            if file.size().unwrap() > 2_000 {
                file.write(20, b"scribble").unwrap();
            }
            file.clone()
        }
    }
    fires::<CorruptsLog>(&quiet(), "durability", "intact disk cannot be recovered");
}
