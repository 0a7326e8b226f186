//! The operator's openings and appointments.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Instant,
};

use futures_util::future::try_join_all;
use kedge_api::{Error, Malformed, Stage};
use kedge_ledger::{
    AccountId, Appointment, Appointments, BucketMap, Flaw, Height, Input, Opening, Openings,
    PublicKey, SecretKey, ShardId, Signed,
};
use kedge_service::{Counter, Opened, Refusal, Reply};
use tokio::time::sleep;

use super::Client;
use crate::{Member, access::Errand, boxed, homes::SILENCE, network::Committee};

impl Client {
    /// Opens accounts on any shards, and gives what became of each once all are acknowledged.
    /// After an error some may be open, and calling again is harmless.
    #[boxed]
    pub async fn open_accounts(
        &self,
        operator: &SecretKey,
        openings: &[Opening],
    ) -> Result<Vec<Opened>, Error> {
        self.open_accounts_until(operator, openings, Stage::Acknowledged).await
    }

    /// The same, but with [`Stage::Final`] it waits until no loss of blocks can free their numbers.
    #[boxed]
    pub async fn open_accounts_until(
        &self,
        operator: &SecretKey,
        openings: &[Opening],
        until: Stage,
    ) -> Result<Vec<Opened>, Error> {
        check_owners(openings.iter().map(|it| it.owner)).await?;
        let id = self.genesis().id();
        let sign = |lines| Input::Openings(Signed::new(id, Openings(lines), operator));
        let mut results = self.open_all(openings, |it| it.account, &sign, until).await?;
        self.see_past_rekeys(openings, &mut results).await?;
        Ok(results)
    }

    /// The same for officers, and for other accounts that are not plain. [`Opened::Open`] says that
    /// the account is now as its appointment asks.
    #[boxed]
    pub async fn appoint(
        &self,
        operator: &SecretKey,
        appointments: &[Appointment],
    ) -> Result<Vec<Opened>, Error> {
        let owner = |appointment: &Appointment| match appointment {
            Appointment::Open { opening, .. } => Some(opening.owner),
            Appointment::Dismiss(_) => None,
        };
        check_owners(appointments.iter().filter_map(owner)).await?;
        let id = self.genesis().id();
        let sign = |lines| Input::Appointments(Signed::new(id, Appointments(lines), operator));
        self.open_all(appointments, Appointment::account, &sign, Stage::Acknowledged).await
    }

    /// Submits openings of one shard that are already signed. Gives what became of each, and the
    /// block that makes them final.
    #[boxed]
    pub async fn submit_openings(
        &self,
        signed: Signed<Openings>,
    ) -> Result<(Vec<Opened>, Height), Error> {
        check_owners(signed.body.0.iter().map(|it| it.owner)).await?;
        let signed = &signed;
        let open = |client: Self| async move {
            let remaining = client.countdown();
            let shard = client.only_home(&signed.body).await?;
            let accounts = Vec::from_iter(signed.body.0.iter().map(|it| it.account));
            remaining().open_on(shard, &accounts, &Input::Openings(signed.clone())).await
        };
        let remaining = self.countdown();
        let (mut results, height) = self.despite_moves(open).await?;
        remaining().see_past_rekeys(&signed.body.0, &mut results).await?;
        Ok((results, height))
    }

