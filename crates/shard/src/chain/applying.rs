//! What each entry of the log does to the replicated state.

use std::{collections::BTreeSet, sync::Arc};

use kedge_committee::Position;
use kedge_ledger::{
    Anchor, Checked, Clause, Genesis, Height, LeftOut, Move, Piece, Sealed, Size, Suspension,
    hand_overs,
};
use kedge_service::Counter;

use super::{
    Chain, Diverged, Hashing, MAX_UNANCHORED, OPERATION_BYTES, Provable, Recent, Stage, catalog,
};
use crate::{Action, AnchoredBlock, Entry, Hashed, SealJob, context::Context};

impl Chain {
    /// Whether `entry` can be applied now, or must wait for the block that is being hashed.
    pub(crate) fn is_ready_for(&self, genesis: &Genesis, entry: &Entry<Checked>) -> bool {
        let Hashing::Busy { foreseen, .. } = &self.hashing else { return true };
        match entry {
            Entry::Piece(piece) => {
                piece.moved_buckets().all(|it| foreseen.contains(&it))
                    && !self.executor.overflows(genesis, piece)
            }
            Entry::Seal | Entry::Suspend(_) => false,
            Entry::Anchors(all) => all.iter().all(|it| it.header.height() <= self.sealed()),
            Entry::Settled(_)
            | Entry::Parcels(_)
            | Entry::Warranted(..)
            | Entry::Unstage
            | Entry::Edition(_)
            | Entry::Resume(_)
            | Entry::Reached(_)
            | Entry::Rewound(_)
            | Entry::Main(_) => true,
        }
    }

    /// A leader names the move that it has proposed. Were that to wait for the hashes of a whole
    /// block, so would the acknowledgement of every order behind it.
    pub(crate) fn apply(
        &mut self,
        context: &mut Context,
        position: Position,
        entry: Option<Entry<Checked>>,
        coming: Option<&Move>,
    ) -> Result<(), Diverged> {
        match entry {
            None => {}
            Some(Entry::Piece(piece)) => self.execute(context, position, piece),
            Some(Entry::Seal) if !self.takes_seals() => {}
            Some(Entry::Seal) => self.close(context, position, coming),
            Some(Entry::Anchors(anchors)) => {
                anchors.into_iter().try_for_each(|anchor| self.anchor(context, anchor))?;
            }
            Some(Entry::Settled(evidence)) if !self.admits(&evidence.anchor.main) => {}
            Some(Entry::Settled(evidence)) => {
                self.outbox.settle(context.shard, *evidence);
                self.departed.settle(&self.outbox);
            }
            Some(Entry::Parcels(parcels)) => self.stage(context, None, &parcels),
            Some(Entry::Warranted(warrant, parcels)) => {
                self.stage(context, Some(&warrant), &parcels)
            }
            Some(Entry::Suspend(word)) => self.suspend(context, position, word.body),
            Some(Entry::Resume(it)) => {
                if matches!(&it.amendment.clause, Clause::Truncation(loss) if loss.shard == context.shard)
                {
                    self.recent_keys.note_loss(it.edition());
                    context.act(Action::Final(self.finality()));
                }
            }
            Some(Entry::Reached(time)) => self.time = self.time.max(Some(time)),
            Some(Entry::Rewound(time)) => self.time = self.time.map(|it| it.min(time)),
            Some(Entry::Unstage) => self.executor.unstage(),
            Some(Entry::Main(it)) if it.block.height <= self.main_height() => {}
            Some(Entry::Main(it)) => self.main = Some(it),
            Some(Entry::Edition(it)) if it.edition() <= self.edition() => {}
            Some(Entry::Edition(it)) => {
                if it.main.block.height > self.main_height() {
                    self.main = Some(Box::new(it.main.clone()));
                }
                self.edition = Some(it);
            }
        }
        self.applied = position;
        Ok(())
    }

    /// Takes the hashes of the block that was last closed, unless a checkpoint has overtaken it.
    pub(crate) fn finish_seal(&mut self, context: &mut Context, hashed: Hashed) {
        let Hashed { trees, closed, commitment } = hashed;
        if !matches!(&self.hashing, Hashing::Busy { closed: it, .. } if Arc::ptr_eq(it, &closed)) {
            return;
        }
        drop(closed);
        let busy = std::mem::replace(&mut self.hashing, Hashing::Idle(Arc::new(trees)));
        let Hashing::Busy { closed, directory, closed_at, .. } = busy else { return };
        let closed = Arc::into_inner(closed).expect("the job has let go of it");
        let (bytes, books) = (closed.block().size().bytes, closed.block().books().clone());
        let Sealed { block, witness, flaws } = self.executor.finish(closed, commitment);
        let provable = Arc::new(Provable { block: Arc::new(block), witness, flaws });
        context.counters.count(Counter::BlocksSealed);
        self.recent.push_back(Recent {
            block: provable.block.clone(),
            sealed_at: closed_at,
            stage: Stage::Unanchored { provable, books },
            bytes,
            directory: *directory,
        });
        let records = self.recent.iter().map(|it| it.block.records.len() as u64).sum();
        self.most_records = self.most_records.max(records);
    }

    /// Lets go of the anchored blocks that the archive now has.
    pub(crate) fn release(&mut self, through: Height) {
        while self.archived < through.min(self.finality().height) {
            self.recent.pop_front();
            self.archived = self.archived.next();
        }
    }

