//! See `chainkv_fuzz::targets::log`.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| chainkv_fuzz::targets::log::run(input));
