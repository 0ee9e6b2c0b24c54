//! Each target, on the same mutations of its examples every time.

use chainkv_fuzz::targets::ALL;
use fastrand::Rng;

fn mutate(input: &mut Vec<u8>, examples: &[Vec<u8>], rng: &mut Rng) {
    let at = rng.usize(..=input.len());
    let end = rng.usize(at..=input.len().min(at + 8));
    let donor = &examples[rng.usize(..examples.len())];
    let (end, new) = match rng.u8(..6) {
        0 => (end, vec![]),
        1 => (at, donor[rng.usize(..donor.len())..].iter().take(24).copied().collect()),
        2 => (input.len().min(at + 1), [&[0xff; 9][..], &[1]].concat()),
        3 => (input.len().min(at + 1), vec![rng.u8(..8)]),
        _ => (input.len().min(at + 1), vec![rng.u8(..)]),
    };
    input.splice(at..end, new);
}

fn survives(target: &str, inputs: u32) {
    let (_, examples, run) = ALL.into_iter().find(|(name, ..)| *name == target).unwrap();
    let (examples, mut rng) = (examples(), Rng::with_seed(1));
    examples.iter().for_each(|example| run(example));
    for _ in 0..inputs {
        let mut input = examples[rng.usize(..examples.len())].clone();
        (0..rng.u8(1..4)).for_each(|_| mutate(&mut input, &examples, &mut rng));
        let outcome = std::panic::catch_unwind(|| run(&input));
        assert!(outcome.is_ok(), "the input was b\"{}\"", input.escape_ascii());
    }
}

#[test]
fn no_client_does_harm() {
    survives("client", 20_000);
}

#[test]
fn no_message_does_harm() {
    survives("peer", 50_000);
}

#[test]
fn no_log_does_harm() {
    survives("log", 4_000);
}
