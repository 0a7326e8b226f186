//! An array that is dense where it is used and free where it is not.

use std::{iter, mem, sync::Arc};

use smallvec::SmallVec;

use crate::Position;

const PAGE_LENGTH: Position = 128;
/// A page is an array if that has at most this many places for each value.
const SPREAD: usize = 4;

/// An array over every [`Position`], holding `T::default()` until written.
///
/// A clone shares its pages with the original until either writes to them, which is what lets a
/// checkpoint be written while the ledger moves on.
#[derive(Clone, Debug, Default)]
pub struct Paged<T> {
    /// In order of their numbers. Up to two are found without a further step through memory.
    pages: SmallVec<[Page<T>; 2]>,
}

impl<T: Copy + Default + PartialEq> Paged<T> {
    /// The value at `position`.
    pub fn get(&self, position: Position) -> T {
        let page = self.find(position).ok().map(|index| &self.pages[index]);
        page.and_then(|page| page.get(offset_of(position))).copied().unwrap_or_default()
    }

    /// Replaces the value at `position`, and gives the one that was there.
    pub fn set(&mut self, position: Position, value: T) -> T {
        let index = self.find(position).unwrap_or_else(|index| {
            let number = position / PAGE_LENGTH;
            self.pages.insert(index, Page::Dense { number, values: Arc::default() });
            index
        });
        let (page, offset) = (&mut self.pages[index], offset_of(position));
        if let Some(place) = page.get_mut(offset) {
            return mem::replace(place, value);
        }
        *page = page.with(offset, value);
        T::default()
    }

    /// How many positions its pages have room for, which bounds the memory that it takes.
    pub fn capacity(&self) -> u64 {
        self.pages.len() as u64 * u64::from(PAGE_LENGTH)
    }

    /// Every position from `first` on that holds more than the default, and some that do not, in order.
    pub fn iter_from(&self, first: Position) -> impl Iterator<Item = (Position, T)> {
        self.iter_where(first, |_| true)
    }

    /// The same, without the pages that it still shares with `earlier`, of which it was a clone.
    pub fn written_since(
        &self,
        earlier: &Self,
        first: Position,
    ) -> impl Iterator<Item = (Position, T)> {
        self.iter_where(first, |page| {
            !earlier.find(page.number() * PAGE_LENGTH).is_ok_and(|at| earlier.pages[at].is(page))
        })
    }

    fn iter_where(
        &self,
        first: Position,
        is_wanted: impl Fn(&Page<T>) -> bool,
    ) -> impl Iterator<Item = (Position, T)> {
        let (Ok(index) | Err(index)) = self.find(first);
        let pages = self.pages[index..].iter().filter(move |page| is_wanted(page));
        let pages = pages.flat_map(|page| {
            let start = page.number() * PAGE_LENGTH;
            page.iter().map(move |(offset, value)| (start + Position::from(offset), *value))
        });
        pages.skip_while(move |&(position, _)| position < first)
    }

    /// Where the page for `position` is, or would go. With no gap before it, that takes no search.
    fn find(&self, position: Position) -> Result<usize, usize> {
        let number = position / PAGE_LENGTH;
        match self.pages.get(number as usize) {
            Some(page) if page.number() == number => Ok(number as usize),
            _ => self.pages.binary_search_by_key(&number, Page::number),
        }
    }
}

/// A place within a page.
type Offset = u8;

fn offset_of(position: Position) -> Offset {
    (position % PAGE_LENGTH) as Offset
}

/// The number is in each variant, where it shares a word with the tag.
#[derive(Clone, Debug)]
enum Page<T> {
    /// The values from offset 0 on.
    Dense { number: Position, values: Arc<[T]> },
    /// Only those that were written, in order.
    Sparse { number: Position, entries: Arc<[(Offset, T)]> },
}

impl<T: Copy + Default + PartialEq> Page<T> {
    fn number(&self) -> Position {
        let (Self::Dense { number, .. } | Self::Sparse { number, .. }) = *self;
        number
    }

    fn get(&self, offset: Offset) -> Option<&T> {
        match self {
            Self::Dense { values, .. } => values.get(usize::from(offset)),
            Self::Sparse { entries, .. } => Some(&entries[search(entries, offset).ok()?].1),
        }
    }

    /// Copies the page first, if a clone shares it.
    fn get_mut(&mut self, offset: Offset) -> Option<&mut T> {
        match self {
            Self::Dense { values, .. } => Arc::make_mut(values).get_mut(usize::from(offset)),
            Self::Sparse { entries, .. } => {
                let index = search(entries, offset).ok()?;
                Some(&mut Arc::make_mut(entries)[index].1)
            }
        }
    }

    fn iter(&self) -> impl Iterator<Item = (Offset, &T)> {
        let (values, entries): (&[T], &[(Offset, T)]) = match self {
            Self::Dense { values, .. } => (values, &[]),
            Self::Sparse { entries, .. } => (&[], entries),
        };
        let dense = values.iter().enumerate().map(|(offset, value)| (offset as Offset, value));
        dense.chain(entries.iter().map(|(offset, value)| (*offset, value)))
    }

    /// Whether the two share their memory.
    fn is(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Dense { values: a, .. }, Self::Dense { values: b, .. }) => Arc::ptr_eq(a, b),
            (Self::Sparse { entries: a, .. }, Self::Sparse { entries: b, .. }) => Arc::ptr_eq(a, b),
            _ => false,
        }
    }

    /// A copy, with `value` at an offset that this one has no place for.
    #[cold]
    fn with(&self, offset: Offset, value: T) -> Self {
        let number = self.number();
        let written = || self.iter().filter(|(_, value)| **value != T::default());
        let last = self.iter().last().map_or(offset, |(last, _)| last.max(offset));
        let length = (usize::from(last) + 1).next_power_of_two();
        if length > SPREAD * (written().count() + 1) {
            let mut entries: Vec<_> = written().map(|(offset, value)| (offset, *value)).collect();
            entries.insert(entries.partition_point(|entry| entry.0 < offset), (offset, value));
            return Self::Sparse { number, entries: entries.into() };
        }
        let mut values: Arc<[T]> = iter::repeat_n(T::default(), length).collect();
        let places = Arc::make_mut(&mut values);
        self.iter().for_each(|(offset, value)| places[usize::from(offset)] = *value);
        places[usize::from(offset)] = value;
        Self::Dense { number, values }
    }
}

fn search<T>(entries: &[(Offset, T)], offset: Offset) -> Result<usize, usize> {
    entries.binary_search_by_key(&offset, |entry| entry.0)
}
