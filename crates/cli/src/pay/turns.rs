//! Asking a shard very many questions, whether or not it is alive.
//!
//! Each question tries a dead shard's members many times a second, so those must take turns. A sound
//! shard may be far away, and questions that took turns there would wait out their timeouts.

use std::time::Duration;

use tokio::{
    sync::{Mutex, Semaphore, watch},
    time::{Instant, sleep_until},
};

/// The most questions that a silent shard is asked at once.
const ASKING_AT_ONCE: usize = 64;
/// A shard is silent once it has answered none for so long.
const SILENCE: Duration = Duration::from_secs(2);

/// The turns at asking one shard.
pub(super) struct Turns {
    turns: Semaphore,
    silent_at: watch::Sender<Instant>,
    /// Whether the shard was found to be running, and when.
    running: Mutex<Option<(bool, Instant)>>,
}

impl Default for Turns {
    fn default() -> Self {
        Self {
            turns: Semaphore::new(ASKING_AT_ONCE),
            silent_at: watch::Sender::new(Instant::now()),
            running: Mutex::default(),
        }
    }
}

impl Turns {
    /// What `check` says of the shard. All who ask at about the same time share one check.
    pub(super) async fn is_running<F: Future<Output = bool>>(
        &self,
        check: impl FnOnce() -> F,
    ) -> bool {
        let mut known = self.running.lock().await;
        match *known {
            Some((is_running, at)) if at.elapsed() < SILENCE => is_running,
            _ => known.insert((check().await, Instant::now())).0,
        }
    }

    /// Gives the answer to `question`, or its lack of one. The question may be dropped and put again.
    pub(super) async fn ask<T, F>(&self, question: impl Fn() -> F) -> Option<T>
    where
        F: Future<Output = Option<T>>,
    {
        let mut silent_at = self.silent_at.subscribe();
        let answer = loop {
            let until_silent = async {
                while Instant::now() < *silent_at.borrow_and_update() {
                    let at = *silent_at.borrow();
                    sleep_until(at).await;
                }
            };
            tokio::select! {
                biased;
                () = until_silent => {}
                answer = async { question().await } => break answer,
            }
            tokio::select! {
                _turn = self.turns.acquire() => break question().await,
                _ = silent_at.changed() => {}
            }
        };
        answer.inspect(|_| _ = self.silent_at.send_replace(Instant::now() + SILENCE))
    }
}

#[cfg(test)]
mod tests {
    use std::{future::pending, rc::Rc};

    use futures_util::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn questions_for_a_distant_shard_do_not_wait_for_each_other() {
        let (turns, began) = (Turns::default(), Instant::now());
        let question = async || {
            sleep(Duration::from_millis(200)).await;
            Some(())
        };
        join_all((0..4096).map(|_| turns.ask(question))).await;
        assert!(began.elapsed() < Duration::from_secs(1), "they took {:?}", began.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn questions_take_turns_again_once_their_shard_has_died() {
        let (turns, asking) = (Turns::default(), Rc::new(()));
        turns.ask(async || Some(())).await;
        let question = async || {
            let _asking = asking.clone();
            pending::<Option<()>>().await
        };
        let mut all = join_all((0..4096).map(|_| turns.ask(question)));
        assert!(timeout(2 * SILENCE, &mut all).await.is_err());
        assert_eq!(Rc::strong_count(&asking) - 1, ASKING_AT_ONCE);
    }
}
