//! A model of chain changes over the store's own `Seat`, `Processes`, `find_quorum` and `next_era`.
//!
//! It draws histories of restarts, new machines, chain changes and recoveries, each of which may stop
//! half-way. After every step, it offers the rule every set of five machines in every lineage.
//!
//! It has no data. Any machine may show a used disk of any lineage, which covers all wipes, rollbacks and
//! copies. Any one member of the newest chain may then be the only intact replica, so a quorum of
//! five must have them all.

mod flaws;
mod world;

use fastrand::Rng;
use flaws::Flaw;
use std::ops::Range;
use world::{Tally, World};

const STEPS: usize = 14;

/// Gives the first history in which a quorum is wrong, or a plain power cut has none.
fn explore(seeds: Range<u64>, flaw: Option<Flaw>) -> Result<Tally, String> {
    let mut tally = Tally::default();
    for seed in seeds {
        let mut rng = Rng::with_seed(seed);
        let mut world = World::founded(flaw);
        for _ in 0..STEPS {
            let checked = world.step(&mut rng, &mut tally).and_then(|()| world.check(&mut tally));
            checked.map_err(|what| format!("seed {seed}: {what}, after\n{}", world.story))?;
        }
    }
    Ok(tally)
}

fn assert_rule_holds(seeds: Range<u64>) {
    let histories = seeds.end - seeds.start;
    let tally = explore(seeds, None).unwrap_or_else(|history| panic!("{history}"));
    println!("{tally:?}");
    for reached in [tally.by_voters, tally.by_five, tally.by_order, tally.plain_power_cuts] {
        assert!(reached > histories / 4, "the histories hardly reach some case: {tally:?}");
    }
}

#[test]
fn five_are_a_quorum_only_with_the_newest_chain_and_always_after_a_plain_power_cut() {
    assert_rule_holds(0..2_000);
}

#[test]
fn the_model_finds_each_flaw() {
    for flaw in Flaw::ALL {
        let Err(history) = explore(0..20_000, Some(flaw)) else { panic!("{flaw:?} passes") };
        println!("{flaw:?}, {history}");
        let is_unsafe = history.contains("lack the newest chain");
        assert_eq!(is_unsafe, flaw != Flaw::SignsAtConfirm, "{flaw:?}, {history}");
    }
}

mod slow {
    #[test]
    fn the_rule_holds_in_many_more_histories() {
        super::assert_rule_holds(2_000..200_000);
    }
}
