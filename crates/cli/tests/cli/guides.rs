//! The guides whose steps tests follow.
//!
//! A rule that a test depends on is marked in its guide as `<a id="name"></a>`. So the rule can be
//! reworded freely, and the test shows what goes wrong if it is taken out.

/// The operator's steps, and then those of owners and callers.
pub(crate) const RESTORING: Guide = Guide(concat!(
    include_str!("../../../../docs/operating/restoring.md"),
    include_str!("../../../../docs/integrating/after-a-restore.md"),
));
pub(crate) const PAYING_BY_NONCE: Guide =
    Guide(include_str!("../../../../docs/integrating/paying-by-nonce.md"));

pub(crate) struct Guide(&'static str);

impl Guide {
    pub(crate) fn has_rule(&self, anchor: &str) -> bool {
        self.0.contains(&format!(r#"<a id="{anchor}"></a>"#))
    }
}
