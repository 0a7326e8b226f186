//! An array that is dense where it is used and free where it is not.

use std::{iter, sync::Arc};

use smallvec::SmallVec;

use crate::Position;

const PAGE_LENGTH: Position = 128;

/// An array over every [`Position`], holding `T::default()` until written.
///
/// A clone shares its pages with the original until either writes to them, which is what lets a
/// checkpoint be written while the ledger moves on.
#[derive(Clone, Debug, Default)]
pub struct Paged<T> {
    /// In order of their numbers. Up to two are found without a further step through memory.
    pages: SmallVec<[(Position, Arc<[T]>); 2]>,
}

impl<T: Copy + Default> Paged<T> {
    /// The value at `position`.
    pub fn get(&self, position: Position) -> T {
        let page = self.find(position).ok().map(|index| &self.pages[index].1);
        let value = page.and_then(|page| page.get((position % PAGE_LENGTH) as usize));
        value.copied().unwrap_or_default()
    }

    /// Replaces the value at `position`, and gives the one that was there.
    pub fn set(&mut self, position: Position, value: T) -> T {
        let index = self.find(position).unwrap_or_else(|index| {
            self.pages.insert(index, (position / PAGE_LENGTH, Arc::default()));
            index
        });
        let (page, offset) = (&mut self.pages[index].1, (position % PAGE_LENGTH) as usize);
        if offset >= page.len() {
            let values = page.iter().copied().chain(iter::repeat(T::default()));
            *page = values.take((offset + 1).next_power_of_two()).collect();
        }
        std::mem::replace(&mut Arc::make_mut(page)[offset], value)
    }

    /// How many positions its pages have room for, which bounds the memory that it takes.
    pub fn capacity(&self) -> u64 {
        self.pages.len() as u64 * u64::from(PAGE_LENGTH)
    }

    /// Every position from `first` on that was ever written, and some default neighbours, in order.
    pub fn iter_from(&self, first: Position) -> impl Iterator<Item = (Position, T)> {
        self.iter_where(first, |_, _| true)
    }

    /// The same, without the pages that it still shares with `earlier`, of which it was a clone.
    pub fn written_since(
        &self,
        earlier: &Self,
        first: Position,
    ) -> impl Iterator<Item = (Position, T)> {
        self.iter_where(first, |number, page| {
            !earlier
                .find(number * PAGE_LENGTH)
                .is_ok_and(|at| Arc::ptr_eq(&earlier.pages[at].1, page))
        })
    }

    fn iter_where(
        &self,
        first: Position,
        is_wanted: impl Fn(Position, &Arc<[T]>) -> bool,
    ) -> impl Iterator<Item = (Position, T)> {
        let (Ok(index) | Err(index)) = self.find(first);
        let pages = self.pages[index..].iter().filter(move |it| is_wanted(it.0, &it.1));
        let pages = pages.flat_map(|(number, page)| {
            (0..).zip(page.iter()).map(move |(at, value)| (number * PAGE_LENGTH + at, *value))
        });
        pages.skip_while(move |&(position, _)| position < first)
    }

    /// Where the page for `position` is, or would go. With no gap before it, that takes no search.
    fn find(&self, position: Position) -> Result<usize, usize> {
        let number = position / PAGE_LENGTH;
        match self.pages.get(number as usize) {
            Some(page) if page.0 == number => Ok(number as usize),
            _ => self.pages.binary_search_by_key(&number, |page| page.0),
        }
    }
}
