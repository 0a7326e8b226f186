//! One shard's submissions, from when they are made until they are answered or given up.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use kedge_api::{Error, proto::asks};
use kedge_ledger::{BucketId, MAX_BATCH, OrderId};
use kedge_service::{Overload, Refusal};
use rustc_hash::FxHashMap;

use super::{EventKind, Job, Reports, parking::Parking};
use crate::access::jittered;

/// The most submissions that wait for one shard. More are refused.
const MAX_WAITING: usize = 1 << 21;
/// The most submissions on the stream and unanswered.
const WINDOW: usize = 16_384;
/// The most orders in them. With one more batch, that is all that a gateway allows a stream.
const WINDOW_ORDERS: usize = 49_152 - MAX_BATCH;
/// The window after a refusal, in orders. It grows fourfold at each tick that brings no other.
const NARROW_WINDOW: usize = 32;
/// The most submissions in one message.
const MESSAGE_SUBMISSIONS: usize = 256;
/// More submissions than this do not gather while a shard keeps up.
const BACKLOG: usize = 4 * MESSAGE_SUBMISSIONS;
/// How long submissions that were refused for reasons of their own sit out.
const SIT_OUT: Duration = Duration::from_millis(50);
/// How often an attempt that has outlived its time to give up is looked at, in case it is in doubt.
const OVERDUE: Duration = Duration::from_millis(100);
/// The least pause after a refusal that goes for every submission.
const LEAST_PAUSE: Duration = Duration::from_millis(5);
/// How long after an overload the gaps that batches meet are put down to it.
const AFTERMATH: Duration = Duration::from_secs(1);

const FULL: Error = Error::Refused(Refusal::Overloaded {
    cause: Overload::Queue,
    retry_after: Duration::from_millis(100),
});

/// The order of ids is the order of submission, also for those that come from another queue.
#[derive(Default)]
pub(super) struct Queue {
    entries: FxHashMap<u64, Entry>,
    recallable: FxHashMap<OrderId, u64>,
    ready: BTreeSet<u64>,
    /// Those that sit out, all until the same time, so that they come back in order.
    benched: Option<(Instant, Vec<u64>)>,
    parking: Parking,
    alarms: BTreeSet<(Instant, u64)>,
    submissions_sent: usize,
    orders_sent: usize,
    throttle: Option<Throttle>,
    last_overload: Option<(Error, Instant)>,
}

struct Entry {
    job: Job,
    is_sent: bool,
    alarm: Instant,
    /// Its last refusal, unless that was about who leads.
    refusal: Option<Error>,
}

/// The shard has turned work away.
struct Throttle {
    reason: Error,
    paused_until: Instant,
    window: usize,
}

impl Queue {
    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(super) fn awaits_answers(&self) -> bool {
        self.orders_sent > 0
    }

    /// Whether the shard takes less than it is given.
    pub(super) fn is_backed_up(&self) -> bool {
        self.throttle.is_some() || self.ready.len() > BACKLOG
    }

    pub(super) fn push(&mut self, job: Job, now: Instant, reports: &mut Reports) {
        if self.entries.len() >= MAX_WAITING {
            return job.fail(&FULL, now, reports);
        }
        let (id, deadline) = (job.id, job.submission.deadline);
        let alarm = job.submission.give_up.map_or(deadline, |give_up| give_up.min(deadline));
        self.recallable.extend(job.recall_name().map(|name| (name, id)));
        self.entries.insert(id, Entry { job, is_sent: false, alarm, refusal: None });
        self.ready.insert(id);
        self.alarms.insert((alarm, id));
    }

    pub(super) fn recall(&mut self, first: OrderId, now: Instant) {
        let Some(id) = self.recallable.remove(&first) else { return };
        let Some(entry) = self.entries.get_mut(&id) else { return };
        entry.job.submission.give_up = entry.job.submission.give_up.min(Some(now));
        self.alarms.remove(&(entry.alarm, id));
        entry.alarm = entry.alarm.min(now);
        self.alarms.insert((entry.alarm, id));
    }

