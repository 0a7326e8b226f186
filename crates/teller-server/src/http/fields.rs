//! The values that are written as strings, and the rules for each.

use std::{fmt, marker::PhantomData, time::Duration};

use jiff::{SignedDuration, civil, fmt::temporal::Pieces};
use kedge_ledger::{AccountId, AccountName, Amount, Key, PublicKey, Reference, Timestamp};
use kedge_service::Naming;
use kedge_teller::{Effect, FullId, HoldId, Marked, OtherLedger, WaitFor, account_name, naming};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::{DEFAULT_TIMEOUT, MAX_TIMEOUT, Problem, Reason, flaws::Flaw};
use crate::Handle;

/// The longest idempotency key.
const MAX_KEY_BYTES: usize = 255;
/// How many items a page has unless the caller says, and the most that it can have.
const PAGE_ITEMS: (u32, u32) = (100, 1000);

/// A value that is a string in JSON and in paths.
#[derive(Clone, Copy, Default)]
pub(super) struct Text<T>(pub(super) T);

pub(super) trait Field: Sized {
    /// Completes "expected ...".
    const EXPECTED: &str;
    /// Whether a text that is refused must not be repeated.
    const MAY_BE_SECRET: bool = false;

    fn parse(text: &str) -> Option<Self>;
}

impl<'de, T: Field> Deserialize<'de> for Text<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Visitor<T>(PhantomData<T>);

        impl<T: Field> de::Visitor<'_> for Visitor<T> {
            type Value = T;

            fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                formatter.write_str(T::EXPECTED)
            }

            fn visit_str<E: de::Error>(self, text: &str) -> Result<T, E> {
                let found = || match T::MAY_BE_SECRET {
                    true => de::Unexpected::Other("string"),
                    false => de::Unexpected::Str(text),
                };
                T::parse(text).ok_or_else(|| E::invalid_value(found(), &self))
            }
        }

        deserializer.deserialize_str(Visitor(PhantomData)).map(Self)
    }
}

/// Digits alone: Rust's own parser would allow a sign.
fn decimal(text: &str) -> Option<u64> {
    text.parse().ok().filter(|_| text.len() <= 20 && !text.starts_with('+'))
}

impl Field for AccountId {
    const EXPECTED: &str = "an account's number as a string, such as \"17\"";

    fn parse(text: &str) -> Option<Self> {
        Self::new(decimal(text)?).ok().filter(|_| text == "0" || !text.starts_with('0'))
    }
}

impl Field for AccountName {
    const EXPECTED: &str = "a name of up to 128 ASCII letters, digits and `._:@+=-`, which begins \
                            with a letter or a digit";

    fn parse(text: &str) -> Option<Self> {
        account_name(text)
    }
}

impl Field for Naming {
    const EXPECTED: &str = "an account's number as a string, such as \"17\", or its name after `@`, such as \"@alice\", \
         and for a sub-account either of those with `~` and its label";

    fn parse(text: &str) -> Option<Self> {
        naming(text)
    }
}

impl Field for PublicKey {
    const EXPECTED: &str =
        "`public:` and 64 hexadecimal digits in lower case, as `kedge key show` prints";
    const MAY_BE_SECRET: bool = true;

    fn parse(text: &str) -> Option<Self> {
        text.parse().ok().filter(|key: &Self| key.to_string() == text)
    }
}

/// A currency's code, padded with zero bytes.
#[derive(Clone, Copy)]
pub(super) struct Code([u8; 8]);

impl Code {
    pub(super) fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("it is ASCII").trim_end_matches('\0')
    }
}

impl Field for Code {
    const EXPECTED: &str = "a currency's code in capitals, such as \"EUR\"";

    fn parse(text: &str) -> Option<Self> {
        let mut code = [0; 8];
        code.get_mut(..text.len())?.copy_from_slice(text.as_bytes());
        let is_legal = |letter: u8| letter.is_ascii_uppercase() || letter.is_ascii_digit();
        (!text.is_empty() && text.bytes().all(is_legal)).then_some(Self(code))
    }
}

impl Field for Amount {
    const EXPECTED: &str = "a whole number of minor units as a string, such as \"250\"";

    fn parse(text: &str) -> Option<Self> {
        decimal(text).map(Self)
    }
}

impl Field for Reference {
    const EXPECTED: &str = "a reference: up to 16 bytes of text, 32 hexadecimal digits, or a UUID";

    fn parse(text: &str) -> Option<Self> {
        text.parse().ok()
    }
}

impl Field for Timestamp {
    const EXPECTED: &str = "a time in RFC 3339, such as \"2030-01-31T17:00:00Z\"";

    fn parse(text: &str) -> Option<Self> {
        // A `jiff::Timestamp` ends just before 9999-12-31, which is how many write "never".
        let pieces = Pieces::parse(text).ok()?;
        let local = pieces.date().to_datetime(pieces.time()?);
        let offset = SignedDuration::from_secs(pieces.to_numeric_offset()?.seconds().into());
        let time = local.duration_since(civil::datetime(1970, 1, 1, 0, 0, 0, 0)) - offset;
        Some(Self(time.as_micros().try_into().unwrap_or(0)))
    }
}

impl From<OtherLedger> for Problem {
    fn from(error: OtherLedger) -> Self {
        Self::new(Reason::RestoredLedger, error)
    }
}

impl Field for Marked<FullId> {
    const EXPECTED: &str = "a transfer's id, such as \"17-4\"";

