//! Directories of format 1, which do not say which side of a forced recovery they are from.

use crate::lab::{ALL, Lab};
use chainkv_core::{NODES, segment_number};
use chainkv_fuzz::{Memory, unpack};
use fastrand::Rng;
use reprise_host::Span;
use std::sync::{Arc, LazyLock};
use xxhash_rust::xxh3::xxh3_64_with_seed;

type Disks = LazyLock<[Arc<Memory>; NODES]>;

/// Two histories with a common beginning. In the first, `key` is "abandoned", and epochs are higher.
static ABANDONED: Disks = LazyLock::new(|| disks("abandoned"));
static RECOVERED: Disks = LazyLock::new(|| disks("recovered"));

const LONG: Span = Span::secs(20);

fn disks(folder: &str) -> [Arc<Memory>; NODES] {
    unpack("format-1-forked.tar.gz", folder).map(Memory::of)
}

fn boot_from(lab: &mut Lab, disks: &Disks, machines: &[usize]) {
    machines.iter().for_each(|&machine| lab.put_disk(machine, &disks[machine]));
    lab.start(machines);
}

#[test]
fn disks_from_before_an_old_recovery_do_not_replace_the_upgraded_cluster() {
    for (kept, stale) in [(&RECOVERED, &ABANDONED), (&ABANDONED, &RECOVERED)] {
        for is_down in [false, true] {
            let mut lab = Lab::new(1);
            boot_from(&mut lab, kept, &ALL);
            lab.await_chain(&ALL);
            let before = lab.get(0, "key");
            lab.set(0, "late", "acknowledged");
            lab.start(if is_down { &[0, 1, 2] } else { &[] });
            boot_from(&mut lab, stale, &[3, 4]);
            lab.await_chain(&ALL);
            assert_eq!(["key", "late"].map(|key| lab.get(4, key)), [&before, "acknowledged"]);
            assert_eq!(lab.exits().len(), 2);
        }
    }
}

#[test]
fn a_node_that_missed_the_upgrade_just_catches_up() {
    let mut lab = Lab::new(1);
    boot_from(&mut lab, &RECOVERED, &ALL);
    lab.await_chain(&ALL);
    lab.set(0, "key", "upgraded");
    boot_from(&mut lab, &RECOVERED, &[3, 4]);
    lab.await_chain(&ALL);
    assert_eq!((lab.get(4, "key"), lab.exits()), ("upgraded".into(), &[][..]));
}

#[test]
fn an_upgrade_waits_for_an_operator_if_the_best_log_may_be_from_before_a_recovery() {
    for (seed, stale) in (0..8).zip([&[4][..], &[3, 4]].into_iter().cycle()) {
        let mut lab = Lab::new(seed);
        boot_from(&mut lab, &RECOVERED, &ALL);
        boot_from(&mut lab, &ABANDONED, stale);
        // At first, a node hears too few others to know of the doubt.
        lab.split(&[&[0, 4], &[1, 2, 3]]);
        lab.wait(LONG);
        lab.split(&[&ALL]);
        lab.wait(LONG);
        assert_eq!(lab.persist(0, "GET key"), None);
        assert!(lab.field(0, "doubtful_nodes").ends_with("n4"));
        assert!(lab.force(&ALL).contains("before an earlier recovery"));

        lab.wipe(stale);
        lab.start(stale);
        lab.await_chain(&ALL);
        assert_eq!((lab.get(4, "key"), lab.exits()), ("recovered".into(), &[][..]));
    }
}

#[test]
fn an_operator_may_choose_the_doubtful_log() {
    let mut lab = Lab::new(1);
    boot_from(&mut lab, &RECOVERED, &ALL);
    boot_from(&mut lab, &ABANDONED, &[4]);
    lab.wipe(&[0, 1, 2, 3]);
    lab.start(&[0, 1, 2, 3]);
    lab.recover(&ALL);
    assert_eq!(lab.get(0, "key"), "abandoned");
}

