//! Signed requests, kept as the bytes that were signed.
//!
//! A batch is measured, hashed, logged, proved and archived, and all of that needs only its bytes. Its
//! decoded requests take nearly three times the memory, so they are made when they are about to run, and
//! are let go of afterwards.

mod plain;
mod tape;

use std::{
    borrow::Cow,
    fmt,
    io::{self, Read, Write},
    ops::Deref,
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserialize, BorshSerialize};

use self::{plain::PlainPayment, tape::Tape};
use crate::{
    Format, KeyedRequest, LedgerId, Level, MAX_BATCH, MAX_REQUESTS_BYTES, OrderId, PublicKey,
    Remarks, Requests, SecretKey, Seen, Signature, Signed, Step, Tag, encoded_length,
};

/// From level 6 on, a batch of so many requests is signed by its hash.
/// Ed25519 hashes its message with SHA-512, twice to
/// sign, and from about this length on BLAKE3 is several times as fast.
const HASHED_REQUESTS: usize = 64;
const SIGNED_HASH: Tag = Tag::new("kedge/signed-requests");
/// This bit of the count of requests says that the signature covers a hash of the encoding.
const IS_SIGNED_BY_HASH: u32 = 1 << 31;

/// A [`Signed<Requests>`] in its encoding, or requests that are [signed by their hash](Self::sign).
/// Dereferencing it decodes the requests, which then stay.
#[derive(Clone)]
pub struct EncodedRequests {
    /// Who is said to have signed them.
    pub signer: PublicKey,
    /// Their signature.
    pub signature: Signature,
    encoded: Arc<Body>,
    decoded: OnceLock<Signed<Requests>>,
}

/// The encoding of [`Requests`], and what can be told without reading it again.
struct Body {
    bytes: Vec<u8>,
    lane: OrderId,
    seen: Seen,
    /// Where the first request begins.
    first: usize,
    outline: Outline,
}

#[derive(Clone, Copy, Default)]
struct Outline {
    count: usize,
    weight: usize,
    level: Level,
    has_full_digest: bool,
    is_signed_by_hash: bool,
    /// Whether any step is no [`Step::Pay`].
    has_other_steps: bool,
    /// Whether any request would not come back from its encoding. One that was decoded does.
    is_lossy: bool,
}

impl EncodedRequests {
    /// Signs `body` in the cheapest way that a ledger at `level` takes.
    pub fn sign((ledger, level): (LedgerId, Level), body: Requests, key: &SecretKey) -> Self {
        let is_signed_by_hash = level >= Level::EXPLICIT && body.requests.len() >= HASHED_REQUESTS;
        let encoded = Arc::new(Body::of(&body, is_signed_by_hash));
        let message = encoded.write_message(Vec::new(), ledger);
        let (signer, signature) = (key.public(), key.sign_message(Requests::NAME, &message));
        Self { signer, signature, encoded, decoded: Signed { body, signer, signature }.into() }
    }

    /// The nonce that the batch takes.
    pub fn lane(&self) -> OrderId {
        self.encoded.lane
    }

    /// How many requests there are.
    pub fn count(&self) -> usize {
        self.encoded.outline.count
    }

    /// How many of a block's operations the batch takes up. The lane is one.
    pub fn weight(&self) -> usize {
        self.encoded.outline.weight.saturating_add(1)
    }

    /// The lowest level at which every node can read it.
    pub fn level(&self) -> Level {
        match self.encoded.outline {
            Outline { level, is_signed_by_hash: true, .. } => level.max(Level::EXPLICIT),
            Outline { level, has_full_digest: true, .. } => level.max(Level::VERSIONED),
            Outline { level, .. } => level,
        }
    }

    /// Every step that is no [`Step::Pay`]. A batch with none is not decoded for that.
    pub fn other_steps(&self) -> impl Iterator<Item = &Step> {
        let body = self.encoded.outline.has_other_steps.then(|| &Deref::deref(self).body);
        body.into_iter().flat_map(Requests::steps).filter(|step| !matches!(step, Step::Pay(_)))
    }

