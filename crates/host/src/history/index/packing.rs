//! The bytes of a row: its Borsh encoding, without the zeros.
//!
//! Most of a record is small numbers in wide fields. As in Cap'n Proto, each eight bytes become a byte
//! that says which of them are not zero, and then those. That needs no knowledge of the record's kind.

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_store::runs::MAX_VALUE_BYTES;

const WORD_BYTES: usize = 8;
/// The longest encoding that fits in a row even if it has no zero.
pub(super) const MAX_PLAIN_BYTES: usize = MAX_VALUE_BYTES / (WORD_BYTES + 1) * WORD_BYTES;

/// Packs `row` into `buffer`, and gives the part that it used.
#[allow(clippy::arithmetic_side_effects, reason = "each number is a position in a small array")]
pub(super) fn pack<'a>(row: &impl BorshSerialize, buffer: &'a mut [u8; 256]) -> &'a [u8] {
    let mut plain = [0; MAX_PLAIN_BYTES];
    let mut unused = &mut plain[..];
    row.serialize(&mut unused).expect("no kind of row is longer");
    let words = (MAX_PLAIN_BYTES - unused.len()).div_ceil(WORD_BYTES);

    let mut end = 0;
    for word in &plain.as_chunks::<WORD_BYTES>().0[..words] {
        let (mask, kept, count) = squeeze(u64::from_le_bytes(*word));
        buffer[end] = mask;
        buffer[end + 1..][..WORD_BYTES].copy_from_slice(&kept.to_le_bytes());
        end += 1 + count;
    }
    &buffer[..end]
}

/// Which bytes of `word` are not zero, those bytes side by side, and how many they are.
#[allow(clippy::arithmetic_side_effects, reason = "no sum leaves its byte")]
fn squeeze(word: u64) -> (u8, u64, usize) {
    const ONES: u64 = u64::from_le_bytes([1; WORD_BYTES]);
    const LOW_BITS: u64 = 0x7F * ONES;
    const GATHER: u64 = u64::from_be_bytes([1, 2, 4, 8, 16, 32, 64, 128]);

    let flags = (((word & LOW_BITS) + LOW_BITS) | word) >> 7 & ONES;
    let [mask, count] = [GATHER, ONES].map(|factor| (flags.wrapping_mul(factor) >> 56) as u8);
    let first = mask.trailing_zeros() % u8::BITS;
    // They are usually one number's, and so side by side already.
    if (u32::from(mask >> first) + 1).is_power_of_two() {
        return (mask, word >> (8 * first), count.into());
    }
    let kept = word.to_be_bytes().into_iter().filter(|&byte| byte != 0);
    (mask, kept.fold(0, |kept, byte| kept << 8 | u64::from(byte)), count.into())
}

/// Reads a row back, unless the bytes are not one of this kind.
pub(super) fn unpack<T: BorshDeserialize>(packed: &[u8]) -> Option<T> {
    let (mut plain, mut packed) = ([0; MAX_PLAIN_BYTES], packed.iter().copied());
    for word in plain.as_chunks_mut::<WORD_BYTES>().0 {
        let Some(mask) = packed.next() else { break };
        for (nth, byte) in word.iter_mut().enumerate() {
            if mask >> nth & 1 == 1 {
                *byte = packed.next()?;
            }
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
            assert_eq!(packed.len(), MAX_PLAIN_BYTES / 8 * (1 + mask.count_ones() as usize));
            assert_eq!(unpack(&packed), Some(row));
        }
    }
}
