//! A proposer is cut off with a START that never commits, and the next chain commits older entries in
//! its place. A node that has copied those, but not yet that chain's START, ranks below the proposer.

use crate::lab::{ALL, Lab};
use crate::waits::read_superseded;
use reprise::test::{Action, Pick, Span};

fn index(lab: &Lab, machine: usize, name: &str) -> u64 {
    lab.field(machine, name).parse().expect("the node is running")
}

fn value() -> String {
    "v".repeat(300)
}

/// Gives the serving chain, the proposer and the copier, which has committed so many `writes` that the
/// proposer lacks. The last two hear only each other.
fn stranded(mut lab: Lab, writes: u64) -> (Lab, [usize; 3], usize, usize) {
    let [head, copier, quorum @ ..] = lab.order_of_chain();
    lab.set(head, "key", "old");
    lab.wait(Span::secs(1));
    let shared = index(&lab, head, "last_index");

    // Only the head logs these writes, which each fill a chunk. Only the proposer logs the next START.
    lab.split(&[&[head], &[copier], &quorum]);
    lab.lose(|_, _, kind| ["append", "fetched"].contains(&kind));
    for nth in 0..writes {
        lab.until(|lab| index(lab, head, "last_index") >= shared + nth);
        lab.send(head, &format!("SET key {}", value()));
    }
    let has_started = |lab: &Lab, it: usize| index(lab, it, "last_index") > shared;
    lab.until(|lab| quorum.iter().any(|&it| has_started(lab, it)));
    let mut quorum = quorum;
    quorum.sort_by_key(|&it| has_started(&lab, it));
    let (chain, proposer) = ([head, quorum[0], quorum[1]], quorum[2]);

    // The copier asks for that START, and the answers are long on their way.
    let (pick, by) = (Pick { kind: Some("fetched".into()), ..Pick::ALL }, Span::secs(20));
    let target = lab.target(proposer);
    let lag = lab.story().inject(target, Action::Reorder { pick, by, at_least: by });
    lab.split(&[&chain, &[proposer, copier]]);
    lab.lose(|_, _, _| false);
    lab.await_chain(&chain);
    lab.wait(Span::secs(3));

    let others = [chain[0], chain[1], chain[2], copier];
    lab.split(&[&others, &[proposer]]);
    lab.until(|lab| index(lab, copier, "committed_index") >= shared + writes);
    lab.split(&[&chain, &[proposer, copier]]);
    lab.wait(by);
    lab.story().end(lag);
    lab.wait(Span::secs(3));
    assert_eq!(index(&lab, copier, "last_index"), shared + writes);
    (lab, chain, proposer, copier)
}

#[test]
fn a_copier_keeps_committed_entries_and_leaves_a_source_that_contradicts_them() {
    for seed in 0..8 {
        let (mut lab, chain, proposer, copier) = stranded(Lab::founded(seed), 1);
        let stranded_at = index(&lab, copier, "committed_index");
        // The proposer goes on answering, and hears of no better log until the copier has one.
        lab.split(&[&[chain[0], chain[1], chain[2], copier], &[proposer, copier]]);
        lab.until(|lab| index(lab, copier, "committed_index") > stranded_at);
        assert_eq!(lab.get(copier, "key"), value(), "with seed {seed}");
        assert!(lab.exits().is_empty(), "with seed {seed}");
    }
}

/// The chain's disks are lost, and the copier returns after the recovery. Gives the nodes that run.
fn recover_from(lab: &mut Lab, chain: [usize; 3], proposer: usize, copier: usize) -> [usize; 4] {
    let all = [proposer, chain[1], chain[2], copier];
    lab.wipe(&chain);
    lab.start(&chain[1..]);
    lab.split(&[&all[..3], &[copier]]);
    lab.recover(&all[..3]);
    lab.split(&[&all]);
    all
}

#[test]
fn after_a_recovery_from_a_dead_end_the_copier_gives_its_data_up() {
    let (mut lab, chain, proposer, copier) = stranded(Lab::founded(0), 1);
    let all = recover_from(&mut lab, chain, proposer, copier);
    lab.await_chain(&all);
    assert_eq!(lab.get(copier, "key"), "old");
    assert!(lab.disk(copier).files().into_iter().any(|(name, _)| name.starts_with("superseded.")));
}

