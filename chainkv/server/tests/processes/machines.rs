//! Nodes that have more than one machine. A folder stands for a set of machines.

use crate::harness::{
    Process, chainkv, eventually, feed, field, free_ports, read, redis, signal, text,
};
use crate::operating::{assert_unable, await_answers, on_ports, serve};
use rustix::process::Signal;
use std::fs;
use std::path::PathBuf;
use std::process::{Command, Output};
use tempfile::TempDir;

const ALL: [u16; 5] = [0, 1, 2, 3, 4];

fn start<const N: usize>(folder: &TempDir, port: u16, nodes: [u16; N]) -> [Process; N] {
    let processes =
        nodes.map(|node| Process(serve(folder.path(), "orders", node, port).spawn().unwrap()));
    await_answers(nodes.map(|node| port + node));
    processes
}

fn founded(folder: &TempDir, port: u16) -> [Process; 5] {
    let nodes = start(folder, port, ALL);
    assert!(on_ports("recover", port, "recover\n").status.success());
    assert_eq!(redis(port, "SET key early"), "OK");
    nodes
}

fn copy_directory(from: &TempDir, to: &TempDir, node: u16) {
    let (source, data) = (from.path().join(format!("data/{node}")), to.path().join("data"));
    fs::create_dir_all(&data).unwrap();
    assert!(Command::new("cp").arg("-a").args([source, data]).status().unwrap().success());
}

fn move_step(step: &str, folder: &TempDir, node: u16) -> Output {
    feed(chainkv().args(["move", step]).arg(folder.path().join(format!("{node}.toml"))), "")
}

fn move_directory(from: &TempDir, to: &TempDir, node: u16, port: u16) {
    assert!(move_step("out", from, node).status.success());
    copy_directory(from, to, node);
    serve(to.path(), "orders", node, port);
    assert!(move_step("in", to, node).status.success());
}

fn seat(folder: &TempDir, node: u16) -> PathBuf {
    folder.path().join(format!("{node}.toml.seat"))
}

fn assert_waits(port: u16, wait: &str, nodes: &str) {
    eventually("the wait is named", || {
        assert_ne!(field(port, "serving"), "1", "a chain has formed");
        field(port, "wait") == wait && field(port, "wait_nodes") == nodes
    });
}

#[test]
fn absent_machines_and_an_emptied_survivor_do_not_undo_a_recovery() {
    let ([first, spare], port) = ([(); 2].map(|()| TempDir::new().unwrap()), free_ports(5));
    drop(founded(&first, port));
    let recovered = (start(&first, port, [0]), start(&spare, port, [1, 2]));
    assert!(on_ports("recover", port, "recover\n").status.success());
    assert_eq!(redis(port, "SET key acknowledged"), "OK");
    drop(recovered);

    fs::remove_dir_all(first.path().join("data/0")).unwrap();
    let (_others, displaced) = (start(&first, port, [0, 3, 4]), start(&first, port, [1, 2]));
    assert_waits(port + 3, "replaced_process", "n0");
    drop(displaced);
    let _spares = start(&spare, port, [1, 2]);
    assert_eq!(read(port + 3, "GET key"), "acknowledged");
}

