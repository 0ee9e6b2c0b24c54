//! Sabotages that `replies` must catch.

use super::{fires, quiet};
use crate::saboteur::Sabotage;

#[test]
fn replies_catches_a_value_with_a_damaged_byte() {
    #[derive(Default)]
    struct Garbles;
    impl Sabotage for Garbles {
        fn reply(&mut self, bytes: &mut Vec<u8>) {
            if bytes.starts_with(b"$12\r\nv") {
                bytes[16] ^= 1;
            }
        }
    }
    fires::<Garbles>(&quiet(), "replies", "value that nobody wrote");
}

#[test]
fn replies_catches_a_status_with_the_wrong_role() {
    #[derive(Default)]
    struct Boasts;
    impl Sabotage for Boasts {
        fn reply(&mut self, bytes: &mut Vec<u8>) {
            if let Some(at) = bytes.windows(9).position(|line| line == b"role:tail") {
                bytes[at..at + 9].copy_from_slice(b"role:head");
            }
        }
    }
    fires::<Boasts>(&quiet(), "replies", "status contradicts itself");
}
