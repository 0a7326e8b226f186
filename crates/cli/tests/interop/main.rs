//! Kedge beside other programs: SeaweedFS, OpenSSL and curl.
//!
//! The other tests need only Rust and a C compiler, so `cargo test` leaves these out. CI runs them
//! with `cargo test --workspace --test interop`.

#[path = "../cli/common/mod.rs"]
#[expect(dead_code, unused_imports, reason = "the other test program uses the rest")]
mod common;
mod curl;
#[path = "../cli/object_store/evicted.rs"]
mod evicted;
mod openssl;
mod s3;
mod seaweedfs;
