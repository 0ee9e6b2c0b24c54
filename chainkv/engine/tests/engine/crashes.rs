//! Crashes, power losses and refusals are not damage, and leave the last checkpoint or the next.

use crate::device::DeviceFault;
use super::model::{Contents, SMALL_CACHE, open, used_device};
use chainkv_core::engine::StorageError;
use reprise::Rng;

#[test]
fn a_checkpoint_cut_short_at_any_call_is_all_or_nothing() {
    for (seed, fault) in (0..12).zip([DeviceFault::Crash, DeviceFault::FailedSync, DeviceFault::Full].repeat(4)) {
        let mut rng = Rng::new(seed);
        let (original, last) = used_device(&mut rng);
        let changes = rng.clone();
        for call in 0.. {
            let (device, mut next) = (original.copy(), last.clone());
            let mut engine = open(device.clone(), SMALL_CACHE).unwrap();
            device.plan(call, fault);
            let result = next.checkpoint(&mut *engine, &mut changes.clone());
            drop(engine);
            device.state().fault = None;
            device.lose_power(&mut rng);
            let found = Contents::on(&device).unwrap();
            match result {
                Ok(()) => {
                    assert!(found == next && call > 3);
                    break;
                }
                Err(StorageError::Disk(_)) => assert!(found == last || found == next),
                Err(error) => panic!("{fault:?} at call {call} was reported as {error}"),
            }
        }
    }
}

/// One file suffers defect after defect, also while it is being opened, with or without a power
/// loss after each. Whatever an engine has once shown must stay.
#[test]
fn a_long_life_of_crashes_never_goes_back() {
    let (mut cut_opens, mut kept_unfinished) = (0, 0);
    for seed in 0..40 {
        let mut rng = Rng::new(seed);
        let (device, mut last) = used_device(&mut rng);
        let mut next = last.clone();
        for _ in 0..60 {
            let fault = [DeviceFault::Crash, DeviceFault::FailedSync, DeviceFault::Full][rng.below(3) as usize];
            let horizon = if rng.below(3) == 0 { 4 } else { 100 };
            device.plan(rng.below(horizon) as usize, fault);
            let cache = if rng.below(2) == 0 { SMALL_CACHE } else { 1 << 20 };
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
                        if let Err(error) = next.checkpoint(&mut *engine, &mut rng) {
                            break error;
                        }
                    }
                }
            };
            assert!(matches!(error, StorageError::Disk(_)), "seed {seed}: {error}");
            if rng.below(2) == 0 {
                device.lose_power(&mut rng);
            }
        }
    }
    assert!(cut_opens > 20 && kept_unfinished > 20, "{cut_opens} {kept_unfinished}");
}

#[test]
fn an_engine_that_failed_makes_no_more_checkpoints() {
    let mut rng = Rng::new(0);
    let (device, mut contents) = used_device(&mut rng);
    let mut engine = open(device.clone(), SMALL_CACHE).unwrap();
    device.plan(0, DeviceFault::FailedSync);
    let failure = contents.checkpoint(&mut *engine, &mut rng);
    assert!(matches!(failure, Err(StorageError::Disk(_))));
    assert_eq!(contents.checkpoint(&mut *engine, &mut rng), failure);
}

#[test]
fn staged_changes_go_with_an_engine_that_is_dropped() {
    let (device, contents) = used_device(&mut Rng::new(0));
    let mut engine = open(device.clone(), SMALL_CACHE).unwrap();
    let view = engine.view().unwrap();
    let deletions: Vec<_> = contents.values.keys().map(|key| (key.clone(), None)).collect();
    let due = engine.begin(deletions).unwrap();
    engine.stage(&due[1..]).unwrap();
    assert!(Contents::of(&*view).unwrap() == contents);
    drop((view, engine));
    assert!(Contents::on(&device).unwrap() == contents);
}
