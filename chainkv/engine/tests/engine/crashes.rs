//! Crashes, power losses and refusals are not damage, and leave the last checkpoint or the next.

use crate::device::Mishap;
use super::model::{Contents, SMALL_CACHE, open, used_device};
use chainkv_core::engine::StorageError;
use reprise::Dice;

#[test]
fn a_checkpoint_cut_short_at_any_call_is_all_or_nothing() {
    for (seed, mishap) in (0..12).zip([Mishap::Death, Mishap::FailedSync, Mishap::Full].repeat(4)) {
        let mut dice = Dice::new(seed);
        let (original, last) = used_device(&mut dice);
        let changes = dice.clone();
        for call in 0.. {
            let (device, mut next) = (original.copy(), last.clone());
            let mut engine = open(device.clone(), SMALL_CACHE).unwrap();
            device.plan(call, mishap);
            let result = next.checkpoint(&mut *engine, &mut changes.clone());
            drop(engine);
            device.state().mishap = None;
            device.lose_power(&mut dice);
            let found = Contents::on(&device).unwrap();
            match result {
                Ok(()) => {
                    assert!(found == next && call > 3);
                    break;
                }
                Err(StorageError::Disk(_)) => assert!(found == last || found == next),
                Err(error) => panic!("{mishap:?} at call {call} was reported as {error}"),
            }
        }
    }
}

/// One file suffers mishap after mishap, also while it is being opened, with or without a power
/// loss after each. Whatever an engine has once shown must stay.
#[test]
fn a_long_life_of_crashes_never_goes_back() {
    let (mut cut_opens, mut kept_unfinished) = (0, 0);
    for seed in 0..40 {
        let mut dice = Dice::new(seed);
        let (device, mut last) = used_device(&mut dice);
        let mut next = last.clone();
        for _ in 0..60 {
            let mishap = [Mishap::Death, Mishap::FailedSync, Mishap::Full][dice.below(3) as usize];
            let horizon = if dice.below(3) == 0 { 4 } else { 100 };
            device.plan(dice.below(horizon) as usize, mishap);
            let cache = if dice.below(2) == 0 { SMALL_CACHE } else { 1 << 20 };
            let error = match open(device.clone(), cache) {
                Err(error) => {
                    cut_opens += 1;
                    error
                }
                Ok(mut engine) => {
                    let found = Contents::of(&*engine.view().unwrap()).unwrap();
                    assert!(found == last || found == next, "seed {seed}");
                    kept_unfinished += usize::from(found != last);
                    next = found;
                    loop {
                        last = next.clone();
                        if let Err(error) = next.checkpoint(&mut *engine, &mut dice) {
                            break error;
                        }
                    }
                }
            };
            assert!(matches!(error, StorageError::Disk(_)), "seed {seed}: {error}");
            if dice.below(2) == 0 {
                device.lose_power(&mut dice);
            }
        }
    }
    assert!(cut_opens > 20 && kept_unfinished > 20, "{cut_opens} {kept_unfinished}");
}

#[test]
fn an_engine_that_failed_makes_no_more_checkpoints() {
    let mut dice = Dice::new(0);
    let (device, mut contents) = used_device(&mut dice);
    let mut engine = open(device.clone(), SMALL_CACHE).unwrap();
    device.plan(0, Mishap::FailedSync);
    let failure = contents.checkpoint(&mut *engine, &mut dice);
    assert!(matches!(failure, Err(StorageError::Disk(_))));
    assert_eq!(contents.checkpoint(&mut *engine, &mut dice), failure);
}

#[test]
fn staged_changes_go_with_an_engine_that_is_dropped() {
    let (device, contents) = used_device(&mut Dice::new(0));
    let mut engine = open(device.clone(), SMALL_CACHE).unwrap();
    let view = engine.view().unwrap();
    let deletions: Vec<_> = contents.values.keys().map(|key| (key.clone(), None)).collect();
    let due = engine.begin(deletions).unwrap();
    engine.stage(&due[1..]).unwrap();
    assert!(Contents::of(&*view).unwrap() == contents);
    drop((view, engine));
    assert!(Contents::on(&device).unwrap() == contents);
}
