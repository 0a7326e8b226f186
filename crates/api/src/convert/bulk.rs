//! Questions about many accounts or receipts, and their answers.

use kedge_ledger::{Height, MAX_SHARDS, Ticket};
use kedge_service::{
    Arrival, Bulk, BulkReply, CreditReport, CreditedRange, MAX_BULK, MAX_EXCEPTIONS,
};

use super::{Malformed, each, list, missing, number, optional, required};
use crate::proto::{
    self, bulk_question,
    bulk_reply::{self, arrival::State},
};

impl From<&Bulk> for proto::BulkQuestion {
    fn from(bulk: &Bulk) -> Self {
        use bulk_question::{Accounts, Credits, Kind, Receipts};
        let receipts = |height: Option<Height>, tickets: &[Ticket]| Receipts {
            height: height.map(|height| height.0),
            tickets: tickets.iter().map(|&ticket| ticket.into()).collect(),
        };
        let kind = match bulk {
            Bulk::Accounts(ids) => {
                Kind::Accounts(Accounts { accounts: ids.iter().map(|id| id.get()).collect() })
            }
            Bulk::Arrivals(tickets) => Kind::Arrivals(receipts(None, tickets)),
            Bulk::Watch { height, tickets } => Kind::Watch(receipts(*height, tickets)),
            &Bulk::Credits { since, waits } => Kind::Credits(Credits { since, waits }),
        };
        Self { kind: Some(kind) }
    }
}

impl TryFrom<proto::BulkQuestion> for Bulk {
    type Error = Malformed;

    fn try_from(question: proto::BulkQuestion) -> Result<Self, Malformed> {
        use bulk_question::Kind;
        let tickets = |tickets| list(tickets, ("tickets", MAX_BULK), Ticket::try_from);
        Ok(match question.kind.ok_or_else(|| missing("bulk"))? {
            Kind::Accounts(it) => {
                Self::Accounts(list(it.accounts, ("accounts", MAX_BULK), number)?)
            }
            Kind::Arrivals(it) => Self::Arrivals(tickets(it.tickets)?),
            Kind::Watch(it) => {
                Self::Watch { height: it.height.map(Height), tickets: tickets(it.tickets)? }
            }
            Kind::Credits(it) => Self::Credits { since: it.since, waits: it.waits },
        })
    }
}

impl From<BulkReply> for proto::BulkReply {
    fn from(reply: BulkReply) -> Self {
        use bulk_reply::{Accounts, Credits, Kind, Progress, Whereabouts};
        let kind = match reply {
            BulkReply::Accounts(accounts) => {
                let accounts = accounts.into_iter().map(|it| Whereabouts {
                    account: it.ok().flatten().map(Into::into),
                    elsewhere: it.err().map(Into::into),
                });
                Kind::Accounts(Accounts { accounts: accounts.collect() })
            }
            BulkReply::Progress { final_height, rebuilds, arrivals } => Kind::Progress(Progress {
                final_height: final_height.0,
                rebuilds,
                arrivals: each(arrivals),
            }),
            BulkReply::Credits(CreditReport { rebuilds, version, ranges }) => {
                Kind::Credits(Credits { rebuilds, version, ranges: each(ranges) })
            }
        };
        Self { kind: Some(kind) }
    }
}

impl TryFrom<proto::BulkReply> for BulkReply {
    type Error = Malformed;

    fn try_from(reply: proto::BulkReply) -> Result<Self, Malformed> {
        use bulk_reply::{Kind, Whereabouts};
        let account = |it: Whereabouts| match optional(it.elsewhere)? {
            Some(home) => Ok(Err(home)),
            None => Ok(Ok(optional(it.account)?)),
        };
        Ok(match reply.kind.ok_or_else(|| missing("bulk"))? {
            Kind::Accounts(it) => {
                Self::Accounts(list(it.accounts, ("accounts", MAX_BULK), account)?)
            }
            Kind::Progress(it) => Self::Progress {
                final_height: Height(it.final_height),
                rebuilds: it.rebuilds,
                arrivals: list(it.arrivals, ("arrivals", MAX_BULK), Arrival::try_from)?,
            },
            Kind::Credits(it) => Self::Credits(CreditReport {
                rebuilds: it.rebuilds,
                version: it.version,
                ranges: list(it.ranges, ("ranges", MAX_SHARDS), CreditedRange::try_from)?,
            }),
        })
    }
}

impl From<CreditedRange> for bulk_reply::CreditedRange {
    fn from(CreditedRange { source, sequences, exceptions }: CreditedRange) -> Self {
        Self { source: source.get(), start: sequences.start, end: sequences.end, exceptions }
    }
}

impl TryFrom<bulk_reply::CreditedRange> for CreditedRange {
    type Error = Malformed;

    fn try_from(range: bulk_reply::CreditedRange) -> Result<Self, Malformed> {
        Ok(Self {
            source: number(range.source)?,
            sequences: range.start..range.end,
            exceptions: list(range.exceptions, ("exceptions", MAX_EXCEPTIONS), Ok)?,
        })
    }
}

impl From<Arrival> for bulk_reply::Arrival {
    fn from(arrival: Arrival) -> Self {
        let (state, onward) = match arrival {
            Arrival::Pending => (State::Pending, None),
            Arrival::Credited => (State::Credited, None),
            Arrival::Returned => (State::Returned, None),
            Arrival::Onward(ticket) => (State::Onward, Some(ticket.into())),
            Arrival::Archived => (State::Archived, None),
        };
        Self { state: state.into(), onward }
    }
}

impl TryFrom<bulk_reply::Arrival> for Arrival {
    type Error = Malformed;

    fn try_from(arrival: bulk_reply::Arrival) -> Result<Self, Malformed> {
        Ok(match State::try_from(arrival.state).map_err(|_| missing("state"))? {
            State::Pending => Self::Pending,
            State::Credited => Self::Credited,
            State::Returned => Self::Returned,
            State::Onward => Self::Onward(required(arrival.onward, "onward")?),
            State::Archived => Self::Archived,
        })
    }
}
