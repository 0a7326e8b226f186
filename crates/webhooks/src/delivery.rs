//! Getting one event to one receiver.

use std::{
    error::Error,
    iter,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use reqwest::{StatusCode, Url, header};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, sleep_until},
};

use crate::{metrics::Vitals, secret::Secret};

const FIRST_PAUSE: Duration = Duration::from_millis(500);
/// An event may be set aside once it has waited out the pauses before this one, or so much of a longer one.
const PAUSE_TO_SET_ASIDE: Duration = Duration::from_secs(4);
/// The pause doubles up to this. An account's later events wait, so it is not hours.
const LONGEST_PAUSE: Duration = Duration::from_secs(5 * 60);
/// The longest `Retry-After` that is obeyed.
const LONGEST_RETRY_AFTER: Duration = Duration::from_secs(60 * 60);
/// So much of an answer is read, so that its connection can be used again.
const ANSWER_BYTES: usize = 64 << 10;

pub(crate) struct Receiver {
    pub(crate) client: reqwest::Client,
    pub(crate) url: Url,
    /// Each signs every message, so that a receiver can change its secret at any time.
    pub(crate) secrets: Vec<Secret>,
    /// One for each attempt that may be under way.
    pub(crate) turns: Semaphore,
    /// The part of those that the accounts which are behind may take.
    pub(crate) turns_behind: Semaphore,
}

/// An event as it is sent. Every attempt has the same id and body.
pub(crate) struct Message {
    pub(crate) id: String,
    pub(crate) body: Bytes,
    /// Whether its account has been set aside.
    pub(crate) is_behind: bool,
}

enum Failure {
    /// The receiver wants no more webhooks.
    Gone,
    /// Why, and how long the receiver asks to be left alone.
    Transient(String, Duration),
}

impl Receiver {
    /// Tries until the receiver accepts `message`, or wants no more, or the caller can `set_aside` the
    /// message. That is told when the message may be sent again.
    pub(crate) async fn deliver(
        &self,
        message: &Message,
        patience: Duration,
        vitals: &Vitals,
        set_aside: impl FnMut(Instant) -> bool,
    ) -> Result<(), String> {
        insist(&message.id, || self.attempt(message), patience, vitals, set_aside).await
    }

    async fn attempt(&self, Message { id, body, is_behind }: &Message) -> Result<(), Failure> {
        let _share = if *is_behind { Some(self.turns_behind.acquire().await) } else { None };
        let _turn = self.turns.acquire().await;
        let now_s = jiff::Timestamp::now().as_second();
        let sign = |secret: &Secret| secret.sign(id, now_s, body);
        let request = (self.client.post(self.url.clone()))
            .header(header::CONTENT_TYPE, "application/json")
            .header("webhook-id", id)
            .header("webhook-timestamp", now_s)
            .header("webhook-signature", Vec::from_iter(self.secrets.iter().map(sign)).join(" "))
            .body(body.clone());
        // A URL may have a password or a token in it.
        let unreached =
            |it: reqwest::Error| Failure::Transient(explain(&it.without_url()), Duration::ZERO);
        let mut answer = request.send().await.map_err(unreached)?;
        let mut read_bytes = 0;
        while let (..ANSWER_BYTES, Ok(Some(chunk))) = (read_bytes, answer.chunk().await) {
            read_bytes += chunk.len();
        }
        let asked = answer.headers().get(header::RETRY_AFTER).and_then(|it| it.to_str().ok());
        match answer.status() {
            status if status.is_success() => Ok(()),
            StatusCode::GONE => Err(Failure::Gone),
            status => {
                let asked = asked.and_then(|text| retry_after(text, SystemTime::now()));
                Err(Failure::Transient(format!("it answered {status}"), asked.unwrap_or_default()))
            }
        }
    }
}

/// Repeats the `attempt` to deliver event `id`. After `patience` the endpoint counts as disabled, and is
/// tried only at the longest pause, until it takes the event.
async fn insist<F: Future<Output = Result<(), Failure>>>(
    id: &str,
    attempt: impl Fn() -> F,
    patience: Duration,
    vitals: &Vitals,
    mut set_aside: impl FnMut(Instant) -> bool,
) -> Result<(), String> {
    let (start, mut pause, mut overdue) = (Instant::now(), FIRST_PAUSE, None);
    loop {
        let Err(failure) = attempt().await else {
            vitals.delivered.inc();
            return Ok(());
        };
        vitals.failed_attempts.inc();
        let Failure::Transient(why, retry_after) = failure else {
            return Err(format!("it answered event {id} with 410 Gone"));
        };
        let left = patience.saturating_sub(start.elapsed());
        if left.is_zero() && set_aside(Instant::now() + retry_after) {
            return Ok(());
        }
        if left.is_zero() {
            overdue.get_or_insert_with(|| vitals.note_overdue());
            tracing::error!("disabled until it takes event {id}, after {patience:?}: {why}");
            sleep(LONGEST_PAUSE.max(retry_after)).await;
            continue;
        }
        let wait = pause.mul_f64(rand::random_range(0.75..1.25)).min(left).max(retry_after);
        tracing::warn!("event {id} is sent again in {wait:.1?}: {why}");
        let due = Instant::now() + wait;
        sleep(wait.min(PAUSE_TO_SET_ASIDE)).await;
        pause = (2 * pause).min(LONGEST_PAUSE);
        if pause.max(wait) >= PAUSE_TO_SET_ASIDE && set_aside(due) {
            return Ok(());
        }
        sleep_until(due).await;
    }
}

/// The header has seconds, or a date.
fn retry_after(text: &str, now: SystemTime) -> Option<Duration> {
    let until_date = || httpdate::parse_http_date(text).ok()?.duration_since(now).ok();
    Some(text.parse().ok().map(Duration::from_secs).or_else(until_date)?.min(LONGEST_RETRY_AFTER))
}

/// An error with all its causes.
pub(crate) fn explain(error: &dyn Error) -> String {
    let causes = iter::successors(Some(error), |&error| error.source());
    let advice = "the receiver's certificate is an authority's, so `authority` must name a file that \
                  has this very certificate";
    Vec::from_iter(causes.map(ToString::to_string)).join(": ").replace("CaUsedAsEndEntity", advice)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retry_after_is_read_in_both_its_forms_and_is_bounded() {
        let read = |text| retry_after(text, SystemTime::UNIX_EPOCH).map(|it| it.as_secs());
        assert_eq!(read("7"), Some(7));
        assert_eq!(read("Thu, 01 Jan 1970 00:01:30 GMT"), Some(90));
        assert_eq!(read("18446744073709551615"), Some(3600));
        assert_eq!(read("soon"), None);
    }

    #[tokio::test(start_paused = true)]
    async fn an_endpoint_that_is_mended_after_it_was_given_up_gets_its_event_and_is_enabled() {
        let vitals = crate::metrics::Metrics::new().add("shop");
        vitals.is_enabled.set(1);
        let attempt = || async {
            let is_mended = vitals.is_enabled.get() == 0;
            is_mended.then_some(()).ok_or(Failure::Transient(String::new(), Duration::ZERO))
        };
        assert_eq!(insist("1", attempt, Duration::from_secs(60), &vitals, |_| false).await, Ok(()));
        assert_eq!((vitals.delivered.get(), vitals.is_enabled.get()), (1, 1));
    }
}