/// The recovered history with no checkpoint, so that no boot knows any of it to be committed.
static UNSAVED: Disks = LazyLock::new(|| {
    let lab = Lab::new(1);
    ALL.map(|machine| {
        let disk = Memory::of(RECOVERED[machine].files());
        disk.put("state", lab.disk(machine).get("state"));
        disk
    })
});

#[test]
fn an_upgrade_waits_however_few_disks_of_the_recovered_history_are_left() {
    let counts = [(1, 2), (2, 1), (2, 2), (1, 3), (2, 3), (1, 4)];
    for (seed, (recovered, stale)) in (0..12).zip(counts.into_iter().cycle()) {
        let (kept, others) = ALL.split_at(recovered);
        let mut lab = Lab::new(seed);
        boot_from(&mut lab, if seed < 6 { &RECOVERED } else { &UNSAVED }, kept);
        boot_from(&mut lab, &ABANDONED, &others[..stale]);
        lab.wait(LONG);
        assert_eq!(lab.persist(0, "GET key"), None, "{recovered} and {stale}");
        assert!(lab.field(0, "doubtful_nodes").contains(&format!("n{recovered}")));
        assert!(lab.force(&ALL).contains("before an earlier recovery"));

        lab.wipe(others);
        lab.start(others);
        lab.recover(&ALL);
        assert_eq!((lab.get(4, "key"), lab.exits()), ("recovered".into(), &[][..]));
    }
}

#[test]
fn an_upgrade_goes_on_once_a_lesser_log_of_another_history_is_moved_away() {
    let mut lab = Lab::new(1);
    boot_from(&mut lab, &ABANDONED, &ALL);
    boot_from(&mut lab, &RECOVERED, &[4]);
    lab.wait(LONG);
    assert_eq!(lab.field(4, "doubtful_nodes"), "n0,n1,n2,n3");
    lab.wipe(&[4]);
    lab.start(&[4]);
    lab.await_chain(&ALL);
    assert_eq!((lab.get(4, "key"), lab.exits()), ("abandoned".into(), &[][..]));
}

#[test]
fn a_lesser_log_of_another_history_that_missed_the_upgrade_is_set_aside() {
    for lesser in [&RECOVERED, &UNSAVED] {
        let mut lab = Lab::new(1);
        boot_from(&mut lab, &ABANDONED, &ALL);
        lab.await_chain(&ALL);
        boot_from(&mut lab, lesser, &[4]);
        lab.await_chain(&ALL);
        assert_eq!((lab.get(4, "key"), lab.exits()), ("abandoned".into(), &[4][..]));
    }
}

#[test]
fn an_upgrade_needs_no_operator_wherever_its_first_chain_is_interrupted() {
    for seed in crate::random::seeds() {
        println!("seed {seed}");
        let (mut lab, mut random) = (Lab::new(seed), Rng::with_seed(seed));
        boot_from(&mut lab, &RECOVERED, &ALL);
        let blank = &ALL[random.usize(3..=5)..];
        lab.wipe(blank);
        lab.start(blank);
        lab.slow_down(Span::millis([1, 10, 60][random.usize(..3)]));
        let old = lab.field(0, "lineage");
        lab.until(|lab| ALL.iter().any(|&it| lab.field(it, "chain") != "none"));
        if random.bool() {
            lab.until(|lab| (0..3).any(|it| lab.field(it, "lineage") != old));
        }
        for _ in 0..random.usize(1..6) {
            let most = [5, 30, 1_000][random.usize(..3)];
            (0..random.usize(..most)).for_each(|_| _ = lab.step(lab.now() + LONG));
            let mut machines = ALL;
            random.shuffle(&mut machines);
            lab.start(&machines[..random.usize(1..=5)]);
        }
        lab.await_chain(&ALL);
        assert_eq!(lab.get(0, "key"), "recovered");
        assert!(lab.exits().iter().all(|it| blank.contains(it)));
    }
}

