//! Harm to synced bytes is either harmless or reported. It never gives a wrong answer.

use crate::device::{Device, DeviceFault, Image};
use crate::model::{Contents, MANIFEST, open, tiny, used_device};
use chainkv_core::engine::StorageError;
use reprise::Rng;

/// Reads everything, checkpoints on top and reads again. Returns whether damage was reported.
fn is_reported(image: &Image, expected: &Contents) -> bool {
    let (device, mut expected) = (Device::holding(image), expected.clone());
    let mut use_fully = || {
        assert!(Contents::on(&device)? == expected, "a wrong answer");
        expected.checkpoint(&mut *open(device.clone(), tiny())?, &mut Rng::new(0))?;
        assert!(Contents::on(&device)? == expected, "a wrong answer after a checkpoint");
        Ok(())
    };
    match use_fully() {
        Ok(()) => false,
        Err(StorageError::Damaged(_)) => true,
        Err(error) => panic!("damage was reported as {error}"),
    }
}

/// Harms each file at places `step` apart, and gives the percentage of those that were reported.
fn reports(seed: u64, step: usize, harm: impl Fn(&mut Vec<u8>, usize)) -> usize {
    let (device, contents) = used_device(&mut Rng::new(seed));
    let (sound, mut tried, mut reported) = (device.image(), 0, 0);
    for (name, bytes) in &sound {
        for place in (seed as usize..bytes.len()).step_by(step) {
            let mut image = sound.clone();
            harm(image.get_mut(name).unwrap(), place);
            tried += 1;
            reported += usize::from(is_reported(&image, &contents));
        }
    }
    100 * reported / tried
}

#[test]
fn a_flipped_bit_anywhere() {
    for seed in 0..4 {
        assert!(reports(seed, 29, |bytes, place| bytes[place] ^= 1 << (place % 8)) > 80);
    }
}

#[test]
fn a_file_cut_short_anywhere() {
    assert_eq!(reports(0, 61, Vec::truncate), 100);
}

#[test]
fn a_rotten_manifest_is_never_taken_for_an_older_one() {
    let (device, contents) = used_device(&mut Rng::new(0));
    for byte in 0..device.image()[MANIFEST].len() {
        let mut image = device.image();
        image.get_mut(MANIFEST).unwrap()[byte] ^= 1;
        assert!(is_reported(&image, &contents));
    }
}

#[test]
fn a_missing_file_is_reported_at_once() {
    let sound = used_device(&mut Rng::new(0)).0.image();
    for name in sound.keys().filter(|&name| name != MANIFEST) {
        let mut image = sound.clone();
        image.remove(name);
        assert!(matches!(open(Device::holding(&image), tiny()), Err(StorageError::Damaged(_))));
    }
}

/// A checksum kept beside its block would move with it, and agree.
#[test]
fn a_sound_file_in_the_place_of_another() {
    let (device, contents) = used_device(&mut Rng::new(0));
    let sound = device.image();
    for name in sound.keys() {
        for other in sound.values().filter(|&other| *other != sound[name]) {
            let mut image = sound.clone();
            image.insert(name.clone(), other.clone());
            assert!(is_reported(&image, &contents));
        }
    }
}

#[test]
fn any_write_of_a_checkpoint_or_merge_lost_or_misdirected() {
    let mut reported = 0;
    for seed in 0..6 {
        let mut rng = Rng::new(seed);
        let (original, last) = used_device(&mut rng);
        let changes = rng.clone();
        for call in 0.. {
            let (device, mut next) = (original.copy(), last.clone());
            let mut engine = open(device.clone(), tiny()).unwrap();
            let elsewhere = DeviceFault::Misdirected(rng.next_u64() as usize);
            device.plan(call, if seed % 2 == 0 { DeviceFault::LostWrite } else { elsewhere });
            match next.checkpoint(&mut *engine, &mut changes.clone()) {
                Ok(()) if device.state().fault.is_some() => break,
                Ok(()) => reported += usize::from(is_reported(&device.image(), &next)),
                Err(StorageError::Damaged(_)) => reported += 1,
                Err(error) => panic!("damage was reported as {error}"),
            }
        }
    }
    assert!(reported > 50, "{reported}");
}
