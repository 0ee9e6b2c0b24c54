//! See `chainkv_fuzz::targets::client`.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| chainkv_fuzz::targets::client::run(input));
