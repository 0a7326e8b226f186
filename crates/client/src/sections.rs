//! The blocks behind events. No header vouches for a section, so two members must give the same.

use std::collections::BTreeMap;

use kedge_api::Error;
use kedge_ledger::{Place, Seat, ShardId};
use kedge_service::{Query, Reply, Request, Section, Sections};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{
    Client, Member,
    access::{Errand, SEARCH_HEDGE},
    boxed,
    hearsay::unconfirmed,
};

impl Client {
    /// What some of a shard's final blocks did, from `from` on. The sections have no gap, and each is
    /// the word of two members.
    #[boxed]
    pub async fn sections(&self, shard: ShardId, from: Place) -> Result<Vec<Section>, Error> {
        let committee = self.committee(shard).await?;
        let heard = &Mutex::new(BTreeMap::<_, Vec<Section>>::new());
        let attempt = |member: Member| async move {
            let mut sections = sections_of(&member, from).await?;
            let is_first = {
                let mut heard = heard.lock();
                for (&witness, said) in heard.iter().filter(|(it, _)| **it != member.id()) {
                    let alike = said.iter().zip(&sections).take_while(|(a, b)| a == b).count();
                    if alike > 0 {
                        sections.truncate(alike);
                        return Ok((sections, [witness, member.id()]));
                    }
                }
                heard.insert(member.id(), sections);
                heard.len() == 1
            };
            if is_first {
                // A failure has a third member asked, and the second is usually about to answer.
                sleep(SEARCH_HEDGE).await;
            }
            Err(unconfirmed(member.id()))
        };
        let (sections, pair) =
            self.access.wary().persist(committee, Errand::Witnessed, attempt).await?;
        // The next call asks the favourite and its neighbour, so it keeps to a pair that works.
        let is_in_pair = |seat| pair.contains(&committee.member(seat));
        if let Some(seat) =
            Seat::ALL.into_iter().find(|&it| is_in_pair(it) && is_in_pair(it.next()))
        {
            self.access.network.favour(committee, seat);
        }
        Ok(sections)
    }
}

async fn sections_of(member: &Member, from: Place) -> Result<Vec<Section>, Error> {
    match member.ask(Request::Query(Query::Events(from))).await? {
        Reply::Events(Sections(sections))
            if sections.first().is_some_and(|first| first.start == from)
                && sections.is_sorted_by(|left, right| left.next == right.start) =>
        {
            Ok(sections)
        }
        _ => Err(member.bad_reply()),
    }
}
