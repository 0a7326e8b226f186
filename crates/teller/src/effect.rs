//! What a key's request did, where only that much is left of it.

/// A caller decides by this whether anything is still to be paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, derive_more::Display, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Effect {
    /// It was carried out, and no leg came back.
    #[display("was carried out, and none of it came back; do not repeat it")]
    Paid,
    /// It was carried out, and nothing tells whether a leg came back.
    #[display(
        "was carried out; do not repeat it under another key, unless a statement shows that its \
         payee's shard returned it"
    )]
    CarriedOut,
    /// Some of its legs came back, and the rest stands.
    #[display("was partly returned; the operator's settled.csv has the legs that came back")]
    PartlyReturned,
    /// Every leg came back.
    #[display("was returned, so nobody has been paid")]
    Returned,
    /// It was declined or cancelled.
    #[display("had no effect")]
    NoEffect,
    /// It may have been carried out.
    #[display(
        "may have run, and its outcome is unknown; repeat it under another key only if a statement \
         shows that it did not pay"
    )]
    Unknown,
}

impl Effect {
    /// Each of them.
    pub const ALL: [Self; 6] = [
        Self::Paid,
        Self::CarriedOut,
        Self::PartlyReturned,
        Self::Returned,
        Self::NoEffect,
        Self::Unknown,
    ];

    /// What is true of both uses of one key, if nothing tells which is meant.
    pub fn common(self, other: Self) -> Self {
        let has_run = |it| !matches!(it, Self::NoEffect | Self::Unknown);
        if self == other {
            self
        } else if has_run(self) && has_run(other) {
            Self::CarriedOut
        } else {
            Self::Unknown
        }
    }
}
