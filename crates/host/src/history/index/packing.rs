//! The bytes of a row: its Borsh encoding, without the leading zeros of its numbers.
//!
//! The encoding is taken as little-endian words of eight bytes, in pairs. A pair becomes a byte with
//! the length of each, and then their low bytes. Pairs of zeros at the end are left out. Any row can be
//! packed so, and one whose numbers each fill a word shrinks the most.

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_locality::Room;
use kedge_store::runs::{MAX_VALUE_BYTES, ValueRoom};

const WORD_BYTES: usize = 8;
const PAIR_BYTES: usize = 2 * WORD_BYTES;
/// The longest encoding that fits in a row even if it has no zero.
pub(super) const MAX_PLAIN_BYTES: usize = MAX_VALUE_BYTES / (PAIR_BYTES + 1) * PAIR_BYTES;

/// Packs `row` into `room`, and tells how much of that it used.
#[inline]
pub(super) fn pack(row: &impl BorshSerialize, room: &mut ValueRoom) -> usize {
    let mut plain = [0; MAX_PLAIN_BYTES];
    let length = Room::fill(&mut plain, |room| row.serialize(room));
    let pairs = length.expect("no kind of row is longer").div_ceil(PAIR_BYTES);
    pack_pairs((0..pairs).map(|nth| pair_at(&plain, nth)), room)
}

/// The `nth` pair of words of an encoding that has zeros after it.
#[inline(always)]
pub(super) fn pair_at(plain: &[u8], nth: usize) -> [u64; 2] {
    plain.as_chunks::<WORD_BYTES>().0.as_chunks::<2>().0[nth].map(u64::from_le_bytes)
}

/// The same for a row that is given as its words.
#[allow(clippy::arithmetic_side_effects, reason = "each number is a position in a small array")]
#[inline(always)]
pub(super) fn pack_pairs(pairs: impl IntoIterator<Item = [u64; 2]>, room: &mut ValueRoom) -> usize {
    let (mut end, mut used) = (0, 0);
    for pair in pairs {
        let [first, second] = pair.map(|word| WORD_BYTES - word.leading_zeros() as usize / 8);
        let room = &mut room[end..][..1 + PAIR_BYTES];
        room[0] = (first << 4 | second) as u8;
        room[1..][..WORD_BYTES].copy_from_slice(&pair[0].to_le_bytes());
        room[1 + first..][..WORD_BYTES].copy_from_slice(&pair[1].to_le_bytes());
        end += 1 + first + second;
        used = if pair == [0; 2] { used } else { end };
    }
    used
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
            let mut room = [7; 256];
            let length = pack(&row, &mut room);
            let packed = &room[..length];
            let pair_bytes = mask.checked_ilog2().map_or(0, |top| 1 + 2 * (top as usize + 1));
            assert_eq!(packed.len(), MAX_PLAIN_BYTES / PAIR_BYTES * pair_bytes);
            assert_eq!(unpack(packed), Some(row));
        }
    }
}
