//! The bytes of a row: its Borsh encoding, without the leading zeros of its numbers.
//!
//! The encoding is taken as little-endian words of eight bytes, in pairs. A pair becomes a byte with
//! the length of each, and then their low bytes. Pairs of zeros at the end are left out. Any row can be
//! packed so, and one whose numbers each fill a word shrinks the most.

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_locality::Room;
use kedge_store::runs::MAX_VALUE_BYTES;

const WORD_BYTES: usize = 8;
const PAIR_BYTES: usize = 2 * WORD_BYTES;
/// The longest encoding that fits in a row even if it has no zero.
pub(super) const MAX_PLAIN_BYTES: usize = MAX_VALUE_BYTES / (PAIR_BYTES + 1) * PAIR_BYTES;

/// Packs `row` into `buffer`, and gives the part that it used.
#[allow(clippy::arithmetic_side_effects, reason = "each number is a position in a small array")]
#[inline]
pub(super) fn pack<'a>(row: &impl BorshSerialize, buffer: &'a mut [u8; 256]) -> &'a [u8] {
    let mut plain = [0; MAX_PLAIN_BYTES];
    let length = Room::fill(&mut plain, |room| row.serialize(room));
    let pairs = length.expect("no kind of row is longer").div_ceil(PAIR_BYTES);
    let mut pairs = &plain.as_chunks::<WORD_BYTES>().0.as_chunks::<2>().0[..pairs];
    while let [earlier @ .., last] = pairs
        && last.map(u64::from_le_bytes) == [0; 2]
    {
        pairs = earlier;
    }

    let mut end = 0;
    for pair in pairs {
        let [first, second] =
            pair.map(|word| WORD_BYTES - u64::from_le_bytes(word).leading_zeros() as usize / 8);
        let room = &mut buffer[end..][..1 + PAIR_BYTES];
        room[0] = (first << 4 | second) as u8;
        room[1..][..WORD_BYTES].copy_from_slice(&pair[0]);
        room[1 + first..][..WORD_BYTES].copy_from_slice(&pair[1]);
        end += 1 + first + second;
    }
    &buffer[..end]
}

/// Reads a row back, unless the bytes are not one of this kind.
pub(super) fn unpack<T: BorshDeserialize>(mut packed: &[u8]) -> Option<T> {
    let mut plain = [0; MAX_PLAIN_BYTES];
    for pair in plain.as_chunks_mut::<WORD_BYTES>().0.as_chunks_mut::<2>().0 {
        let Some(lengths) = packed.split_off_first() else { break };
        for (word, length) in pair.iter_mut().zip([lengths >> 4, lengths & 15].map(usize::from)) {
            word.get_mut(..length)?.copy_from_slice(packed.split_off(..length)?);
        }
    }
    T::deserialize(&mut &plain[..]).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_pattern_of_zeros_comes_back_and_the_longest_row_fits() {
        for mask in 0..=u8::MAX {
            let row: [u8; MAX_PLAIN_BYTES] = std::array::from_fn(|nth| mask & 1 << (nth % 8));
            let packed = pack(&row, &mut [7; 256]).to_vec();
            let pair_bytes = mask.checked_ilog2().map_or(0, |top| 1 + 2 * (top as usize + 1));
            assert_eq!(packed.len(), MAX_PLAIN_BYTES / PAIR_BYTES * pair_bytes);
            assert_eq!(unpack(&packed), Some(row));
        }
    }
}
