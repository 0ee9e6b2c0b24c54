//! A new chain takes no write while the old tail can still read by its lease alone.

use crate::lab::{ALL, Lab};
use reprise::Span;

fn founded(seed: u64) -> Lab {
    let mut lab = Lab::new(seed);
    lab.never_frozen = true;
    lab.start(&ALL);
    lab.recover(&ALL);
    lab
}

fn with_role(lab: &Lab, machines: &[usize], role: &str) -> usize {
    *machines.iter().find(|&&it| lab.field(it, "role") == role).expect("a chain serves")
}

/// Shows that the tail does read with no help from the others.
fn assert_reads_alone(lab: &mut Lab, tail: usize) {
    lab.wait(Span::secs(1));
    lab.lose(|_, _, kind| kind == "renew");
    assert_eq!(lab.ask(tail, "GET key"), "old");
    lab.lose(|_, _, _| false);
}

#[test]
fn another_process_with_the_tails_number_does_not_end_the_lease_wait() {
    let mut tried = 0;
    for seed in 0..16 {
        let mut lab = founded(seed);
        let spare = lab.add_machine(4);
        let with_spare = [0, 1, 2, 3, spare];
        lab.split(&[&with_spare, &[4]]);
        lab.start(&[spare]);
        lab.await_chain(&with_spare);
        if lab.field(spare, "role") != "tail" {
            continue;
        }
        let [head, middle] = ["head", "middle"].map(|role| with_role(&lab, &with_spare, role));
        lab.set(head, "key", "old");
        assert_reads_alone(&mut lab, spare);

        // A planned stop has a chain proposed at once, and machine 4 answers in the tail's place.
        lab.split(&[&ALL, &[spare]]);
        assert_eq!(lab.ask(middle, "CHAINKV RESTART"), "+OK");
        lab.set(head, "key", "new");
        assert_ne!(lab.ask(spare, "GET key"), "old", "with seed {seed}");
        tried += 1;
    }
    assert!(tried >= 4, "{tried}");
}

/// The forced quorum holds the very process that was the tail of the last chain that it knows of.
#[test]
fn a_forced_recovery_waits_for_the_lease_of_a_chain_that_it_never_heard_of() {
    for seed in 0..8 {
        let mut lab = founded(seed);
        let first_tail = with_role(&lab, &ALL, "tail");
        let [behind, others @ ..] = [1, 2, 3, 4].map(|step| (first_tail + step) % 5);
        lab.split(&[&[first_tail, behind], &others]);
        lab.await_chain(&others);
        let [head, tail] = ["head", "tail"].map(|role| with_role(&lab, &others, role));
        lab.set(head, "key", "old");

        let named = [first_tail, behind, lab.add_machine(head)];
        lab.split(&[&named, &others]);
        lab.start(&named[2..]);
        lab.wait(Span::secs(3));
        assert_reads_alone(&mut lab, tail);
        lab.kill(&[head]);
        assert_eq!(lab.ask(first_tail, &lab.order(&named)), "+OK");
        lab.set(first_tail, "key", "new");
        assert_ne!(lab.ask(tail, "GET key"), "old", "with seed {seed}");
    }
}

#[test]
fn writes_resume_within_two_seconds_of_losing_the_tail() {
    for seed in 0..16 {
        let mut lab = founded(seed);
        let [head, .., tail] = lab.order_of_chain();
        lab.wait(Span::millis(2_000 + 37 * seed));
        lab.kill(&[tail]);
        let stop = lab.longest_stop(head, Span::secs(5));
        assert!(stop < Span::secs(2), "with seed {seed}, writes stopped for {stop}");
    }
}

/// The tail hears only its renewals' answers, and is heard only in its renewals. So it holds a lease
/// until the others are sealed, and the first proposals that seal them come to nothing.
#[test]
fn the_wait_counts_from_the_last_renewal_however_many_proposals_fail() {
    for seed in 0..32 {
        let mut lab = founded(seed);
        let [head, restarted, _, _, tail] = lab.order_of_chain();
        lab.set(head, "key", "old");
        assert_reads_alone(&mut lab, tail);
        let is_cut =
            move |from, to, kind: &str| [from, to].contains(&tail) && !kind.starts_with("renew");
        lab.lose(move |from, to, kind| is_cut(from, to, kind) || kind == "confirm");
        lab.until(|lab| lab.field(head, "role") == "non_member");
        lab.wait(Span::millis(20 * (seed / 2)));
        if seed % 2 == 0 {
            lab.start(&[restarted]);
        } else if let Some(proposer) = ALL.into_iter().find(|&it| lab.is_proposing(it)) {
            lab.start(&[proposer]);
        }
        lab.lose(is_cut);
        lab.set(head, "key", "new");
        assert_ne!(lab.ask(tail, "GET key"), "old", "with seed {seed}");
    }
}

/// No node knows what another's file says.
#[test]
fn nodes_that_never_read_by_a_lease_wait_for_that_of_a_tail_that_does() {
    let mut tried = 0;
    for seed in 0..16 {
        let mut lab = Lab::new(seed);
        lab.never_frozen = true;
        lab.start(&[4]);
        lab.recover(&ALL);
        let [head, .., 4] = lab.order_of_chain() else { continue };
        lab.set(head, "key", "old");
        assert_reads_alone(&mut lab, 4);
        lab.lose(|from, to, kind| [from, to].contains(&4) && !kind.starts_with("renew"));
        lab.set(head, "key", "new");
        assert_ne!(lab.ask(4, "GET key"), "old", "with seed {seed}");
        tried += 1;
    }
    assert!(tried >= 4, "{tried}");
}
