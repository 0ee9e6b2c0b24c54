//! Crashes, power losses and refusals are not damage, and leave the last checkpoint or the next.

use crate::device::DeviceFault;
use crate::model::{Contents, key, open, tiny, used_device};
use chainkv_core::engine::StorageError;
use reprise::{Disk, Rng};

#[test]
fn a_checkpoint_or_merge_cut_short_at_any_call_is_all_or_nothing() {
    for (seed, fault) in
        (0..12).zip([DeviceFault::Crash, DeviceFault::FailedSync, DeviceFault::Full].repeat(4))
    {
        let mut rng = Rng::new(seed);
        let (original, last) = used_device(&mut rng);
        let changes = rng.clone();
        for call in 0.. {
            let (device, mut next) = (original.copy(), last.clone());
            let mut engine = open(device.clone(), tiny()).unwrap();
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

/// One directory suffers defect after defect, also while it is being opened, with or without a power
/// loss after each. Whatever an engine has once shown must stay.
#[test]
fn a_long_life_of_crashes_never_goes_back() {
    let (mut cut_opens, mut kept_unfinished) = (0, 0);
    for seed in 0..40 {
        let mut rng = Rng::new(seed);
        let (device, mut last) = used_device(&mut rng);
        let mut next = last.clone();
        for _ in 0..60 {
            let fault = [DeviceFault::Crash, DeviceFault::FailedSync, DeviceFault::Full]
                [rng.below(3) as usize];
            let horizon = if rng.below(3) == 0 { 4 } else { 100 };
            device.plan(rng.below(horizon) as usize, fault);
            let error = match open(device.clone(), tiny()) {
                Err(error) => {
                    cut_opens += 1;
                    error
                }
                Ok(mut engine) => {
                    let found = Contents::of(&*engine.view()).unwrap();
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
fn an_engine_whose_sync_has_failed_changes_nothing_more() {
    let (original, _) = used_device(&mut Rng::new(0));
    let change = || vec![("key".into(), Some("value".into()))];
    for call in 0.. {
        let device = original.copy();
        let mut engine = open(device.clone(), tiny()).unwrap();
        device.plan(call, DeviceFault::FailedSync);
        let failure = engine.checkpoint(change(), b"");
        if device.state().fault.is_some() {
            return assert!(call > 3);
        }
        assert!(matches!(failure, Err(StorageError::Disk(_))));
        let calls = device.state().calls;
        assert_eq!(engine.checkpoint(change(), b""), failure);
        assert_eq!(engine.rename("other"), failure);
        assert_eq!(device.state().calls, calls);
    }
}

#[test]
fn a_merge_that_is_not_committed_changes_nothing() {
    let (device, contents) = used_device(&mut Rng::new(0));
    let mut engine = open(device.clone(), tiny()).unwrap();
    engine.checkpoint(vec![("absent".into(), None)], &contents.summary).unwrap();
    let (view, before) = (engine.view(), device.image());
    let merged = engine.next_merge().unwrap()().unwrap();
    assert!(Contents::on(&device.copy()).unwrap() == contents && device.image() != before);
    drop(merged);
    engine.view().release().unwrap();
    drop(engine);
    view.release().unwrap();
    assert!(device.image() == before);
}

#[test]
fn a_merge_that_finds_the_disk_full_frees_what_it_took() {
    let (original, _) = used_device(&mut Rng::new(0));
    let changes = Vec::from_iter((100..900).map(|it| (key(it), Some(vec![0; 99].into()))));
    open(original.clone(), tiny()).unwrap().checkpoint(changes, b"").unwrap();
    for call in 0.. {
        let device = original.copy();
        let engine = open(device.clone(), tiny()).unwrap();
        device.plan(call, DeviceFault::Full);
        if engine.next_merge().unwrap()().is_ok() {
            return assert!(call > 3);
        }
        assert_eq!(device.list(), original.list());
    }
}
