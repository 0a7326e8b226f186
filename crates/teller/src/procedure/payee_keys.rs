//! The keys of a hold's payee, which a cancellation must find although they are kept apart.
//!
//! A payee's call runs in its payer's account, under a [key](key_of_payee) that neither the payer nor
//! another payee can use up. Its caller may later cancel the key that it gave, under either account. So the
//! call first leaves a **notice** in both, waits until those are final, and then looks whether the key is
//! cancelled in either. A cancellation takes the key first, and then looks for a notice. Each writes before
//! it reads, so at least one of the two sees the other.
//!
//! A notice is a key too, and lapses as one does. So a call that finds its notice there already writes it
//! again, and the notice lasts for a whole window from that call on.

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{AccountId, Key, KeyedRequest, ScopedKey, Seen, Step};

use super::{
    Keyed,
    desk::{Desk, Halt},
};
use crate::{
    Answer, Effect, Failure, Kind, Status, Task, Transfer, WaitFor,
    kind::{own_key, renewal_key},
    task::{Work, request},
};

/// A call that a hold's payee makes.
#[derive(Clone, Copy, Debug)]
pub(super) struct PayeesCall {
    parties: Parties,
    /// As the caller gave it.
    key: Key,
}

/// What a notice says. It is stored, so its encoding must never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Parties {
    payer: AccountId,
    payee: AccountId,
}

/// The notices that an account can have for one key.
#[derive(Clone, Copy, BorshSerialize)]
enum Notice {
    /// It names the parties of the first call.
    First,
    /// A call between other parties has had the same key.
    Several,
}

/// The key under which a `payee`'s call runs in its payer's account.
pub fn key_of_payee(payee: AccountId, key: Key) -> Key {
    own_key("payee", &(payee, key))
}

impl PayeesCall {
    /// The call with the key of `keyed`, if it is `by` a payee, and what its request is made with.
    pub(super) fn of(
        payer: AccountId,
        by: Option<AccountId>,
        keyed: Keyed,
    ) -> (Option<Self>, Keyed) {
        let call = by.map(|payee| Self { parties: Parties { payer, payee }, key: keyed.key });
        (call, Keyed { key: call.map_or(keyed.key, |it| it.id().key), ..keyed })
    }

    fn id(self) -> ScopedKey {
        ScopedKey { scope: self.parties.payer, key: key_of_payee(self.parties.payee, self.key) }
    }

    /// Makes sure that no cancellation can miss the call's `request`. It gives that request's outcome if
    /// it has one already, or gets one because its key has been cancelled.
    pub(super) async fn give_notice(
        self,
        desk: &Desk,
        request: &KeyedRequest,
    ) -> Result<Option<Transfer>, Halt> {
        // A resend needs no payee's shard.
        if let Some(outcome) = desk.replay(request.id, request.digest).await? {
            return Ok(Some(outcome));
        }
        let (desk, Parties { payer, payee }) = (desk.after(None), self.parties);
        let crowded = self.leave(&desk, Notice::First, vec![payer, payee]).await?;
        self.leave(&desk, Notice::Several, crowded).await?;

        let recall = |scope| Task::recall(ScopedKey { scope, key: self.key }).0;
        let at_once = desk.until(WaitFor::Acknowledged);
        for found in at_once.transfers([payer, payee].map(recall).into()).await {
            match found {
                Ok(it) if it.status == Status::Cancelled => {
                    at_once.transfer(Task::cancel(request.id).0).await.map_err(undecided)?;
                    return desk
                        .replay(request.id, request.digest)
                        .await?
                        .ok_or(Failure::Unknown.into())
                        .map(Some);
                }
                // That use may have been a cancellation.
                Err(Halt::Failed(why)) if why.effect() == Some(Effect::NoEffect) => {
                    return Err(why.into());
                }
                Ok(_)
                | Err(Halt::Failed(
                    Failure::NotFound | Failure::OldKey(_) | Failure::Forgotten(_),
                )) => {}
                Err(halt) => return Err(undecided(halt).into()),
            }
        }
        Ok(None)
    }

