//! The term of a member's memory budget that counts open calls. `docs/limits.md` explains it.
//!
//! `gateway.pages` bounds the calls, and `gateway.connections` their connections.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use kedge_service::{Counter, Counters};

/// What a call takes however short it is: its task, and its state in HTTP/2 and gRPC.
const CALL_BYTES: u64 = 16 << 10;
/// What the connection under it takes for TLS and HTTP.
const CONNECTION_BYTES: u64 = 64 << 10;
/// So much is part of what every process is given.
const USUAL_BYTES: u64 = 16 << 20;

/// What is reckoned for the open calls that have good tokens.
#[derive(Default)]
pub(crate) struct Calls {
    now_bytes: AtomicU64,
    most_bytes: AtomicU64,
}

impl Calls {
    /// A call has begun beside so many `others` on its connection.
    pub(crate) fn open(&self, others: usize) {
        let before = self.now_bytes.fetch_add(cost_bytes(others), Relaxed);
        self.most_bytes.fetch_max(before.saturating_add(cost_bytes(others)), Relaxed);
    }

    /// A call has ended, and left so many `others` on its connection.
    pub(crate) fn close(&self, others: usize) {
        self.now_bytes.fetch_sub(cost_bytes(others), Relaxed);
    }

    /// Like the budget's other terms, it goes by the most that there has been. Only a shard's
    /// member has a budget.
    pub(crate) fn add_to_budget(&self, counters: &mut Counters) {
        if counters.get(Counter::ProcessBudgetBytes) > 0 {
            let term = self.most_bytes.load(Relaxed).saturating_sub(USUAL_BYTES);
            counters.add(Counter::ProcessBudgetBytes, term);
        }
    }
}

fn cost_bytes(others: usize) -> u64 {
    if others == 0 { CALL_BYTES + CONNECTION_BYTES } else { CALL_BYTES }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn budget(calls: &Calls, without_calls: u64) -> u64 {
        let mut counters = Counters::default();
        counters.add(Counter::ProcessBudgetBytes, without_calls);
        calls.add_to_budget(&mut counters);
        counters.get(Counter::ProcessBudgetBytes)
    }

    #[test]
    fn only_calls_that_were_open_at_once_raise_a_members_budget() {
        let calls = Calls::default();
        let fill_a_connection = |count| {
            (0..count).for_each(|others| calls.open(others));
            (0..count).rev().for_each(|others| calls.close(others));
        };
        (0..3).for_each(|_| fill_a_connection(1020));
        assert_eq!(budget(&calls, 7), 7);

        fill_a_connection(1022);
        assert_eq!([7, 0].map(|it| budget(&calls, it)), [7 + 2 * CALL_BYTES, 0]);
    }
}
