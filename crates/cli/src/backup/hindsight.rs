//! What a restore learns from the old ledger's surviving blocks, and its backup could not tell.
//! See journal/decisions/312-a-restore-reads-what-survives.md.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fs::File,
    io::{BufWriter, Write},
};

use anyhow::{Context, Result};
use kedge_client::payout_keys;
use kedge_ledger::{
    Anchor, Block, Currency, Delivery, Genesis, Height, Input, Issue, MAX_SHARDS, MainHeight,
    OrderId, PublicKey, Receipt, Record, ScopedKey, Screened, ShardId, Signed, Summary, Transfer,
};
use kedge_service::{Entry, Fact, Section};

use super::{
    folder::Folder,
    found_keys,
    keys::KeyList,
    lost_with_keys::LOST_WITH_KEYS,
    notes::Notes,
    reckoned::Reckoned,
    restrictions::{Change, Restrictions},
    survivors::{Blocks, Survivors},
};
use crate::{currency::Currencies, output};

/// Lists the payments after the backup that were made by nonce, and how they ended.
pub(super) const LOST: &str = "lost.csv";

#[derive(Default)]
pub(super) struct Hindsight {
    /// The backup's payments in flight that went back to their payers.
    pub(super) came_back: Vec<OrderId>,
    pub(super) restrictions: Restrictions,
    /// More keys of the shards whose lists in the backup are not whole.
    pub(super) keys: Vec<(ShardId, KeyList)>,
    pub(super) reckoned: Reckoned,
    in_flight: BTreeSet<OrderId>,
    /// It counts those that were added after the backup, and were given a bucket.
    shards: usize,
    /// They include any that were added after the backup, if a roster with those has survived.
    currencies: Currencies,
}

/// The payments after the backup, by who makes them again: their payers, or tellers' callers.
struct Lists {
    by_nonce: BufWriter<File>,
    with_keys: BufWriter<File>,
}

impl Lists {
    fn create(folder: &Folder) -> Result<Self> {
        let create = |name, more| {
            let mut list = BufWriter::new(File::create(folder.0.join(name))?);
            writeln!(list, "payer,nonce,payee,amount,reference,outcome,currency{more}")?;
            anyhow::Ok(list)
        };
        Ok(Self { by_nonce: create(LOST, "")?, with_keys: create(LOST_WITH_KEYS, ",signer")? })
    }
}

impl Hindsight {
    /// Reads every block after a backup's `anchors`. The keys' files and the lists go into `scratch`.
    pub(super) fn gain(
        (genesis, survivors, issues): (&Genesis, &Survivors, &[Issue]),
        (anchors, notes, receipts): (&[Anchor], &Notes, &[Receipt]),
        (backup, scratch): (&Folder, &Folder),
    ) -> Result<Self> {
        let in_flight = receipts.iter().map(|it| it.transfer().id()).collect();
        let currencies = Currencies::from([issues, &survivors.currencies()].concat());
        let mut hindsight =
            Self { in_flight, shards: anchors.len(), currencies, ..Self::default() };
        let (mut ends, mut lost) = (Vec::new(), Lists::create(scratch)?);
        for shard in ShardId::first(MAX_SHARDS) {
            if shard.index() >= hindsight.shards {
                break;
            }
            let last = anchors.get(shard.index()).map_or(genesis.header(shard), |it| it.header);
            let context = || format!("cannot read the blocks of shard {shard}");
            let known = if notes.has_every_key_of(shard) { last.height() } else { Height(0) };
            let blocks = survivors.blocks_after(shard, known).with_context(context)?;
            let whole_to =
                hindsight.read_after(&blocks, last.state, &mut lost).with_context(context)?;
            ends.push(format!("block {whole_to} of shard {shard}"));
            if !notes.has_every_key_of(shard) {
                let reach = notes.reach((shard, anchors), &survivors.backups);
                let list =
                    found_keys::gather((backup, scratch), (last, reach, notes.level()), &blocks);
                hindsight.keys.push((shard, list.with_context(context)?));
            }
        }
        lost.by_nonce.flush()?;
        lost.with_keys.flush()?;
        // A store that lacks the newest blocks looks just like one of a ledger that stopped there.
        output::remark!(
            "Everything was read up to {}. For what came later, list the payments, and repeat the \
             freezes, closings, dismissals and changes of owner, by hand.",
            ends.join(", ")
        );
        Ok(hindsight)
    }

    /// Reads the blocks after `state`, and gives the last final one that no gap comes before.
    fn read_after(
        &mut self,
        blocks: &Blocks,
        mut state: Summary,
        lost: &mut Lists,
    ) -> Result<Height> {
        let (mut whole_to, mut has_gap) = (state.height, false);
        for anchored in blocks.after(state.height) {
            let anchored = anchored?;
            let (header, main_height) = (anchored.block.header, anchored.anchor.main_height());
            for block in blocks.sealed_after(&state, header.height())? {
                self.take_events(&block, (main_height, false), lost)?;
                state = block.header.state;
            }
            has_gap |= header.height() != state.height.next();
            if !has_gap {
                whole_to = header.height();
            }
            self.take_receipts(&anchored.block);
            self.take_events(&anchored.block, (main_height, true), lost)?;
            state = header.state;
        }
        for block in blocks.sealed_after(&state, Height(u64::MAX))? {
            self.take_events(&block, (MainHeight(u64::MAX), false), lost)?;
        }
        Ok(whole_to)
    }

