//! What the stores' tests share.

use kedge_committee::{LogIndex, Position, Term};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Disk, MemoryDisk};

pub(crate) fn at(term: u64, index: u64) -> Position {
    Position { term: Term(term), index: LogIndex(index) }
}

/// Bytes that do not compress.
pub(crate) fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    (0..length).map(|_| random.random()).collect()
}

pub(crate) fn contents(disk: &dyn Disk, name: &str) -> Vec<u8> {
    disk.open(name).unwrap().read_up_to(0, u64::MAX).unwrap()
}

pub(crate) fn plant(disk: &dyn Disk, name: &str, bytes: &[u8]) {
    let file = disk.create(name).unwrap();
    file.write_at(0, bytes).unwrap();
    file.sync().unwrap();
    disk.sync_folder().unwrap();
}

/// A copy of `disk` for each of its durable bytes, with one bit of that byte flipped.
pub(crate) fn each_flip(disk: &MemoryDisk) -> impl Iterator<Item = (MemoryDisk, String, u64)> {
    disk.fork().sizes().into_iter().flat_map(move |(name, size_bytes)| {
        (0..size_bytes).map(move |offset| {
            let copy = disk.fork();
            copy.flip_bit_at(&name, offset * 8 + offset % 8);
            (copy, name.clone(), offset)
        })
    })
}

/// Runs `story` on copies of `disk` with the power failing at each of its operations in turn, in
/// many ways, and has `check` judge each disk and what the story returned.
pub(crate) fn lose_power_at_every_operation<T>(
    disk: &MemoryDisk,
    story: impl Fn(&MemoryDisk) -> T,
    check: impl Fn(&MemoryDisk, T),
) {
    const WAYS: u64 = 24;
    let undisturbed = disk.fork();
    story(&undisturbed);
    for operations in 0..=undisturbed.operations() {
        for way in 0..WAYS {
            let copy = disk.fork();
            copy.fail_after(operations);
            let outcome = story(&copy);
            copy.power_loss(operations * WAYS + way);
            check(&copy, outcome);
        }
    }
}
