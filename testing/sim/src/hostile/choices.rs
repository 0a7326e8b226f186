//! Decisions that are read from bytes, so that a fuzzer that changes a byte changes one decision.

/// The numbers at which some type or some table ends.
const EDGES: [u64; 12] = {
    let max = u64::MAX;
    [0, 1 << 10, 1 << 12, 1 << 16, 1 << 31, 1 << 32, 1 << 40, 1 << 63, max / 2, max - 1, max, max]
};

/// Once the bytes are spent, every decision is the first of its options.
pub(super) struct Choices<'a>(&'a [u8]);

impl<'a> Choices<'a> {
    pub(super) fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    pub(super) fn is_spent(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    /// A number below `end`, which is at most 256.
    pub(super) fn below(&mut self, end: usize) -> usize {
        usize::from(self.byte()) % end
    }

    pub(super) fn one_in(&mut self, count: usize) -> bool {
        self.below(count) + 1 == count
    }

    pub(super) fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.below(options.len())].clone()
    }

    /// At an edge, or one to either side of it.
    pub(super) fn edge(&mut self) -> u64 {
        self.pick(&EDGES).wrapping_add_signed(self.pick(&[0, 0, -1, 1]))
    }

    /// Half the time `likely`, and otherwise a neighbour, something smaller, or an edge.
    pub(super) fn around(&mut self, likely: u64) -> u64 {
        match self.below(16) {
            0..8 => likely,
            8 => likely.wrapping_add(1),
            9 => likely.wrapping_sub(1),
            10..13 => u64::from(self.byte()) % likely.saturating_add(3),
            _ => self.edge(),
        }
    }

    /// As [`around`](Self::around), for a field of 32 bits.
    pub(super) fn around_u32(&mut self, likely: u32) -> u32 {
        self.around(likely.into()).try_into().unwrap_or(u32::MAX)
    }

    /// The length of a list that may have up to `limit` items. It is usually short.
    pub(super) fn length(&mut self, limit: usize) -> usize {
        match self.byte() {
            0..120 => 1,
            120..240 => 2 + self.below(3),
            240..250 => 5 + self.below(20),
            250..254 => 0,
            254 => limit,
            255 => limit + 1,
        }
    }
}