    /// What has survived gets blocks of its own, so that its ids stay as they were given.
    fn suspend(&mut self, context: &mut Context, position: Position, word: Suspension) {
        if word.shard == context.shard && !self.has_resumed_since(word.edition) {
            self.suspension = self.suspension.max(Some(word.edition));
            if self.unlogged.len() < MAX_UNANCHORED {
                self.close(context, position, None);
            }
        }
    }

    fn execute(&mut self, context: &mut Context, position: Position, mut piece: Piece<Checked>) {
        let overflows = self.executor.overflows(&context.genesis, &piece);
        if overflows && !self.takes_seals() || self.moves_too_much(&piece) {
            return context.counters.count(Counter::PiecesTooLarge);
        }
        if overflows {
            context.counters.count(Counter::BlocksOverflowed);
            // The seal falls between the last entry and this one.
            self.close(context, self.applied, None);
        }
        // Only now, because a member that starts from a checkpoint of that seal screens here too.
        let rules = context.rules(self);
        self.recent_keys.screen(self.seen(), &self.open_directory.keys, rules, &mut piece);
        self.screen_names(&mut piece);
        let indexed = catalog::indexed_accounts(&piece);
        let known = self.executor.open().records().len();
        let before = self.before(&piece);
        if piece.inputs.iter().any(|input| input.sound().is_err()) {
            self.doubt();
        }
        let time = self.time.map(|it| it.max(piece.time));
        match self.executor.execute(&context.genesis, piece) {
            Ok(voids) => {
                if !voids.is_empty() {
                    context.counters.add(Counter::Voids, voids.len() as u64);
                }
                time.into_iter().for_each(|it| self.executor.date_last_piece(it));
                self.time = time;
            }
            Err(LeftOut::Full(_)) => context.counters.count(Counter::PiecesTooLarge),
            Err(LeftOut::NotStaged(_)) => context.counters.count(Counter::PiecesNotStaged),
        }
        self.open_directory.extend(self.executor.open(), known);
        self.update_index(&indexed, known);
        self.note_unsure(before);
        self.note_credits(position.index, known);
        for (it, ticket) in hand_overs(&self.executor.open().records()[known..]) {
            self.departed.keep(it, ticket, self.executor.residents(it.bucket));
        }
    }

    fn close(&mut self, context: &mut Context, position: Position, coming: Option<&Move>) {
        let Some(closed) = self.executor.close().map(Arc::new) else { return };
        let Size { operations, bytes } = closed.block().size();
        self.unlogged.push_back(bytes.max(operations.saturating_mul(OPERATION_BYTES)));
        let directory = Box::new(self.open_directory.take());
        self.open_copy.take();
        self.recent_keys.close(self.closed(), &directory.keys);
        if directory.has_decisions {
            self.recent_keys.note_keyed(self.closed());
        }
        let checkpoint = self.note_seal(position, &closed);
        let mut foreseen = BTreeSet::new();
        if let (Some(order), Hashing::Idle(trees)) = (coming, &self.hashing) {
            foreseen = self.executor.foresee((trees, &closed), order.buckets.iter().map(|it| it.0));
            context.counters.add(Counter::BucketsForeseen, foreseen.len() as u64);
        }
        let closed_at = context.now;
        let busy = Hashing::Busy { closed: closed.clone(), directory, closed_at, foreseen };
        let Hashing::Idle(trees) = std::mem::replace(&mut self.hashing, busy) else {
            unreachable!("no block is closed while another is being hashed");
        };
        let job = SealJob { genesis: context.genesis.clone(), trees, closed, checkpoint };
        context.act(Action::Seal(Box::new(job)));
    }

    /// Only now do the block's receipts reach the outbox: no credit comes before its debit is final.
    fn anchor(&mut self, context: &mut Context, anchor: Anchor) -> Result<(), Diverged> {
        // A block is sealed in the log before it can be anchored, so one that is missing matters
        // even out of turn.
        let height = anchor.header.height();
        let is_due = height == self.logged.next() || height > self.sealed();
        if anchor.header.shard() != context.shard || !is_due || !self.admits(&anchor.main) {
            return Ok(());
        }
        self.logged = height;
        self.unlogged.pop_front();
        if height <= self.finality().height {
            return Ok(());
        }
        let recent = self.offset(height).and_then(|offset| self.recent.get_mut(offset));
        let recent =
            recent.filter(|it| it.block.header == anchor.header).ok_or(Diverged(height))?;

        let took_us = context.now.since(recent.sealed_at).as_micros() as u64;
        tracing::debug!(%height, took_us, "{}", Counter::UnanchoredUs);
        context.counters.add(Counter::UnanchoredUs, took_us);
        for bundle in recent.block.prove_bundles(&context.genesis.limits) {
            self.outbox.push(bundle.anchored(anchor.clone()).into());
        }
        let (anchor, block) = (Arc::new(anchor), recent.block.clone());
        let stage = std::mem::replace(&mut recent.stage, Stage::Anchored(anchor.clone()));
        let Stage::Unanchored { books, .. } = stage else { unreachable!("it was the next") };
        self.anchored = Some((anchor.clone(), books));
        self.unsure.settle(height);
        context.act(Action::Final(self.finality()));
        context.act(Action::Archive(AnchoredBlock { anchor, block }));
        self.note_anchor(context);
        Ok(())
    }
}
