//! A teller's watch on tills.

use std::{collections::BTreeMap, time::Duration};

use kedge_ledger::ShardId;
use kedge_teller::{Answer, Call, Leftovers, Task, WaitFor, limits::MAX_TIMEOUT};

use super::{Due, Wish, market::wall_clock};
use crate::{
    oracle::{Check, broken},
    run::Run,
};

/// One teller alone gives all money back within five minutes.
const MAX_LOOKS: u64 = 300 / Leftovers::INTERVAL.as_secs();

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
            let tills = match self.chore(Task::read_tills(shard), MAX_TIMEOUT)? {
                Answer::Tills(tills) => tills,
                other => broken!("tills", "the tills of shard {shard} read as {other:?}"),
            };
            total += tills.iter().map(|it| it.account.balance.0).sum::<u64>();
            for task in watch.entry(shard).or_default().note(&tills, wall_clock(&self.world)) {
                self.chore(task, MAX_TIMEOUT)?;
            }
        }
        Ok(total)
    }

    pub(crate) fn chore(&mut self, task: Task, timeout: Duration) -> Check<Answer> {
        let call = Call { tasks: vec![task], wait_for: WaitFor::Settled, timeout };
        self.tellers.agenda.add(self.world.now, Due::Call(Wish::Chore(call)));
        self.wait_for(|run| run.tellers.chore.is_none().then(|| "a call has no answer".into()))?;
        Ok(self.tellers.chore.take().expect("it has come"))
    }
}

#[cfg(test)]
#[path = "tills_tests.rs"]
mod tests;
