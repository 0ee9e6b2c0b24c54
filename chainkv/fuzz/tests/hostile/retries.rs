//! Writes that a client sends more than once, and IDs that it gets wrong.

use chainkv_core::Settings;
use chainkv_fuzz::{Memory, Rig, unpack};
use reprise_host::{NodeId, Span};

/// Sends each line's commands, and compares the first words of their replies with those after `>`.
#[track_caller]
fn check(dialogue: &str) {
    let mut rig = Rig::serving(Settings::default());
    for line in dialogue.lines() {
        let (conn, (commands, expected)) = (rig.log_in(), line.split_once(" > ").unwrap());
        let replies = rig.ask(conn, &(commands.replace(';', "\n") + "\n"));
        let lines = replies.lines().filter(|line| *line != "+QUEUED" && !line.starts_with('$'));
        let words: Vec<_> = lines.map(|line| line.split(' ').next().unwrap()).collect();
        assert_eq!(words.join(" "), expected, "{commands:.200}");
    }
}

#[test]
fn a_transfer_needs_an_id_of_its_own_or_of_its_transaction() {
    check(
        "SET a 9; TRANSFER a b 1 > +OK -ERR
        MULTI; TRANSFER a b 1; INCR b; EXEC > +OK -ERR -EXECABORT
        MULTI; TRANSFER a b 1 ID x; EXEC > +OK *1 :1
        MULTI ID y; TRANSFER a b 2; TRANSFER a b 1 ID x; EXEC > +OK *2 :1 :1
        MULTI ID y; TRANSFER a b 2; TRANSFER a b 1 ID x; EXEC > +OK *2 :1 :1
        GET b > 3",
    );
}

#[test]
fn a_repeated_transaction_gets_its_first_reply_in_either_form() {
    check(
        "SET word w > +OK
        MULTI; ID x; INCR n; MGET n word; INCR word; DEL word; EXEC > +OK *5 +OK :1 *2 1 w -ERR :1
        MSET n 7 word 5 > +OK
        MULTI; ID x; INCR n; MGET n word; INCR word; DEL word; EXEC > +OK *5 +OK :1 *2 1 w -ERR :1
        multi id x; INCR n; MGET n word; INCR word; DEL word; EXEC; INCR n > +OK *4 :1 *2 1 w -ERR :1 :8
        GET word > 5",
    );
}

#[test]
fn an_id_is_refused_for_other_commands() {
    check(
        "MULTI ID x; INCR n; EXEC; TRANSFER n m 1 ID y; MULTI; ID z; EXEC > +OK *1 :1 :1 +OK *1 +OK
        MULTI; ID x; INCR m; EXEC; MULTI ID x; INCR n; INCR n; EXEC > +OK -ERR +OK -ERR
        MULTI ID x; EXEC; MULTI ID z; INCR n; EXEC > +OK -ERR +OK -ERR
        TRANSFER m n 1 ID x; MULTI ID y; TRANSFER n m 1; EXEC > -ERR +OK -ERR
        MGET n m > *2 0 1",
    );
}

#[test]
fn a_wrong_id_lets_nothing_run_and_is_not_used_up() {
    let (long, huge) = ("i".repeat(129), "i".repeat(70_000));
    check(&format!(
        "ID x > -ERR
        MULTI ID {long}; INCR n; EXEC; MULTI ID {huge}; INCR n; EXEC > -ERR -EXECABORT -ERR -EXECABORT
        MULTI ID; INCR n; EXEC; MULTI ID x y; INCR n; EXEC > -ERR -EXECABORT -ERR -EXECABORT
        MULTI; ID {long}; INCR n; EXEC; MULTI; ID; INCR n; EXEC > +OK -ERR -EXECABORT +OK -ERR -EXECABORT
        MULTI; INCR n; ID x; EXEC; MULTI ID x; ID y; INCR n; EXEC > +OK -ERR -EXECABORT +OK -ERR -EXECABORT
        MULTI ID x; INCR n; TRANSFER n m 1 ID x; EXEC > +OK -ERR -EXECABORT
        MULTI ID x; DECR n; DISCARD; MULTI; INCR n; EXEC > +OK +OK +OK *1 :1
        MULTI ID x; INCR n; EXEC > +OK *1 :2"
    ));
}

#[test]
fn a_transaction_with_an_id_reads_at_most_64_kib_and_still_writes() {
    let long = "v".repeat(64 << 10);
    check(&format!(
        "SET long {long} > +OK
        MULTI ID x; GET long; GET founded; INCR n; EXEC; DEL long > +OK *3 {long} -ERR :1 :1
        MULTI ID x; GET long; GET founded; INCR n; EXEC > +OK *3 {long} -ERR :1"
    ));
}

/// No store can tell a library's repeat from a second command, unless it has an ID. So money cannot
/// move without one, and any other write may have one.
#[test]
fn a_write_that_is_resent_after_a_crash_counts_twice_only_if_it_has_no_id() {
    let writes = "TRANSFER a b 1 ID x\nMULTI ID y\nINCR with\nEXEC\nINCR without\n";
    for has_taken_effect in [false, true] {
        let mut rig = Rig::serving(Settings::default());
        let conn = rig.log_in();
        rig.ask(conn, "SET a 9\n");
        rig.partition(!has_taken_effect);
        rig.send(conn, writes.as_bytes());
        // Its replies are lost with the process.
        rig.restart(0, Memory::of(rig.disks()[0].files()));
        rig.partition(false);
        rig.wait(Span::secs(10));

        let conn = rig.log_in();
        assert!(!rig.ask(conn, writes).contains('-'));
        rig.wait(Span::secs(10));
        let without = 1 + u8::from(has_taken_effect);
        let expected = format!("*3\r\n$1\r\n1\r\n$1\r\n1\r\n$1\r\n{without}\r\n");
        assert_eq!(rig.ask(conn, "MGET b with without\n"), expected);
        assert!(rig.ask(conn, "TRANSFER a b 1\n").starts_with("-ERR"), "money needs an ID");
    }
}

#[test]
fn transfers_that_format_2_logged_without_ids_replay_with_the_same_results() {
    let disks = unpack("format-2-transfers.tar.gz", "data").map(Memory::of);
    for (node, disk) in disks.iter().enumerate() {
        chainkv_old_formats::upgrade(
            &(disk.clone() as _),
            &chainkv_fuzz::config(node, Default::default()),
            &mut || 7,
            &|_| {},
        )
        .unwrap();
        let seat = chainkv_old_formats::first_seat(&**disk, NodeId(node as u8), Default::default());
        disk.put(chainkv_fuzz::SEAT, seat.unwrap().encode());
    }
    let mut rig = Rig::boot(disks, Settings::default()).unwrap();
    assert!(rig.status(0).contains("checkpoint_index:0\r"), "there is nothing to replay");
    rig.wait(Span::secs(10));
    let conn = rig.log_in();
    assert_eq!(rig.ask(conn, "TRANSFER bob carol 2 ID rent\n"), ":1\r\n");
    let balances = rig.ask(conn, "MGET alice bob carol\n");
    assert_eq!(balances, "*3\r\n$2\r\n40\r\n$2\r\n51\r\n$1\r\n9\r\n");
}
