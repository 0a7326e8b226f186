//! Sharing the hashing of a large block among threads, so that it is final sooner.

use crate::BucketId;

/// Hashing fewer accounts or records than this is not worth waking a thread for.
const WORTH_SHARING: usize = 16_384;

/// The threads that some work may be shared among. No result depends on how it is.
pub trait Threads: Sync {
    /// Calls each of the two once, at the same time if it likes.
    fn join(&self, left: &mut (dyn FnMut() + Send), right: &mut (dyn FnMut() + Send)) {
        left();
        right();
    }
}

/// Shares nothing.
#[derive(Clone, Copy, Debug)]
pub struct ThisThread;

impl Threads for ThisThread {}

impl dyn Threads + '_ {
    /// Does two things that have about `hashes` accounts or records to hash between them.
    pub fn both<L: Send, R: Send>(
        &self,
        hashes: usize,
        left: impl FnOnce() -> L + Send,
        right: impl FnOnce() -> R + Send,
    ) -> (L, R) {
        if hashes < WORTH_SHARING {
            return (left(), right());
        }
        let (mut left, mut right, mut results) = (Some(left), Some(right), (None, None));
        let mut first = || results.0 = left.take().map(|work| work());
        self.join(&mut first, &mut || results.1 = right.take().map(|work| work()));
        results.0.zip(results.1).expect("joining does both")
    }

    /// What `work` makes of each item, in order.
    pub fn map<T: Send, R: Send>(
        &self,
        hashes: usize,
        mut items: Vec<T>,
        work: &(impl Fn(T) -> R + Sync),
    ) -> Vec<R> {
        if hashes < WORTH_SHARING {
            return items.into_iter().map(work).collect();
        }
        let second = items.split_off(items.len() / 2);
        let half = |items| self.map(hashes / 2, items, work);
        let (mut results, rest) = self.both(hashes, || half(items), || half(second));
        results.extend(rest);
        results
    }
}

/// Cuts a list of accounts, in tree order, into runs of whole buckets. Each run has enough to keep
/// the hash function's lanes full, and few enough for their trees to stay in the processor's cache.
pub fn runs_of_buckets<T>(mut rest: &[T], bucket: impl Fn(&T) -> BucketId) -> Vec<&[T]> {
    const RUN_ACCOUNTS: usize = 256;
    let mut runs = Vec::new();
    while let Some(last) = rest.get(RUN_ACCOUNTS).or(rest.last()).map(&bucket) {
        let beyond = rest.iter().skip(RUN_ACCOUNTS).take_while(|it| bucket(it) == last).count();
        let (run, later) = rest.split_at(rest.len().min(RUN_ACCOUNTS).saturating_add(beyond));
        runs.push(run);
        rest = later;
    }
    runs
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Backwards;

    impl Threads for Backwards {
        fn join(&self, left: &mut (dyn FnMut() + Send), right: &mut (dyn FnMut() + Send)) {
            right();
            left();
        }
    }

    #[test]
    fn every_item_has_its_result_in_its_place_however_the_work_is_shared() {
        let threads: &dyn Threads = &Backwards;
        for (count, shares) in [(0, 8), (1, 8), (7, 0), (7, 1), (7, 64), (100, 5)] {
            let items: Vec<_> = (0..count).collect();
            assert_eq!(threads.map(shares * WORTH_SHARING, items.clone(), &|it| it), items);
        }
    }
}
