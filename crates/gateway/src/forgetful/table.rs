//! The headers that a client has asked to have remembered (RFC 7541).
//!
//! They are kept as they were sent, so their true sizes are not known. No entry is counted as more
//! than the client counts it, and the newest has the lowest number, so all that it can recall is here.

use std::collections::VecDeque;

/// At the start of a block of headers, it sets the table's size to nothing.
pub(super) const EMPTY_THE_TABLE: u8 = 0x20;
/// The longest block of headers, as it comes and as it is given on.
pub(super) const MAX_BLOCK_BYTES: usize = 64 << 10;
/// The table that every connection begins with, and what each entry counts as beyond its text.
const TABLE_BYTES: usize = 4096;
const ENTRY_BYTES: usize = 32;
/// Lower numbers are those of the standard's own table.
const FIRST_REMEMBERED: usize = 62;

#[derive(Default)]
pub(super) struct Table {
    /// The newest first.
    entries: VecDeque<Entry>,
    size_bytes: usize,
}

/// The two halves of a field that is not to be remembered, in their encoding.
struct Entry {
    name: Vec<u8>,
    value: Vec<u8>,
}

#[expect(clippy::arithmetic_side_effects, reason = "a block's length is bounded")]
impl Table {
    /// The same fields, in a form that needs no table. There are none if they are malformed or too long.
    pub(super) fn spell_out(&mut self, mut block: &[u8]) -> Option<Vec<u8>> {
        let mut fields = Vec::new();
        while let Some(&first) = block.first() {
            match first {
                0x80.. => match take_number(&mut block, 0x7f)? {
                    ..FIRST_REMEMBERED => fields.push(first),
                    number => self.recall(number)?.write_to(&mut fields),
                },
                0x40.. => {
                    let entry = self.take_entry(&mut block, 0x3f)?;
                    entry.write_to(&mut fields);
                    self.remember(entry);
                }
                // A smaller table only means that less will be recalled.
                0x20.. => drop(take_number(&mut block, 0x1f)?),
                _ => self.take_entry(&mut block, 0x0f)?.write_to(&mut fields),
            }
            if fields.len() > MAX_BLOCK_BYTES {
                return None;
            }
        }
        Some(fields)
    }

    fn take_entry(&self, block: &mut &[u8], mask: u8) -> Option<Entry> {
        let name = match take_number(block, mask)? {
            0 => [&[0], take_text(block)?].concat(),
            number @ ..0x0f => vec![number as u8],
            number @ ..FIRST_REMEMBERED => vec![0x0f, number as u8 - 0x0f],
            number => self.recall(number)?.name.clone(),
        };
        Some(Entry { name, value: take_text(block)?.to_vec() })
    }

    fn recall(&self, number: usize) -> Option<&Entry> {
        self.entries.get(number - FIRST_REMEMBERED)
    }

    fn remember(&mut self, entry: Entry) {
        self.size_bytes += entry.least_size_bytes();
        self.entries.push_front(entry);
        while self.size_bytes > TABLE_BYTES
            && let Some(oldest) = self.entries.pop_back()
        {
            self.size_bytes -= oldest.least_size_bytes();
        }
    }
}

impl Entry {
    fn write_to(&self, fields: &mut Vec<u8>) {
        fields.extend(&self.name);
        fields.extend(&self.value);
    }

    /// No character is sent in more than four bytes, and the marks and lengths take fewer than 16.
    fn least_size_bytes(&self) -> usize {
        ENTRY_BYTES + (self.name.len() + self.value.len()).saturating_sub(16) / 4
    }
}

/// A number that begins in the bits of `mask`, and goes on in up to four more bytes if it fills those.
fn take_number(block: &mut &[u8], mask: u8) -> Option<usize> {
    let mut number = usize::from(block.split_off_first()? & mask);
    if number < mask.into() {
        return Some(number);
    }
    for shift in [0, 7, 14, 21] {
        let byte = block.split_off_first()?;
        number += usize::from(byte & 0x7f) << shift;
        if byte & 0x80 == 0 {
            return Some(number);
        }
    }
    None
}

/// A name or a value, with the length that comes before it.
fn take_text<'a>(block: &mut &'a [u8]) -> Option<&'a [u8]> {
    let mut rest = *block;
    let length_bytes = take_number(&mut rest, 0x7f)?;
    rest = rest.get(length_bytes..)?;
    block.split_off(..block.len() - rest.len())
}
