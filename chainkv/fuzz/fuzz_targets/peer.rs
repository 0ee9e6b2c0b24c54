//! See `chainkv_fuzz::targets::peer`.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| chainkv_fuzz::targets::peer::run(input));