/// An entry after a START is taken as proof that the START has committed. Only a gateway with an old route
/// sends a write to a head that early, so the head must be the proposer.
#[test]
fn a_head_logs_no_write_until_its_start_has_committed() {
    let mut lab = Lab::founded(0);
    let [head, .., tail] = lab.order_of_chain();
    lab.set(head, "key", "old");
    let before = index(&lab, head, "last_index");
    lab.lose(|from, _, kind| kind == "ack" || (kind == "seal" && from != head));
    lab.kill(&[tail]);
    lab.until(|lab| index(lab, head, "last_index") > before);
    let write = lab.send(head, "SET key new");
    lab.wait(Span::millis(300));
    assert_eq!(index(&lab, head, "last_index"), before + 1);
    lab.lose(|_, _, _| false);
    lab.until(|lab| lab.reply(write).is_some());
    assert_eq!(lab.get(head, "key"), "new");
}

#[test]
fn a_recovery_that_names_both_the_copier_and_the_dead_end_succeeds_when_it_is_repeated() {
    let (mut lab, chain, proposer, copier) = stranded(Lab::founded(0), 1);
    let named = [proposer, copier, chain[0]];
    lab.wipe(&chain);
    lab.start(&chain[..1]);
    lab.split(&[&named]);
    assert_eq!(lab.force(&named), "+OK");
    lab.until(|lab| lab.exits() == [copier]);
    lab.recover(&named);
    assert_eq!(read_superseded(&lab, copier), value());
}

#[test]
fn a_backup_after_a_recovery_from_a_dead_end_has_none_of_the_copiers_data() {
    let mut lab = Lab::new(0);
    (lab.settings.log_retain_bytes, lab.settings.lanes) = (1 << 20, 16);
    lab.start(&ALL);
    lab.recover(&ALL);
    let (mut lab, chain, proposer, copier) = stranded(lab, 12);
    recover_from(&mut lab, chain, proposer, copier);
    lab.set(proposer, "key", "new");
    lab.split(&[&ALL]);
    lab.start(&chain[..1]);
    lab.wait(Span::secs(5));

    // A backup asks the next node first.
    let owner = (copier + ALL.len() - 1) % ALL.len();
    let target = lab.target(owner);
    lab.story().inject(target.clone(), Action::Operator("backup".into()));
    lab.wait(Span::secs(20));
    lab.story().inject(target, Action::Operator("restore".into()));
    lab.until(|lab| lab.field(proposer, "blank") == "1");

    let mut restored = Lab::new(0);
    restored.put_disk(owner, &lab.disk(owner));
    restored.start(&ALL);
    restored.recover(&ALL);
    assert_eq!(restored.get(owner, "key"), "new");
}

/// A former member holds a write, but not the START that committed it, so it ranks below the dead end.
/// It is off. Gives the chain that has that START, the proposer of the dead end, and that member.
fn with_a_former_member() -> (Lab, [usize; 3], usize, usize) {
    let mut lab = Lab::founded(0);
    let [head, second, mut quorum @ ..] = lab.order_of_chain();
    lab.set(head, "key", "old");
    lab.wait(Span::secs(1));
    let shared = index(&lab, head, "last_index");
    let has_more = |lab: &Lab, it: usize| index(lab, it, "last_index") > shared;
    lab.split(&[&[head, second], &quorum]);
    lab.lose(move |_, to, kind| to != second && ["append", "fetched"].contains(&kind));
    lab.send(head, "SET key committed");
    lab.until(|lab| quorum.iter().any(|&it| has_more(lab, it)));
    quorum.sort_by_key(|&it| has_more(&lab, it));
    let (chain, proposer) = ([head, quorum[0], quorum[1]], quorum[2]);
    lab.kill(&[second]);
    lab.split(&[&chain]);
    lab.lose(|_, _, _| false);
    lab.await_chain(&chain);
    assert_eq!(lab.get(head, "key"), "committed");
    (lab, chain, proposer, second)
}

/// It returns once a recovery from the dead end has committed so many `fillers`.
fn the_only_copy_of_a_write_returns(fillers: usize) {
    let (mut lab, chain, proposer, second) = with_a_former_member();
    let all = recover_from(&mut lab, chain, proposer, second);
    (0..fillers).for_each(|_| lab.set(proposer, "filler", &value()));
    lab.start(&[second]);
    lab.await_chain(&all);
    assert_eq!((lab.get(second, "key"), lab.exits()), ("old".into(), vec![]));
    assert_eq!(read_superseded(&lab, second), "committed");
}

