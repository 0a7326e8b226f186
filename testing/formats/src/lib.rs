//! Every decoder of Kedge in one table, so that one harness holds them all to the same promises.
//! Whatever the bytes, a decoder:
//!
//! - does not panic, and nor does the code that first uses what it read;
//! - accepts only the one encoding, so that writing the value again gives the same bytes;
//! - takes memory only in proportion to the bytes that are really there.
//!
//! `cargo test` tries each on mutated valid encodings, and `testing/fuzz/` runs the same under libFuzzer.
//! A new decoder is one more line in [`DECODERS`].

mod decoder;
mod story;
mod uses;

pub use decoder::Decoder;
use kedge_ledger as ledger;
pub use story::{STORY, Story};

/// Every decoder. A test fails if a format is declared anywhere and is missing here.
pub const DECODERS: &[Decoder] = &[
    Decoder::of::<ledger::Account>(),
    Decoder::of::<ledger::Amendment>().then(uses::amendment),
    Decoder::of::<ledger::Anchor>(),
    Decoder::of::<ledger::Block>().then(uses::block),
    Decoder::of::<ledger::Books>(),
    Decoder::of::<ledger::BucketMap>(),
    Decoder::of::<ledger::BucketSummary>(),
    Decoder::of::<ledger::Bundle>(),
    Decoder::of::<ledger::Candidate>().then(uses::candidate),
    Decoder::of::<ledger::Channel>(),
    Decoder::of::<ledger::Charter>().then(uses::charter),
    Decoder::of::<ledger::CommitteeKeys>(),
    Decoder::of::<ledger::Dispatch>(),
    Decoder::of::<ledger::Evidence<ledger::Balance>>().then(uses::evidence::<ledger::Balance>),
    Decoder::of::<ledger::Evidence<ledger::Bundle>>().then(uses::evidence::<ledger::Bundle>),
    Decoder::of::<ledger::Evidence<ledger::Channel>>().then(uses::evidence::<ledger::Channel>),
    Decoder::of::<ledger::Evidence<ledger::MapPage>>().then(uses::evidence::<ledger::MapPage>),
    Decoder::of::<ledger::Evidence<ledger::Record>>().then(uses::evidence::<ledger::Record>),
    Decoder::of::<ledger::Finding>(),
    Decoder::of::<ledger::Guide>(),
    Decoder::of::<ledger::Header>(),
    Decoder::of::<ledger::Input>(),
    Decoder::of::<ledger::Listed>(),
    Decoder::of::<ledger::MainBlock>(),
    Decoder::of::<ledger::MapPage>(),
    Decoder::of::<ledger::Move>(),
    Decoder::of::<ledger::MoveOrder>(),
    Decoder::of::<ledger::Openings>(),
    Decoder::of::<ledger::Orders>().then(uses::orders),
    Decoder::of::<ledger::Piece>().then(uses::piece),
    Decoder::of::<ledger::PublicKey>(),
    Decoder::of::<ledger::Record>(),
    Decoder::of::<ledger::Registry>(),
    Decoder::of::<ledger::RosterEvidence>().then(uses::roster),
    Decoder::of::<ledger::Run>(),
    Decoder::of::<ledger::Shipment>().then(uses::shipment),
    Decoder::of::<ledger::Signed<ledger::Amendment>>(),
    Decoder::of::<ledger::StrictSince>(),
    Decoder::of::<ledger::Debts>(),
    Decoder::of::<ledger::Strikes>(),
    Decoder::of::<ledger::Succession>(),
    Decoder::of::<ledger::Summary>(),
    Decoder::of::<ledger::BucketSize>(),
    Decoder::of::<ledger::Suspension>(),
    Decoder::of::<ledger::Signed<ledger::Suspension>>(),
    Decoder::of::<ledger::Successor>(),
    Decoder::of::<ledger::Signed<ledger::Successor>>(),
    Decoder::of::<ledger::Vacancy>(),
    Decoder::of::<ledger::Signed<ledger::Vacancy>>(),
    Decoder::of::<ledger::Verdict>(),
    Decoder::of::<ledger::Witness>(),
    Decoder::of::<kedge_proof::Proof>().then(uses::proof),
    Decoder::SNAPSHOT,
    Decoder::bare::<ledger::Staging>("staging"),
    Decoder::bare::<kedge_committee::Message>("committee-message"),
    Decoder::of::<kedge_wire::Message>(),
    Decoder::of::<kedge_wire::StoreProgress>(),
    Decoder::of::<kedge_shard::AnchoredBlock>(),
    Decoder::of::<kedge_shard::Entry>(),
    Decoder::of::<kedge_shard::Resumption>(),
    Decoder::bare::<kedge_shard::Outbox>("outbox"),
    Decoder::of::<kedge_anchor::ArchivedRound>(),
    Decoder::of::<kedge_anchor::Checkpoint>(),
    Decoder::of::<kedge_anchor::Entry>(),
    Decoder::of::<kedge_api::AccountChunk>(),
    Decoder::of::<kedge_api::Grant>(),
    Decoder::of::<kedge_api::MaybeBalance>(),
    Decoder::of::<kedge_api::Token>(),
    Decoder::of::<kedge_api::TokenKey>(),
    Decoder::of::<kedge_api::Pass>(),
    Decoder::of::<kedge_api::PassTerms>(),
    Decoder::of::<kedge_api::Delegation>(),
    Decoder::of::<kedge_api::Instruction>(),
    Decoder::of::<kedge_api::Authorization>(),
    Decoder::of::<ledger::Requests>(),
    Decoder::of::<ledger::Appointments>(),
    Decoder::bare::<kedge_shard::RecentKeys>("recent-keys"),
    Decoder::of::<kedge_service::Sections>(),
    Decoder::of::<kedge_service::KeyLookup>(),
    Decoder::of::<kedge_service::KeyReport>(),
    Decoder::of::<kedge_service::BatchAnswer>(),
    Decoder::of::<kedge_service::DeepLookup>(),
    Decoder::of::<kedge_service::KeyListing>(),
    Decoder::of::<kedge_service::KeyPage>(),
    Decoder::of::<kedge_service::FirstUses>(),
    Decoder::of::<kedge_service::Probes>(),
    Decoder::of::<kedge_service::Traces>(),
    Decoder::of::<kedge_service::Catalog>(),
    Decoder::of::<kedge_service::CatalogReply>(),
    Decoder::of::<kedge_api::MaybeRequests>(),
    Decoder::of::<kedge_api::ExpiringGrant>(),
];

/// The fuzzer's way in. The first byte chooses the decoder, and the rest is given to it.
pub fn fuzz(input: &[u8]) {
    if let [choice, bytes @ ..] = input {
        DECODERS[usize::from(*choice) % DECODERS.len()].check(bytes);
    }
}
