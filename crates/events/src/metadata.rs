//! Showing a request's metadata as it was sent.

use std::fmt;

use serde::{
    Deserializer,
    de::{DeserializeSeed, Error, MapAccess, SeqAccess, Visitor},
};
use serde_json::{Map, Value};

/// The strictest of the common parsers reads 64 levels, and an answer adds a few.
const MAX_LEVELS: u8 = 32;

/// A request's metadata as JSON. A program that signs its own can put any bytes there, and those are
/// shown as text. So is JSON that has a name twice, or is nested too deeply for other programs to read.
pub fn decode_metadata(bytes: &[u8]) -> Option<Value> {
    if bytes.is_empty() {
        return None;
    }
    let mut parser = serde_json::Deserializer::from_slice(bytes);
    let value = Within(MAX_LEVELS).deserialize(&mut parser).ok().filter(|_| parser.end().is_ok());
    Some(value.unwrap_or_else(|| String::from_utf8_lossy(bytes).into_owned().into()))
}

/// Reads a value of so many levels. [`Value`]'s own reader gives one name a meaning of its own.
#[derive(Clone, Copy)]
struct Within(u8);

impl Within {
    fn inner<E: Error>(self) -> Result<Self, E> {
        self.0.checked_sub(1).map(Self).ok_or_else(|| E::custom("it is nested too deeply"))
    }
}

impl<'de> DeserializeSeed<'de> for Within {
    type Value = Value;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Value, D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Within {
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

    fn visit_f64<E>(self, value: f64) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_str<E>(self, value: &str) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Value, A::Error> {
        let inner = self.inner()?;
        std::iter::from_fn(|| list.next_element_seed(inner).transpose()).collect()
    }

    fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<Value, A::Error> {
        let (inner, mut fields) = (self.inner()?, Map::new());
        while let Some(name) = object.next_key()? {
            if fields.insert(name, object.next_value_seed(inner)?).is_some() {
                return Err(A::Error::custom("it has one name twice"));
            }
        }
        Ok(fields.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_name_in_metadata_is_dropped_or_replaced_by_its_content() {
        let private = r#"{"$serde_json::private::RawValue":"[1]"}"#;
        assert_eq!(decode_metadata(private.as_bytes()).unwrap().to_string(), private);
        for text in [r#"{"a":1,"a":2}"#, "[1] 2"] {
            assert_eq!(decode_metadata(text.as_bytes()), Some(text.into()));
        }
    }
}
