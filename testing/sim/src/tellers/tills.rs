//! A teller's watch on tills.

use std::{collections::BTreeMap, time::Duration};

use kedge_ledger::ShardId;
use kedge_service::Holder;
use kedge_teller::{
    Answer, Call, Failure, Leftovers, Task, WaitFor,
    limits::{Limit, MAX_TIMEOUT},
};

use super::{Due, Wish, market::wall_clock};
use crate::{
    agenda::millis,
    oracle::{Check, broken},
    run::Run,
};

/// One teller alone gives all money back within five minutes.
const MAX_LOOKS: u64 = 300 / Leftovers::INTERVAL.as_secs();
/// The longest that a teller sheds a shard's reads after one refusal.
const SHEDS_FOR: Duration = millis(500);

type Watch = BTreeMap<ShardId, Leftovers>;

impl Run {
    /// Watches the tills until none has money.
    pub(super) fn empty_tills(&mut self) -> Check {
        let mut watch = Watch::new();
        for _ in 0..MAX_LOOKS {
            if self.look_at_tills(&mut watch)? == 0 {
                return Ok(());
            }
            self.run_for(Leftovers::INTERVAL)?;
        }
        broken!("tills", "money stays in tills: {watch:?}")
    }

    /// Gives back what is due, and tells how much the tills had.
    fn look_at_tills(&mut self, watch: &mut Watch) -> Check<u64> {
        let mut total = 0;
        for shard in self.world.shards() {
            let tills = self.read_tills(shard)?;
            total += tills.iter().map(|it| it.account.balance.0).sum::<u64>();
            for task in watch.entry(shard).or_default().note(&tills, wall_clock(&self.world)) {
                self.chore(task, MAX_TIMEOUT)?;
            }
        }
        Ok(total)
    }

    /// A teller may shed the read only if the shard has just had no room, and not once that has passed.
    fn read_tills(&mut self, shard: ShardId) -> Check<Vec<Holder>> {
        let asked = self.world.now;
        let mut answer = self.chore(Task::read_tills(shard), MAX_TIMEOUT)?;
        let was_full = self.tellers.full_at.get(&shard).is_some_and(|&at| asked < at + SHEDS_FOR);
        if was_full && answer == Answer::Failed(Failure::Full(Limit::Reads)) {
            self.run_for(SHEDS_FOR)?;
            answer = self.chore(Task::read_tills(shard), MAX_TIMEOUT)?;
        }
        match answer {
            Answer::Tills(tills) => Ok(tills),
            other => broken!("tills", "the tills of shard {shard} read as {other:?}"),
        }
    }

    pub(crate) fn chore(&mut self, task: Task, timeout: Duration) -> Check<Answer> {
        let call = Call { tasks: vec![task], wait_for: WaitFor::Settled, timeout };
        self.tellers.agenda.add(self.world.now, Due::Call(Wish::Chore(call)));
        self.wait_for(|run| run.tellers.chore.is_none().then(|| "a call has no answer".into()))?;
        Ok(self.tellers.chore.take().expect("it has come"))
    }

    /// Makes a call once, and does not wait for [its answer](Self::answer_to).
    #[cfg(test)]
    pub(crate) fn begin_call(&mut self, task: Task, wait_for: WaitFor, timeout: Duration) -> usize {
        let (call, position) =
            (Call { tasks: vec![task], wait_for, timeout }, self.tellers.asides.len());
        self.tellers.asides.push(None);
        self.tellers.agenda.add(self.world.now, Due::Call(Wish::Aside(call, position)));
        position
    }

    #[cfg(test)]
    pub(crate) fn answer_to(&self, call: usize) -> Option<&Answer> {
        self.tellers.asides[call].as_ref()
    }
}

#[cfg(test)]
#[path = "tills_tests.rs"]
mod tests;
