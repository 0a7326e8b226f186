//! The transition function. Members and verifiers run this same code.
//!
//! It is total: whatever the input, it either has an effect or it is [`Void`] and has none. Every
//! effect on accounts leaves a [`Record`].
//!
//! An acknowledged block cannot be rebuilt, so one input that made this panic, or one block that
//! could not be proved, would stop its shard for good.
//!
//! Arithmetic is safe because of one invariant: the balances of the first currency add up to
//! `Books::balances`, which is within [its bound](Books::most_money). Every step keeps it, and a verifier checks it of a
//! witness before executing. It checks the other currencies afterwards, by their [`Surplus`].

mod computing;
mod currencies;
mod debts;
mod holds;
mod moving;
mod operator;
mod plain;
mod prefetch;
mod requests;
mod rules;
mod steps;
mod travelling;

use std::collections::BTreeMap;

pub use self::{currencies::Surplus, rules::Rules};
use crate::{
    Account, AccountId, Amount, BatchRun, Books, BucketId, BucketMap, BucketSummary, Busy, Checked,
    Currency, Decline, Delivery, Flaw, Flaws, Genesis, Input, Invalid, Order, Overlay, Piece,
    PublicKey, Receipt, Record, ShardId, Shipment, Size, Stamp, Terms, Ticket, Timestamp, Touched,
    Transfer,
};

/// Some accounts.
pub trait Accounts {
    /// The account, if it exists on this shard.
    fn account(&self, id: AccountId) -> Option<Account>;
}

/// The accounts as they were before a block: the full state, or a witness. Those of a bucket that
/// the block adopts are as they were handed over.
pub trait PriorState: Accounts {
    /// The root and total of the bucket's accounts.
    fn bucket(&self, id: BucketId) -> BucketSummary;

    /// Starts to bring some accounts into the processor's cache. They may be of any shard, or of none.
    fn prefetch(&self, _ids: &[AccountId]) {}
}

/// Why an input, or one order or opening in it, had no effect and used no nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Void {
    /// Its signature or evidence is bad.
    #[error(transparent)]
    Flawed(#[from] Flaw),
    /// The account, or the bundle, belongs on another shard.
    #[error("it belongs on another shard")]
    Elsewhere,
    /// The payer does not exist.
    #[error("the payer does not exist")]
    NoSuchPayer,
    /// The signer does not own the payer's account.
    #[error("the signer does not own the payer's account")]
    NotOwner,
    /// The nonce is not the payer's next.
    #[error("the nonce is not the payer's next")]
    WrongNonce,
    /// A transfer of nothing.
    #[error("the amount is zero")]
    ZeroAmount,
    /// The account exists already.
    #[error("the account is already open")]
    AlreadyOpen,
    /// The bundle is not the next in its channel.
    #[error("the bundle is not the next in its channel")]
    OutOfSequence,
    /// No valid block can have given this evidence, so three main members' keys must be stolen.
    #[error("it makes money, or names a payer who never existed or a bucket that is not there")]
    Impossible,
    /// The bucket is not on this shard at that epoch, or has nowhere else to go.
    #[error("the bucket is not there to be moved")]
    StaleMove,
    /// Something other than hand-overs has already happened in the block.
    #[error("a move must come first in its block")]
    LateMove,
    /// The map knows all that the page says.
    #[error("the homes are known already")]
    OldNews,
    /// The accounts at hand are not those that were handed over. A member leaves such a piece out
    /// of its block, so a verifier rejects a block that has one.
    #[error("the accounts of bucket {0} are not those that were handed over")]
    OtherAccounts(BucketId),
    /// The account to be dismissed has no rights, or does not exist.
    #[error("the account is no officer")]
    NoOfficer,
    /// The amendment changes the roster alone.
    #[error("the amendment changes nothing in a shard")]
    NotForShards,
    /// A main key that has been struck helped to certify it.
    #[error("a retired main key has signed its evidence")]
    Struck,
    /// The account keeps no live hold whose time has passed.
    #[error("no hold has expired there")]
    NotExpired,
}

impl From<Invalid> for Void {
    fn from(invalid: Invalid) -> Self {
        match invalid {
            Invalid::ZeroAmount => Self::ZeroAmount,
            Invalid::Elsewhere => Self::Elsewhere,
            Invalid::NoSuchPayer => Self::NoSuchPayer,
            Invalid::NotOwner => Self::NotOwner,
        }
    }
}

/// The piece does not fit in what is left of the block. Nothing was done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the block would exceed its limits")]
pub struct BlockFull;

