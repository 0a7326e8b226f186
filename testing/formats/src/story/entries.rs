//! The part of the story that has a sub-account, an entry, and a hold that changes and then expires.

use std::num::NonZeroU64;

use kedge_ledger::{
    AccountName, Accounts, Amount, Batch, CallKind, Currency, Decline, Digest, Expiries, Height,
    HoldFault, Input, KeyedRequest, Label, MainHeight, Measure, Nonce, OrderId, Outcome, Record,
    Reference, Requests, Seen, State, Step, StepSet, Timestamp, Unused,
    testing::{account, key, leg, shard, transfer},
};
use kedge_service::{
    BatchAnswer, Catalog, CatalogReply, Fate, HoldState, Naming, Ran, Section, Sections,
};

use super::{
    Story,
    requests::{OFFICER, at},
};

const CHILD: u64 = at(10);
const HOLD: u64 = at(11);

impl Story {
    pub(super) fn make_entries(&mut self, mut state: State) {
        let (hold, label) = (transfer(HOLD, 0, 0, 0).id(), "promo".parse().expect("it is a label"));
        let requests = requests(hold, label);
        let too_large =
            requests[1].ended(Outcome::Declined { step: 3, why: Decline::AmountTooLarge });
        let seen = Seen { shard: shard(0), rebuilds: 1, height: Height(4) };
        let body = Requests { lane: transfer(OFFICER, 2, 0, 0).id(), seen, requests };
        let signed = self.ledger.sign(body, &self.ledger.keys.owner(account(0)));
        let slots = vec![(0, account(CHILD).slot()), (1, account(HOLD).slot())];
        let (changed, _) =
            self.block(&mut state, vec![Input::Requests(Batch { slots, ..signed.into() })]);

        let [child, held] =
            [CHILD, HOLD].map(|it| state.account(account(it)).expect("it was opened"));
        let live = HoldState::of(hold, Some(held));
        assert!(matches!(live, HoldState::Live(it) if it.changes == 3), "{live:?}");
        let (expired, _) =
            self.block(&mut state, vec![Input::Expiries(Expiries(vec![hold.payer]))]);

        self.keep(&child);
        self.keep(&held);
        self.keep(&Record::Requested(too_large));
        self.keep(&CatalogReply::Holds(vec![Ok(live)]));
        self.keep(&Catalog::Accounts(vec![
            Naming::ChildOfNumber(account(0), label),
            Naming::ChildOfName(AccountName([7; 16]), label),
        ]));
        self.keep(&Catalog::Children { parent: account(0), after: Some(label), limit: 9 });
        self.keep(&CatalogReply::Children(Vec::new()));
        let section = |block| Section::of(&block, MainHeight(1), 0).expect("the block is whole");
        let sections = Sections([changed, expired].map(section).into());
        self.keep(&sections.clone().without_steps());
        self.keep(&sections);
        let faults = [
            HoldFault::Unknown,
            HoldFault::Exceeded(Amount(5)),
            HoldFault::Grows,
            HoldFault::TooManyChanges,
            HoldFault::Changed,
        ];
        let fates = faults.map(|fault| Fate::Unused(Unused::Hold(1, fault))).into();
        let ran = Some(Ran { time: Timestamp(9), replayed: false, fates });
        self.keep(&BatchAnswer { next_nonce: Nonce(3), ran });
    }
}

fn requests(hold: OrderId, label: Label) -> Vec<KeyedRequest> {
    let of = |text, kind, steps: &[Step]| {
        KeyedRequest::new(key(0, text), Digest::of_call(kind, b"content"), steps.iter().copied())
    };
    let compute =
        |measure, less| Step::Compute { leg: leg(0, CHILD, 2), measure, less: StepSet(less) };
    let check = |at_most| Step::Check { account: account(0), at_least: Some(-1), at_most };
    let capture = |to| Step::Capture {
        hold,
        payer_slot: 0,
        to,
        amount: NonZeroU64::new(1),
        reference: Reference([3; 16]),
        keep: true,
    };
    // The story's pieces all have one time, so a hold expires only once it is made to end before that.
    let (amount, expires) = (Some(Amount(4)), Some(Timestamp(1)));
    vec![
        of(
            "child",
            CallKind::Update,
            &[Step::OpenChild { parent: account(0), label, currency: Currency::FIRST }],
        ),
        of(
            "entry",
            CallKind::Entry,
            &[
                check(None),
                compute(Measure::UpTo, 0),
                compute(Measure::Exactly, 0b10),
                compute(Measure::All, 0b1),
                Step::Hold { leg: leg(0, 1, 3), expires: Timestamp(1 << 51) },
            ],
        ),
        of("captures", CallKind::Entry, &[capture(None), capture(Some(account(CHILD)))]),
        of("failed", CallKind::Entry, &[check(Some(0))]),
        of(
            "adjust",
            CallKind::Adjustment,
            &[Step::Adjust { hold, payer_slot: 0, amount, expires, may_grow: true }],
        ),
    ]
}
