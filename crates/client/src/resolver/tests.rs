use std::sync::{
    atomic::{AtomicUsize, Ordering::SeqCst},
    mpsc,
};

use super::*;

/// A resolver whose lookups each wait for the test to send their answer.
struct Scripted {
    resolver: Resolver,
    answers: mpsc::Sender<io::Result<Vec<IpAddr>>>,
    lookups: Arc<AtomicUsize>,
}

impl Scripted {
    fn new() -> Self {
        let ((answers, script), lookups) = (mpsc::channel(), Arc::<AtomicUsize>::default());
        let (script, count) = (Mutex::new(script), lookups.clone());
        let resolver = Resolver::new(move |_| {
            count.fetch_add(1, SeqCst);
            script.lock().recv().unwrap_or(Ok(Vec::new()))
        });
        Self { resolver, answers, lookups }
    }

    /// Lets one lookup run to its end.
    async fn answer(&self, answer: io::Result<Vec<IpAddr>>) {
        let mut host = self.resolver.refresh("db");
        self.answers.send(answer).unwrap();
        host.changed().await.unwrap();
    }

    async fn resolve(&self) -> String {
        self.resolver
            .resolve("db:7100")
            .await
            .map_or_else(|it| it.to_string(), |it| format!("{it:?}"))
    }
}

#[tokio::test]
async fn a_name_keeps_its_last_address_while_dns_fails_or_hangs_and_then_follows_a_change() {
    let dns = Scripted::new();
    dns.answer(Ok(vec![[127, 0, 0, 1].into()])).await;
    for failure in [Err(io::Error::other("server failure")), Ok(Vec::new())] {
        dns.answer(failure).await;
        assert_eq!(dns.resolve().await, "[127.0.0.1:7100]");
    }
    dns.answer(Ok(vec![[127, 0, 0, 2].into()])).await;
    assert_eq!(dns.resolve().await, "[127.0.0.2:7100]");
}

#[tokio::test]
async fn callers_share_a_lookup_that_hangs_and_give_up_on_it() {
    let dns = Scripted::new();
    let said = futures_util::future::join_all((0..50).map(|_| dns.resolve())).await;
    assert_eq!(said, ["DNS did not answer in time"; 50]);
    dns.answer(Ok(vec![[127, 0, 0, 1].into()])).await;
    assert_eq!(dns.lookups.load(SeqCst), 1);
    assert_eq!(dns.resolve().await, "[127.0.0.1:7100]");
}

#[tokio::test]
async fn an_ip_address_needs_no_lookup() {
    let dns = Scripted::new();
    for address in ["127.0.0.1:7100", "[::1]:7100"] {
        assert_eq!(dns.resolver.resolve(address).await.unwrap(), [address.parse().unwrap()]);
    }
    assert!(dns.resolver.resolve("db").await.is_err());
    assert_eq!(dns.lookups.load(SeqCst), 0);
}
