//! The salt, which shifts all luck on purpose, as an edit to the simulator does by accident.
//!
//! A test that passes only without a salt depends on luck. The salt is the text of `$REPRISE_SALT`.
//! A build takes it when it is compiled, and not when it runs. So a salted build has its own ID, and
//! a run still depends only on its build and its plan.

use std::sync::OnceLock;

static SALT: OnceLock<u64> = OnceLock::new();

/// The number to draw from in place of `seed`. Without a salt, that is `seed`.
#[inline]
pub fn salted(seed: u64) -> u64 {
    seed ^ SALT.get_or_init(|| hash(&std::env::var("REPRISE_SALT").unwrap_or_default()))
}

/// Gives this process its salt, unless it has one. It then never reads the environment for it.
#[doc(hidden)]
pub fn fix_salt(text: Option<&str>) {
    SALT.get_or_init(|| hash(text.unwrap_or_default()));
}

fn hash(text: &str) -> u64 {
    if text.is_empty() { 0 } else { xxhash_rust::xxh3::xxh3_64(text.as_bytes()) }
}
