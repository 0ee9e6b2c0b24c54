//! One node loses a share of its messages, at random.

use crate::lab::{ALL, Lab};
use reprise_host::Span;
use std::cell::RefCell;

/// The seed also picks the node's place and the direction, and whether another node is down.
#[test]
fn a_node_that_loses_most_of_its_messages_never_stops_writes_for_long() {
    for seed in 0..240 {
        let mut lab = Lab::founded(seed);
        let chain = lab.order_of_chain();
        let [victim, gateway, down] = [0, 2, 3].map(|step| chain[(seed as usize + step) % 5]);
        let (outbound, inbound) = (seed / 5 % 3 != 0, seed / 5 % 3 != 1);
        if seed / 15 % 4 == 0 {
            lab.kill(&[down]);
        }
        lab.wait(Span::millis(6_000 + 37 * (seed % 27)));
        let random = RefCell::new(fastrand::Rng::with_seed(seed));
        lab.lose(move |from, to, _| {
            ((outbound && from == victim) || (inbound && to == victim))
                && random.borrow_mut().u32(..100) < 60
        });
        let stop = lab.longest_stop(gateway, Span::secs(20));
        assert!(stop < Span::millis(3_500), "with seed {seed}, writes stopped for {stop}");
    }
}

/// Losses show whether the node is in a chain or not, so a longer probation would prove nothing.
#[test]
fn a_node_rejoins_as_soon_after_its_fifth_spell_of_losses_as_after_its_first() {
    let mut lab = Lab::founded(1);
    for spell in 0..5 {
        let random = RefCell::new(fastrand::Rng::with_seed(spell));
        lab.lose(move |_, to, _| to == 4 && random.borrow_mut().u32(..100) < 60);
        lab.longest_stop(1, Span::secs(8));
        lab.lose(|_, _, _| false);
        lab.longest_stop(1, Span::secs(10));
        assert!(lab.is_chain(&ALL), "node 4 is still out after spell {spell}");
    }
}
