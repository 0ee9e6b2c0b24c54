//! Harm to synced bytes is either harmless or reported. It never gives a wrong answer.

use crate::device::{Device, DeviceFault};
use super::model::{Contents, SMALL_CACHE, open, used_device};
use chainkv_core::engine::StorageError;
use reprise::Rng;
use std::sync::Arc;

const PAGE: usize = 4096;

/// Reads everything, checkpoints on top and reads again. Returns whether damage was reported.
fn is_reported(device: &Arc<Device>, expected: &Contents) -> bool {
    let use_fully = || {
        let mut expected = expected.clone();
        assert!(Contents::on(device)? == expected, "a wrong answer");
        expected.checkpoint(&mut *open(device.clone(), SMALL_CACHE)?, &mut Rng::new(0))?;
        assert!(Contents::on(device)? == expected, "a wrong answer after a checkpoint");
        Ok(())
    };
    match use_fully() {
        Ok(()) => false,
        Err(StorageError::Damaged(_)) => true,
        Err(error) => panic!("damage was reported as {error}"),
    }
}

/// Harms each page of a file in turn, and counts the reports.
fn reports(bytes: &[u8], expected: &Contents, mut harm: impl FnMut(&mut Vec<u8>, usize)) -> usize {
    let harmed = (0..bytes.len()).step_by(PAGE).map(|offset| {
        let mut bytes = bytes.to_vec();
        harm(&mut bytes, offset);
        Device::holding(bytes)
    });
    harmed.filter(|device| is_reported(device, expected)).count()
}

#[test]
fn a_flipped_bit_in_any_page() {
    for seed in 0..4 {
        let mut rng = Rng::new(seed);
        let (device, contents) = used_device(&mut rng);
        let flip = |bytes: &mut Vec<u8>, page| {
            bytes[page + rng.below(PAGE as u64) as usize] ^= 1 << rng.below(8);
        };
        assert!(reports(&device.state().durable, &contents, flip) > 5);
    }
}

#[test]
fn a_file_cut_short_anywhere() {
    let (device, contents) = used_device(&mut Rng::new(0));
    let cut = |bytes: &mut Vec<u8>, page| bytes.truncate(page + 100);
    assert!(reports(&device.state().durable, &contents, cut) > 5);
}

#[test]
fn any_one_rotten_header_is_mended_without_going_back() {
    let (device, contents) = used_device(&mut Rng::new(0));
    let sound = device.state().durable.clone();
    for byte in (0..512).chain(PAGE..PAGE + 512).step_by(3) {
        let mut bytes = sound.clone();
        bytes[byte] ^= 1;
        let device = Device::holding(bytes);
        assert!(Contents::on(&device).unwrap() == contents);
        assert!(device.state().durable == sound);
    }
}

#[test]
fn any_write_of_a_checkpoint_lost_or_misdirected() {
    let mut reported = 0;
    for seed in 0..6 {
        let mut rng = Rng::new(seed);
        let (original, last) = used_device(&mut rng);
        let (changes, sectors) = (rng.clone(), original.state().durable.len() as u64 / 512);
        for call in 0.. {
            let (device, mut next) = (original.copy(), last.clone());
            let mut engine = open(device.clone(), SMALL_CACHE).unwrap();
            let elsewhere = DeviceFault::Misdirected(rng.below(sectors) as usize * 512);
            device.plan(call, if seed % 2 == 0 { DeviceFault::LostWrite } else { elsewhere });
            match next.checkpoint(&mut *engine, &mut changes.clone()) {
                Ok(()) if device.state().fault.is_some() => break,
                Ok(()) => reported += usize::from(is_reported(&device.copy(), &next)),
                Err(error) => assert!(matches!(error, StorageError::Damaged(_))),
            }
        }
    }
    assert!(reported > 50, "{reported}");
}

/// A checksum kept beside its page would go stale with it, and agree.
#[test]
fn everything_from_any_page_on_reverting_to_an_older_checkpoint() {
    let mut rng = Rng::new(0);
    let (device, mut contents) = used_device(&mut rng);
    let old = device.state().durable.clone();
    let mut engine = open(device.clone(), SMALL_CACHE).unwrap();
    for _ in 0..4 {
        contents.checkpoint(&mut *engine, &mut rng).unwrap();
        let revert = |bytes: &mut Vec<u8>, page: usize| {
            let from = page.clamp(PAGE, old.len());
            bytes[from..old.len()].copy_from_slice(&old[from..]);
        };
        assert!(reports(&device.state().durable, &contents, revert) > 5);
    }
}