/// Boots machines after `change` has had their last log file, its number, and its batches' offsets.
fn boot_changed(
    lab: &mut Lab,
    disks: &[Arc<Memory>; NODES],
    machines: &[usize],
    change: impl Fn(&mut Vec<u8>, u64, &[usize]),
) {
    for &machine in machines {
        let mut files = disks[machine].files();
        let (name, log) = files.iter_mut().nth_back(1).unwrap();
        let length = |at: usize| u32::from_le_bytes(*log[at + 4..].first_chunk().unwrap()) as usize;
        let next = |&at: &usize| Some(at + 16 + length(at)).filter(|&next| next < log.len());
        let offsets: Vec<_> = std::iter::successors(Some(0), next).collect();
        change(log, segment_number(name).unwrap(), &offsets);
        lab.put_disk(machine, &Memory::of(files));
    }
    lab.start(machines);
}

/// Raises the lengths of the last batch but one and of its value, so that both pass the file's end.
fn flip_two_bits(log: &mut [u8], offsets: &[usize]) {
    let at = offsets[offsets.len() - 2];
    let value = at + log[at..].windows(4).position(|it| it == b"vvvv").unwrap();
    let request = at + log[at..].windows(6).position(|it| it == b"filler").unwrap() - 2;
    assert!(request < value);
    log[at + 6] ^= 16;
    log[request - 1] ^= 64;
}

#[test]
fn logs_that_may_be_damaged_are_kept_but_make_no_quorum() {
    for damaged in [&[3, 4][..], &[2, 3, 4], &ALL] {
        let mut lab = Lab::new(1);
        boot_from(&mut lab, &RECOVERED, &ALL);
        boot_changed(&mut lab, &RECOVERED, damaged, |log, _, offsets| flip_two_bits(log, offsets));
        assert_eq!(lab.field(4, "damage_found"), "1");
        let (files, sound) = (lab.disk(4).files(), RECOVERED[4].files());
        let (name, log) = sound.iter().nth_back(1).unwrap();
        assert_eq!(files[&format!("aside.{name}")].len(), log.len());

        lab.start(damaged);
        if damaged.len() > 2 {
            lab.wait(LONG);
            assert_eq!(lab.persist(0, "GET key"), None);
            lab.recover(&ALL);
        }
        lab.await_chain(&ALL);
        assert_eq!(lab.get(4, "key"), "recovered");
        lab.start(&ALL);
        lab.await_chain(&ALL);
    }
}

#[test]
fn a_torn_value_that_holds_the_very_next_batches_costs_no_data() {
    let mut lab = Lab::new(1);
    boot_changed(&mut lab, &RECOVERED, &ALL, |log, segment, offsets| {
        let mut body = log[offsets[offsets.len() - 1] + 16..].to_vec();
        body[0] += 2;
        // The front of the torn batch was never written either.
        log.extend([0; 100]);
        let checksum = xxh3_64_with_seed(&body, segment << 32 ^ log.len() as u64).to_le_bytes();
        log.extend(
            [&b"\xc7kv1"[..], &(body.len() as u32).to_le_bytes(), &checksum, &body].concat(),
        );
    });
    let last = lab.field(0, "last_position");
    boot_from(&mut lab, &RECOVERED, &[0]);
    assert_eq!(lab.field(0, "last_position"), last);
    lab.wipe(&[0]);
    lab.start(&[0]);
    lab.recover(&ALL);
    assert_eq!(lab.get(0, "key"), "recovered");
}

#[test]
fn a_log_that_is_cut_back_to_before_its_checkpoints_epoch_can_be_recovered() {
    let mut lab = Lab::new(1);
    boot_changed(&mut lab, &ABANDONED, &[0], |log, _, offsets| log[offsets[3] + 8] ^= 1);
    assert_eq!(lab.field(0, "last_position").split('#').next(), Some(&*lab.field(0, "promised")));
    lab.recover(&ALL);
    assert_eq!(lab.get(0, "key"), "abandoned");
}