/// A block that is still growing. It lies over the prior state, which it never changes.
#[derive(Clone, Debug)]
pub struct OpenBlock {
    pub(crate) books: Books,
    pub(crate) overlay: Overlay,
    pub(crate) pieces: Vec<Piece>,
    pub(crate) records: Vec<Record>,
    pub(crate) stamps: Vec<Stamp>,
    pub(crate) flaws: Flaws,
    batches: Vec<BatchRun>,
    unsure: Vec<Ticket>,
    prior_map: BucketMap,
    size: Size,
}

impl OpenBlock {
    /// The empty block that follows the state with these books.
    pub fn after(prior: &Books) -> Self {
        Self {
            books: Books { height: prior.height.next(), ..prior.clone() },
            overlay: Overlay::default(),
            pieces: Vec::new(),
            records: Vec::new(),
            stamps: Vec::new(),
            flaws: Flaws(BTreeMap::new()),
            batches: Vec::new(),
            unsure: Vec::new(),
            prior_map: prior.map.clone(),
            size: Size::default(),
        }
    }

    /// Makes room for this many accounts and records, which is quicker than growing to hold them.
    pub fn reserve(&mut self, accounts: usize, records: usize) {
        self.overlay.reserve(accounts);
        self.records.reserve(records);
    }

    /// Executes one more piece, and tells which parts of it were void.
    pub fn execute(
        &mut self,
        genesis: &Genesis,
        prior: &impl PriorState,
        piece: Piece<Checked>,
    ) -> Result<Vec<Void>, BlockFull> {
        let size = self.size + piece.size();
        if !size.fits(genesis.limits.block()) {
            return Err(BlockFull);
        }
        self.size = size;
        let Piece { time, busy, inputs } = piece;
        self.stamps.push(Stamp { first: self.records.len() as u32, time });

        let (rules, supply) = (Rules::of(genesis, &self.books), genesis.supply);
        let bundle_receipts = genesis.limits.bundle_receipts;
        let mut execution =
            Execution { block: self, prior, busy: &busy, rules, supply, bundle_receipts };
        let mut voids = Vec::new();
        for (index, input) in inputs.iter().enumerate() {
            execution.look_ahead(&inputs, index);
            match input.sound() {
                Err(flaw) => {
                    execution.block.flaws.0.insert((execution.block.pieces.len(), index), flaw);
                    voids.push(flaw.into());
                }
                Ok(input) if execution.is_struck(input) => voids.push(Void::Struck),
                Ok(Input::Orders(signed)) => {
                    for (nth, order) in signed.body.0.iter().enumerate() {
                        execution.look_ahead(&signed.body.0, nth);
                        voids.extend(execution.order(signed.signer, order).err());
                    }
                }
                Ok(Input::Openings(signed)) => {
                    voids.extend(
                        signed
                            .body
                            .0
                            .iter()
                            .filter_map(|it| execution.open(it, Terms::default()).err()),
                    );
                }
                Ok(Input::Bundle(shipment)) => {
                    voids.extend(execution.receive(shipment, time).err())
                }
                Ok(Input::Move(order)) => {
                    let (buckets, to) = (&order.signed.body.buckets, order.signed.body.destination);
                    voids
                        .extend(buckets.iter().filter_map(|&it| execution.hand_over(it, to).err()));
                }
                Ok(Input::Homes(evidence)) => voids.extend(execution.hear(evidence).err()),
                Ok(Input::Requests(batch)) => voids.extend(execution.batch(batch, time).err()),
                Ok(Input::Appointments(signed)) => {
                    voids.extend(signed.body.0.iter().filter_map(|it| execution.appoint(it).err()));
                }
                Ok(Input::Amended(evidence)) => {
                    voids.extend(execution.amend(&evidence.amendment.clause).err());
                }
                Ok(Input::Expiries(holds)) => {
                    voids.extend(holds.0.iter().filter_map(|&it| execution.expire(it, time).err()));
                }
            }
        }
        let inputs = inputs.into_iter().map(Checked::into_input).collect();
        self.pieces.push(Piece { time, busy, inputs });
        Ok(voids)
    }

    /// Gives up the accounts that have been looked at, in no order. The pieces that follow must be
    /// executed over a prior state that has the changes so far. The block must move no bucket.
    pub fn begin_segment(&mut self) -> Vec<Touched> {
        std::mem::take(&mut self.overlay).touched
    }

    /// Forgets the pieces and records so far, for a caller who wants only the accounts and the
    /// books. The block can then never be sealed, and its later entries have wrong [origins](crate::Origin).
    pub fn forget_lists(&mut self) {
        self.pieces.clear();
        self.records.clear();
    }

