//! Every encoding that a release wrote still decodes, and is written back with the same bytes.

use std::{fs, io::BufReader, path::Path};

use kedge_formats::DECODERS;
use tempfile::TempDir;

#[test]
fn every_encoding_of_9ce1192c_keeps_its_bytes() {
    assert_eq!(check_corpus("9ce1192c", &["kedge-message", "committee-message"]), 3926);
}

#[test]
fn every_encoding_of_249b0461_keeps_its_bytes() {
    assert_eq!(check_corpus("249b0461", &[]), 4980);
}

#[test]
fn every_encoding_of_1858dafc_keeps_its_bytes() {
    assert_eq!(check_corpus("1858dafc", &[]), 5428);
}

#[test]
fn every_encoding_of_4a168be5_keeps_its_bytes() {
    assert_eq!(check_corpus("4a168be5", &[]), 5835);
}

/// Gives the number of files. It passes over the formats that a later build has `replaced`, named as
/// in the corpus's files.
///
/// Only two kinds may be listed: messages between nodes, and a node's own files once a tested
/// migration reads them. Nothing that is hashed, signed or in a log is ever replaced.
fn check_corpus(release: &str, replaced: &[&str]) -> usize {
    let corpus = unpack(release);
    let mut files = 0;
    let mut lost = Vec::new();
    for entry in fs::read_dir(&corpus).unwrap() {
        let path = entry.unwrap().path();
        let name = path.file_name().unwrap().to_str().unwrap();
        let (format, _number) = name.rsplit_once('-').unwrap();
        files += 1;
        // The first byte is the fuzzer's choice of decoder, which changes as the table grows.
        if !replaced.contains(&format) && !round_trips(format, &fs::read(&path).unwrap()[1..]) {
            lost.push(name.to_owned());
        }
    }
    lost.sort();
    assert!(lost.is_empty(), "these encodings can no longer be read: {lost:?}");
    files
}

fn round_trips(format: &str, bytes: &[u8]) -> bool {
    let decoder = DECODERS.iter().find(|decoder| decoder.name.replace('/', "-") == format);
    decoder.is_some_and(|decoder| decoder.check(bytes))
}

fn unpack(release: &str) -> TempDir {
    let frozen = Path::new(env!("CARGO_MANIFEST_DIR")).join("../frozen");
    let folder = TempDir::new().unwrap();
    let packed = fs::File::open(frozen.join(release).join("corpus.tar.xz")).unwrap();
    let mut archive = Vec::new();
    lzma_rs::xz_decompress(&mut BufReader::new(packed), &mut archive).unwrap();
    tar::Archive::new(&archive[..]).unpack(&folder).unwrap();
    folder
}
