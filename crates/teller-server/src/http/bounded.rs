//! The parts of a body that take far more memory than text, and so are limited as they are parsed.

use std::{fmt, marker::PhantomData};

use kedge_ledger::MAX_METADATA_BYTES;
use serde::{
    Deserialize, Deserializer,
    de::{DeserializeSeed, Error, IgnoredAny, MapAccess, SeqAccess, Visitor},
};
use serde_json::{Map, Value};

use super::flaws::Flaw;

/// The one spelling of a JSON value, so that a retry has the same digest whatever wrote it.
#[derive(Clone, Default)]
pub(super) struct Metadata {
    pub(super) bytes: Vec<u8>,
    pub(super) flaw: Option<Flaw>,
}

/// A list's first `N` items.
pub(super) struct Head<T, const N: usize> {
    pub(super) items: Vec<T>,
    /// How many the whole list has.
    pub(super) count: usize,
}

/// Reads a JSON value, and counts the values in it. Each takes at least a byte of metadata.
struct Counted<'a>(&'a mut Tally);

#[derive(Default)]
struct Tally {
    values: usize,
    flaw: Option<Flaw>,
}

impl<'de> Deserialize<'de> for Metadata {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut tally = Tally::default();
        let mut value = Counted(&mut tally).deserialize(deserializer)?;
        value.sort_all_objects();
        Ok(Self { bytes: serde_json::to_vec(&value).map_err(D::Error::custom)?, flaw: tally.flaw })
    }
}

impl<'de> DeserializeSeed<'de> for Counted<'_> {
    type Value = Value;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Value, D::Error> {
        self.0.values += 1;
        if self.0.values > MAX_METADATA_BYTES {
            let detail = format!("the metadata is over the limit of {MAX_METADATA_BYTES} bytes");
            return Err(D::Error::custom(detail));
        }
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Counted<'_> {
    type Value = Value;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_bool<E>(self, value: bool) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_i64<E>(self, value: i64) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_u64<E>(self, value: u64) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_f64<E: Error>(self, _: f64) -> Result<Value, E> {
        Err(E::custom(
            "a number in `metadata` must be an integer that fits 64 bits; write others as strings",
        ))
    }

    fn visit_str<E>(self, value: &str) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Value, A::Error> {
        std::iter::from_fn(|| list.next_element_seed(Counted(self.0)).transpose()).collect()
    }

    fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<Value, A::Error> {
        let mut fields = Map::new();
        while let Some(name) = object.next_key::<String>()? {
            if fields.contains_key(&name) {
                self.0.flaw = Some(Flaw::NameTwice);
            }
            fields.insert(name, object.next_value_seed(Counted(self.0))?);
        }
        Ok(fields.into())
    }
}

impl<'de, T: Deserialize<'de>, const N: usize> Deserialize<'de> for Head<T, N> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(HeadVisitor(PhantomData))
    }
}

struct HeadVisitor<T, const N: usize>(PhantomData<T>);

impl<'de, T: Deserialize<'de>, const N: usize> Visitor<'de> for HeadVisitor<T, N> {
    type Value = Head<T, N>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a list")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Self::Value, A::Error> {
        let items = std::iter::from_fn(|| list.next_element().transpose()).take(N);
        let items: Vec<T> = items.collect::<Result<_, _>>()?;
        let mut count = items.len();
        while count >= N && list.next_element::<IgnoredAny>()?.is_some() {
            count += 1;
        }
        Ok(Head { items, count })
    }
}