    /// The books as they stand, with this block's height.
    pub fn books(&self) -> &Books {
        &self.books
    }

    /// How much of the limits is used.
    pub fn size(&self) -> Size {
        self.size
    }

    /// What has happened so far.
    pub fn records(&self) -> &[Record] {
        &self.records
    }

    /// What has gone in so far.
    pub fn pieces(&self) -> &[Piece] {
        &self.pieces
    }

    /// What came of each batch of requests that took its lane's nonce, in order.
    pub fn batches(&self) -> &[BatchRun] {
        &self.batches
    }

    /// The receipts that could come to another end if they were delivered again, in order: each entry, and
    /// each credit for an account with a ceiling. What became of them is sure only once the block is final.
    pub fn unsure_arrivals(&self) -> &[Ticket] {
        &self.unsure
    }

    /// When it happened.
    pub fn stamps(&self) -> &[Stamp] {
        &self.stamps
    }

    /// Every account that was looked at, in tree order.
    pub fn touched(&self) -> Vec<Touched> {
        Touched::in_tree_order(&self.overlay.touched)
    }
}

/// The execution of one piece. In each operation the checks come first, and nothing after them
/// can fail.
struct Execution<'a, A> {
    block: &'a mut OpenBlock,
    prior: &'a A,
    busy: &'a [Busy],
    rules: Rules,
    supply: Amount,
    bundle_receipts: u64,
}