    fn parse(text: &str) -> Option<Self> {
        Self::read(text)
    }
}

impl Field for Marked<HoldId> {
    const EXPECTED: &str = "a hold's id, such as \"17-4113-0\"";

    fn parse(text: &str) -> Option<Self> {
        Self::read(text)
    }
}

impl Field for WaitFor {
    const EXPECTED: &str = "`acknowledged`, `final`, `credited` or `settled`";

    fn parse(text: &str) -> Option<Self> {
        match text {
            "acknowledged" => Some(Self::Acknowledged),
            "final" => Some(Self::Final),
            "credited" => Some(Self::Credited),
            "settled" => Some(Self::Settled),
            _ => None,
        }
    }
}

impl Serialize for Text<AccountId> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(itoa::Buffer::new().format(self.0.get()))
    }
}

impl Serialize for Text<Amount> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(itoa::Buffer::new().format(self.0.0))
    }
}

impl<T: fmt::Display> Serialize for Text<Marked<T>> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

/// How long a call may wait.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "u64")]
pub(super) struct Timeout(pub(super) Duration);

impl Default for Timeout {
    fn default() -> Self {
        Self(DEFAULT_TIMEOUT)
    }
}

impl TryFrom<u64> for Timeout {
    type Error = String;

    fn try_from(milliseconds: u64) -> Result<Self, String> {
        let timeout = Duration::from_millis(milliseconds);
        if timeout.is_zero() || timeout > MAX_TIMEOUT {
            return Err(format!("`timeout_ms` must be from 1 to {}", MAX_TIMEOUT.as_millis()));
        }
        Ok(Self(timeout))
    }
}

/// For a field whose absence has a meaning that a null does not.
pub(super) fn not_null<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

pub(super) fn page_limit(limit: Option<u32>) -> Result<u32, Problem> {
    let (usual, most) = PAGE_ITEMS;
    let limit = Some(limit.unwrap_or(usual)).filter(|limit| (1..=most).contains(limit));
    limit.ok_or_else(|| Problem::malformed(format!("`limit` must be from 1 to {most}")))
}

pub(super) fn rfc_3339(time: Timestamp) -> String {
    let time = jiff::Timestamp::from_microsecond(time.0.try_into().unwrap_or(i64::MAX));
    time.unwrap_or(jiff::Timestamp::MAX).to_string()
}

/// Refuses a caller's key that may have been used before a restore, unknown to that restore.
fn check_newness(key: &str, teller: &Handle) -> Result<(), Problem> {
    let Some(prefix) = teller.key_prefix.as_deref().filter(|it| !key.starts_with(it)) else {
        return Ok(());
    };
    let detail = format!(
        "it is not known whether this key was used before the ledger was restored; a request that \
         is known to be missing needs a key that begins with {prefix}"
    );
    Err(Problem::new(Reason::RestoredLedger, detail).with_effect(Effect::Unknown))
}

/// A key must be the same in a header, a path and a body. A header loses the spaces at its ends, and
/// can hold no control character, so no key may have those.
pub(super) fn key(text: &str, teller: &Handle) -> Result<Key, Problem> {
    if !(1..=MAX_KEY_BYTES).contains(&text.len()) {
        return Err(Problem::malformed(format!("a key must have 1 to {MAX_KEY_BYTES} bytes")));
    }
    if text.starts_with(' ') || text.ends_with(' ') || text.bytes().any(|it| it.is_ascii_control())
    {
        return Err(Problem::malformed(
            "a key can have no control character, and no space at either end",
        ));
    }
    // Some libraries quote the header's value, and a URL cannot have a segment of dots.
    if text.starts_with('"') || matches!(text, "." | "..") {
        return Err(Problem::malformed("send a key without quotes; it cannot be `.` or `..`"));
    }
    check_newness(text, teller)?;
    Ok(Key::of(text.as_bytes()))
}

/// Whether `text` stays the same in a path whose slashes are merged and whose dots are resolved.
pub(super) fn survives_tidying(text: &str) -> bool {
    text.split('/').all(|segment| !matches!(segment, "" | "." | ".."))
}

/// The key of a write, and its flaw if a proxy could turn a call about it into one about another key.
pub(super) fn key_of_write(text: &str, teller: &Handle) -> Result<(Key, Option<Flaw>), Problem> {
    Ok((key(text, teller)?, (!survives_tidying(text)).then_some(Flaw::UntidyKey)))
}

/// Has a struct note in its `flaw` that serde has filled it from an array, by position.
/// It must derive `Deserialize` with `remote = "Self"`.
macro_rules! note_arrays {
    ($type:ty) => {
        impl<'de> serde::Deserialize<'de> for $type {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                use serde::de::{MapAccess, SeqAccess, Visitor, value};
                struct Object;
                impl<'de> Visitor<'de> for Object {
                    type Value = $type;

                    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
                        formatter.write_str("an object")
                    }

                    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<$type, A::Error> {
                        <$type>::deserialize(value::MapAccessDeserializer::new(map))
                    }

                    fn visit_seq<A: SeqAccess<'de>>(self, list: A) -> Result<$type, A::Error> {
                        let mut it = <$type>::deserialize(value::SeqAccessDeserializer::new(list))?;
                        it.flaw = Some(super::flaws::Flaw::Array);
                        Ok(it)
                    }
                }
                from.deserialize_any(Object)
            }
        }
    };
}
pub(super) use note_arrays;