    /// Leaves a final `notice` in each of `accounts`, and gives those that have another call's in its place.
    async fn leave(
        self,
        desk: &Desk,
        notice: Notice,
        accounts: Vec<AccountId>,
    ) -> Result<Vec<AccountId>, Failure> {
        if accounts.is_empty() {
            return Ok(accounts);
        }
        let desk = desk.until(WaitFor::Final);
        let write = |&account: &AccountId| Work::Write(self.request_for(notice, account));
        let mut results = desk.transfers(accounts.iter().map(write).collect()).await;
        let all = accounts.iter().zip(&mut results);
        let (old, results_of_old): (Vec<_>, Vec<_>) =
            all.filter(|(_, result)| result.as_ref().is_ok_and(|it| it.replayed)).unzip();
        for (result, renewed) in
            results_of_old.into_iter().zip(self.renew(&desk, notice, old).await?)
        {
            *result = renewed;
        }
        let mut crowded = Vec::new();
        for (account, result) in accounts.into_iter().zip(results) {
            match result {
                Err(Halt::Failed(Failure::KeyReused)) => crowded.push(account),
                // This teller cancels no key of such an account either, or refuses to look for the notice.
                Ok(_)
                | Err(Halt::Failed(
                    Failure::NotOwner(_)
                    | Failure::NotAllowed(_)
                    | Failure::NoSuchAccount(_)
                    | Failure::OldKey(_)
                    | Failure::Forgotten(_),
                )) => {}
                Err(halt) => return Err(undecided(halt)),
            }
        }
        Ok(crowded)
    }

    /// Writes a `notice` again that each of `accounts` has had. Calls that do so at once share one request.
    async fn renew(
        self,
        desk: &Desk,
        notice: Notice,
        accounts: Vec<AccountId>,
    ) -> Result<Vec<Result<Transfer, Halt>>, Failure> {
        if accounts.is_empty() {
            return Ok(Vec::new());
        }
        let requests = Vec::from_iter(accounts.iter().map(|&it| self.request_for(notice, it)));
        // This read shows the newest use, so whoever renews that one does it after this call began.
        let read = |it: &KeyedRequest| Work::Replay { id: it.id, digest: it.digest };
        let newest =
            desk.until(WaitFor::Acknowledged).transfers(requests.iter().map(read).collect()).await;
        let mut renewals = Vec::new();
        for (request, newest) in requests.iter().cloned().zip(newest) {
            // It can have lapsed just now. The resend then writes a new one.
            let Seen { shard, height, .. } = newest.map_err(|_| Failure::Unavailable(None))?.block;
            let id = ScopedKey { key: renewal_key(request.id.key, (shard, height)), ..request.id };
            renewals.push(Work::Write(KeyedRequest {
                id,
                second_key: Some(request.id.key),
                ..request
            }));
        }
        let mut results = desk.transfers(renewals).await;
        for (request, result) in requests.iter().zip(&mut results) {
            // Another call's renewal is as new, and has only to be final.
            if let Err(Halt::Failed(Failure::Overtaken)) = result {
                *result = match desk.transfer(read(request)).await {
                    Err(Halt::Failed(Failure::NotFound)) => Err(Failure::Unavailable(None).into()),
                    found => found,
                };
            }
        }
        Ok(results)
    }

    /// A check with no bounds leaves no record but that of its key, and so no line and no event.
    fn request_for(self, notice: Notice, account: AccountId) -> KeyedRequest {
        let metadata = match notice {
            Notice::First => borsh::to_vec(&self.parties).expect("writing to memory cannot fail"),
            Notice::Several => Vec::new(),
        };
        let keyed = Keyed { metadata, ..notice.key_for(self.key).into() };
        let steps = vec![Step::Check { account, at_least: None, at_most: None }];
        let digest = Kind::Update.digest(&(&steps, keyed.deadline, &keyed.metadata));
        request(account, digest, steps, keyed)
    }

