//! Paying from one account, with no thought for nonces.
//!
//! A nonce is used for a second order only if the first was certainly refused. One whose order
//! ended unknown is **unsettled**: later payments wait behind it, until [`Wallet::resend`] or
//! [`Wallet::cancel`] finds out.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use kedge_api::{Error, Outcome, Progress, Stage};
use kedge_ledger::{
    AccountId, Amount, Nonce, Order, OrderId, Orders, Reference, SecretKey, Signed, Transfer,
};
use kedge_service::{Recorded, Refusal};
use parking_lot::Mutex;
use tokio::{sync::watch, time::timeout};

use crate::{Client, EventKind, Fate, network::Committee};

/// Pays from one account. Clones share their nonces, and can pay at the same time.
///
/// Two wallets made for one account do not, and get [`PayError::Conflict`] when they collide. But
/// the very same transfer from both is one payment, which both report, so give each a reference.
#[derive(Clone, Debug)]
pub struct Wallet {
    client: Client,
    account: AccountId,
    key: Arc<SecretKey>,
    nonces: Arc<Mutex<Nonces>>,
    /// Held while the ledger is asked for the next nonce, so that it is asked once.
    learning: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Debug, Default)]
struct Nonces {
    /// Whether `next` is as far on as the ledger's, as far as is known.
    is_current: bool,
    next: Nonce,
    /// Those below `next` whose orders were refused.
    free: BTreeSet<Nonce>,
    unsettled: BTreeMap<Nonce, Transfer>,
}

/// A payment on its way. It goes on whether or not it is waited for.
#[derive(Clone, Debug)]
pub struct Payment {
    transfer: Transfer,
    fate: watch::Receiver<Fate>,
}

/// Why a wait for a payment did not end well.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PayError {
    /// It had no effect, and never will. Paying again is safe.
    #[error("the payment was refused: {0}")]
    Refused(Error),
    /// It may yet take effect, so paying again could pay twice. Resend it or cancel it.
    #[error("the outcome of payment {0} is unknown; resend it or cancel it")]
    Unknown(OrderId),
    /// It may have been paid long ago, so paying again could pay twice. Only your own books can tell.
    #[error("the nonce of payment {0} is used, and its outcome is no longer kept")]
    NotKept(OrderId),
    /// This different order took its nonce. Paying again is safe.
    #[error("a different order took the payment's nonce")]
    Conflict(Box<Recorded>),
    /// It was declined or returned, and the payer has the money.
    #[error("the payment was {}", .0.outcome())]
    NotPaid(Box<Progress>),
    /// It is acknowledged and will go on, but the timeout came before the stage.
    #[error("the payment is acknowledged, but took too long to go further")]
    Late(Box<Progress>),
}

impl Wallet {
    pub(crate) fn new(client: Client, account: AccountId, key: SecretKey) -> Self {
        let (nonces, learning) = Default::default();
        Self { client, account, key: Arc::new(key), nonces, learning }
    }

    /// Signs a transfer with the next nonce and sends it. After an error, nothing was sent.
    pub async fn pay(
        &self,
        payee: AccountId,
        amount: Amount,
        reference: Reference,
    ) -> Result<Payment, Error> {
        if amount == Amount::ZERO {
            return Err(Refusal::ZeroAmount.into());
        }
        self.learn().await?;
        // The lock is held until the transfer is queued, so that nonces leave in order.
        let mut nonces = self.nonces.lock();
        let transfer =
            Transfer { payer: self.account, nonce: nonces.take(), payee, amount, reference };
        Ok(self.send(transfer, false))
    }

    /// The transfers whose outcome is unknown, in order.
    pub fn unsettled(&self) -> Vec<Transfer> {
        self.nonces.lock().unsettled.values().copied().collect()
    }

    /// Sends an unsettled transfer again. It takes effect at most once.
    pub fn resend(&self, nonce: Nonce) -> Option<Payment> {
        let transfer = *self.nonces.lock().unsettled.get(&nonce)?;
        Some(self.send(transfer, true))
    }

