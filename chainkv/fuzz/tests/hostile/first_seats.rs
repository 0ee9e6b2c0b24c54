//! The seats that machines make from directories which format 4 really wrote.

use chainkv_core::{LineageId, NODES, NoQuorum, Processes, Seat, Settings, Status, find_quorum};
use chainkv_fuzz::{Memory, config, unpack};
use chainkv_old_formats::{Notes, first_seat};
use reprise_host::NodeId;
use std::sync::Arc;

#[derive(Clone)]
struct Machine {
    disk: Arc<Memory>,
    notes: Notes,
}

/// The five machines on which the directories were written.
fn originals() -> [Machine; NODES] {
    let mut disks = unpack("format-4.tar.gz", "data").map(Memory::of).into_iter();
    std::array::from_fn(|node| {
        let disk = disks.next().unwrap();
        // Its own roll names the place in which it was written.
        let moved = first_seat(&*disk, NodeId(node as u8), Notes::default()).unwrap();
        let roll = &moved.rolls[0];
        let (own, _) = roll.signatures.iter().find(|(own, _)| own.node.index() == node).unwrap();
        let notes = Notes { place: Some(own.boot.0), served: Some(roll.lineage) };
        Machine { disk, notes }
    })
}

/// The nodes that keep the upgraded five from forming a chain. Node 0 must have its data.
fn refused(machines: &[Machine; NODES]) -> Vec<u8> {
    let seat =
        |node: usize| first_seat(&*machines[node].disk, NodeId(node as u8), machines[node].notes);
    let seats: [Seat; NODES] = std::array::from_fn(|node| seat(node).unwrap());
    let copy = Memory::of(machines[0].disk.files());
    let disk = chainkv_core::recover(copy, &config(0, Settings::default())).unwrap();
    let status =
        Status { lineage: disk.lineage, last_position: disk.last_position, ..Status::default() };
    let nodes: [_; NODES] = std::array::from_fn(|node| (NodeId(node as u8), &status));
    match find_quorum(&nodes, &Processes::default(), |node| Some(&seats[node.index()])) {
        Ok(_) => Vec::new(),
        Err(NoQuorum::Replaced(nodes)) => {
            (0..NODES as u8).filter(|&node| nodes.contains(NodeId(node))).collect()
        }
        Err(other) => panic!("{other:?}"),
    }
}

#[test]
fn five_need_no_operator_where_they_were() {
    assert_eq!(refused(&originals()), [0_u8; 0]);
}

/// The originals may only hang, and serve again.
#[test]
fn copies_of_all_five_are_no_quorum() {
    for place in [None, Some(77)] {
        let mut machines = originals();
        machines.iter_mut().for_each(|machine| machine.notes = Notes { place, served: None });
        assert_eq!(refused(&machines), [0, 1, 2, 3, 4]);
    }
}

#[test]
fn a_wiped_machine_completes_five_but_a_new_one_does_not() {
    let mut machines = originals();
    machines[4].disk = Arc::default();
    assert_eq!(refused(&machines), [0_u8; 0]);
    machines[4].notes = Notes::default();
    assert_eq!(refused(&machines), [4]);
}

#[test]
fn three_copies_on_new_machines_complete_no_five() {
    let mut machines = originals();
    machines[2..].iter_mut().for_each(|machine| machine.notes = Notes::default());
    assert!(refused(&machines).ends_with(&[2, 3, 4]));
}

#[test]
fn a_machine_that_served_after_a_recovery_completes_no_five_from_before_it() {
    for is_wiped in [false, true] {
        let mut machines = originals();
        machines[4].notes.served = Some(LineageId(77));
        if is_wiped {
            machines[4].disk = Arc::default();
        }
        assert_eq!(refused(&machines), [4]);
    }
}
