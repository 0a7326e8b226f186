//! The symmetric signatures of Standard Webhooks, `v1`.

use base64::{Engine, engine::general_purpose::STANDARD};
use ring::hmac;

pub(crate) struct Secret(hmac::Key);

impl Secret {
    /// Reads `whsec_` and 24 to 64 bytes in Base64, whose lines may be broken.
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let text = String::from_iter(text.split_whitespace());
        let bytes = STANDARD.decode(text.strip_prefix("whsec_")?).ok()?;
        (24..=64).contains(&bytes.len()).then(|| Self(hmac::Key::new(hmac::HMAC_SHA256, &bytes)))
    }

    /// One item of the header `webhook-signature`.
    pub(crate) fn sign(&self, id: &str, time_s: i64, body: &[u8]) -> String {
        let mut context = hmac::Context::with_key(&self.0);
        context.update(format!("{id}.{time_s}.").as_bytes());
        context.update(body);
        format!("v1,{}", STANDARD.encode(context.sign()))
    }
}
