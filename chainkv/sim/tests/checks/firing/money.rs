//! Injected bugs that `money` must catch.

use super::{fires, quiet};
use crate::injected_bug::InjectedBug;

#[test]
fn money_catches_a_balance_that_is_off() {
    edits_replies!(LowersBalances, |bytes| {
        if bytes.starts_with(b"*4\r\n$3\r\n") && (b'2'..=b'9').contains(&bytes[8]) {
            bytes[8] -= 1;
        }
    });
    fires::<LowersBalances>(&quiet(), "money", "money destroyed");
}
