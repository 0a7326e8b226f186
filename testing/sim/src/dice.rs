//! The only source of chance in a run.

use std::{collections::BTreeMap, fmt::Debug, ops::Range, time::Duration};

use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(super) struct Dice(ChaCha8Rng);

impl Dice {
    pub(super) fn new(seed: u64) -> Self {
        Self(ChaCha8Rng::seed_from_u64(seed))
    }

    /// Dice of its own for some part, so that its draws do not shift those of the others.
    pub(super) fn split(&mut self) -> Self {
        Self::new(self.any())
    }

    pub(super) fn any(&mut self) -> u64 {
        self.0.random()
    }

    pub(super) fn percent(&mut self, chance: u64) -> bool {
        chance > 0 && self.within(0..100) < chance
    }

    pub(super) fn within(&mut self, range: Range<u64>) -> u64 {
        self.0.random_range(range)
    }

    pub(super) fn index(&mut self, length: usize) -> usize {
        self.within(0..length as u64) as usize
    }

    /// An index that favours the low ones, roughly as Zipf's law does.
    pub(super) fn skewed_index(&mut self, length: usize) -> usize {
        let end = self.index(length) + 1;
        let end = self.index(end) + 1;
        self.index(length.min(2 * end))
    }

    pub(super) fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.index(choices.len())].clone()
    }

    pub(super) fn pick_any<T: Clone>(&mut self, choices: &[T]) -> Option<T> {
        (!choices.is_empty()).then(|| self.pick(choices))
    }

    pub(super) fn shuffled<T>(&mut self, items: impl IntoIterator<Item = T>) -> Vec<T> {
        let mut items: Vec<_> = items.into_iter().collect();
        items.shuffle(&mut self.0);
        items
    }

    pub(super) fn millis(&mut self, range: Range<u64>) -> Duration {
        Duration::from_micros(self.within(range.start * 1000..range.end * 1000))
    }

    pub(super) fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_micros(self.within(0..most.as_micros() as u64 + 1))
    }
}

/// Dice for each of many parts, such as links. A part's draws follow from the seed and its name alone, so
/// a change that sends one more message, or runs one more job, redraws no other part.
pub(super) struct Streams<Part> {
    seed: u64,
    dice: BTreeMap<Part, Dice>,
}

impl<Part: Debug + Ord> Streams<Part> {
    pub(super) fn new(dice: &mut Dice) -> Self {
        Self { seed: dice.any(), dice: BTreeMap::new() }
    }

    pub(super) fn of(&mut self, part: Part) -> &mut Dice {
        self.dice.entry(part).or_insert_with_key(|part| {
            Dice::new(xxh3_64_with_seed(format!("{part:?}").as_bytes(), self.seed))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_parts_draws_shift_no_others() {
        let [mut busy, mut idle] = [(); 2].map(|()| Streams::new(&mut Dice::new(7)));
        let first = busy.of("log").any();
        assert_eq!(busy.of("link").any(), idle.of("link").any());
        assert_eq!(idle.of("log").any(), first);
        assert_ne!(busy.of("log").any(), busy.of("link").any());
    }
}
