//! The thread that checks signatures, and hands sound submissions to the backend.
//!
//! A signature costs a third as much in a batch, so whatever is waiting, from all streams, is
//! checked together. There is one thread, so submissions reach the backend in the order given.

use std::{io, sync::Arc, thread};

use kedge_ledger::{Genesis, Input, check_inputs};
use kedge_service::{Refusal, Request};
use tokio::sync::{mpsc, oneshot};

use crate::{Backend, Call, Responder};

/// A batch takes no more parcels once it has this many submissions. Larger ones are hardly
/// cheaper, and keep their first waiting.
const BATCH: usize = 512;

/// The queue needs no limit of its own, because each submission holds room among the orders.
pub(crate) struct Checker(mpsc::UnboundedSender<Parcel>);

struct Parcel {
    submissions: Vec<(Input, Responder)>,
    is_suspect: bool,
    done: oneshot::Sender<usize>,
}

impl Checker {
    /// Starts the thread, which ends when the checker is dropped.
    pub(crate) fn start(genesis: Arc<Genesis>, backend: Arc<dyn Backend>) -> io::Result<Self> {
        let (sender, mut parcels) = mpsc::unbounded_channel::<Parcel>();
        thread::Builder::new().name("signatures".into()).spawn(move || {
            while let Some(first) = parcels.blocking_recv() {
                let mut count = first.submissions.len();
                let mut waiting = vec![first];
                while count < BATCH
                    && let Ok(parcel) = parcels.try_recv()
                {
                    count += parcel.submissions.len();
                    waiting.push(parcel);
                }
                let (suspect, trusted) = waiting.into_iter().partition(|it| it.is_suspect);
                check(&genesis, &*backend, trusted);
                check(&genesis, &*backend, suspect);
            }
        })?;
        Ok(Self(sender))
    }

    /// Queues `submissions`. The receiver is told how many were flawed, once the rest are with the
    /// backend. One bad signature makes its whole batch cost four times as much, so those that are
    /// suspect share a batch only with each other.
    pub(crate) fn check(
        &self,
        submissions: Vec<(Input, Responder)>,
        is_suspect: bool,
    ) -> oneshot::Receiver<usize> {
        let (done, flawed) = oneshot::channel();
        // Without the thread, the responders are dropped, and so answer for themselves.
        let _ = self.0.send(Parcel { submissions, is_suspect, done });
        flawed
    }
}

fn check(genesis: &Genesis, backend: &dyn Backend, parcels: Vec<Parcel>) {
    let (mut inputs, mut responders, mut tallies) = (Vec::new(), Vec::new(), Vec::new());
    for (parcel, Parcel { submissions, done, .. }) in parcels.into_iter().enumerate() {
        for (input, responder) in submissions {
            inputs.push(input);
            responders.push((parcel, responder));
        }
        tallies.push((done, 0));
    }
    let mut calls = Vec::with_capacity(inputs.len());
    for (checked, (parcel, responder)) in check_inputs(genesis, inputs).into_iter().zip(responders)
    {
        match checked.sound() {
            Ok(_) => calls.push(Call { request: Request::Submit(checked), responder }),
            Err(flaw) => {
                tallies[parcel].1 += 1;
                responder.answer(Err(Refusal::Flawed(flaw).into()));
            }
        }
    }
    if !calls.is_empty() {
        backend.ask(calls);
    }
    for (done, flawed) in tallies {
        let _ = done.send(flawed);
    }
}
