//! A map from positions that is an array where they are dense, and takes no room for the gaps.

use std::{collections::BTreeMap, iter, mem, sync::Arc};

use kedge_locality::{prefetch, prefetch_address};

use crate::Position;

const PAGE_LENGTH: Position = u128::BITS;
/// A page's room goes through these sizes as it fills.
const PAGE_SIZES: [usize; 6] = [1, 2, 8, 32, 64, PAGE_LENGTH as usize];
/// After so many pages, one that follows a full page is made at full size. That wastes little.
const LONG_RUN_PAGES: usize = 8;

/// A map from [`Position`]s, whose values are changed in place.
///
/// A clone shares its pages with the original until either writes to them, which is what lets a
/// bucket be written out while the ledger moves on.
#[derive(Clone, Debug)]
pub struct Paged<T> {
    /// The pages from number 0 up to the first gap.
    near: Vec<Page<T>>,
    /// All later pages, by number.
    far: BTreeMap<Position, Page<T>>,
}

impl<T> Default for Paged<T> {
    fn default() -> Self {
        Self { near: Vec::new(), far: BTreeMap::new() }
    }
}

impl<T: Copy> Paged<T> {
    /// The value at `position`.
    #[inline]
    pub fn get(&self, position: Position) -> Option<&T> {
        let page = self.page(position / PAGE_LENGTH)?;
        page.values.get(page.find(position).ok()?)
    }

    /// The value at `position`, to be changed. Its page is copied first, if a clone shares it.
    #[inline]
    pub fn get_mut(&mut self, position: Position) -> Option<&mut T> {
        let page = self.page_mut(position / PAGE_LENGTH)?;
        let index = page.find(position).ok()?;
        Arc::make_mut(&mut page.values).get_mut(index)
    }

    /// Starts to bring into the cache what [`prefetch`](Self::prefetch) needs.
    #[inline]
    pub fn prefetch_page(&self, position: Position) {
        self.page(position / PAGE_LENGTH).map(prefetch);
    }

    /// Starts to bring the value at `position` into the cache.
    #[inline]
    pub fn prefetch(&self, position: Position) {
        self.get(position).map(prefetch);
    }

    /// Starts to bring into the cache what tells whether a clone shares the value at `position`.
    #[inline]
    pub fn prefetch_sharers(&self, position: Position) {
        if let Some(page) = self.page(position / PAGE_LENGTH) {
            // An `Arc` has its counts just before its value.
            prefetch_address(page.values.as_ptr().cast::<u8>().wrapping_sub(size_of::<usize>()));
        }
    }

    /// Puts `value` at `position`, and gives the one that was there.
    pub fn insert(&mut self, position: Position, value: T) -> Option<T> {
        let number = position / PAGE_LENGTH;
        if let Some(page) = self.page_mut(number) {
            return page.insert(position, value);
        }
        if number as usize != self.near.len() {
            self.far.insert(number, Page::new(position, value, 1));
            return None;
        }
        let is_dense = self.near.len() >= LONG_RUN_PAGES
            && self.near.last().is_some_and(|last| last.present == u128::MAX);
        self.near.push(Page::new(position, value, if is_dense { PAGE_LENGTH as usize } else { 1 }));
        while let Some(next) = self.far.remove(&(self.near.len() as Position)) {
            self.near.push(next);
        }
        None
    }

    /// Takes away the value at `position`. Its page stays.
    pub fn remove(&mut self, position: Position) -> Option<T> {
        let page = self.page_mut(position / PAGE_LENGTH)?;
        let index = page.find(position).ok()?;
        let value = page.values[index];
        Arc::make_mut(&mut page.values).copy_within(index + 1.., index);
        page.present ^= bit(position);
        Some(value)
    }

    /// How many positions its pages cover, which bounds the memory that it takes.
    pub fn capacity(&self) -> u64 {
        (self.near.len() + self.far.len()) as u64 * u64::from(PAGE_LENGTH)
    }

    /// Every value from the position `first` on, in order.
    pub fn iter_from(&self, first: Position) -> impl Iterator<Item = (Position, &T)> {
        self.pages_from(first).flat_map(move |(number, page)| page.iter(number, first))
    }

    /// The values from the position `first` on, but for those in pages that it still shares with
    /// `earlier`, of which it was a clone.
    pub fn written_since(
        &self,
        earlier: &Self,
        first: Position,
    ) -> impl Iterator<Item = (Position, &T)> {
        let is_written = |(number, page): &(Position, &Page<T>)| {
            earlier.page(*number).is_none_or(|old| !Arc::ptr_eq(&old.values, &page.values))
        };
        let written = self.pages_from(first).filter(is_written);
        written.flat_map(move |(number, page)| page.iter(number, first))
    }

    fn pages_from(&self, first: Position) -> impl Iterator<Item = (Position, &Page<T>)> {
        let number = first / PAGE_LENGTH;
        let near = (number..).zip(self.near.get(number as usize..).unwrap_or_default());
        near.chain(self.far.range(number..).map(|(number, page)| (*number, page)))
    }

    #[inline]
    fn page(&self, number: Position) -> Option<&Page<T>> {
        self.near.get(number as usize).or_else(|| self.far.get(&number))
    }

    #[inline]
    fn page_mut(&mut self, number: Position) -> Option<&mut Page<T>> {
        self.near.get_mut(number as usize).or_else(|| self.far.get_mut(&number))
    }
}

#[derive(Clone, Debug)]
struct Page<T> {
    /// A bit for each position that has a value.
    present: u128,
    /// Those values in order, and then room for more.
    values: Arc<[T]>,
}

impl<T: Copy> Page<T> {
    fn new(position: Position, value: T, room: usize) -> Self {
        Self { present: bit(position), values: iter::repeat_n(value, room).collect() }
    }

    /// Where the value for `position` is, or would go.
    #[inline]
    fn find(&self, position: Position) -> Result<usize, usize> {
        if position % PAGE_LENGTH < self.present.trailing_ones() {
            return Ok((position % PAGE_LENGTH) as usize);
        }
        let index = (self.present & (bit(position) - 1)).count_ones() as usize;
        if self.present & bit(position) == 0 { Err(index) } else { Ok(index) }
    }

    fn insert(&mut self, position: Position, value: T) -> Option<T> {
        let index = match self.find(position) {
            Ok(index) => {
                return Some(mem::replace(&mut Arc::make_mut(&mut self.values)[index], value));
            }
            Err(index) => index,
        };
        let count = self.present.count_ones() as usize;
        if count == self.values.len() {
            let room = PAGE_SIZES.into_iter().find(|&it| it > count).expect("a position is free");
            let spare = iter::repeat_n(value, room - count);
            self.values = self.values.iter().copied().chain(spare).collect();
        }
        let values = Arc::make_mut(&mut self.values);
        if index < count {
            values.copy_within(index..count, index + 1);
        }
        values[index] = value;
        self.present |= bit(position);
        None
    }

    /// Its values from the position `first` on, given its number.
    fn iter(&self, number: Position, first: Position) -> impl Iterator<Item = (Position, &T)> {
        let (start, mut left) = (number * PAGE_LENGTH, self.present);
        let values = &self.values[..left.count_ones() as usize];
        let placed = values.iter().map(move |value| {
            let position = start + left.trailing_zeros();
            left &= left - 1;
            (position, value)
        });
        placed.filter(move |&(position, _)| position >= first)
    }
}

fn bit(position: Position) -> u128 {
    1 << (position % PAGE_LENGTH)
}
