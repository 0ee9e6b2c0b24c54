//! Injected bugs that `replies` must catch.

use super::{fires, quiet, replace, unloaded, with};
use crate::injected_bug::InjectedBug;

#[test]
fn replies_catches_a_value_with_a_damaged_byte() {
    #[derive(Default)]
    struct Garbles;
    impl InjectedBug for Garbles {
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
    impl InjectedBug for Boasts {
        fn reply(&mut self, bytes: &mut Vec<u8>) {
            if let Some(at) = bytes.windows(9).position(|line| line == b"role:tail") {
                bytes[at..at + 9].copy_from_slice(b"role:head");
            }
        }
    }
    fires::<Boasts>(&quiet(), "replies", "status contradicts itself");
}

#[test]
fn replies_catches_a_false_status_at_rest() {
    #[derive(Default)]
    struct Modest;
    impl InjectedBug for Modest {
        fn reply(&mut self, bytes: &mut Vec<u8>) {
            replace(bytes, "lease:1", "lease:0");
        }
    }
    fires::<Modest>(&unloaded(), "replies", "status is false");
}

#[test]
fn replies_catches_a_serving_node_that_accepts_recovery() {
    #[derive(Default)]
    struct Obliges;
    impl InjectedBug for Obliges {
        fn reply(&mut self, bytes: &mut Vec<u8>) {
            replace(bytes, "-ERR a chain is serving", "+OK");
        }
    }
    fires::<Obliges>(&unloaded(), "replies", "recovery forced on a serving chain");
}

#[test]
fn replies_catches_a_wrong_password_that_is_accepted() {
    #[derive(Default)]
    struct Trusts;
    impl InjectedBug for Trusts {
        fn reply(&mut self, bytes: &mut Vec<u8>) {
            replace(bytes, "-WRONGPASS", "+OK");
        }
    }
    fires::<Trusts>(&with(unloaded(), &[("password", 1)]), "replies", "password ignored");
}

#[test]
fn replies_catches_a_transaction_that_is_answered_in_part() {
    #[derive(Default)]
    struct Curt;
    impl InjectedBug for Curt {
        fn reply(&mut self, bytes: &mut Vec<u8>) {
            replace(bytes, "*2\r\n+OK\r\n+OK", "*1\r\n+OK");
        }
    }
    fires::<Curt>(&with(quiet(), &[("transactions", 1)]), "replies", "reply of the wrong shape");
}