    pub(super) fn can_send(&self, now: Instant) -> bool {
        let window = match &self.throttle {
            Some(throttle) if now < throttle.paused_until => 0,
            Some(throttle) => throttle.window,
            None => WINDOW_ORDERS,
        };
        !self.ready.is_empty() && self.submissions_sent < WINDOW && self.orders_sent < window
    }

    /// One message's worth of the oldest submissions that may be sent.
    pub(super) fn send(&mut self, now: Instant) -> Vec<asks::SubmitEncoded> {
        let (mut message, sent_before) = (Vec::new(), self.orders_sent);
        while self.can_send(now)
            && message.len() < MESSAGE_SUBMISSIONS
            && self.orders_sent - sent_before < MAX_BATCH / 4
            && let Some(id) = self.ready.pop_first()
        {
            let entry = self.entries.get_mut(&id).expect("what is ready has an entry");
            entry.is_sent = true;
            self.submissions_sent += 1;
            self.orders_sent += entry.job.orders();
            message.push(asks::SubmitEncoded::new(id, entry.job.submission.orders.clone()));
        }
        message
    }

    /// The submission, if an answer to it is expected.
    pub(super) fn expected(&self, id: u64) -> Option<&Job> {
        self.entries.get(&id).filter(|entry| entry.is_sent).map(|entry| &entry.job)
    }

    /// The attempt that was on the stream came before its payers' bucket. Gives the orders that
    /// need not wait for it, because their buckets are `elsewhere`.
    pub(super) fn park(
        &mut self,
        id: u64,
        now: Instant,
        elsewhere: impl Fn(BucketId) -> bool,
    ) -> Option<Job> {
        let entry = self.entries.get_mut(&id).filter(|entry| entry.is_sent)?;
        (entry.is_sent, entry.refusal) = (false, Some(Refusal::Moving.into()));
        self.submissions_sent -= 1;
        self.orders_sent -= entry.job.orders();
        self.parking.park(entry.job.bucket(), id, now);
        entry.job.part(elsewhere)
    }

    /// `bucket` is no longer on its way here.
    pub(super) fn unpark(&mut self, bucket: BucketId) {
        let parked = self.parking.release(bucket);
        self.ready.extend(parked.into_iter().filter(|id| self.entries.contains_key(id)));
    }

    /// Takes out, in order, those that are ready to be sent and whose bucket is `elsewhere`.
    pub(super) fn take_strays(&mut self, elsewhere: impl Fn(BucketId) -> bool) -> Vec<Job> {
        let strays = self.ready.iter().filter(|id| elsewhere(self.entries[id].job.bucket()));
        Vec::from_iter(strays.copied()).into_iter().filter_map(|id| self.remove(id)).collect()
    }

    /// The same for single orders, from submissions whose payers have parted.
    pub(super) fn take_parts(&mut self, elsewhere: impl Fn(BucketId) -> bool) -> Vec<Job> {
        let part = |id| self.entries.get_mut(id)?.job.part(&elsewhere);
        self.ready.iter().filter_map(part).collect()
    }

    pub(super) fn remove(&mut self, id: u64) -> Option<Job> {
        let entry = self.entries.remove(&id)?;
        self.alarms.remove(&(entry.alarm, id));
        if let Some(name) = entry.job.recall_name() {
            self.recallable.remove(&name);
        }
        if entry.is_sent {
            self.submissions_sent -= 1;
            self.orders_sent -= entry.job.orders();
        } else {
            self.ready.remove(&id);
        }
        Some(entry.job)
    }

