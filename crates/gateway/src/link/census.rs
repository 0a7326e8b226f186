//! Counting the busy links, which sets how often each may send.

use std::{
    collections::{HashMap, hash_map::Entry},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use kedge_service::Cadence;
use parking_lot::Mutex;

/// How many busy links each token of one tier has, by its id.
#[derive(Default)]
pub(crate) struct Census(Mutex<HashMap<u64, usize>>);

/// Counts one link as busy until it is dropped.
pub(super) struct Busy {
    census: Arc<Census>,
    token: u64,
    total: Option<Arc<AtomicUsize>>,
}

impl Census {
    /// Also counts the link in `total`, if there is one.
    pub(super) fn enter(self: &Arc<Self>, token: u64, total: Option<Arc<AtomicUsize>>) -> Busy {
        let mut tokens = self.0.lock();
        let links = tokens.entry(token).or_default();
        *links = links.saturating_add(1);
        total.iter().for_each(|total| _ = total.fetch_add(1, Relaxed));
        Busy { census: self.clone(), token, total }
    }

    /// Busy tokens get equal shares of the member, and each token's links share its own. So however
    /// many links a token opens, it slows the others no more than one link would.
    pub(super) fn cadence(&self, token: u64) -> Cadence {
        let tokens = self.0.lock();
        Cadence::among(tokens.get(&token).unwrap_or(&1).saturating_mul(tokens.len()))
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        self.total.iter().for_each(|total| _ = total.fetch_sub(1, Relaxed));
        if let Entry::Occupied(mut links) = self.census.0.lock().entry(self.token) {
            match links.get().saturating_sub(1) {
                0 => _ = links.remove(),
                left => _ = links.insert(left),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_with_many_links_slows_only_itself() {
        let census = Arc::<Census>::default();
        let _modest = census.enter(1, None);
        let crowd = Vec::from_iter((0..1000).map(|_| census.enter(2, None)));
        assert_eq!([1, 2].map(|it| census.cadence(it)), [Cadence::QUICKEST, Cadence::SLOWEST]);
        drop(crowd);
        assert_eq!(census.cadence(2), Cadence::QUICKEST);
    }

    #[test]
    fn tellers_get_one_cadence_whether_or_not_they_share_a_token() {
        let [shared, apart] = <[Arc<Census>; 2]>::default();
        let _busy =
            Vec::from_iter((0..16).map(|it| (shared.enter(0, None), apart.enter(it, None))));
        assert_eq!([shared.cadence(0), apart.cadence(0)], [Cadence::among(16); 2]);
    }
}
