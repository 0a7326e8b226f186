//! The harness is in `crates/lab/src/sim/hostile`.

#![no_main]

libfuzzer_sys::fuzz_target!(|script: &[u8]| kedge_lab::sim::fuzz(script));
