//! How events get from the routes to a pipeline's listener.
//!
//! A whole block's orders become final at once. That news travels as runs of orders, and is spelled
//! out as events only as they are received, so that it never takes up megabytes.

use std::{collections::VecDeque, ops::Range, sync::Arc, time::Instant};

use tokio::sync::mpsc;

use super::{Event, EventKind, Router};

/// The most events that are spelled out at a time.
const MAX_FINALS: usize = 256;

pub(super) type Sink = mpsc::UnboundedSender<Batch>;

#[derive(Debug)]
pub(super) enum Batch {
    Events(Vec<Event>),
    Finals(Finals),
}

/// Orders whose last event is that they are final.
#[derive(Debug)]
pub(super) struct Finals {
    at: Instant,
    /// Each a submission's tag, and positions in it.
    runs: VecDeque<(u64, Range<u32>)>,
}

/// The events of one [`Pipeline`](super::Pipeline). They pile up until they are received.
#[derive(Debug)]
pub struct Events {
    batches: mpsc::UnboundedReceiver<Batch>,
    /// What is left of the batch that was received last.
    rest: Option<Batch>,
    /// The routes stop when the last handle on them goes.
    _router: Arc<Router>,
}

impl Events {
    pub(super) fn new(batches: mpsc::UnboundedReceiver<Batch>, router: Arc<Router>) -> Self {
        Self { batches, rest: None, _router: router }
    }

    /// The next events. It gives `None` once every handle on the pipeline is gone and every order
    /// has had its last event.
    pub async fn recv(&mut self) -> Option<Vec<Event>> {
        let batch = match self.rest.take() {
            Some(rest) => rest,
            None => self.batches.recv().await?,
        };
        Some(self.begin(batch))
    }

    /// As [`recv`](Self::recv), for a thread outside the runtime.
    pub fn blocking_recv(&mut self) -> Option<Vec<Event>> {
        let batch = self.rest.take().or_else(|| self.batches.blocking_recv())?;
        Some(self.begin(batch))
    }

    /// The next events, if some are waiting.
    pub fn try_recv(&mut self) -> Option<Vec<Event>> {
        let batch = self.rest.take().or_else(|| self.batches.try_recv().ok())?;
        Some(self.begin(batch))
    }

    fn begin(&mut self, batch: Batch) -> Vec<Event> {
        let (events, rest) = batch.split();
        self.rest = rest;
        events
    }
}

impl Batch {
    /// Its first events, and what is left.
    fn split(self) -> (Vec<Event>, Option<Self>) {
        let Finals { at, mut runs } = match self {
            Self::Events(events) => return (events, None),
            Self::Finals(finals) => finals,
        };
        let mut events = Vec::with_capacity(runs.len().min(MAX_FINALS));
        while let Some((tag, indices)) = runs.front_mut().filter(|_| events.len() < MAX_FINALS) {
            let event = |index| Event { tag: *tag, index, at, last: true, kind: EventKind::Final };
            events.extend(indices.by_ref().take(MAX_FINALS - events.len()).map(event));
            if Range::is_empty(indices) {
                runs.pop_front();
            }
        }
        (events, (!runs.is_empty()).then_some(Self::Finals(Finals { at, runs })))
    }
}

/// Events on their way out, so that a listener is woken once for many.
#[derive(Default)]
pub(super) struct Reports(Vec<(Sink, Batch)>);

impl Reports {
    pub(super) fn push(&mut self, sink: &Sink, event: Event) {
        match self.0.last_mut() {
            Some((last, Batch::Events(events))) if last.same_channel(sink) => events.push(event),
            _ => self.0.push((sink.clone(), Batch::Events(vec![event]))),
        }
    }

    /// Ends the orders at these positions of a submission, as final.
    pub(super) fn push_finals(&mut self, sink: &Sink, run: (u64, Range<u32>), at: Instant) {
        match self.0.last_mut() {
            Some((last, Batch::Finals(finals))) if last.same_channel(sink) && finals.at == at => {
                finals.runs.push_back(run);
            }
            _ => self.0.push((sink.clone(), Batch::Finals(Finals { at, runs: [run].into() }))),
        }
    }

    pub(super) fn flush(&mut self) {
        for (sink, batch) in self.0.drain(..) {
            // A listener that has gone needs no events.
            let _ = sink.send(batch);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_are_spelled_out_a_few_at_a_time_with_each_order_once_and_in_order() {
        let runs = [(7, 0..1), (8, 3..MAX_FINALS as u32 + 2), (9, 0..1000), (7, 1..2)];
        let finals = Finals { at: Instant::now(), runs: runs.clone().into() };
        let (mut rest, mut told) = (Some(Batch::Finals(finals)), Vec::new());
        while let Some((events, next)) = rest.map(Batch::split) {
            assert!((1..=MAX_FINALS).contains(&events.len()));
            told.extend(events.iter().map(|event| (event.tag, event.index)));
            rest = next;
        }
        let all = runs.into_iter().flat_map(|(tag, indices)| indices.map(move |it| (tag, it)));
        assert_eq!(told, Vec::from_iter(all));
    }
}
