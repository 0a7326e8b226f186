//! Damage to the encoding of an honest proof.

use kedge_ledger::{Format, encoded_length};
use kedge_proof::Proof;
use rand::RngExt;

use super::{Attack, Kind, Random};

pub(super) const KINDS: &[Kind] = &[
    Kind { name: "bytes/bit flipped", attack: Attack::Bytes(flip) },
    Kind { name: "bytes/overwritten", attack: Attack::Bytes(overwrite) },
    Kind { name: "bytes/cut short", attack: Attack::Bytes(truncate) },
    Kind { name: "bytes/inserted or removed", attack: Attack::Bytes(splice) },
];

fn flip(proof: &Proof, random: &mut Random) -> Option<Vec<u8>> {
    damage(proof, random, |bytes, at, random| bytes[at] ^= 1 << random.random_range(0..8))
}

/// With zeros or ones as often as with noise, because those are what lengths go wrong with.
fn overwrite(proof: &Proof, random: &mut Random) -> Option<Vec<u8>> {
    damage(proof, random, |bytes, at, random| {
        let run: [u8; 32] = [[0; 32], [0xFF; 32], random.random()][random.random_range(0..3)];
        let run = &run[..1 << random.random_range(0..=5)];
        bytes[at..].iter_mut().zip(run).for_each(|(byte, new)| *byte = *new);
    })
}

fn truncate(proof: &Proof, random: &mut Random) -> Option<Vec<u8>> {
    damage(proof, random, |bytes, at, _| bytes.truncate(at))
}

fn splice(proof: &Proof, random: &mut Random) -> Option<Vec<u8>> {
    damage(proof, random, |bytes, at, random| match random.random_range(0..3) {
        0 => bytes.insert(at, random.random()),
        1 => bytes.push(random.random()),
        _ => drop(bytes.drain(at..=at)),
    })
}

/// Bucket maps are nine tenths of a small proof, so most draws that land in one are made again.
fn damage(
    proof: &Proof,
    random: &mut Random,
    how: impl FnOnce(&mut Vec<u8>, usize, &mut Random),
) -> Option<Vec<u8>> {
    let honest = proof.encode();
    let (mut maps, mut end) = (Vec::new(), honest.len() as u64);
    for segment in proof.segments.iter().rev() {
        let books = &segment.witness.books;
        let start =
            end - encoded_length(&segment.witness) + encoded_length(&(books.shard, books.height));
        maps.push(start..start + encoded_length(&books.map));
        end -= encoded_length(segment);
    }
    let at = loop {
        let at = random.random_range(0..honest.len());
        if !maps.iter().any(|map| map.contains(&(at as u64))) || random.random_ratio(1, 100) {
            break at;
        }
    };
    let mut bytes = honest.clone();
    how(&mut bytes, at, random);
    (bytes != honest).then_some(bytes)
}