    /// What it learns moves money, so `block` must have an anchor.
    fn take_receipts(&mut self, block: &Block) {
        for record in &block.records {
            match *record {
                Record::Received(Receipt::Return(transfer), ..)
                | Record::Received(
                    Receipt::Credit(transfer),
                    _,
                    Delivery::Returned(_) | Delivery::Refunded,
                ) => {
                    self.came_back.extend(self.in_flight.take(&transfer.id()));
                }
                Record::HandedOver(_, ticket) => {
                    self.shards = self.shards.max(ticket.destination.index() + 1);
                }
                _ => {}
            }
        }
    }

    /// Takes the changes and payments of a block that no main block after `anchored` made final.
    fn take_events(
        &mut self,
        block: &Block,
        (anchored, has_anchor): (MainHeight, bool),
        lost: &mut Lists,
    ) -> Result<()> {
        // Who signed for each key. A payout file's batch has a key of the command's own, and no teller.
        let mut tellers = HashMap::new();
        for input in block.pieces.iter().flat_map(|it| &it.inputs) {
            if let Input::Requests(batch) = input {
                let Signed { body, signer, .. } = &**batch.signed;
                let ran = body
                    .requests
                    .iter()
                    .zip(&batch.screened)
                    .filter(|it| *it.1 == Screened::Passed);
                tellers.extend(ran.map(|(request, _)| (request.id, *signer)));
                payout_keys(body).for_each(|key| _ = tellers.remove(&key));
            }
        }
        self.reckoned.take(block);
        self.list_legs_of_entries(block, has_anchor, &tellers, lost)?;
        let (height, mut next) = (block.header.height(), Some(0));
        while let Some(first) = next {
            let section = Section::of(block, anchored, first);
            let section = section.with_context(|| format!("block {height} is damaged"))?;
            for entry in &section.entries {
                if is_leg_of_entry(&block.records[entry.index as usize]) {
                    continue;
                }
                if let Fact::Changed(id, alteration) = entry.fact {
                    let shard = block.header.shard();
                    self.restrictions.take(id, Change { anchored, shard, height, alteration });
                } else if let Some((transfer, outcome)) = payment(entry, has_anchor) {
                    let line = self.line(transfer, outcome);
                    // A return does not show how its payment was made.
                    match (entry.cause.as_ref().and_then(|it| tellers.get(&it.key)), &entry.fact) {
                        (None, _) => writeln!(lost.by_nonce, "{line}")?,
                        (Some(signer), Fact::Paid(_) | Fact::Sent(_)) => {
                            writeln!(lost.with_keys, "{line},{signer}")?;
                        }
                        (Some(_), _) => {}
                    }
                }
            }
            next = (section.next.height == height).then_some(section.next.index);
        }
        Ok(())
    }

    /// Lists the debits of travelling entries. Each entry has a key, so its caller makes it again.
    fn list_legs_of_entries(
        &self,
        block: &Block,
        has_anchor: bool,
        tellers: &HashMap<ScopedKey, PublicKey>,
        lost: &mut Lists,
    ) -> Result<()> {
        let shipments = block.pieces.iter().flat_map(|it| &it.inputs).filter_map(Input::shipment);
        let entries = shipments.flat_map(|it| &it.claim.entries);
        let arrived = BTreeMap::from_iter(entries.map(|(_, it)| (it.id, it.passport.signer)));
        for record in &block.records {
            if let Record::Debited(leg, id) = *record
                && let Some(signer) = arrived.get(&id).or(tellers.get(&id.key))
            {
                let line = self.line(leg, if has_anchor { "debited" } else { "unanchored" });
                writeln!(lost.with_keys, "{line},{signer}")?;
            }
        }
        Ok(())
    }

    fn line(&self, transfer: Transfer, outcome: &str) -> String {
        let Transfer { payer, nonce, payee, amount, reference, currency, .. } = transfer;
        format!("{payer},{nonce},{payee},{amount},{reference},{outcome},{}", self.code(currency))
    }

    /// A later currency that no roster names goes by its number.
    fn code(&self, currency: Currency) -> String {
        if currency == Currency::FIRST || self.currencies.issue(currency).is_some() {
            self.currencies.code(currency).into()
        } else {
            format!("#{}", currency.0)
        }
    }
}

fn is_leg_of_entry(record: &Record) -> bool {
    matches!(record, Record::Debited(..) | Record::Resolved(..) | Record::Stayed(_))
}

/// The payment that `entry` tells of, and how it ended.
fn payment(entry: &Entry, has_anchor: bool) -> Option<(Transfer, &'static str)> {
    match entry.fact {
        Fact::Paid(transfer) | Fact::Sent(transfer) => {
            Some((transfer, if has_anchor { "paid" } else { "unanchored" }))
        }
        Fact::Returned(transfer) => Some((transfer, "returned")),
        Fact::Declined(transfer, _) if has_anchor => Some((transfer, "declined")),
        _ => None,
    }
}