/// Runs `backup` or `restore` for the stopped node 0.
fn salvage(tool: &str, machine: &TempDir, backup: &TempDir) {
    let paths = [machine.path().join("0.toml"), backup.path().join("backup")];
    let mut command = Command::new(env!("CARGO_BIN_EXE_chainkv"));
    let output = command.args([tool, "--salvage"]).args(paths).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

/// The restore is on new machines, which never hear of the lineage that the old ones went on in.
#[test]
fn absent_machines_do_not_undo_the_restore_of_a_backup_from_before_their_recovery() {
    let ([first, spare], port) = ([(); 2].map(|()| TempDir::new().unwrap()), free_ports(5));
    drop(founded(&first, port));
    salvage("backup", &first, &first);
    let four = start(&first, port, [1, 2, 3, 4]);
    assert!(on_ports("recover", port, "recover\n").status.success());
    drop(four);

    serve(spare.path(), "orders", 0, port);
    salvage("restore", &spare, &first);
    let restored = start(&spare, port, [0, 1, 2]);
    assert!(on_ports("recover", port, "recover\n").status.success());
    assert_eq!(read(port, "SET key acknowledged"), "OK");
    drop(restored);

    fs::remove_dir_all(spare.path().join("data/0")).unwrap();
    let _nodes = (start(&spare, port, [0]), start(&first, port, [1, 2, 3, 4]));
    assert_waits(port + 3, "replaced_process", "n0");
}

#[test]
fn a_write_that_only_a_blank_disk_has_copied_can_be_kept() {
    let (folder, port) = (TempDir::new().unwrap(), free_ports(5));
    drop(founded(&folder, port));
    fs::remove_dir_all(folder.path().join("data/0")).unwrap();
    let two = start(&folder, port, [0, 1]);
    eventually("it has copied", || {
        field(port, "last_position") == field(port + 1, "last_position")
    });
    assert_eq!(field(port, "blank"), "1");
    drop(two);

    (1..5).for_each(|node| fs::remove_dir_all(folder.path().join(format!("data/{node}"))).unwrap());
    let _nodes = start(&folder, port, ALL);
    eventually("the wait is named", || field(port, "wait") == "only_copies");
    assert!(!on_ports("recover", port, "recover\n").status.success());
    assert!(on_ports("recover --keep 0", port, "recover\n").status.success());
    assert_eq!(read(port, "GET key"), "early");
}

#[test]
fn a_machine_that_missed_ten_recoveries_completes_five_once_it_has_rejoined() {
    let (folder, port) = (TempDir::new().unwrap(), free_ports(5));
    drop(founded(&folder, port));
    let mut running = None;
    for _ in 0..10 {
        drop(running.take());
        running = Some(start(&folder, port, [0, 1, 2, 3]));
        assert!(on_ports("recover", port, "recover\n").status.success());
    }
    assert_eq!(read(port, "SET key late"), "OK");
    let spawn = || Process(serve(folder.path(), "orders", 4, port).spawn().unwrap());
    let mut restarted = spawn();
    eventually("all five are members", || {
        // It exits once if the kill has left it an entry that the others lack.
        if restarted.0.try_wait().unwrap().is_some() {
            restarted = spawn();
        }
        on_ports("status", port, "").status.success()
    });
    assert_eq!(read(port + 4, "GET key"), "late");
    drop((running, restarted));
    let _nodes = start(&folder, port, ALL);
    assert_eq!(read(port + 4, "GET key"), "late");
}

#[test]
fn a_machine_with_a_damaged_seat_completes_no_five_until_it_has_rejoined() {
    let (folder, port) = (TempDir::new().unwrap(), free_ports(5));
    let damage = || fs::write(seat(&folder, 0), [0; 17]).unwrap();
    let [first, others @ ..] = founded(&folder, port);
    drop(first);
    damage();
    let first = start(&folder, port, [0]);
    await_all_five(port);
    stop_in_order(first.into_iter().chain(others));

    let nodes = start(&folder, port, ALL);
    await_all_five(port);
    drop(nodes);
    damage();
    let _nodes = start(&folder, port, ALL);
    assert_waits(port + 3, "replaced_process", "n0");
    assert!(on_ports("recover", port, "recover\n").status.success());
    assert_eq!(read(port, "GET key"), "early");
}

/// Kills the nodes once their seats know that the present chain has committed. That follows the commit
/// by a moment, but comes before their next confirmation, for which the first node's planned stop waits.
fn stop_in_order(mut nodes: impl Iterator<Item = Process>) {
    let mut first = nodes.next().unwrap();
    signal(first.0.id(), Signal::TERM);
    assert!(first.0.wait().unwrap().success());
}

/// The three that hang could form a chain of their own when they resume.
#[test]
fn two_empty_disks_and_an_image_do_not_replace_three_voters() {
    let ([first, spare], port) = ([(); 2].map(|()| TempDir::new().unwrap()), free_ports(10));
    let nodes = founded(&first, port);
    nodes[..3].iter().for_each(|node| signal(node.0.id(), Signal::STOP));
    eventually("the chain stops", || field(port + 3, "wait") == "absent_nodes");
    copy_directory(&first, &spare, 2);
    let point = |folder: &TempDir, node: u16, peers: &[u16], from: u16, to: u16| {
        let file = folder.path().join(format!("{node}.toml"));
        let address = |port: u16| format!("127.0.0.2:{port}");
        let text = peers.iter().fold(fs::read_to_string(&file).unwrap(), |text, peer| {
            text.replace(&address(from + peer), &address(to + peer))
        });
        fs::write(file, text).unwrap();
    };
    let spares = [0, 1, 2].map(|node| {
        let mut command = serve(spare.path(), "orders", node, port + 5);
        point(&spare, node, &[3, 4], port + 5, port);
        Process(command.spawn().unwrap())
    });
    (3..5).for_each(|node| point(&first, node, &[0, 1, 2], port, port + 5));
    assert_waits(port + 3, "replaced_process", "n0,n1,n2");

    drop(spares);
    (3..5).for_each(|node| point(&first, node, &[0, 1, 2], port + 5, port));
    nodes[..3].iter().for_each(|node| signal(node.0.id(), Signal::CONT));
    assert_eq!(read(port + 3, "GET key"), "early");
}

#[test]
fn any_number_of_directories_move_without_an_order() {
    let (mut from, port) = (TempDir::new().unwrap(), free_ports(5));
    drop(founded(&from, port));
    for moving in [5, 2, 3] {
        let to = TempDir::new().unwrap();
        (0..moving).for_each(|node| move_directory(&from, &to, node, port));
        let nodes = ALL.map(|node| start(if node < moving { &to } else { &from }, port, [node]));
        await_all_five(port);
        assert_eq!(read(port, "GET key"), "early");
        drop(nodes);
        (moving..5).for_each(|node| move_directory(&from, &to, node, port));
        from = to;
    }
}

#[test]
fn a_move_takes_the_seat_from_the_original_and_gives_it_to_one_copy() {
    let ([first, second], port) = ([(); 2].map(|()| TempDir::new().unwrap()), free_ports(5));
    let nodes = founded(&first, port);
    assert_unable(&move_step("out", &first, 0), "in use by another process");
    drop(nodes);
    assert_unable(&move_step("in", &first, 0), "is not moving");

    assert!(move_step("out", &first, 0).status.success());
    move_directory(&first, &second, 0, port);
    assert_unable(&move_step("in", &second, 0), "is not moving");
    let mut original = chainkv();
    original.arg("serve").arg(first.path().join("0.toml"));
    assert_unable(&feed(&mut original, ""), "chainkv move in");

    let handover = first.path().join("data/0/seat.moving");
    fs::write(&handover, [0; 17]).unwrap();
    assert_unable(&move_step("in", &first, 0), "is damaged");
    fs::remove_file(handover).unwrap();
    assert_unable(&move_step("out", &first, 0), "nothing to hand over");
    let _others = start(&first, port, [1, 2, 3, 4]);
    let original = start(&first, port, [0]);
    assert_waits(port + 1, "replaced_process", "n0");
    drop(original);
    let _moved = start(&second, port, [0]);
    assert_eq!(read(port, "GET key"), "early");
}

/// The original's machine would go on signing as the node, even with an empty directory.
#[test]
fn no_copy_takes_a_seat_that_an_interrupted_move_has_left_on_the_original() {
    let ([first, second], port) = ([(); 2].map(|()| TempDir::new().unwrap()), free_ports(5));
    drop(founded(&first, port));
    let mut traced = Command::new("strace");
    traced.args(["-o", "/dev/null", "--inject=?unlink,unlinkat:signal=KILL", "-P"]);
    traced.arg(seat(&first, 0)).arg(chainkv().get_program()).args(["move", "out"]);
    assert!(!feed(traced.arg(first.path().join("0.toml")), "").status.success());
    assert!(seat(&first, 0).exists());

    copy_directory(&first, &second, 0);
    serve(second.path(), "orders", 0, port);
    assert_unable(&move_step("in", &second, 0), "was interrupted");
    fs::remove_dir_all(second.path().join("data/0")).unwrap();
    move_directory(&first, &second, 0, port);
    let _nodes = (start(&first, port, [1, 2, 3, 4]), start(&second, port, [0]));
    assert_eq!(read(port, "GET key"), "early");
}

/// A copy of the seat does not help, since the original might still be in use.
#[test]
fn directories_that_were_moved_by_hand_wait_and_lose_nothing_in_a_recovery() {
    let ([first, second], port) = ([(); 2].map(|()| TempDir::new().unwrap()), free_ports(5));
    drop(founded(&first, port));
    for node in 0..2 {
        copy_directory(&first, &second, node);
        fs::copy(seat(&first, node), seat(&second, node)).unwrap();
    }
    let _nodes = (start(&second, port, [0, 1]), start(&first, port, [2, 3, 4]));
    assert_waits(port + 2, "replaced_process", "n0,n1");
    let recovery = on_ports("recover", port, "recover\n");
    assert!(recovery.status.success());
    assert!(text(&recovery).contains("served last: node 0, 1. You vouch"), "{}", text(&recovery));
    assert_eq!(read(port, "GET key"), "early");
}

/// Hangs the nodes from `first_copy` on, and starts all five elsewhere: those on copies, and the rest empty.
fn assert_copies_of_hung_nodes_wait(first_copy: u16) {
    let ([first, spare], port) = ([(); 2].map(|()| TempDir::new().unwrap()), free_ports(10));
    let nodes = founded(&first, port);
    nodes.iter().for_each(|node| signal(node.0.id(), Signal::STOP));
    (first_copy..5).for_each(|node| copy_directory(&first, &spare, node));
    let _spares = start(&spare, port + 5, ALL);
    assert_waits(port + 5, "replaced_process", "n0,n1,n2,n3,n4");
}

#[test]
fn three_copies_and_two_empty_disks_are_no_cluster_that_has_moved() {
    assert_copies_of_hung_nodes_wait(2);
}

#[test]
fn copies_of_five_hung_nodes_form_no_second_chain() {
    assert_copies_of_hung_nodes_wait(0);
}

#[test]
fn two_disks_that_moved_earlier_do_not_make_three_copies_a_whole_cluster() {
    let ([first, second], port) = ([(); 2].map(|()| TempDir::new().unwrap()), free_ports(5));
    drop(founded(&first, port));
    (0..2).for_each(|node| move_directory(&first, &second, node, port));
    let nodes = (start(&second, port, [0, 1]), start(&first, port, [2, 3, 4]));
    await_all_five(port);
    (0..3).for_each(|_| assert_eq!(read(port, "SET key later"), "OK"));
    drop(nodes);
    (2..5).for_each(|node| copy_directory(&first, &second, node));
    let _nodes = start(&second, port, ALL);
    assert_waits(port, "replaced_process", "n2,n3,n4");
}

fn await_all_five(port: u16) {
    eventually("all five serve", || on_ports("status", port, "").status.success());
}

#[test]
fn a_cluster_that_has_moved_may_restart_while_it_forms_its_first_chain() {
    let ([first, second], port) = ([(); 2].map(|()| TempDir::new().unwrap()), free_ports(5));
    drop(founded(&first, port));
    ALL.into_iter().for_each(|node| move_directory(&first, &second, node, port));
    let moved = start(&second, port, ALL);
    eventually("a chain is confirmed", || {
        ALL.iter().all(|it| field(port + it, "chain").contains('>'))
    });
    drop(moved);
    let _nodes = start(&second, port, ALL);
    assert_eq!(read(port, "GET key"), "early");
}

#[test]
fn respelling_the_peers_is_no_move() {
    let (folder, port) = (TempDir::new().unwrap(), free_ports(5));
    drop(founded(&folder, port));
    let _respelled = [0, 1, 2].map(|node| {
        let mut command = serve(folder.path(), "orders", node, port);
        let file = folder.path().join(format!("{node}.toml"));
        let text = fs::read_to_string(&file).unwrap().replace("127.0.0.2:", "127.0.0.2:0");
        fs::write(file, text).unwrap();
        Process(command.spawn().unwrap())
    });
    let _others = start(&folder, port, [3, 4]);
    assert_eq!(read(port + 3, "GET key"), "early");
}

/// Node 4 is replaced at the same path and address, by an empty machine or by an `image` of the old one's
/// system disk. The old one returns when the replacement has the only copy of a write.
fn assert_old_machine_is_told_apart(is_image: bool) {
    let ([folder, old, new], port) = ([(); 3].map(|()| TempDir::new().unwrap()), free_ports(5));
    let take = |from: &TempDir, to: &TempDir| {
        fs::create_dir_all(to.path().join("data")).unwrap();
        for name in ["data/4", "4.toml.seat"] {
            fs::rename(from.path().join(name), to.path().join(name)).unwrap();
        }
    };
    let [n0, n1, n2, n3, n4] = founded(&folder, port);
    drop(n4);
    take(&folder, &old);
    if is_image {
        // A link has the file's time of birth, as a block-level image does, and keeps its contents.
        fs::hard_link(seat(&old, 4), seat(&folder, 4)).unwrap();
    }
    let replacement = start(&folder, port, [4]);
    await_all_five(port);
    drop((n2, n3));
    assert_eq!(read(port, "SET key acknowledged"), "OK");
    drop((n0, n1, replacement));

    (0..2).for_each(|node| fs::remove_dir_all(folder.path().join(format!("data/{node}"))).unwrap());
    take(&folder, &new);
    take(&old, &folder);
    let (_others, returned) = (start(&folder, port, [0, 1, 2, 3]), start(&folder, port, [4]));
    assert_waits(port + 2, "replaced_process", "n4");
    drop(returned);
    take(&folder, &old);
    take(&new, &folder);
    let _replacement = start(&folder, port, [4]);
    assert_eq!(read(port + 2, "GET key"), "acknowledged");
}

#[test]
fn a_replacement_may_have_the_same_machine_id_path_and_address() {
    assert_old_machine_is_told_apart(false);
}

#[test]
fn a_replacement_may_be_an_exact_clone_of_the_system_disk() {
    assert_old_machine_is_told_apart(true);
}

/// The image is from before the chain whose only intact replica is the original.
#[test]
fn an_image_that_never_ran_completes_no_five_if_any_seat_knows_of_a_later_chain() {
    let ([folder, image], port) = ([(); 2].map(|()| TempDir::new().unwrap()), free_ports(5));
    let [n0, n1, n2, n3, n4] = founded(&folder, port);
    signal(n4.0.id(), Signal::STOP);
    copy_directory(&folder, &image, 4);
    fs::hard_link(seat(&folder, 4), seat(&image, 4)).unwrap();
    signal(n4.0.id(), Signal::CONT);
    drop((n2, n3));
    assert_eq!(read(port, "SET key acknowledged"), "OK");
    drop((n0, n1, n4));

    [0, 1, 4]
        .iter()
        .for_each(|node| fs::remove_dir_all(folder.path().join(format!("data/{node}"))).unwrap());
    copy_directory(&image, &folder, 4);
    fs::rename(seat(&image, 4), seat(&folder, 4)).unwrap();
    let _nodes = start(&folder, port, ALL);
    assert_waits(port + 2, "replaced_process", "n4");
}

/// Node 0 has its seat with its data, as where its own folder is read-only.
#[test]
fn a_recovery_outlasts_the_disk_of_a_machine_that_had_its_seat_there() {
    let ([first, spare], port) = ([(); 2].map(|()| TempDir::new().unwrap()), free_ports(5));
    fs::create_dir_all(first.path().join("data/0")).unwrap();
    fs::write(first.path().join("data/0/seat"), "").unwrap();
    drop(founded(&first, port));
    let nodes = start(&first, port, ALL);
    assert_eq!(read(port, "GET key"), "early");
    drop(nodes);
    assert!(!seat(&first, 0).exists());

    let recovered = (start(&first, port, [0]), start(&spare, port, [1, 2]));
    assert!(on_ports("recover", port, "recover\n").status.success());
    assert_eq!(redis(port, "SET key acknowledged"), "OK");
    drop(recovered);
    fs::remove_dir_all(first.path().join("data/0")).unwrap();
    let _nodes = start(&first, port, ALL);
    assert_waits(port + 3, "replaced_process", "n0");
}
