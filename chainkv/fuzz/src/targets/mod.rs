//! One module for each decoder. Its `run` panics if the input did harm, and its `examples` are
//! sound inputs for a search to begin from.

pub mod client;
pub mod log;
pub mod peer;

use crate::Rig;
use chainkv_core::Settings;
use std::cell::RefCell;

/// A target's name, examples and entry point.
pub type Target = (&'static str, fn() -> Vec<Vec<u8>>, fn(&[u8]));

/// Every target.
pub const ALL: [Target; 3] = [
    ("client", client::examples, client::run),
    ("peer", peer::examples, peer::run),
    ("log", log::examples, log::run),
];

/// Forming a chain costs far more than an input does, so a rig serves this many.
const INPUTS_PER_RIG: u32 = 2_000;

fn with_rig(feed: impl FnOnce(&mut Rig)) {
    thread_local! {
        static KEPT: RefCell<Option<(Rig, u32)>> = const { RefCell::new(None) };
    }
    let kept = KEPT.take().filter(|&(_, inputs)| inputs < INPUTS_PER_RIG);
    let (mut rig, inputs) = kept.unwrap_or_else(|| (Rig::serving(Settings::default()), 0));
    feed(&mut rig);
    KEPT.set(Some((rig, inputs + 1)));
}
