//! A [`Reference`] as people write and read it.

use std::str::FromStr;

use crate::Reference;

impl FromStr for Reference {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut bytes = [0; 16];
        if let Some(start) = bytes.get_mut(..text.len()) {
            start.copy_from_slice(text.as_bytes());
            return Ok(Self(bytes));
        }
        let id = uuid::Uuid::try_parse(text).map(|id| Self(id.into_bytes()));
        id.or(Err("a reference is up to 16 bytes, or 32 hexadecimal digits, or a UUID"))
    }
}

impl Reference {
    /// The reference unless it is blank: as text if that is safe to print, and otherwise in hexadecimal.
    pub fn note(self) -> Option<String> {
        match str::from_utf8(&self.0).map(|text| text.trim_end_matches('\0')) {
            Ok("") => None,
            Ok(text) if !text.contains(char::is_control) => Some(text.to_owned()),
            _ => Some(self.to_string()),
        }
    }
}
