//! Shares a teller's places for readers of events among tokens.

use std::sync::Arc;

use parking_lot::Mutex;

use super::{Problem, Reason};

/// The most streams and pages at once. A further one is refused.
const MAX_READERS: usize = 256;

/// The id of the token in each place that is taken.
#[derive(Default)]
pub(super) struct Places(Arc<Mutex<Vec<u32>>>);

/// It is free again once this is dropped.
pub(super) struct Place {
    taken: Arc<Mutex<Vec<u32>>>,
    token: u32,
}

impl Places {
    /// A token gets a place only while it has fewer than are free. So one that takes all it can
    /// leaves half of what it found.
    pub(super) fn take(&self, token: u32) -> Result<Place, Problem> {
        let mut taken = self.0.lock();
        let (own, all) = (taken.iter().filter(|&&it| it == token).count(), taken.len());
        if own >= MAX_READERS - all {
            let detail = format!(
                "this teller has {all} of its {MAX_READERS} readers of events, and this token has \
                 its share of those: {own}"
            );
            return Err(Problem::new(Reason::Overloaded, detail));
        }
        taken.push(token);
        Ok(Place { taken: self.0.clone(), token })
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut taken = self.taken.lock();
        let position = taken.iter().position(|&it| it == self.token);
        taken.swap_remove(position.expect("its place was taken"));
    }
}
