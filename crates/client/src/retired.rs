//! Reading what retired main keys have signed.
//!
//! Old blocks keep their old signatures, and whoever holds the retired keys can make others just like
//! them. So such a signature counts for nothing here, and the word of two running members is needed
//! in its place: one of the two is honest.

use std::collections::BTreeSet;

use kedge_api::Error;
use kedge_ledger::{Certified, Format, MainKeys};
use kedge_service::{Reply, Request};
use parking_lot::Mutex;

use crate::{
    Client, Member,
    access::{Access, Errand},
    network::Committee,
};

impl Client {
    /// The main shard's present keys, as far as this client knows from its cluster file and from
    /// the [roster](Self::roster). It asks nobody.
    pub fn known_main_keys(&self) -> MainKeys {
        self.access.network.main_keys()
    }
}

impl Access {
    /// Asks until a reply passes `accept`. If a retired key has signed its `main` block, it also
    /// waits for a second member to give that block.
    pub(crate) async fn read_certified<T>(
        &self,
        (committee, request): (Committee, Request),
        accept: impl Fn(Reply) -> Option<T>,
        main: impl Fn(&T) -> &Certified,
    ) -> Result<T, Error> {
        let heard = Mutex::new(BTreeSet::new());
        let attempt = |member: Member| {
            let (request, accept, main, heard) = (request.clone(), &accept, &main, &heard);
            async move {
                let value = accept(member.ask(request).await?).ok_or_else(|| member.bad_reply())?;
                let (main, mut heard) = (main(&value), heard.lock());
                let block = main.block.hash();
                heard.insert((block, member.id()));
                let is_seconded = heard.iter().filter(|it| it.0 == block).count() > 1;
                let counts = is_seconded || self.network.main_keys().admit(main);
                counts.then_some(value).ok_or_else(|| committee.silent())
            }
        };
        self.wary().persist(committee, Errand::Read, attempt).await
    }
}
