//! Which tellers are down, as a load balancer's health checks would find.
//!
//! A machine that is cut off closes no connection, so its calls would wait out their timeouts.
//! Where packets are lost, one connection can stand still for as long while the others work.

use std::{
    sync::atomic::{AtomicU32, Ordering},
    time::{Duration, Instant},
};

use futures_util::future::join_all;
use tokio::time::sleep_until;

use super::connections::{Lost, Request, Teller};

/// How often each teller is probed, and how long it has to answer. One that is down must also connect
/// in that time, which takes three round trips.
const PROBE_INTERVAL: Duration = Duration::from_millis(400);
/// A teller is down once it has missed so many probes in a row that another teller has answered.
const MISSES: u32 = 2;

pub(super) struct Outages {
    /// By teller.
    misses: Vec<AtomicU32>,
}

impl Outages {
    pub(super) fn new(tellers: usize) -> Self {
        Self { misses: (0..tellers).map(|_| AtomicU32::new(0)).collect() }
    }

    pub(super) fn is_down(&self, teller: usize) -> bool {
        self.misses[teller].load(Ordering::Relaxed) >= MISSES
    }

    /// Probes for ever, and ends the open calls of each teller that is down, and each silent connection.
    pub(super) async fn watch(&self, tellers: &[Teller]) {
        loop {
            let end = Instant::now() + PROBE_INTERVAL;
            let probes = tellers.iter().map(|it| it.call(Request::get("/livez"), end));
            let answers = join_all(probes).await;
            let is_alive = |it: &_| !matches!(it, Err(Lost::Unsent | Lost::Unanswered));
            let are_alive = Vec::from_iter(answers.iter().map(is_alive));
            self.note(&are_alive).into_iter().for_each(|down| tellers[down].reconnect());
            if are_alive.contains(&true) {
                tellers.iter().for_each(Teller::check_connections);
            }
            sleep_until(end.into()).await;
        }
    }

    /// Takes a round of probes, and gives the tellers that it shows to be down. If none answered,
    /// the caller itself may have stalled, and there is nowhere better to send a call.
    fn note(&self, are_alive: &[bool]) -> Vec<usize> {
        if !are_alive.contains(&true) {
            return Vec::new();
        }
        for (misses, &is_alive) in self.misses.iter().zip(are_alive) {
            let count = if is_alive { 0 } else { misses.load(Ordering::Relaxed) + 1 };
            misses.store(count, Ordering::Relaxed);
        }
        (0..self.misses.len()).filter(|&it| self.is_down(it)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tellers_are_down_after_two_misses_that_are_not_the_callers_own_fault() {
        let outages = Outages::new(3);
        assert!(outages.note(&[false, false, true]).is_empty());
        assert!(outages.note(&[false, false, false]).is_empty());
        assert_eq!(outages.note(&[false, false, true]), [0, 1]);
        assert_eq!(outages.note(&[true, false, true]), [1]);
        assert!(!outages.is_down(0));
    }
}