#[test]
fn nodes_that_merely_lag_do_not_make_an_upgrade_wait() {
    let empty = Lab::new(1);
    let unsaved = ALL.map(|machine| {
        let disk = Memory::of(ABANDONED[machine].files());
        disk.put("state", empty.disk(machine).get("state"));
        disk
    });
    for (seed, lagging) in (1..20).zip([&[4][..], &[0, 4]].into_iter().cycle()) {
        let mut lab = Lab::new(seed);
        // These nodes were members of the last chain, so only the logs show that they merely lag.
        lab.settings.log_retain_bytes = 1 << 20;
        boot_from(&mut lab, &ABANDONED, &ALL);
        boot_changed(&mut lab, &unsaved, lagging, |log, _, offsets| {
            log.truncate(offsets[offsets.len() * seed as usize / 20])
        });
        lab.await_chain(&ALL);
        assert_eq!((lab.get(4, "key"), lab.exits()), ("abandoned".into(), &[][..]));
    }
}

/// The first one or two nodes of one history beside the others of another, with no part of the log in
/// common.
fn with_trimmed_logs(seed: u64, away: usize, ours: &str, theirs: &str) -> Lab {
    let archive = ["format-1-one-away.tar.gz", "format-1-trimmed.tar.gz"][away - 1];
    let mut lab = Lab::new(seed);
    for (folder, machines) in [(ours, &ALL[..away]), (theirs, &ALL[away..])] {
        let disks = unpack(archive, folder).map(Memory::of);
        machines.iter().for_each(|&machine| lab.put_disk(machine, &disks[machine]));
    }
    lab.start(&ALL);
    lab
}

fn assert_upgrade_waits(lab: &mut Lab) {
    lab.wait(LONG);
    assert_eq!(lab.persist(0, "GET key"), None, "the abandoned history serves");
    assert!(lab.field(0, "doubtful_nodes").contains("n4"));
}

fn assert_operator_can_keep_recovered_history(mut lab: Lab, recovered: usize) {
    assert_upgrade_waits(&mut lab);
    lab.wipe(&ALL[recovered..]);
    lab.start(&ALL[recovered..]);
    lab.recover(&ALL);
    assert_eq!((lab.get(4, "key"), lab.exits()), ("recovered".into(), &[][..]));
}

#[test]
fn an_upgrade_waits_if_abandoned_disks_have_no_log_to_compare() {
    for recovered in [1, 2] {
        let (mut lab, (kept, stale)) = (Lab::new(1), ALL.split_at(recovered));
        boot_from(&mut lab, &RECOVERED, kept);
        boot_changed(&mut lab, &ABANDONED, stale, |log, _, offsets| log.truncate(offsets[3]));
        assert_operator_can_keep_recovered_history(lab, recovered);
    }
}

#[test]
fn an_upgrade_waits_if_the_best_checkpoint_lacks_a_session() {
    for (seed, away) in (0..3).flat_map(|seed| [(seed, 1), (seed, 2)]) {
        let lab = with_trimmed_logs(seed, away, "recovered", "absent");
        assert_operator_can_keep_recovered_history(lab, away);
    }
}

/// Nodes 0 and 1 could as well have stopped in this very history.
#[test]
fn an_upgrade_waits_if_the_abandoned_history_went_on_and_then_lost_the_recovered_nodes() {
    for seed in 0..3 {
        let lab = with_trimmed_logs(seed, 2, "recovered", "left");
        assert_operator_can_keep_recovered_history(lab, 2);
    }
}

#[test]
fn two_nodes_that_were_away_for_longer_than_the_log_reaches_join_once_they_are_emptied() {
    for history in ["absent", "left"] {
        let mut lab = with_trimmed_logs(1, 2, history, history);
        for machine in [1, 0] {
            assert_upgrade_waits(&mut lab);
            lab.wipe(&[machine]);
            lab.start(&[machine]);
        }
        lab.await_chain(&ALL);
        assert_eq!((lab.get(0, "key"), lab.exits()), ("abandoned".into(), &[][..]));
    }
}

