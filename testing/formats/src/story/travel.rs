//! A travelling entry in each of its states, and the terms that it meets.

use kedge_ledger::{
    Account, Amount, Assumption, Bundle, CallKind, Decline, Delivery, Digest, EntryId, Height,
    KeyedRequest, MainHeight, Nonce, Note, Passport, Place, Receipt, Record, Remarks, Requests,
    Role, Seen, Sequence, Stay, StayEnd, Step, StepState, Terms, Ticket, Timestamp, Transfer,
    TravellingEntry, Unused,
    testing::{account, entry_id, leg, shard, transfer},
};
use kedge_service::{
    BatchAnswer, Cause, Entry, Fact, Fate, Fingerprint, KeyPage, ListedKey, Ran, Section, Sections,
    Usage,
};

use super::Story;

impl Story {
    pub(super) fn keep_travel(&mut self) {
        let (id, paid, signer) =
            (entry_id(1, "entry"), transfer(1, 2, 3, 4), self.ledger.genesis.operator);
        let ticket = Ticket { source: shard(1), destination: shard(0), sequence: Sequence(5) };
        let passport = Passport { signer, deadline: Some(Timestamp(6)), is_binding: true };
        let steps = vec![
            StepState::Debited(paid),
            StepState::PaidNothing,
            StepState::Checked { balance: Amount(7), lent: Amount(8) },
            StepState::Pending(Step::Pay(leg(2, 1, 9))),
        ];
        self.keep(&Record::Noted(Note::Step(steps[2])));
        self.keep(&Record::Noted(Note::Passport(passport)));
        self.keep(&Record::Debited(paid, id));
        self.keep(&Record::Resolved(paid, Delivery::Returned(ticket)));
        let reasons =
            [Decline::AboveMax, Decline::NoSuchAccount, Decline::NotOwner, Decline::NoRemoteDebits];
        let declines = reasons.map(|why| StayEnd::Declined { step: 3, why });
        for end in [StayEnd::Onward(ticket), StayEnd::Done].into_iter().chain(declines) {
            self.keep(&Record::Stayed(Stay { id, arrival: Some(ticket), end, records: 4 }));
        }
        let carried = Receipt::Credit(Transfer { is_carried: true, ..paid });
        self.keep(&Record::Received(carried, ticket, Delivery::Credited));
        let bundle = Bundle::new(shard(0), Sequence(4), vec![Receipt::Credit(paid)]);
        self.keep(&Bundle {
            entries: vec![(1, TravellingEntry { id, passport, steps })],
            ..bundle
        });

        let role = Role::Capped { max: Amount(10) };
        let terms = Terms { remote_debits: true, role, ..Terms::default() };
        self.keep(&Account { terms, ..Account::new(signer, Amount(1)) });
        let steps = [Step::RemoteDebits(Some(account(1)), true), Step::Max(account(1), role.max())];
        let request =
            KeyedRequest::new(id.key, Digest::of_call(CallKind::Update, b"content"), steps);
        let seen = Seen { shard: shard(1), rebuilds: 0, height: Height(1) };
        for assumes in [Assumption::Payees, Assumption::Travel, Assumption::ClosingEndsCredit] {
            let request =
                KeyedRequest { remarks: Remarks { spelling: None, assumes }, ..request.clone() };
            self.keep(&Requests { lane: paid.id(), seen, requests: vec![request] });
        }
        let fates = vec![Fate::Unused(Unused::TooLong), Fate::Unused(Unused::NoDebts)];
        let ran = Some(Ran { time: Timestamp(9), replayed: false, fates });
        self.keep(&BatchAnswer { next_nonce: Nonce(3), ran });
        self.keep_origins(id);
    }

    /// What readers of events and of lists of keys are told of where an entry began.
    fn keep_origins(&mut self, EntryId { key, origin }: EntryId) {
        let (second_key, first, captured, metadata, step) = Default::default();
        let cause =
            Cause { key, second_key, first, captured, metadata, step, origin: Some(origin) };
        let (time, cause) = (Timestamp(1), Some(cause.into()));
        let entries = vec![Entry { index: 3, time, fact: Fact::SetOut, cause, leg: 0 }];
        let [start, next] = [1, 2].map(|it| Place { height: Height(it), index: 0 });
        self.keep(&Sections(vec![Section { anchored: MainHeight(1), start, next, entries }]));

        let (fingerprint, (shard, height)) = (Fingerprint { group: 1, check: 2 }, origin.block());
        let usages = [
            Usage::SetOut,
            Usage::DoneOnArrival(shard, height),
            Usage::DeclinedOnArrival(shard, height),
        ];
        let keys =
            usages.map(|usage| ListedKey { position: 3, fingerprint, height: Height(4), usage });
        self.keep(&KeyPage { keys: keys.into(), next: None });
    }
}
