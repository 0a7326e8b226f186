//! The harness is in `testing/sim/src/hostile`.

#![no_main]

libfuzzer_sys::fuzz_target!(|script: &[u8]| kedge_sim::fuzz(script));
