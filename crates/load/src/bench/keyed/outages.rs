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

use super::connections::{Request, Teller};

/// How often each teller is probed, and how long it has to answer. One that is down must also connect
/// in that time, which takes three round trips.
const PROBE_INTERVAL: Duration = Duration::from_millis(400);
/// A teller is down once it has sent nothing at all through so many probes in a row, while another has.
/// One that is overloaded is late with probes, but its open calls must not be made again elsewhere.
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
            join_all(probes).await;
            sleep_until(end.into()).await;
            let are_alive = Vec::from_iter(tellers.iter().map(Teller::take_sign_of_life));
            self.note(&are_alive).into_iter().for_each(|down| tellers[down].reconnect());
            if are_alive.contains(&true) {
                tellers.iter().for_each(Teller::check_connections);
            }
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
    use hyper::body::Bytes;
    use tokio::{net::TcpListener, sync::mpsc};

    use super::*;
    use crate::bench::keyed::connections::TellerAddress;

    /// A teller that answers every call. If it is given a way to report its probes, it answers none of those.
    async fn teller(probes: Option<mpsc::UnboundedSender<()>>) -> Teller {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                socket.set_nodelay(true).unwrap();
                tokio::spawn(serve(socket, probes.clone()));
            }
        });
        let address = TellerAddress { url, token: String::new(), authority: None };
        Teller::connect(&address, true, 1).await.unwrap()
    }

    async fn serve(socket: tokio::net::TcpStream, probes: Option<mpsc::UnboundedSender<()>>) {
        let Ok(mut server) = h2::server::Builder::new().handshake::<_, Bytes>(socket).await else {
            return;
        };
        let mut held = Vec::new();
        while let Some(Ok((request, mut respond))) = server.accept().await {
            if let Some(probes) = probes.as_ref().filter(|_| request.uri().path() == "/livez") {
                _ = probes.send(());
                held.push(respond);
            } else {
                _ = respond.send_response(hyper::Response::new(()), true);
            }
        }
    }

    #[tokio::test]
    async fn a_teller_that_is_too_busy_for_its_probes_keeps_its_calls() {
        let (report, probes) = mpsc::unbounded_channel();
        let (tellers, outages) =
            ([teller(None).await, teller(Some(report)).await], Outages::new(2));
        let calls = async {
            while probes.len() <= 2 * MISSES as usize {
                let end = Instant::now() + Duration::from_secs(3600);
                assert!(tellers[1].call(Request::get("/"), end).await.is_ok());
                assert!(!outages.is_down(1));
            }
        };
        tokio::select! {
            () = outages.watch(&tellers) => unreachable!(),
            () = calls => {}
        }
    }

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