    /// The requests, for one use. If they have to be decoded, they are not kept.
    pub fn requests(&self) -> Cow<'_, [KeyedRequest]> {
        match self.decoded.get() {
            Some(signed) => Cow::Borrowed(&signed.body.requests),
            None => Cow::Owned(self.encoded.decode()),
        }
    }

    /// How many bytes each request takes up in the encoding.
    pub fn lengths(&self) -> impl Iterator<Item = usize> {
        let mut rest = self.encoded.list();
        (0..self.count()).map(move |_| {
            let before = rest.len();
            if PlainPayment::take(&mut rest).is_none() {
                take_request(&mut rest);
            }
            before.saturating_sub(rest.len())
        })
    }

    /// Appends what its signature covers, after the format's name.
    pub(crate) fn write_message(&self, bytes: Vec<u8>, ledger: LedgerId) -> Vec<u8> {
        self.encoded.write_message(bytes, ledger)
    }

    /// Whether the list is within its bounds, and each digest is [true](KeyedRequest::has_true_digest).
    pub(crate) fn is_well_formed(&self) -> bool {
        let mut rest = self.encoded.list();
        let list_bytes = rest.len().saturating_add(size_of::<u32>()) as u64;
        let is_true = |_| match PlainPayment::take(&mut rest) {
            Some(payment) => payment.has_true_digest(),
            None => take_request(&mut rest).has_true_digest(),
        };
        self.count() > 0
            && !self.encoded.outline.is_lossy
            && list_bytes <= MAX_REQUESTS_BYTES
            && (0..self.count()).all(is_true)
    }

    /// The same requests, without the memory that decoding them has taken.
    pub(crate) fn compacted(self: Arc<Self>) -> Arc<Self> {
        if self.decoded.get().is_none() || self.encoded.outline.is_lossy {
            return self;
        }
        let Self { signer, signature, ref encoded, decoded: _ } = *self;
        Arc::new(Self { signer, signature, encoded: encoded.clone(), decoded: OnceLock::new() })
    }
}

impl Body {
    fn of(Requests { lane, seen, requests }: &Requests, is_signed_by_hash: bool) -> Self {
        let mut outline = Outline { is_signed_by_hash, ..Outline::default() };
        requests.iter().for_each(|request| outline.add(request));
        let count = requests.len() as u32 | if is_signed_by_hash { IS_SIGNED_BY_HASH } else { 0 };
        let first = encoded_length(&(lane, seen, count)) as usize;
        let usual_bytes = requests.len().saturating_mul(PlainPayment::BYTES).saturating_add(first);
        let mut bytes = Vec::with_capacity(usual_bytes);
        let head = (lane, seen, count).serialize(&mut bytes);
        head.and_then(|()| requests.iter().try_for_each(|it| it.serialize(&mut bytes)))
            .expect("writing to memory cannot fail");
        Self { bytes, lane: *lane, seen: *seen, first, outline }
    }

    /// Appends what [`write_message`](crate::keys::write_message) would for the [`Requests`]. If they are
    /// signed by their hash, a zero and that hash take the place of the encoding, which never begins so.
    fn write_message(&self, mut bytes: Vec<u8>, ledger: LedgerId) -> Vec<u8> {
        let hash = self.outline.is_signed_by_hash.then(|| SIGNED_HASH.hash(&self.bytes));
        let (version, rest) = match &hash {
            Some(hash) => (0, &hash.0[..]),
            None => (Requests::VERSION, &self.bytes[..]),
        };
        [&ledger.0.0[..], &[version], rest].iter().for_each(|part| bytes.extend_from_slice(part));
        bytes
    }

    fn list(&self) -> &[u8] {
        &self.bytes[self.first..]
    }

