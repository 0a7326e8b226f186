//! Everything in a shard's state but the accounts, and the root over all of it.

use std::{
    io::{self, Read, Write},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_merkle::{Hash, Tree};

use crate::{
    AccountId, Amount, BUCKETS, BucketId, Channel, Debts, Epoch, Format, Height, Loans, MAX_SHARDS,
    MapPage, Record, ShardId, Shift, Strikes, Tally, at_most, formats,
};

/// Where a bucket lives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Home {
    /// The shard that holds it.
    pub shard: ShardId,
    /// How many moves brought it there.
    pub epoch: Epoch,
}

/// Where every bucket lives, as far as its holder knows. It is state, because buckets move.
#[derive(Clone, derive_more::Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[debug("BucketMap({:?})", self.root())]
pub struct BucketMap(pub Arc<[Home; BUCKETS]>);

impl BucketMap {
    /// The map at genesis: buckets dealt in turn to `shards` shards, of which there must be some.
    pub fn dealt(shards: usize) -> Self {
        let mut turns = ShardId::first(shards).cycle();
        Self(Arc::new(std::array::from_fn(|_| Home {
            shard: turns.next().expect("a ledger has at least one shard"),
            epoch: Epoch(0),
        })))
    }

    /// Where `bucket` lives.
    pub fn home(&self, bucket: BucketId) -> Home {
        self.0[bucket.index()]
    }

    /// Where `account` lives, or would if it existed.
    pub fn shard_of(&self, account: AccountId) -> ShardId {
        self.home(account.bucket()).shard
    }

    /// Takes `home` for `bucket`'s if its epoch is higher, and tells whether it was.
    pub fn learn(&mut self, bucket: BucketId, home: Home) -> bool {
        let is_news = home.epoch > self.home(bucket).epoch;
        if is_news {
            self.set(bucket, home);
        }
        is_news
    }

    /// Puts a line back as it was before `shift`.
    pub fn undo(&mut self, shift: &Shift) {
        self.set(shift.bucket, shift.before);
    }

    /// How many shards there are, up to the last that has a bucket.
    pub fn shards(&self) -> usize {
        self.0.iter().map(|home| home.shard.index() + 1).max().unwrap_or(0)
    }

    /// Every bucket, with its home.
    pub fn lines(&self) -> impl Iterator<Item = (BucketId, Home)> {
        BucketId::first(BUCKETS).zip(self.0.iter().copied())
    }

    /// The root of the list of its pages, so that one page can be shown without the rest.
    pub fn root(&self) -> Hash {
        self.tree().root()
    }

    pub(crate) fn pages(&self) -> impl Iterator<Item = MapPage> {
        self.0.as_chunks().0.iter().copied().map(MapPage)
    }

    pub(crate) fn tree(&self) -> Tree {
        self.pages().map(|page| page.leaf()).collect()
    }

    fn set(&mut self, bucket: BucketId, home: Home) {
        Arc::make_mut(&mut self.0)[bucket.index()] = home;
    }
}

/// The small part of a shard's state, which every witness carries whole.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Books {
    /// Whose books these are.
    pub shard: ShardId,
    /// The block that they include.
    pub height: Height,
    /// Where to send receipts.
    pub map: BucketMap,
    /// The channels that have ever been used, in order of peer.
    pub channels: Vec<Channel>,
    /// The sum of all balances on this shard.
    pub balances: Amount,
    /// An input is void if a main key that these have struck helped to certify it.
    pub struck: Strikes,
    /// When the shard took up the strict [rules](crate::Rules), if it began without them and has done so.
    pub strict: Option<StrictSince>,
    /// What the shard has lent, once it allows debts.
    pub debts: Option<Debts>,
}

/// The block in which a shard executed the amendment that made its rules strict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StrictSince(pub Height);

/// This bit of the shard's number says that [`Books::struck`] follows the rest.
const HAS_STRUCK: u16 = 1 << 15;
/// This bit of the shard's number says that [`Books::strict`] comes next.
const IS_STRICT: u16 = 1 << 14;
/// This bit of the shard's number says that [`Books::debts`], or [`Summary::loans`], comes last.
const HAS_DEBTS: u16 = 1 << 13;

impl BorshSerialize for Books {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { shard, height, map, channels, balances, struck: _, strict, debts } = self;
        let tag = shard.get() as u16
            | self.strike().map_or(0, |_| HAS_STRUCK)
            | strict.map_or(0, |_| IS_STRICT)
            | debts.map_or(0, |_| HAS_DEBTS);
        (tag, height, map, channels, balances).serialize(writer)?;
        self.strike().map_or(Ok(()), |struck| struck.serialize(writer))?;
        strict.map_or(Ok(()), |since| since.serialize(writer))?;
        debts.map_or(Ok(()), |debts| debts.serialize(writer))
    }
}