    /// The positions of `accounts`, for each shard.
    fn by_shard(&self, accounts: impl Iterator<Item = AccountId>) -> BTreeMap<ShardId, Vec<usize>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (index, account) in accounts.enumerate() {
            groups.entry(self.shard_of(account)).or_default().push(index);
        }
        groups
    }

    /// The one shard of all these accounts. They are never refused for good by the client's own map.
    async fn only_home(&self, openings: &Openings) -> Result<ShardId, Error> {
        let homes = |map: &BucketMap| {
            let homes = BTreeSet::from_iter(openings.0.iter().map(|it| map.shard_of(it.account)));
            Vec::from_iter(homes)
        };
        match homes(&self.map())[..] {
            [] => return Err(Malformed("there are no openings".into()).into()),
            [shard] => return Ok(shard),
            _ => {}
        }
        let survey = self.survey().await?;
        let homes = homes(&survey.map);
        if let [shard] = homes[..] {
            return Ok(shard);
        }
        match homes.iter().find(|it| survey.silent_shards.contains(it)) {
            Some(&silent) => Err(Committee::Shard(silent).silent()),
            None => Err(Malformed("the accounts live on several shards".into()).into()),
        }
    }

    /// Has the operator's `lines` signed and submitted, each on the shard of its `account`.
    async fn open_all<T: Copy>(
        &self,
        lines: &[T],
        account: fn(&T) -> AccountId,
        sign: &impl Fn(Vec<T>) -> Input,
        until: Stage,
    ) -> Result<Vec<Opened>, Error> {
        let on_shard = |indices: Vec<usize>| async move {
            let mut results = Vec::new();
            for chunk in indices.chunks(self.largest_batch()) {
                let chunk: Vec<_> = chunk.iter().map(|&index| lines[index]).collect();
                let open = |client: Self| client.open_once(&chunk, account, sign, until);
                results.extend(self.despite_moves(open).await?);
            }
            Ok::<_, Error>(indices.into_iter().zip(results))
        };
        let groups = self.by_shard(lines.iter().map(account)).into_values().map(on_shard);
        let results: BTreeMap<_, _> = try_join_all(groups).await?.into_iter().flatten().collect();
        Ok(results.into_values().collect())
    }

    /// Signs for each shard the `lines` that the map puts there.
    async fn open_once<T: Copy>(
        self,
        lines: &[T],
        account: fn(&T) -> AccountId,
        sign: &impl Fn(Vec<T>) -> Input,
        until: Stage,
    ) -> Result<Vec<Opened>, Error> {
        let mut results = vec![Opened::Open; lines.len()];
        for (shard, indices) in self.by_shard(lines.iter().map(account)) {
            let body = Vec::from_iter(indices.iter().map(|&index| lines[index]));
            let accounts = Vec::from_iter(body.iter().map(account));
            let opened = match until {
                Stage::Final => self.open_for_good(shard, &accounts, &sign(body)).await?,
                _ => self.open_on(shard, &accounts, &sign(body)).await?.0,
            };
            indices.into_iter().zip(opened).for_each(|(index, it)| results[index] = it);
        }
        Ok(results)
    }

    /// A committee that has lost blocks uses their heights again. So its word of finality counts only
    /// if its last loss was known before it was asked to open.
    async fn open_for_good(
        &self,
        shard: ShardId,
        accounts: &[AccountId],
        input: &Input,
    ) -> Result<Vec<Opened>, Error> {
        let (remaining, mut known_loss) = (self.countdown(), 0);
        let (mut results, mut height) = self.open_on(shard, accounts, input).await?;
        loop {
            let attempt = |member: Member| async move {
                let status = member.status().await?;
                let last_loss = status.counters.get(Counter::RebuiltInEdition);
                if (last_loss, status.anchored) < (known_loss, height) {
                    return Err(Refusal::NotYet.into());
                }
                Ok(last_loss)
            };
            let last_loss =
                remaining().access.persist(Committee::Shard(shard), Errand::Search, attempt).await;
            let last_loss = last_loss.or(Err(Error::Unknown))?;
            if std::mem::replace(&mut known_loss, last_loss) == last_loss {
                return Ok(results);
            }
            let again = remaining().open_on(shard, accounts, input).await;
            (results, height) = again.or(Err(Error::Unknown))?;
        }
    }

    async fn open_on(
        &self,
        shard: ShardId,
        accounts: &[AccountId],
        input: &Input,
    ) -> Result<(Vec<Opened>, Height), Error> {
        let count = accounts.len();
        let start = Instant::now();
        let attempt = |member: Member| async move {
            match member.submit_or_relay(input, start).await? {
                Reply::Openings { results, height } if results.len() == count => {
                    Ok((results, height))
                }
                _ => Err(Error::Unknown),
            }
        };
        let remaining = self.countdown();
        let answer = tokio::select! {
            biased;
            answer = self.access.persist(Committee::Shard(shard), Errand::Write, attempt) => answer,
            // The shard may have opened them before they left.
            () = self.hear_of_leaving(shard, accounts) => return Err(Error::Unknown),
        };
        if matches!(answer, Err(Error::Unknown | Error::Refused(Refusal::Elsewhere(_)))) {
            // If this fails, the next attempt comes here again.
            drop(remaining().holdings(shard).await);
        }
        answer
    }

    /// Ends once one of `accounts` is seen to live elsewhere, so that `shard` need not be up to say so.
    async fn hear_of_leaving(&self, shard: ShardId, accounts: &[AccountId]) {
        loop {
            sleep(SILENCE).await;
            let Ok(survey) = self.survey().await else { continue };
            // A survey that lacks a move still has the home from before it.
            let has_left = |&account: &AccountId| {
                survey.map.shard_of(account) != shard && self.shard_of(account) != shard
            };
            if accounts.iter().any(has_left) {
                return;
            }
        }
    }
}

/// Refuses owners that are no public keys. Nobody could spend from their accounts, and they are
/// most likely secret keys, which an opening would publish.
async fn check_owners(owners: impl Iterator<Item = PublicKey>) -> Result<(), Error> {
    let owners = BTreeSet::from_iter(owners);
    let check = tokio::task::spawn_blocking(move || owners.iter().all(PublicKey::is_valid));
    let are_valid = check.await.map_err(|_| Error::Unknown)?;
    if are_valid { Ok(()) } else { Err(Refusal::Flawed(Flaw::WeakKey).into()) }
}
