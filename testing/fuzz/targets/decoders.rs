//! The harness, and the table of decoders, are in `testing/formats`.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| kedge_formats::fuzz(input));
