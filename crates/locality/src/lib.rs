//! Having waits for memory overlap.
//!
//! A block looks at far more memory than a processor's cache holds, and one miss costs as much as a
//! payment's whole work. So hot loops take a [`WINDOW`] of items at a time, and first ask for all that
//! those will need. No result ever depends on that.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod filter;
mod index;
mod room;

pub use filter::WordFilter;
pub use index::{HashIndex, spread, unspread};
pub use room::Room;

/// So many items keep the memory busy, and what they need still fits in the first cache.
pub const WINDOW: usize = 64;

const LINE_BYTES: usize = 64;

/// Starts to bring all of `value` into the cache, and does not wait for it.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    let (start, bytes) = (std::ptr::from_ref(value).cast::<u8>(), size_of_val(value));
    for line in 0..bytes.div_ceil(LINE_BYTES) {
        prefetch_address(start.wrapping_add(line * LINE_BYTES));
    }
    if bytes > align_of_val(value) {
        prefetch_address(start.wrapping_add(bytes - 1));
    }
}

/// Starts to bring the cache line at `address` into the cache. Any address is harmless.
#[inline(always)]
pub fn prefetch_address(address: *const u8) {
    branches::prefetch_read_data::<u8, 0>(address);
}

/// Gives `items` in order, having called `ask` with each some time before.
pub fn ahead<T>(items: &[T], ask: impl Fn(&T)) -> impl ExactSizeIterator<Item = &T> {
    const DISTANCE: usize = WINDOW / 2;
    items.iter().take(DISTANCE).for_each(&ask);
    items.iter().enumerate().map(move |(nth, item)| {
        if let Some(later) = items.get(nth + DISTANCE) {
            ask(later);
        }
        item
    })
}
