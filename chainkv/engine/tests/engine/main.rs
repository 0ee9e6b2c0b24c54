//! The engine's promises: in ordinary use, through crashes, and on a damaged disk.

#![allow(clippy::duplicate_mod, reason = "a small and a large engine promise the same")]

mod device;

macro_rules! promises {
    (large from $bytes:expr) => {
        const LARGE_BYTES: u64 = $bytes;

        mod crashes;
        mod damage;
        mod model;
        mod ordinary;
        mod threads;
    };
}

#[path = "."]
mod small {
    promises!(large from u64::MAX);
}

#[path = "."]
mod large {
    promises!(large from 0);

    mod runs;
}