    fn decode(&self) -> Vec<KeyedRequest> {
        // Requests of one shape are made where they are to lie, and not moved there.
        if let (all, []) = self.list().as_chunks()
            && all.iter().all(|it| PlainPayment::of(it).is_some())
        {
            let decode = |it| PlainPayment::of(it).expect("it has just been read").to_request();
            return all.iter().map(decode).collect();
        }
        let (mut rest, mut requests) = (self.list(), Vec::with_capacity(self.outline.count));
        for _ in 0..self.outline.count {
            match PlainPayment::take(&mut rest) {
                Some(payment) => requests.push(payment.to_request()),
                None => requests.push(take_request(&mut rest)),
            }
        }
        requests
    }
}

fn take_request(bytes: &mut &[u8]) -> KeyedRequest {
    KeyedRequest::deserialize(bytes).expect("they were read, or written, as requests")
}

impl Outline {
    fn add(&mut self, request: &KeyedRequest) {
        self.count_in(request.weight(), request.level(), request.digest.is_full());
        self.has_other_steps |= request.steps.iter().any(|it| !matches!(it, Step::Pay(_)));
        self.is_lossy |= !request.is_bounded()
            || (!request.digest.is_full() && request.remarks != Remarks::default());
    }

    #[inline]
    fn count_in(&mut self, weight: usize, level: Level, has_full_digest: bool) {
        self.count = self.count.saturating_add(1);
        self.weight = self.weight.saturating_add(weight);
        self.level = self.level.max(level);
        self.has_full_digest |= has_full_digest;
    }
}

impl From<Signed<Requests>> for EncodedRequests {
    fn from(signed: Signed<Requests>) -> Self {
        let encoded = Arc::new(Body::of(&signed.body, false));
        Self { signer: signed.signer, signature: signed.signature, encoded, decoded: signed.into() }
    }
}

impl Deref for EncodedRequests {
    type Target = Signed<Requests>;

    fn deref(&self) -> &Signed<Requests> {
        self.decoded.get_or_init(|| {
            let Self { signer, signature, ref encoded, decoded: _ } = *self;
            let body =
                Requests { lane: encoded.lane, seen: encoded.seen, requests: encoded.decode() };
            Signed { body, signer, signature }
        })
    }
}

impl BorshSerialize for EncodedRequests {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.encoded.bytes)?;
        (self.signer, self.signature).serialize(writer)
    }
}

/// It accepts exactly what [`Signed<Requests>`] does, and the same with `IS_SIGNED_BY_HASH`.
impl BorshDeserialize for EncodedRequests {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut tape = Tape::new(reader);
        let (lane, seen, count) = <(OrderId, Seen, u32)>::deserialize_reader(&mut tape)?;
        let (is_signed_by_hash, count) =
            (count & IS_SIGNED_BY_HASH != 0, count & !IS_SIGNED_BY_HASH);
        if count as usize > MAX_BATCH {
            let message = format!("a list of {count} items, where at most {MAX_BATCH} are allowed");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let (first, mut outline) =
            (tape.position(), Outline { is_signed_by_hash, ..Outline::default() });
        for left in (1..=count as usize).rev() {
            let mut ahead = tape.look_ahead(PlainPayment::BYTES, left)?;
            if PlainPayment::take(&mut ahead).is_some() {
                tape.skip(PlainPayment::BYTES);
                outline.count_in(1, Level::BASE, true);
            } else {
                outline.add(&KeyedRequest::deserialize_reader(&mut tape)?);
            }
        }
        let encoded = Arc::new(Body { bytes: tape.finish(), lane, seen, first, outline });
        let (signer, signature) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { signer, signature, encoded, decoded: OnceLock::new() })
    }
}

impl PartialEq for EncodedRequests {
    fn eq(&self, other: &Self) -> bool {
        (self.signer, self.signature) == (other.signer, other.signature)
            && self.encoded.bytes == other.encoded.bytes
    }
}

impl Eq for EncodedRequests {}

impl fmt::Debug for EncodedRequests {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        Deref::deref(self).fmt(formatter)
    }
}

#[cfg(test)]
mod tests;
