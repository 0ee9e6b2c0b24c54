//! A node reports its log, and then copies a longer one from outside the quorum. It can never
//! confirm the shorter log, so the proposer must start again.

use crate::lab::Lab;
use reprise::Span;

/// The lost CONFIRM is repeated within a tick of 250 ms. Any of the proposer's timeouts takes longer.
const RESTART_MAX: Span = Span::millis(300);

#[test]
fn a_proposer_starts_again_at_once_when_a_member_has_passed_its_log() {
    let mut tried = 0;
    for seed in 0..32 {
        let mut lab = Lab::founded(seed);
        let [head, second, quorum @ ..] = lab.order_of_chain();
        let copier = quorum[0];
        lab.set(head, "key", "old");
        lab.wait(Span::millis(1_000 + 37 * seed));

        // The head is sealed and seems sound, so only the proposer knows that its report is lost.
        let is_cut = move |from, _, kind: &str| from == head && kind != "heartbeat";
        lab.lose(move |from, to, kind| is_cut(from, to, kind) || kind == "confirm");
        let reported = lab.field(copier, "last_index");
        lab.kill(&[second]);
        lab.send(head, "SET key new");
        lab.wait(Span::millis(20));
        lab.start(&[head]);
        lab.until(|lab| quorum.iter().any(|&it| lab.is_proposing(it)));
        lab.wait(Span::millis(200));
        if lab.is_proposing(copier) {
            // A proposer copies only from its quorum.
            continue;
        }
        let is_cut =
            move |from, to, kind: &str| is_cut(from, to, kind) && (to, kind) != (copier, "fetched");
        lab.lose(move |from, to, kind| is_cut(from, to, kind) || kind == "confirm");
        lab.until(|lab| lab.field(copier, "last_index") != reported);
        assert!(quorum[1..].iter().any(|&it| lab.is_proposing(it)), "with seed {seed}");

        lab.lose(is_cut);
        let (ahead_at, epoch) = (lab.now(), lab.field(copier, "promised"));
        lab.until(|lab| lab.field(copier, "promised") != epoch);
        let took = lab.now().saturating_sub(ahead_at);
        assert!(took < RESTART_MAX, "with seed {seed}, it started again after {took}");
        lab.await_chain(&quorum);
        assert_eq!(lab.get(copier, "key"), "new", "with seed {seed}");
        tried += 1;
    }
    assert!(tried >= 8, "{tried}");
}