impl<A: PriorState> Execution<'_, A> {
    fn is_struck(&self, input: &Input) -> bool {
        input.main_block().is_some_and(|main| !self.block.books.struck.keys().admit(main))
    }

    /// A decline still uses up the nonce, so that "no" is as final as "yes".
    fn order(&mut self, signer: PublicKey, order: &Order) -> Result<(), Void> {
        let id = order.id();
        if order.pays_nothing() {
            return Err(Void::ZeroAmount);
        }
        let payer = self.resident(id.payer)?;
        let can_pay = payer.read(|account| {
            let account = order.authorize(signer, |_| Ok(account))?;
            if account.nonce != id.nonce || id.nonce >= Account::LAST_NONCE {
                return Err(Void::WrongNonce);
            }
            Ok(match order {
                Order::Pay(transfer) => account.can_pay(transfer.currency, transfer.amount),
                Order::Cancel(_) => Ok(()),
            })
        })?;

        *payer.funds().2 = id.nonce.next();
        let record = match *order {
            Order::Cancel(id) => Record::Cancelled(id),
            Order::Pay(transfer) => can_pay
                .and_then(|()| self.pay(transfer))
                .unwrap_or_else(|decline| Record::Declined(transfer, decline)),
        };
        self.block.records.push(record);
        Ok(())
    }

    fn pay(&mut self, transfer: Transfer) -> Result<Record, Decline> {
        match self.elsewhere(transfer.payee) {
            Some(shard) if self.is_busy(shard, transfer.payee) => Err(Decline::DestinationBusy),
            Some(shard) => {
                self.debit(transfer.payer, transfer.amount);
                Ok(Record::Sent(transfer, self.send(shard, Receipt::Credit(transfer))))
            }
            None => {
                self.slot(transfer.payee).read(|payee| {
                    payee.ok_or(Decline::NoSuchPayee)?.can_take(transfer.currency, transfer.amount)
                })?;
                self.debit(transfer.payer, transfer.amount);
                self.credit(transfer.payee, transfer.amount);
                Ok(Record::Paid(transfer))
            }
        }
    }

    /// Only the next bundle of a channel is taken, which is all that exactly-once needs.
    fn receive(&mut self, shipment: &Shipment, time: Timestamp) -> Result<(), Void> {
        let (source, bundle) = (shipment.source, &shipment.claim);
        let destination = self.block.books.shard;
        if bundle.destination != destination {
            return Err(Void::Elsewhere);
        }
        if bundle.first != self.block.books.channel(source).received.count {
            return Err(Void::OutOfSequence);
        }
        let room = self.block.books.most_money(self.supply).checked_sub(self.block.books.balances);
        if room.is_none_or(|room| bundle.total() > room.into()) {
            return Err(Void::Impossible);
        }
        match (&bundle.hand_overs[..], &bundle.receipts[..], &bundle.entries[..]) {
            ([], ..) if bundle.has_possible_entries() => {}
            (hand_overs, [], []) => return self.adopt(source, hand_overs),
            _ => return Err(Void::Impossible),
        }
        let lacks_payer = |&Transfer { payer, currency, .. }: &Transfer| {
            let is_other = |it: Option<&Account>| it.is_none_or(|it| it.terms.currency != currency);
            self.resident(payer).is_ok_and(|payer| payer.read(is_other))
        };
        if bundle.transfers().any(lacks_payer) {
            return Err(Void::Impossible);
        }

        let (mut entries, mut nth) = (bundle.entries.iter().peekable(), 0);
        for position in 0..bundle.count() {
            let ticket = |books: &mut Books, total| {
                let sequence = books.channel_mut(source).received.add(total);
                Ticket { source, destination, sequence }
            };
            if let Some((_, entry)) = entries.next_if(|it| usize::from(it.0) == position) {
                let ticket = ticket(&mut self.block.books, travelling::total_of(entry));
                self.block.unsure.push(ticket);
                self.arrive(entry, ticket, time);
                continue;
            }
            self.look_ahead(&bundle.receipts, nth);
            let receipt = bundle.receipts[nth];
            nth = nth.saturating_add(1);
            let ticket = ticket(&mut self.block.books, receipt.transfer().total());
            let delivery = self.deliver(receipt, ticket);
            self.block.records.push(Record::Received(receipt, ticket, delivery));
        }
        Ok(())
    }

    /// The money has to go somewhere. So returns and forwards are never declined as busy, and a
    /// return is credited even to a closed account, or above a ceiling.
    fn deliver(&mut self, receipt: Receipt, ticket: Ticket) -> Delivery {
        let (beneficiary, transfer) = (receipt.beneficiary(), *receipt.transfer());
        if let Some(shard) = self.elsewhere(beneficiary) {
            return Delivery::Forwarded(self.send(shard, receipt));
        }
        if let Receipt::Credit(_) = receipt {
            let (is_taken, has_max) = self.slot(beneficiary).read(|payee| match payee {
                Some(it) => (it.takes_receipt_of(&transfer), it.terms.role.max().is_some()),
                None => (false, false),
            });
            if has_max && !transfer.is_binding {
                self.block.unsure.push(ticket);
            }
            if !is_taken {
                return self.give_back(transfer);
            }
        }
        self.credit(beneficiary, transfer.amount);
        Delivery::Credited
    }

    fn give_back(&mut self, transfer: Transfer) -> Delivery {
        if let Some(shard) = self.elsewhere(transfer.payer) {
            return Delivery::Returned(self.send(shard, Receipt::Return(transfer)));
        }
        self.credit(transfer.payer, transfer.amount);
        Delivery::Refunded
    }

    fn send(&mut self, destination: ShardId, receipt: Receipt) -> Ticket {
        self.number(destination, receipt.transfer().total())
    }

    /// Takes the next number of a channel, for a receipt with so much of the first currency.
    fn number(&mut self, destination: ShardId, total: Amount) -> Ticket {
        let sequence = self.block.books.channel_mut(destination).sent.add(total);
        Ticket { source: self.block.books.shard, destination, sequence }
    }

    fn debit(&mut self, id: AccountId, amount: Amount) {
        self.adjust(id, |balance| balance.checked_sub(amount).expect("the funds were checked"));
    }

    /// Only a false witness or false evidence of another currency saturates, and [`Surplus`] shows it.
    fn credit(&mut self, id: AccountId, amount: Amount) {
        self.adjust(id, |balance| Amount(balance.0.saturating_add(amount.0)));
    }

    fn adjust(&mut self, id: AccountId, change: impl Fn(Amount) -> Amount) {
        let (currency, balance, _) = self.slot(id).funds();
        *balance = change(*balance);
        if currency == Currency::FIRST {
            self.block.books.balances = change(self.block.books.balances);
        }
    }

    fn is_busy(&self, destination: ShardId, payee: AccountId) -> bool {
        let places = [Busy::Shard(destination), Busy::Bucket(payee.bucket())];
        self.busy.iter().any(|busy| places.contains(busy))
    }

    /// The shard where `id` lives, unless that is this one.
    fn elsewhere(&self, id: AccountId) -> Option<ShardId> {
        Some(self.block.books.map.shard_of(id)).filter(|&shard| shard != self.block.books.shard)
    }

    /// The place of the account `id`, unless that lives on another shard.
    fn resident(&mut self, id: AccountId) -> Result<&mut Touched, Invalid> {
        match self.elsewhere(id) {
            Some(_) => Err(Invalid::Elsewhere),
            None => Ok(self.slot(id)),
        }
    }

    /// The only way to an account, so that whatever is read ends up in the witness.
    fn slot(&mut self, id: AccountId) -> &mut Touched {
        self.block.overlay.touch(self.prior, id)
    }
}
