//! What can happen to the data folder of a node that is not running.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

const DATA: &str = "data";
const COPY: &str = "earlier-data";
/// The most bits that are flipped at a time.
const MAX_FLIPS: usize = 12;

pub(super) fn wipe(node: &Path) -> io::Result<()> {
    remove(&node.join(DATA))
}

/// Takes a copy, in place of any earlier one.
pub(super) fn back_up(node: &Path) -> io::Result<()> {
    remove(&node.join(COPY))?;
    copy(&node.join(DATA), &node.join(COPY))
}

/// Puts the copy back, and keeps it for another time.
pub(super) fn restore(node: &Path) -> io::Result<()> {
    wipe(node)?;
    copy(&node.join(COPY), &node.join(DATA))
}

/// Flips a few bits, each in a file chosen at random, and says where.
pub(super) fn flip_bits(node: &Path, dice: &mut ChaCha8Rng) -> io::Result<Vec<String>> {
    let (files, mut flips) = (files(&node.join(DATA))?, Vec::new());
    for _ in 0..dice.random_range(1..=MAX_FLIPS) {
        let Some((path, length)) = files.choose(dice) else { break };
        let (file, mut byte) = (File::options().read(true).write(true).open(path)?, [0]);
        // Files that are allocated ahead hold their content near the start.
        let offset = (*length as f64 * dice.random::<f64>().powi(2)) as u64;
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[byte[0] ^ (1 << dice.random_range(0..8))], offset)?;
        flips.push(format!("{}@{offset}", path.strip_prefix(node).unwrap_or(path).display()));
    }
    Ok(flips)
}

/// Every file that is not empty, with its length, in order.
fn files(folder: &Path) -> io::Result<Vec<(PathBuf, u64)>> {
    let mut found = Vec::new();
    for entry in entries(folder)? {
        match entry.metadata()? {
            it if it.is_dir() => found.extend(files(&entry.path())?),
            it if it.len() > 0 => found.push((entry.path(), it.len())),
            _ => {}
        }
    }
    found.sort();
    Ok(found)
}

fn copy(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir(to)?;
    for entry in entries(from)? {
        let to = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy(&entry.path(), &to)?;
        } else {
            copy_file(&entry.path(), &to)?;
        }
    }
    Ok(())
}

/// Zeros at the end take no room in the copy. The index's journal is mostly those.
fn copy_file(from: &Path, to: &Path) -> io::Result<()> {
    const ZEROS: [u8; 4096] = [0; 4096];
    let (bytes, copy) = (fs::read(from)?, File::create(to)?);
    let used =
        bytes.chunks(ZEROS.len()).rposition(|block| block != ZEROS).map_or(0, |last| last + 1);
    copy.write_all_at(&bytes[..bytes.len().min(used * ZEROS.len())], 0)?;
    copy.set_len(bytes.len() as u64)
}

/// A node that was killed as it started may have no data folder.
fn entries(folder: &Path) -> io::Result<Vec<fs::DirEntry>> {
    if folder.exists() { fs::read_dir(folder)?.collect() } else { Ok(Vec::new()) }
}

fn remove(folder: &Path) -> io::Result<()> {
    if folder.exists() { fs::remove_dir_all(folder) } else { Ok(()) }
}
