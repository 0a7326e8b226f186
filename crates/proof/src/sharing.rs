//! Sharing the hashing of a large block among threads, so that its verdict comes sooner.

use crate::Cpu;

/// Hashing fewer accounts or records than this is not worth waking a thread for.
const WORTH_SHARING: usize = 32_768;

/// Does two things that have about `hashes` accounts or records to hash between them.
pub(crate) fn both<L: Send, R: Send>(
    cpu: &dyn Cpu,
    hashes: usize,
    left: impl Fn() -> L + Sync,
    right: impl Fn() -> R + Sync,
) -> (L, R) {
    if hashes < WORTH_SHARING {
        return (left(), right());
    }
    let mut results = (None, None);
    cpu.join(&mut || results.0 = Some(left()), &mut || results.1 = Some(right()));
    results.0.zip(results.1).expect("joining does both")
}

/// What `work` makes of each item, in order.
pub(crate) fn map<T: Sync, R: Send>(
    cpu: &dyn Cpu,
    hashes: usize,
    items: &[T],
    work: &(impl Fn(&T) -> R + Sync),
) -> Vec<R> {
    if hashes < WORTH_SHARING {
        return items.iter().map(work).collect();
    }
    let (first, second) = items.split_at(items.len() / 2);
    let half = |items| map(cpu, hashes / 2, items, work);
    let (mut results, rest) = both(cpu, hashes, || half(first), || half(second));
    results.extend(rest);
    results
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    struct Backwards;

    impl Cpu for Backwards {
        fn burn(&mut self, _: Duration) -> bool {
            false
        }

        fn join(&self, left: &mut (dyn FnMut() + Send), right: &mut (dyn FnMut() + Send)) {
            right();
            left();
        }
    }

    #[test]
    fn every_item_has_its_result_in_its_place_however_the_work_is_shared() {
        for (count, shares) in [(0, 8), (1, 8), (7, 0), (7, 1), (7, 64), (100, 5)] {
            let items: Vec<_> = (0..count).collect();
            assert_eq!(map(&Backwards, shares * WORTH_SHARING, &items, &|&it| it), items);
        }
    }
}