#[test]
fn a_node_that_lags_in_the_last_chain_does_not_call_its_own_log_the_furthest() {
    let disks = unpack("format-1-lagging.tar.gz", "lagging").map(Memory::of);
    for (emptied, value) in [(&[0, 1][..], "late"), (&[0, 2, 3, 4], "early")] {
        let mut lab = Lab::new(1);
        ALL.iter().for_each(|&machine| lab.put_disk(machine, &disks[machine]));
        lab.start(&ALL);
        assert_upgrade_waits(&mut lab);
        assert_eq!(lab.field(1, "doubtful_nodes"), "n2,n3,n4");

        lab.wipe(emptied);
        lab.start(emptied);
        if emptied.len() > 2 {
            lab.recover(&ALL);
        }
        lab.await_chain(&ALL);
        assert_eq!(lab.get(0, "key"), value);
    }
}

#[test]
fn one_node_that_was_away_for_longer_than_the_log_reaches_does_not_make_an_upgrade_wait() {
    for (seed, history) in (0..8).zip(["absent", "left"].into_iter().cycle()) {
        let mut lab = with_trimmed_logs(seed, 1, history, history);
        if seed >= 4 {
            // As after a kill under load, the others' logs do not all end together.
            let disks = ALL.map(|machine| lab.disk(machine));
            boot_changed(&mut lab, &disks, &[1], |log, _, _| log.truncate(log.len() - 1));
        }
        lab.await_chain(&ALL);
        assert_eq!((lab.get(0, "key"), lab.exits()), ("abandoned".into(), &[][..]));
    }
}

/// What a scratch cluster reads from the files that node 0 has kept, by the documented steps.
fn read_superseded(disk: &Memory) -> String {
    let files = disk.files();
    let state = files.keys().find(|it| it.starts_with("superseded.") && it.ends_with("state"));
    let prefix = state.expect("the data is gone").strip_suffix("state").unwrap();
    let kept =
        files.iter().filter_map(|(name, it)| Some((name.strip_prefix(prefix)?.into(), it.clone())));
    let mut scratch = Lab::new(1);
    scratch.put_disk(0, &Memory::of(kept.collect()));
    scratch.start(&[0]);
    scratch.recover(&ALL);
    scratch.get(0, "key")
}

#[test]
fn a_disk_that_cannot_be_compared_keeps_its_data_wherever_the_node_crashes() {
    let mut lab = with_trimmed_logs(1, 1, "recovered", "left");
    let before = lab.disk(0).files();
    lab.await_chain(&ALL);
    let after = lab.disk(0).files();
    assert_eq!((read_superseded(&lab.disk(0)), lab.exits()), ("recovered".into(), &[][..]));

    // The logs have been copied. Then come the mark, and each of the two renames.
    let is_copy = |name: &String| name.starts_with("superseded.0.log");
    let mut files = before.clone();
    files.extend(after.clone().into_iter().filter(|it| is_copy(&it.0)));
    for step in 0..4 {
        match step {
            1 => drop(files.insert("superseded".into(), Vec::new())),
            2 => {
                let state = files.remove("state").unwrap();
                files.insert("superseded.0.state".into(), state);
            }
            3 => drop(files.insert("state".into(), after["state"].clone())),
            _ => {}
        }
        let mut lab = with_trimmed_logs(1, 1, "recovered", "left");
        lab.put_disk(0, &Memory::of(files.clone()));
        lab.start(&[0]);
        assert_eq!(lab.field(0, "damage_found"), "0");
        lab.await_chain(&ALL);
        assert_eq!(read_superseded(&lab.disk(0)), "recovered");
    }
}

#[test]
fn such_a_disk_is_not_deleted_to_make_room() {
    let mut lab = with_trimmed_logs(1, 1, "recovered", "left");
    let last = lab.field(0, "last_position");
    lab.leave_room(0, 5);
    lab.until(|lab| lab.exits().len() > 2);
    assert_eq!(lab.field(0, "last_position"), last);
}

/// The known issue review-23. Node 0 could as well have stopped in this very history.
#[test]
#[should_panic(expected = "the abandoned history serves")]
fn an_upgrade_waits_if_four_abandoned_disks_went_on_and_then_lost_the_recovered_node() {
    assert_operator_can_keep_recovered_history(with_trimmed_logs(1, 1, "recovered", "left"), 1);
}