#[test]
fn a_write_that_a_recovery_lacked_is_set_aside_and_not_cut_off() {
    the_only_copy_of_a_write_returns(0);
}

#[test]
fn a_write_that_a_recovery_lacked_is_set_aside_and_not_replaced_by_a_snapshot() {
    the_only_copy_of_a_write_returns(60);
}

/// It returns before the recovery, and hears the dead end. Gives it, the proposer and a blank node.
fn before_a_recovery() -> (Lab, [usize; 3]) {
    let (mut lab, chain, proposer, second) = with_a_former_member();
    let named = [second, proposer, chain[0]];
    lab.wipe(&chain);
    lab.split(&[&named]);
    lab.start(&named);
    lab.wait(Span::secs(10));
    (lab, named)
}

fn sets_aside(lab: &Lab, machine: usize) -> usize {
    lab.disk(machine).files().keys().filter(|name| name.starts_with("superseded.")).count()
}

#[test]
fn a_node_that_hears_a_dead_end_before_the_recovery_keeps_its_write() {
    let (mut lab, chain, proposer, second) = with_a_former_member();
    lab.split(&[&[proposer, second]]);
    lab.start(&[second]);
    lab.wait(Span::secs(10));
    assert_eq!(sets_aside(&lab, second), 0);
    let all = recover_from(&mut lab, chain, proposer, second);
    lab.await_chain(&all);
    assert_eq!(read_superseded(&lab, second), "committed");
}

#[test]
fn a_node_that_takes_part_in_the_recovery_sets_its_write_aside_and_runs_on() {
    for ordered in 0..3 {
        let (mut lab, mut named @ [second, ..]) = before_a_recovery();
        named.swap(0, ordered);
        lab.recover(&named);
        assert_eq!((lab.get(second, "key"), lab.exits()), ("old".into(), vec![]));
        assert_eq!(read_superseded(&lab, second), "committed");
    }
}

#[test]
fn a_power_loss_at_any_step_of_that_leaves_one_whole_file() {
    for step in 0..12 {
        let (mut lab, named @ [second, proposer, _]) = before_a_recovery();
        lab.send(proposer, &lab.order(&named));
        let end = lab.now() + Span::secs(1);
        while sets_aside(&lab, second) == 0 {
            assert!(lab.now() < end, "nothing is set aside");
            lab.wait(Span::micros(100));
        }
        lab.wait(Span::micros(200 * step));
        lab.start(&named);
        lab.recover(&named);
        assert_eq!(sets_aside(&lab, second), 1, "at step {step}");
        assert_eq!(read_superseded(&lab, second), "committed", "at step {step}");
    }
}

#[test]
fn with_no_room_for_that_file_it_exits_and_keeps_its_data() {
    let (mut lab, named @ [second, proposer, _]) = before_a_recovery();
    lab.lose(move |_, to, kind| to == second && kind == "fetched");
    lab.send(proposer, &lab.order(&named));
    lab.wait(Span::millis(100));
    lab.leave_room(second, 2);
    lab.lose(|_, _, _| false);
    lab.until(|lab| lab.exits() == [second]);
    lab.lift_room_limit(second);
    lab.recover(&named);
    assert!(!lab.disk(second).files().contains_key("superseded.0.state"));
    assert_eq!(read_superseded(&lab, second), "committed");
}

/// The recovered chain has lost a disk and its power, so the returning disk must not become blank.
#[test]
fn a_write_is_set_aside_before_a_snapshot_though_no_chain_serves() {
    let (mut lab, chain, proposer, second) = with_a_former_member();
    recover_from(&mut lab, chain, proposer, second);
    (0..60).for_each(|_| lab.set(proposer, "filler", &value()));
    lab.wipe(&chain[1..2]);
    lab.split(&[&ALL]);
    lab.start(&ALL);
    lab.await_chain(&ALL);
    assert_eq!((lab.get(second, "key"), lab.exits()), ("old".into(), vec![]));
    assert_eq!(read_superseded(&lab, second), "committed");
}
