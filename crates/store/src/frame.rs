//! The checksummed frame that logs and checkpoints are made of.
//!
//! A frame is a checksum (u32), a length (u32) and that many bytes; integers are little-endian.
//! The checksum is the CRC-32 of a *seed* (u32), the length and the bytes. The seed is not stored.
//! The reader derives it from where the frame belongs, so a sound frame in the wrong place fails.

/// The size of a frame with nothing in it.
pub(crate) const OVERHEAD_BYTES: usize = 8;

/// A frame that has passed its check.
pub(crate) struct Frame<'a> {
    pub(crate) checksum: u32,
    pub(crate) payload: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Reads the frame at the start of `bytes`, unless it is cut short or fails its check.
    pub(crate) fn read(bytes: &'a [u8], seed: u32) -> Option<Self> {
        let (stored, covered) = bytes.split_first_chunk::<4>()?;
        let (length, rest) = covered.split_first_chunk::<4>()?;
        let payload = rest.get(..u32::from_le_bytes(*length) as usize)?;
        let checksum = checksum(&[&seed.to_le_bytes(), length, payload]);
        (checksum == u32::from_le_bytes(*stored)).then_some(Self { checksum, payload })
    }

    pub(crate) fn size_bytes(&self) -> usize {
        OVERHEAD_BYTES + self.payload.len()
    }
}

/// Adds a frame to `out`, with whatever `fill` appends as its payload. Returns its checksum.
pub(crate) fn write(out: &mut Vec<u8>, seed: u32, fill: impl FnOnce(&mut Vec<u8>)) -> u32 {
    let start = out.len();
    out.extend([0; OVERHEAD_BYTES]);
    fill(out);
    let frame = &mut out[start..];
    let length = u32::try_from(frame.len() - OVERHEAD_BYTES).expect("callers limit payloads");
    frame[4..OVERHEAD_BYTES].copy_from_slice(&length.to_le_bytes());
    let checksum = checksum(&[&seed.to_le_bytes(), &frame[4..]]);
    frame[..4].copy_from_slice(&checksum.to_le_bytes());
    checksum
}

/// The CRC-32 of `parts`, joined.
pub(crate) fn checksum(parts: &[&[u8]]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    parts.iter().for_each(|part| hasher.update(part));
    hasher.finalize()
}

/// Appends the Borsh encoding of `value`.
pub(crate) fn encode(out: &mut Vec<u8>, value: &impl borsh::BorshSerialize) {
    value.serialize(out).expect("writing to memory cannot fail");
}
