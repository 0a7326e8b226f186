//! The threads that make calls. Each has its own connections and runtime, so no call wakes another thread.

use std::{collections::VecDeque, sync::Arc, thread, time::Duration};

use parking_lot::Mutex;
use tokio::{
    runtime::{self, Handle},
    sync::oneshot,
};

use super::{
    Keyed, Market,
    call::{Caller, Key},
    connections::{Share, Tellers},
};
use crate::{
    BenchError, Payment, Row,
    bench::reads::{DueRead, Tally},
};

/// How often the rows of calls that have ended are taken.
const COLLECT_INTERVAL: Duration = Duration::from_millis(20);

/// A thread, which ends when this is dropped.
pub(super) struct Worker {
    runtime: Handle,
    _stop: oneshot::Sender<()>,
}

/// Deals calls to the workers in turn.
pub(super) struct Crew {
    workers: Vec<(Handle, Arc<Caller>, Vec<Job>)>,
    /// How many calls with payments have been dealt, and how many reads.
    dealt: (usize, usize),
    market: Option<Arc<Market>>,
    pub(super) ended: Arc<Ended>,
}

enum Job {
    /// It has its number among the calls with payments.
    Pay(usize, Vec<(Payment, Key)>),
    Read(std::pin::Pin<Box<dyn Future<Output = ()> + Send>>),
}

/// Puts the rows of calls that have ended back in the order that they were due.
#[derive(Default)]
pub(super) struct Ended(Mutex<Window>);

#[derive(Default)]
struct Window {
    /// How many calls' rows have been taken.
    taken: usize,
    /// Those of the next calls, as far as any has ended.
    rows: VecDeque<Option<Vec<Row>>>,
    /// How many calls there are in all, once that is known.
    total: Option<usize>,
    is_abandoned: bool,
}

impl Worker {
    /// Starts a thread, and makes its `share` of the connections.
    pub(super) async fn start(keyed: &Keyed, share: Share) -> Result<(Self, Tellers), BenchError> {
        let (stop, stopped) = oneshot::channel();
        let (started, handle) = oneshot::channel();
        let work = move || match runtime::Builder::new_current_thread().enable_all().build() {
            Ok(runtime) => {
                _ = started.send(Ok(runtime.handle().clone()));
                _ = runtime.block_on(stopped);
            }
            Err(error) => _ = started.send(Err(error)),
        };
        thread::Builder::new().name("calls".into()).spawn(work).map_err(BenchError::Thread)?;
        let runtime = handle.await.expect("it reports").map_err(BenchError::Thread)?;
        let keyed = keyed.clone();
        let connect = async move { Tellers::connect(&keyed, share).await };
        let tellers = runtime.spawn(connect).await.expect("connecting does not panic")?;
        Ok((Self { runtime, _stop: stop }, tellers))
    }

    /// Probes the tellers of this thread's `caller`, until the thread stops.
    pub(super) fn watch_tellers(&self, caller: Arc<Caller>) {
        self.runtime.spawn(async move { caller.router.watch_tellers().await });
    }
}

impl Crew {
    pub(super) fn new<'a>(
        workers: impl Iterator<Item = (&'a Worker, Arc<Caller>)>,
        market: Option<Arc<Market>>,
        ended: Arc<Ended>,
    ) -> Self {
        let workers =
            workers.map(|(it, caller)| (it.runtime.clone(), caller, Vec::new())).collect();
        Self { workers, dealt: (0, 0), market, ended }
    }

    /// How many calls with payments there are from the oldest that is open to the newest.
    pub(super) fn open_calls(&self) -> usize {
        self.dealt.0 - self.ended.0.lock().taken
    }

    pub(super) fn pay(&mut self, payments: Vec<(Payment, Key)>) {
        let turn = self.dealt.0 % self.workers.len();
        self.workers[turn].2.push(Job::Pay(self.dealt.0, payments));
        self.dealt.0 += 1;
    }

    pub(super) fn read(&mut self, tally: &Arc<Tally>, read: DueRead<Key>) {
        let turn = self.dealt.1 % self.workers.len();
        let (_, caller, jobs) = &mut self.workers[turn];
        let caller = caller.clone();
        let call = async move |end| caller.read(read.payer, read.read, end).await;
        jobs.extend(tally.time(read, call).map(|task| Job::Read(Box::pin(task))));
        self.dealt.1 += 1;
    }

    /// Starts all that has been dealt. It wakes each worker once.
    pub(super) fn flush(&mut self) {
        for (runtime, caller, jobs) in self.workers.iter_mut().filter(|it| !it.2.is_empty()) {
            let jobs = std::mem::replace(jobs, Vec::with_capacity(jobs.len()));
            let shared = (caller.clone(), self.market.clone(), self.ended.clone());
            runtime.spawn(async move {
                for job in jobs {
                    match job {
                        Job::Pay(number, payments) => {
                            tokio::spawn(pay(shared.clone(), number, payments))
                        }
                        Job::Read(task) => tokio::spawn(task),
                    };
                }
            });
        }
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        self.flush();
        self.ended.0.lock().total = Some(self.dealt.0);
    }
}

async fn pay(
    (caller, market, ended): (Arc<Caller>, Option<Arc<Market>>, Arc<Ended>),
    number: usize,
    payments: Vec<(Payment, Key)>,
) {
    let rows = match market {
        Some(market) => Box::pin(market.order(&caller, payments)).await,
        None => caller.pay(payments).await,
    };
    let window = &mut *ended.0.lock();
    let position = number - window.taken;
    if position >= window.rows.len() {
        window.rows.resize_with(position + 1, || None);
    }
    window.rows[position] = Some(rows);
}

impl Ended {
    /// The rows of the oldest calls, once those have ended.
    pub(super) async fn next_rows(&self) -> Option<Vec<Row>> {
        loop {
            tokio::time::sleep(COLLECT_INTERVAL).await;
            let calls = self.0.lock().take()?;
            if !calls.is_empty() {
                return Some(calls.concat());
            }
        }
    }

    /// Says that no more rows will be taken.
    pub(super) fn abandon(&self) {
        self.0.lock().is_abandoned = true;
    }

    pub(super) fn is_abandoned(&self) -> bool {
        self.0.lock().is_abandoned
    }
}

impl Window {
    /// It gives `None` once all have been taken.
    fn take(&mut self) -> Option<Vec<Vec<Row>>> {
        if self.total == Some(self.taken) {
            return None;
        }
        let count = self.rows.iter().take_while(|it| it.is_some()).count();
        self.taken += count;
        Some(self.rows.drain(..count).flatten().collect())
    }
}
