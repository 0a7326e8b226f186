//! Linearizable reads.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kedge_committee::{Committee, LogIndex, Moment, ReadId};
use kedge_service::{Gauges, Refusal, RequestId};

use crate::{effect::Outlet, history::Queries};

/// The most reads that may wait. More are refused.
const MAX_READS: usize = 16_384;
/// How long a confirmed read waits for this member to apply enough.
const PATIENCE: Duration = Duration::from_secs(1);

/// Holds each read until the member has applied all that was committed when the read arrived.
pub(crate) struct Reads<T> {
    unconfirmed: BTreeMap<RequestId, T>,
    confirmed: VecDeque<(LogIndex, Moment, RequestId, T)>,
}

impl<T> Default for Reads<T> {
    fn default() -> Self {
        Self { unconfirmed: BTreeMap::new(), confirmed: VecDeque::new() }
    }
}

impl<T> Reads<T> {
    pub(crate) fn start(
        &mut self,
        outlet: &mut Outlet,
        committee: &mut Committee,
        id: RequestId,
        read: T,
    ) {
        if !committee.is_ready() {
            return outlet.refuse(id, Refusal::CatchingUp);
        }
        if self.unconfirmed.len() + self.confirmed.len() >= MAX_READS {
            return outlet.refuse(id, Queries::REFUSAL);
        }
        self.unconfirmed.insert(id, read);
        committee.read(outlet.now.moment, ReadId(id.0));
    }

    pub(crate) fn gauge(&self, gauges: &mut Gauges) {
        let waiting = self.unconfirmed.len() + self.confirmed.len();
        gauges.set("reads", waiting as u64, MAX_READS as u64);
    }

    /// The committee has said how far the log was committed, or that it cannot tell.
    pub(crate) fn confirm(
        &mut self,
        outlet: &mut Outlet,
        ReadId(id): ReadId,
        index: Option<LogIndex>,
    ) {
        let id = RequestId(id);
        match (self.unconfirmed.remove(&id), index) {
            (Some(read), Some(index)) => {
                self.confirmed.push_back((index, outlet.now.moment + PATIENCE, id, read));
            }
            (Some(_), None) => outlet.refuse(id, Refusal::NoMajority),
            (None, _) => {}
        }
    }

    /// The next read that may be answered from the state as it is.
    pub(crate) fn next_due(
        &mut self,
        outlet: &mut Outlet,
        applied: LogIndex,
    ) -> Option<(RequestId, T)> {
        let now = outlet.now.moment;
        loop {
            let is_due = |it: &mut (LogIndex, Moment, _, _)| it.0 <= applied || it.1 <= now;
            let (index, _, id, read) = self.confirmed.pop_front_if(is_due)?;
            if index <= applied {
                return Some((id, read));
            }
            outlet.refuse(id, Refusal::CatchingUp);
        }
    }
}