    /// The call that has left a notice of `id` in that key's account, if one has.
    async fn noticed(desk: &Desk, id: ScopedKey) -> Result<Option<Self>, Failure> {
        let is_for_write = desk.wait_for != WaitFor::Acknowledged;
        let read = |notice: Notice| {
            let id = ScopedKey { key: notice.key_for(id.key), ..id };
            Work::ReadKey { id, with_content: true, is_for_write }
        };
        let reads = [Notice::First, Notice::Several].map(read).into();
        let mut found = Vec::new();
        for result in desk.until(WaitFor::Acknowledged).transfers(reads).await {
            found.push(match result {
                Ok(notice) => notice.content,
                Err(Halt::Failed(Failure::NotFound)) => None,
                Err(halt) => return Err(undecided(halt)),
            });
        }
        if found[1].is_some() {
            return Err(Failure::KeyShared);
        }
        // An owner can sign any notice, and then speaks only for itself.
        let parties = found[0].as_ref().and_then(|it| borsh::from_slice(&it.metadata).ok());
        let is_party = |it: &Parties| [it.payer, it.payee].contains(&id.scope);
        Ok(parties.filter(is_party).map(|parties| Self { parties, key: id.key }))
    }
}

impl Notice {
    fn key_for(self, key: Key) -> Key {
        own_key("notice", &(self, key))
    }
}

impl Task {
    /// Fails if a hold's payee has made a call with the key `id`, for a caller who has found that key
    /// `is_cancelled`, or unused. Otherwise it gives [`Answer::Unshared`].
    pub fn ensure_unshared(id: ScopedKey, is_cancelled: bool) -> Self {
        let read = move |desk: Desk, id: ScopedKey| async move {
            let desk = desk.until(WaitFor::Acknowledged);
            // A payer's unused key is nobody's word on a payee's.
            let is_meant = |it: &PayeesCall| is_cancelled || it.parties.payee == id.scope;
            if let Some(call) = PayeesCall::noticed(&desk, id).await?.filter(is_meant) {
                ensure_cancelled(desk.transfer(Task::read_key(call.id(), false).0).await)?;
            }
            Ok(Answer::Unshared)
        };
        Self::procedure(id, read).reading()
    }
}

/// Calls off what a payee has asked for with the key `id`, which has just been cancelled. It fails if
/// that comes too late.
pub(super) async fn cancel_noticed(desk: &Desk, id: ScopedKey) -> Result<(), Halt> {
    let Some(call) = PayeesCall::noticed(desk, id).await? else { return Ok(()) };
    ensure_cancelled(desk.transfer(Task::cancel(call.id()).0).await)
}

/// Keeps the `outcome` of a payee's call from a caller who has not named that call. It may have meant
/// another with the same key, such as a refund, and would take that for made.
fn ensure_cancelled(outcome: Result<Transfer, Halt>) -> Result<(), Halt> {
    match outcome {
        Ok(it) if it.status == Status::Cancelled => Ok(()),
        Err(Halt::Unfinished(it)) if it.status == Status::Cancelled => Err(Failure::Unknown.into()),
        Ok(_) | Err(Halt::Unfinished(_)) => Err(Failure::KeyShared.into()),
        Err(halt) => Err(halt),
    }
}

/// What a caller is told of a `halt` that is about another key than its own.
fn undecided(halt: Halt) -> Failure {
    match halt {
        Halt::Failed(Failure::OldKey(_)) => Failure::OldKey(Effect::Unknown),
        Halt::Failed(Failure::Forgotten(_)) => Failure::Forgotten(Effect::Unknown),
        Halt::Failed(why) => why,
        Halt::Unfinished(_) => Failure::Unavailable(None),
    }
}
