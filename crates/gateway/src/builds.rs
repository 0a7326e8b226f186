//! Telling an earlier build of Kedge's own client that it cannot read a reply. It would otherwise
//! blame the node.

use kedge_api::{LEVEL_HEADER, Malformed};
use kedge_ledger::{Account, Books, Level};
use tonic::Request;

/// The first release had no levels.
const FIRST_RELEASE: Level = Level(1);

/// The highest level whose encodings a caller may know.
#[derive(Clone, Copy)]
pub(crate) struct Build(Level);

impl Build {
    /// Any other program is given the bytes, and may only pass them on.
    pub(crate) fn of<M>(request: &Request<M>) -> Self {
        let header = |name| request.metadata().get(name)?.to_str().ok();
        if !header("user-agent").is_some_and(|it| it.starts_with("tonic/")) {
            return Self(Level(u8::MAX));
        }
        // Builds of level 3 say 2.
        let named = |text: &str| Level(text.parse().unwrap_or(u8::MAX)).max(Level::NEW_KEYS);
        Self(header(LEVEL_HEADER).map_or(FIRST_RELEASE, named))
    }

    pub(crate) fn reads_books(self, books: &Books) -> Result<(), Malformed> {
        ensure(!books.is_strict() || self.0 >= Level::STRICT, "the shard's books")
    }

    pub(crate) fn reads_account(self, account: &Account) -> Result<(), Malformed> {
        ensure(self.0 > FIRST_RELEASE || account.terms.is_plain(), "the shard's accounts")
    }
}

fn ensure(is_readable: bool, what: &str) -> Result<(), Malformed> {
    let why = || format!("this program is too old to read {what}; give it the nodes' build");
    is_readable.then_some(()).ok_or_else(|| Malformed(why()))
}
