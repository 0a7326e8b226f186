//! Lies about the steps that work out amounts, open sub-accounts and change holds, and about expiry.

use std::num::NonZeroU64;

use kedge_ledger::{
    Amount, Currency, Expiries, Input, Leg, Measure, Nonce, Note, OrderId, Piece, Record, Step,
    StepSet, Timestamp,
};

use super::{DEALT, Forger, Forgery, Kind, OFFICER, Stage, beside, rejected};

pub(in crate::tamper) const KINDS: &[Kind] = &[
    field!("computed amount", compute, Step::Compute { leg, .. } => leg.amount.0 -= 1),
    field!("computed payee", compute, Step::Compute { leg, .. } => leg.payee = leg.payer),
    field!("computed measure", take_all, Step::Compute { measure, .. } => *measure = Measure::Exactly),
    field!("computed subtraction", compute, Step::Compute { less, .. } => less.0 = 0),
    field!("check's account", check, Step::Check { account, .. } => *account = beside(*account, OFFICER)),
    field!("check's floor", check, Step::Check { at_least, .. } => *at_least = Some(i64::MAX)),
    field!("check's ceiling", check, Step::Check { at_most, .. } => *at_most = Some(0)),
    field!("child's parent", open_child, Step::OpenChild { parent, .. } => *parent = beside(*parent, OFFICER)),
    field!("child's label", open_child, Step::OpenChild { label, .. } => *label = "b".parse().expect("it is a label")),
    field!("child's currency", open_child, Step::OpenChild { currency, .. } => currency.0 += 1),
    field!("adjustment's hold", adjust, Step::Adjust { hold, .. } => hold.nonce.0 += 1),
    field!("adjustment's payer", adjust, Step::Adjust { payer_slot, .. } => *payer_slot = OFFICER),
    field!("adjustment's amount", adjust, Step::Adjust { amount, .. } => *amount = None),
    field!("adjustment's expiry", adjust, Step::Adjust { expires, .. } => *expires = None),
    field!("adjustment's growth", adjust, Step::Adjust { may_grow, .. } => *may_grow = false),
    field!("capture's hold", capture, Step::Capture { hold, .. } => hold.nonce.0 += 1),
    field!("capture's payer", capture, Step::Capture { payer_slot, .. } => *payer_slot = OFFICER),
    field!("capture's payee", capture, Step::Capture { hold, to, .. } => *to = Some(beside(hold.payer, OFFICER))),
    field!("capture's amount", capture, Step::Capture { amount, .. } => *amount = None),
    field!("capture's reference", capture, Step::Capture { reference, .. } => reference.0[0] ^= 1),
    field!("capture's rest", capture, Step::Capture { keep, .. } => *keep = false),
    Kind::crooked("steps/sub-account opened without the right", |it| {
        it.overstep(Stage::open_child, |it| &mut it.open)
    }),
    Kind::crooked("expiries/before the hold's time", expire_early),
    Kind::crooked("expiries/of another account", expire_another),
    Kind::crooked("expiries/paid to the payee", pay_expired),
    Kind::invalid("expiries/passed off as a payment", hide_expiry, rejected!(Mismatch(Records))),
];

/// When the staged hold ends.
const EXPIRES: Timestamp = Timestamp(1 << 60);

impl Stage {
    fn leg_of(&self, amount: u64) -> Leg {
        Leg { amount: Amount(amount), ..self.leg }
    }

    fn hold_id(&self) -> OrderId {
        OrderId { payer: self.at(DEALT), nonce: Nonce(0) }
    }

    fn hold_of_two(&self) -> Step {
        Step::Hold { leg: self.leg_of(2), expires: EXPIRES }
    }

    fn compute(&self) -> Vec<Step> {
        let less = StepSet::from_iter([0]);
        vec![
            Step::Pay(self.leg_of(1)),
            Step::Compute { leg: self.leg_of(2), measure: Measure::Exactly, less },
        ]
    }

    fn take_all(&self) -> Vec<Step> {
        vec![Step::Compute {
            leg: self.leg_of(1 << 60),
            measure: Measure::UpTo,
            less: StepSet::default(),
        }]
    }

    fn check(&self) -> Vec<Step> {
        vec![Step::Check { account: self.leg.payer, at_least: Some(1), at_most: None }]
    }

    fn open_child(&self) -> Vec<Step> {
        let label = "a".parse().expect("it is a label");
        vec![Step::OpenChild { parent: self.leg.payer, label, currency: Currency::FIRST }]
    }

    fn adjust(&self) -> Vec<Step> {
        let (hold, payer_slot) = (self.hold_id(), self.leg.payer.slot());
        let (amount, expires) = (Some(Amount(1)), Some(Timestamp(u64::MAX)));
        vec![self.hold_of_two(), Step::Adjust { hold, payer_slot, amount, expires, may_grow: true }]
    }

    fn capture(&self) -> Vec<Step> {
        let (hold, payer_slot, reference) =
            (self.hold_id(), self.leg.payer.slot(), self.leg.reference);
        let amount = NonZeroU64::new(1);
        vec![
            self.hold_of_two(),
            Step::Capture { hold, payer_slot, to: None, amount, reference, keep: true },
        ]
    }
}

impl Forger<'_> {
    /// Places a hold, and lets it expire by the rules.
    fn expire(&mut self) -> Option<Stage> {
        let stage = self.set_stage()?;
        let placing = Input::Requests(self.batch(&stage, vec![stage.hold_of_two()]));
        self.execute(self.ledger.piece([placing]));
        let expiry = self.ledger.piece([Input::Expiries(Expiries(vec![stage.at(DEALT)]))]);
        self.execute(Piece { time: Timestamp(EXPIRES.0 + 1), ..expiry });
        (self.records.last() == Some(&Record::Noted(Note::Expired(stage.hold_id()))))
            .then_some(stage)
    }
}

fn expire_early(mut forger: Forger) -> Option<Forgery> {
    forger.expire()?;
    forger.pieces.last_mut()?.time = EXPIRES;
    forger.seal()
}

fn expire_another(mut forger: Forger) -> Option<Forgery> {
    let other = forger.expire()?.leg.payer;
    forger.pieces.last_mut()?.inputs =
        forger.ledger.piece([Input::Expiries(Expiries(vec![other]))]).inputs;
    forger.seal()
}

fn pay_expired(mut forger: Forger) -> Option<Forgery> {
    let Leg { payer, payee, .. } = forger.expire()?.leg;
    let [.., Record::Paid(back), _] = &mut forger.records[..] else { return None };
    back.payee = payee;
    forger.vault.accounts.get_mut(&payer)?.balance.0 -= 2;
    forger.vault.accounts.get_mut(&payee)?.balance.0 += 2;
    forger.seal()
}

fn hide_expiry(mut forger: Forger) -> Option<Forgery> {
    forger.expire()?;
    forger.records.pop();
    forger.seal()
}