    /// The attempt that was on the stream has failed.
    pub(super) fn failed(&mut self, id: u64, error: Error, now: Instant, reports: &mut Reports) {
        let Some(entry) = self.entries.get_mut(&id).filter(|entry| entry.is_sent) else { return };
        entry.is_sent = false;
        self.submissions_sent -= 1;
        self.orders_sent -= entry.job.orders();
        entry.job.uncertain |= error == Error::Unknown;
        let is_about_leader = is_about_leader(&error);
        if !is_about_leader {
            entry.refusal = Some(error.clone());
        }
        let retry_after = error.retry_after();
        let is_given_up = entry.job.submission.give_up.is_some_and(|give_up| give_up <= now);
        let is_over = !entry.job.uncertain && (is_given_up || retry_after.is_none());

        if let Some(reason) = self.reason_to_pause(id, &error, now) {
            self.ready.insert(id);
            if self.throttle.as_ref().is_none_or(|throttle| throttle.paused_until <= now) {
                let paused_until = now + jittered(retry_after.unwrap_or_default().max(LEAST_PAUSE));
                let window = if is_about_leader { WINDOW } else { NARROW_WINDOW };
                self.throttle = Some(Throttle { reason, paused_until, window });
            }
        } else if !is_over {
            self.benched.get_or_insert_with(|| (now + SIT_OUT, Vec::new())).1.push(id);
        }
        if is_over && let Some(job) = self.remove(id) {
            job.fail(&error, now, reports);
        }
    }

    /// Why every submission should wait, if `error` is not this one's own affair.
    ///
    /// The gaps that follow an overload are its doing. Were a batch to sit out for one, every later
    /// batch would meet the gap that it left, and the gateway would slow the stream down for them all.
    fn reason_to_pause(&mut self, id: u64, error: &Error, now: Instant) -> Option<Error> {
        match error {
            Error::Refused(Refusal::Overloaded { .. }) => {
                self.last_overload = Some((error.clone(), now));
                Some(error.clone())
            }
            Error::Refused(Refusal::NonceGap(_)) if self.entries[&id].job.orders() > 1 => {
                let (overload, at) = self.last_overload.as_ref()?;
                (now < *at + AFTERMATH).then(|| overload.clone())
            }
            _ => is_about_leader(error).then(|| error.clone()),
        }
    }

    /// The stream is gone, and nothing is known of what was on it.
    pub(super) fn stream_lost(&mut self) {
        if self.awaits_answers() {
            for (&id, entry) in self.entries.iter_mut().filter(|(_, entry)| entry.is_sent) {
                (entry.is_sent, entry.job.uncertain) = (false, true);
                self.ready.insert(id);
            }
        }
        (self.submissions_sent, self.orders_sent, self.throttle) = (0, 0, None);
    }

    /// No attempt can succeed, so there is no point in waiting for those that have had none.
    pub(super) fn refuse_all(&mut self, reason: &Error, now: Instant, reports: &mut Reports) {
        let is_certain = |id: &u64| !self.entries[id].job.uncertain;
        for id in self.ready.iter().copied().filter(is_certain).collect::<Vec<_>>() {
            if let Some(job) = self.remove(id) {
                job.fail(reason, now, reports);
            }
        }
    }

    /// Lets time pass. `obstacle` is why nothing can be sent, if that is so.
    pub(super) fn tick(&mut self, now: Instant, obstacle: Option<&Error>, reports: &mut Reports) {
        if let Some((_, ids)) = self.benched.take_if(|(until, _)| *until <= now) {
            self.ready.extend(ids.into_iter().filter(|id| self.entries.contains_key(id)));
        }
        self.ready.extend(self.parking.scouts(now, |id| self.entries.contains_key(id)));
        while let Some(&(_, id)) = self.alarms.first().filter(|(alarm, _)| *alarm <= now) {
            self.alarms.pop_first();
            let entry = self.entries.get_mut(&id).expect("an alarm has an entry");
            let (deadline, is_open) = (entry.job.submission.deadline, entry.is_sent);
            if now < deadline && (is_open || entry.job.uncertain) {
                if entry.job.uncertain {
                    entry.job.report(&EventKind::InDoubt, now, reports);
                }
                entry.alarm =
                    if entry.job.uncertain { deadline } else { deadline.min(now + OVERDUE) };
                self.alarms.insert((entry.alarm, id));
                continue;
            }
            entry.job.uncertain |= is_open;
            let throttled = self.throttle.as_ref().map(|throttle| &throttle.reason);
            let reason = obstacle.or(entry.refusal.as_ref()).or(throttled).cloned().unwrap_or(FULL);
            if let Some(job) = self.remove(id) {
                job.fail(&reason, now, reports);
            }
        }
        if let Some(throttle) = self.throttle.as_mut().filter(|it| it.paused_until <= now) {
            throttle.window *= 4;
            self.throttle.take_if(|throttle| throttle.window >= WINDOW);
        }
    }
}

