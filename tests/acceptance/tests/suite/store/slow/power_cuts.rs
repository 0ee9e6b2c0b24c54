//! Power cuts just after `backup` and `restore` exit with 0, and while they run.

use super::*;
use std::time::{Duration, Instant};

const SOURCE: &str = "orders/node2/node.toml";
/// The same node, with its directory on the disk that loses power.
const TARGET: &str = "orders/node2/restored.toml";

/// Where a command says that the log ends: the epoch, and the index.
fn end_of(output: &str) -> (String, u64) {
    let found = regex::Regex::new(r"ends at (\S*)#(\d+)").unwrap().captures(output).unwrap();
    (found[1].into(), found[2].parse().unwrap())
}

/// Cuts the power ten times after `command`, and forty times at a random point of it. `check` must then
/// find its work whole, or else refuse it, which it may do only if the command had not succeeded.
fn assert_all_or_nothing(
    t: &Case,
    disk: &Ext4Disk,
    [command, check]: [String; 2],
    is_whole: impl Fn(&str) -> bool,
) {
    let (mut quickest, mut refusals) = (Duration::MAX, 0);
    for attempt in 0..50 {
        t.run("sh -c 'rm -rf disk/a disk/x && sync -f disk'");
        let (process, began) = (t.start(&command), Instant::now());
        let is_confirmed = if attempt < 10 {
            assert_eq!(process.wait(), 0, "{command}: {}", process.stderr());
            quickest = quickest.min(began.elapsed());
            disk.lose_power();
            true
        } else {
            std::thread::sleep(quickest.mul_f64(1.2 * fastrand::f64()));
            let exit = process.exit();
            disk.lose_power_under(Some(process));
            exit.is_some_and(|it| it.success())
        };
        let check = t.start(&check);
        if check.wait() == 0 {
            assert!(is_whole(&check.stdout()), "after {command}: {}", check.stdout());
        } else {
            assert!(!is_confirmed, "{command} succeeded, but: {}", check.stderr());
            refusals += 1;
        }
    }
    eprintln!("{command}: {refusals} of 40 cuts left it unfinished");
    assert!(refusals > 0);
}

/// Node 2 is backed up after it has missed so many writes.
fn through_power_cuts(flag: &str, missed: usize, settings: &[&str]) {
    isolated(|t| {
        let settings = [&["checkpoint_bytes=4000000", "segment_bytes=1000000"], settings].concat();
        let (mut five, mut values) =
            (Nodes::init(t, NEW, Security::Open, &settings), Values::new());
        five.recover();
        for number in 1..=500 + missed {
            let command = set_at_random(&mut values, format!("key{number}"), 20_000);
            let mut client = five.client(0);
            wait_until("a write", 30, || {
                client.send(&command);
                client.reply() == "OK"
            });
            if number == 500 {
                five.stop(&[2]);
            }
        }
        let is_serving = flag.is_empty();
        if !is_serving {
            five.stop(&ALL);
        }

        let disk = Ext4Disk::mount(t, "disk");
        t.file(TARGET, read(SOURCE).replace("\"data\"", "'../../disk/a/b/data'"));
        let backup = |folder| format!("chainkv backup {flag} {SOURCE} {folder}");
        let restore = |folder| format!("chainkv restore {flag} {TARGET} {folder}");
        t.run(backup("good"));
        let whole = t.run(restore("good"));
        let commands = [backup("disk/x/y/backup"), restore("disk/x/y/backup")];
        assert_all_or_nothing(t, &disk, commands, |output| match is_serving {
            // A chain may add entries, though no client writes.
            true => end_of(output).1 >= end_of(&whole).1,
            false => output.lines().next() == whole.lines().next(),
        });
        // A salvage reads every key, and does not let the cluster complete the directory.
        let commands = [restore("good"), format!("chainkv backup --salvage {TARGET} disk/x")];
        assert_all_or_nothing(t, &disk, commands, |output| end_of(output) == end_of(&whole));

        t.run("rm -rf disk/a disk/x");
        for command in [backup("disk/x"), restore("disk/x")] {
            t.run(command);
            disk.lose_power();
        }
        five.wipe(&ALL);
        fs::copy(TARGET, SOURCE).unwrap();
        five.recover();
        five.assert_hold(&values);
    });
}

#[test]
fn a_salvaged_backup_and_its_restore_are_all_or_nothing() {
    through_power_cuts("--salvage", 0, &[]);
}

#[test]
fn so_are_those_of_a_node_that_has_missed_writes() {
    through_power_cuts("", 300, &[]);
}

#[test]
fn so_they_are_if_no_log_has_those_writes_any_more() {
    through_power_cuts("", 500, &["log_retain_bytes=0"]);
}
