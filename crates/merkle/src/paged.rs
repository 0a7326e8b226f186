//! An array that is dense where it is used and free where it is not.

use std::{collections::BTreeMap, sync::Arc};

use crate::Position;

const PAGE_LENGTH: Position = 128;

/// An array over every [`Position`], holding `T::default()` until written.
///
/// A clone shares its pages with the original until either writes to them, which is what lets a
/// checkpoint be written while the ledger moves on.
#[derive(Clone, Debug, Default)]
pub struct Paged<T> {
    pages: BTreeMap<Position, Arc<Vec<T>>>,
}

impl<T: Copy + Default> Paged<T> {
    /// The value at `position`.
    pub fn get(&self, position: Position) -> T {
        let page = self.pages.get(&(position / PAGE_LENGTH));
        let value = page.and_then(|page| page.get((position % PAGE_LENGTH) as usize));
        value.copied().unwrap_or_default()
    }

    /// Replaces the value at `position`, and gives the one that was there.
    pub fn set(&mut self, position: Position, value: T) -> T {
        let page = Arc::make_mut(self.pages.entry(position / PAGE_LENGTH).or_default());
        let offset = (position % PAGE_LENGTH) as usize;
        if offset >= page.len() {
            page.resize((offset + 1).next_power_of_two(), T::default());
        }
        std::mem::replace(&mut page[offset], value)
    }

    /// Every position from `first` on that was ever written, and some default neighbours, in order.
    pub fn iter_from(&self, first: Position) -> impl Iterator<Item = (Position, T)> {
        let pages = self.pages.range(first / PAGE_LENGTH..).flat_map(|(number, page)| {
            (0..).zip(page.iter()).map(move |(at, value)| (number * PAGE_LENGTH + at, *value))
        });
        pages.skip_while(move |&(position, _)| position < first)
    }
}