/// Whether the member that said this may not be the one to talk to.
pub(super) fn is_about_leader(error: &Error) -> bool {
    use Refusal::{CatchingUp, NoMajority, NotLeader};
    matches!(error, Error::Unknown | Error::Refused(NotLeader(_) | NoMajority | CatchingUp))
}

#[cfg(test)]
mod tests {
    use kedge_api::Stage;
    use kedge_ledger::{
        Input, Order, Orders, PublicKey, Signature, Signed,
        testing::{Setup, transfer},
    };

    use super::*;
    use crate::Submission;

    #[test]
    fn submissions_that_waited_for_a_bucket_use_up_none_of_the_window() {
        let Input::Orders(orders) = Setup::new(1, [1, 1]).build().pay(transfer(0, 0, 1, 1)) else {
            unreachable!()
        };
        let (now, (sink, _events)) = (Instant::now(), tokio::sync::mpsc::unbounded_channel());
        let submission =
            Submission { tag: 0, orders, until: Stage::Final, give_up: None, deadline: now };
        let job = Job::new(submission, sink, false);
        let mut queue = Queue::default();
        queue.push(job.clone(), now, &mut Reports::default());
        for _ in 0..=WINDOW {
            assert_eq!(queue.send(now).len(), 1);
            queue.park(job.id, now, |_| false);
            queue.unpark(job.bucket());
        }
    }

    /// Sends four batches of one payer's, has the first refused with `refusal` and the next two for
    /// the gap that it left, and tells which are sent after the pause, before any has sat out.
    fn sent_after(refusal: Refusal) -> Vec<usize> {
        let (mut queue, reports, now) = (Queue::default(), &mut Reports::default(), Instant::now());
        let (mut ids, order) = (Vec::new(), |nonce| Order::Pay(transfer(0, nonce, 1, 1)));
        for tag in 0..4 {
            let body = Orders(vec![order(2 * tag), order(2 * tag + 1)]);
            let orders = Signed { body, signer: PublicKey([0; 32]), signature: Signature([0; 64]) };
            let (until, deadline) = (Stage::Final, now + 100 * SIT_OUT);
            let submission = Submission { tag, orders, until, give_up: None, deadline };
            let sink = tokio::sync::mpsc::unbounded_channel().0;
            let job = Job::new(submission, sink, false);
            ids.push(job.id);
            queue.push(job, now, reports);
            if tag == 2 {
                assert_eq!(queue.send(now).len(), 3);
            }
        }
        let gap = Refusal::NonceGap(order(0).id());
        for (id, refusal) in ids.iter().copied().zip([refusal, gap, gap]) {
            queue.failed(id, refusal.into(), now, reports);
        }
        queue.send(now + SIT_OUT / 2).iter().map(|it| ids.binary_search(&it.id).unwrap()).collect()
    }

    #[test]
    fn batches_behind_one_that_found_no_room_keep_their_places() {
        let full = Refusal::Overloaded { cause: Overload::BlockFull, retry_after: LEAST_PAUSE };
        assert_eq!(sent_after(full), [0, 1, 2, 3]);
    }

    #[test]
    fn batches_with_a_gap_of_their_own_hold_up_no_other() {
        assert_eq!(sent_after(Refusal::NonceGap(transfer(0, 0, 1, 1).id())), [3]);
    }
}
