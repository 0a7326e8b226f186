//! HPACK (RFC 7541) with no dynamic table either way: a request's fields, and an answer's status.

use crate::bench::keyed::connections::Request;

// Entries of the static table.
const AUTHORITY: usize = 1;
const GET: usize = 2;
const POST: usize = 3;
const PATH: usize = 4;
const HTTP: usize = 6;
const HTTPS: usize = 7;
const AUTHORIZATION: usize = 23;
const CONTENT_LENGTH: usize = 28;
const CONTENT_TYPE: usize = 31;
/// The statuses that it has, from entry 8 on.
const STATUSES: (usize, [u16; 7]) = (8, [200, 204, 206, 304, 400, 404, 500]);

const INDEXED: u8 = 0x80;
const HUFFMAN: u8 = 0x80;

/// The fields that all requests to one teller share, already encoded.
pub(in crate::bench::keyed) struct Origin {
    /// These must come before any regular field.
    pseudo: Vec<u8>,
    regular: Vec<u8>,
}

impl Origin {
    pub(in crate::bench::keyed) fn new(is_secure: bool, host: &str, authorization: &str) -> Self {
        let (mut pseudo, mut regular) = (Vec::new(), Vec::new());
        put_integer(&mut pseudo, INDEXED, 7, if is_secure { HTTPS } else { HTTP });
        put_field(&mut pseudo, AUTHORITY, host);
        put_field(&mut regular, AUTHORIZATION, authorization);
        Self { pseudo, regular }
    }

    pub(super) fn encode(&self, request: Request, out: &mut Vec<u8>) {
        put_integer(out, INDEXED, 7, if request.body.is_some() { POST } else { GET });
        put_field(out, PATH, request.path);
        out.extend_from_slice(&self.pseudo);
        out.extend_from_slice(&self.regular);
        if let Some(body) = request.body {
            put_field(out, CONTENT_TYPE, "application/json");
            put_field(out, CONTENT_LENGTH, itoa::Buffer::new().format(body.len()));
        }
        if let Some(key) = request.key {
            put_field(out, 0, "idempotency-key");
            put_string(out, key);
        }
    }
}

/// The status that a block of an answer's fields begins with.
pub(super) fn status(mut block: &[u8]) -> Option<u16> {
    let (first_entry, statuses) = STATUSES;
    let entry = |index: usize| statuses.get(index.checked_sub(first_entry)?).copied();
    // The table's new size comes first.
    while block.first()? >> 5 == 0b001 {
        take_integer(&mut block, 5)?;
    }
    let name = match block[0] >> 6 {
        0b10 | 0b11 => return entry(take_integer(&mut block, 7)?),
        0b01 => take_integer(&mut block, 6)?,
        _ => take_integer(&mut block, 4)?,
    };
    if name == 0 {
        take_string(&mut block)?;
    } else {
        entry(name)?;
    }
    match take_string(&mut block)? {
        (false, text) => str::from_utf8(text).ok()?.parse().ok(),
        (true, code) => three_digits(code),
    }
}

/// In the Huffman code, 0 to 2 have five bits, and 3 to 9 have six, from 011001 on.
fn three_digits(code: &[u8]) -> Option<u16> {
    let mut padded = [0xff; 4];
    padded.get_mut(..code.len())?.copy_from_slice(code);
    let (mut bits, mut number) = (u32::from_be_bytes(padded), 0);
    for _ in 0..3 {
        let (digit, length) = match (bits >> 27, bits >> 26) {
            (digit @ 0..=2, _) => (digit, 5),
            (_, code @ 0b01_1001..=0b01_1111) => (code - 0b01_1001 + 3, 6),
            _ => return None,
        };
        (bits, number) = (bits << length, 10 * number + digit as u16);
    }
    Some(number)
}

/// A literal with the name of a static entry, which the receiver does not index.
fn put_field(out: &mut Vec<u8>, name: usize, value: &str) {
    put_integer(out, 0, 4, name);
    put_string(out, value);
}

fn put_string(out: &mut Vec<u8>, text: &str) {
    put_integer(out, 0, 7, text.len());
    out.extend_from_slice(text.as_bytes());
}

fn put_integer(out: &mut Vec<u8>, flags: u8, prefix_bits: u32, value: usize) {
    let most = (1 << prefix_bits) - 1;
    out.push(flags | value.min(most) as u8);
    let Some(mut rest) = value.checked_sub(most) else { return };
    while rest >= 0x80 {
        out.push(rest as u8 | 0x80);
        rest >>= 7;
    }
    out.push(rest as u8);
}

/// Its bytes, after whether they are in the Huffman code.
fn take_string<'a>(block: &mut &'a [u8]) -> Option<(bool, &'a [u8])> {
    let is_coded = block.first()? & HUFFMAN != 0;
    let length = take_integer(block, 7)?;
    Some((is_coded, block.split_off(..length)?))
}

fn take_integer(block: &mut &[u8], prefix_bits: u32) -> Option<usize> {
    let most = (1 << prefix_bits) - 1;
    let mut value = usize::from(*block.split_off_first()?) & most;
    if value < most {
        return Some(value);
    }
    for shift in [0, 7, 14, 21] {
        let byte = *block.split_off_first()?;
        value += usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}