impl BorshDeserialize for Books {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (tag, height, map) = <(u16, Height, BucketMap)>::deserialize_reader(reader)?;
        let shard = ShardId::new((tag & !(HAS_STRUCK | IS_STRICT | HAS_DEBTS)).into())
            .map_err(io::Error::other)?;
        let channels = at_most::<MAX_SHARDS, _>(reader)?;
        let balances = Amount::deserialize_reader(reader)?;
        let mut books = Self { height, channels, balances, ..Self::origin(shard, map) };
        if tag & HAS_STRUCK != 0 {
            books.struck = Strikes::deserialize_reader(reader)?;
            books.strike().ok_or_else(|| io::Error::other("an empty strike is written out"))?;
        }
        if tag & IS_STRICT != 0 {
            books.strict = Some(StrictSince::deserialize_reader(reader)?);
        }
        books.debts =
            (tag & HAS_DEBTS != 0).then(|| Debts::deserialize_reader(reader)).transpose()?;
        Ok(books)
    }
}

impl Books {
    /// Whether `bucket` lives here.
    pub fn holds(&self, bucket: BucketId) -> bool {
        self.map.home(bucket).shard == self.shard
    }

    /// The channel with `peer`, used or not.
    pub fn channel(&self, peer: ShardId) -> Channel {
        match self.find_channel(peer) {
            Ok(index) => self.channels[index],
            Err(_) => Channel { peer, sent: Tally::default(), received: Tally::default() },
        }
    }

    /// The tree whose root is [`Summary::channels`]. Any struck keys are one more leaf, and so are
    /// the start of the strict rules and the debts.
    pub fn channel_tree(&self) -> Tree {
        let (struck, strict) = (self.strike().map(Strikes::leaf), self.strict.map(|it| it.leaf()));
        let debts = self.debts.map(|it| it.leaf());
        self.channels.iter().map(Channel::leaf).chain(struck).chain(strict).chain(debts).collect()
    }

    /// The summary of these books together with the buckets under `buckets`.
    ///
    /// The totals wrap, because a witness has to be hashed before it can be believed.
    pub fn summary(&self, buckets: Hash) -> Summary {
        let total =
            |side: fn(&Channel) -> u128| self.channels.iter().map(side).fold(0, u128::wrapping_add);
        Summary {
            shard: self.shard,
            height: self.height,
            map: self.map.root(),
            buckets,
            channels: self.channel_tree().root(),
            balances: self.balances,
            sent: total(|channel| channel.sent.amount),
            received: total(|channel| channel.received.amount),
            loans: self.debts.map(|it| it.first),
        }
    }

    /// The most that all balances can come to, given the ledger's `supply`.
    pub fn most_money(&self, supply: Amount) -> Amount {
        if self.debts.is_some() { Amount(u64::MAX) } else { supply }
    }

    /// Takes the loans among `records` out of the count again.
    pub(crate) fn undo_loans(&mut self, records: &[Record]) {
        let Some(debts) = &mut self.debts else { return };
        for record in records {
            if let Record::Lent(loan) = record {
                debts.undo(loan);
            }
        }
    }

    pub(crate) fn channel_mut(&mut self, peer: ShardId) -> &mut Channel {
        let index = self.find_channel(peer).unwrap_or_else(|index| {
            self.channels.insert(index, self.channel(peer));
            index
        });
        &mut self.channels[index]
    }

    fn strike(&self) -> Option<&Strikes> {
        Some(&self.struck).filter(|struck| !struck.is_empty())
    }

    fn find_channel(&self, peer: ShardId) -> Result<usize, usize> {
        self.channels.binary_search_by_key(&peer, |channel| channel.peer)
    }
}

/// A shard's state in a few words. Its hash is the **state root**.
///
/// It names the shard and the height, so a root can be the prior root of only one block's place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Summary {
    /// Whose state it is.
    pub shard: ShardId,
    /// After which block.
    pub height: Height,
    /// The root of the [`BucketMap`].
    pub map: Hash,
    /// The root of the tree of [`BucketSummary`](crate::BucketSummary)s.
    pub buckets: Hash,
    /// The root of the list of [`Channel`]s.
    pub channels: Hash,
    /// The sum of all balances.
    pub balances: Amount,
    /// The sum of all receipts ever sent.
    pub sent: u128,
    /// The sum of all receipts ever received.
    pub received: u128,
    /// What it has ever lent and repaid of the first currency, if it allows debts.
    pub loans: Option<Loans>,
}

impl BorshSerialize for Summary {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { shard, height, map, buckets, channels, balances, sent, received, loans } = self;
        let tag = shard.get() as u16 | loans.map_or(0, |_| HAS_DEBTS);
        (tag, height, map, buckets, channels, balances, sent, received).serialize(writer)?;
        loans.map_or(Ok(()), |loans| loans.serialize(writer))
    }
}

impl BorshDeserialize for Summary {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let tag = u16::deserialize_reader(reader)?;
        let shard = ShardId::new((tag & !HAS_DEBTS).into()).map_err(io::Error::other)?;
        let (height, map, buckets, channels, balances, sent, received) =
            BorshDeserialize::deserialize_reader(reader)?;
        let loans =
            (tag & HAS_DEBTS != 0).then(|| Loans::deserialize_reader(reader)).transpose()?;
        Ok(Self { shard, height, map, buckets, channels, balances, sent, received, loans })
    }
}

impl Summary {
    /// The state root.
    pub fn root(&self) -> Hash {
        self.hash()
    }
}

formats!(
    BucketMap = "bucket-map",
    Summary = "state",
    Books = "books",
    StrictSince = "strict-since"
);