    /// Races for `nonce`, and gives the winner: the cancellation, or the transfer after all.
    pub async fn cancel(&self, nonce: Nonce) -> Result<Recorded, Error> {
        let orders = self.sign(Order::Cancel(OrderId { payer: self.account, nonce }));
        let winner = match self.client.submit(orders, Stage::Acknowledged).await.pop() {
            Some(Fate::Acknowledged(Progress { recorded, .. }) | Fate::Conflict(recorded)) => {
                recorded
            }
            Some(Fate::Refused(error)) => return Err(error),
            Some(Fate::NotKept) => {
                self.nonces.lock().used(nonce);
                return Err(Refusal::NotKept.into());
            }
            Some(Fate::Unknown) | None => return Err(Error::Unknown),
        };
        self.nonces.lock().used(nonce);
        Ok(winner)
    }

    async fn learn(&self) -> Result<(), Error> {
        let remaining = self.client.countdown();
        let turn = timeout(self.client.access.timeout, self.learning.lock()).await;
        let _turn =
            turn.map_err(|_| Committee::Shard(self.client.shard_of(self.account)).silent())?;
        if self.nonces.lock().is_current {
            return Ok(());
        }
        let account = remaining().account(self.account).await?;
        let account = account.ok_or(Refusal::NoSuchAccount(self.account))?;
        if account.owner != self.key.public() {
            return Err(Refusal::NotOwner(self.account).into());
        }
        let mut nonces = self.nonces.lock();
        nonces.skip_to(account.nonce);
        nonces.is_current = true;
        Ok(())
    }

    fn sign(&self, order: Order) -> Signed<Orders> {
        Signed::new(self.client.genesis().id(), Orders(vec![order]), &self.key)
    }

    fn send(&self, transfer: Transfer, uncertain: bool) -> Payment {
        let (pipeline, mut events) = self.client.pipeline();
        let submission = self.client.submission(self.sign(Order::Pay(transfer)), Stage::Credited);
        if uncertain {
            pipeline.resubmit(submission)
        } else {
            pipeline.submit(submission)
        }

        let (publish, fate) = watch::channel(Fate::Unknown);
        let nonces = self.nonces.clone();
        pipeline.spawn(async move {
            let mut fate = Fate::Unknown;
            while let Some(batch) = events.recv().await {
                for event in batch.into_iter().filter(|event| event.kind != EventKind::InDoubt) {
                    fate.update(event.kind);
                    nonces.lock().note(transfer, &fate);
                    publish.send_replace(fate.clone());
                }
            }
        });
        Payment { transfer, fate }
    }
}

impl Nonces {
    fn take(&mut self) -> Nonce {
        self.free.pop_first().unwrap_or_else(|| {
            let nonce = self.next;
            self.next = nonce.next();
            nonce
        })
    }

    fn note(&mut self, transfer: Transfer, fate: &Fate) {
        match fate {
            Fate::Acknowledged(_) => self.used(transfer.nonce),
            Fate::Conflict(_) | Fate::NotKept => {
                self.used(transfer.nonce);
                self.is_current = false;
            }
            Fate::Refused(_) => drop(self.free.insert(transfer.nonce)),
            Fate::Unknown => drop(self.unsettled.insert(transfer.nonce, transfer)),
        }
    }

    fn used(&mut self, nonce: Nonce) {
        self.unsettled.remove(&nonce);
        self.skip_to(nonce.next());
    }

    /// Every nonce below `first` has been used.
    fn skip_to(&mut self, first: Nonce) {
        self.next = self.next.max(first);
        self.free = self.free.split_off(&first);
    }
}

impl Payment {
    /// What was signed. Keep its [id](Transfer::id) in order to ask about it later.
    pub fn transfer(&self) -> &Transfer {
        &self.transfer
    }

    /// Waits for `stage`, until the client's timeout has passed since the payment was sent.
    pub async fn wait(&self, stage: Stage) -> Result<Progress, PayError> {
        let mut fate = self.fate.clone();
        // The channel closes once nothing more will be learned.
        let _ = fate.wait_for(|fate| fate.reached(stage)).await;
        let fate = fate.borrow().clone();
        match fate {
            Fate::Acknowledged(progress) => match progress.outcome() {
                Outcome::Declined(_) | Outcome::Returned | Outcome::Cancelled => {
                    Err(PayError::NotPaid(progress.into()))
                }
                _ if progress.reached(stage) => Ok(progress),
                _ => Err(PayError::Late(progress.into())),
            },
            Fate::Conflict(recorded) => Err(PayError::Conflict(recorded.into())),
            Fate::Refused(error) => Err(PayError::Refused(error)),
            Fate::NotKept => Err(PayError::NotKept(self.transfer.id())),
            Fate::Unknown => Err(PayError::Unknown(self.transfer.id())),
        }
    }
}
