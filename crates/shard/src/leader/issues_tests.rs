//! A currency's supply is issued once, whoever leads and wherever its issuer lives.

use kedge_ledger::{Appointments, Clause, Opening, Role, testing::account};

use super::*;
use crate::chain::rig::*;

/// Both are in the bucket of `PAYER`.
const ISSUERS: [u64; 2] = [PAYER + 4096, PAYER + 8192];

/// Adds two currencies and then another amendment, and tells the member only of the last roster.
fn amend(rig: &mut Rig) {
    for (number, issuer) in (1..).zip(ISSUERS) {
        let issuer = Opening { account: account(issuer), owner: rig.ledger.genesis.operator };
        let code = [b'A' + number as u8, 0, 0, 0, 0, 0, 0, 0];
        let issue = Issue { currency: Currency(number), code, decimals: 2, issuer };
        rig.ledger.amend(Clause::Currency(issue));
    }
    rig.ledger.amend(Clause::Retention(0));
    rig.context.roster_evidence = Some(rig.ledger.roster());
}

fn due(issues: &mut Issues, rig: &Rig) -> Vec<Input> {
    issues.due(&rig.context, &rig.chain).into_iter().map(Checked::into_input).collect()
}

fn assert_issued(rig: &Rig) {
    for (number, issuer) in (1..).zip(ISSUERS) {
        let issuer = rig.chain.account(account(issuer)).unwrap().unwrap();
        assert_eq!((issuer.terms.currency, issuer.balance), (Currency(number), Currency::SUPPLY));
    }
}

#[test]
fn currencies_behind_a_later_amendment_are_issued_once_though_two_leaders_log_them() {
    let (mut rig, mut first, mut second) = (Rig::new(0), Issues::default(), Issues::default());
    amend(&mut rig);
    let inputs = [due(&mut first, &rig), due(&mut second, &rig)].concat();
    assert_eq!(inputs.len(), 4);
    rig.execute(inputs);
    rig.finish_block();
    assert_issued(&rig);
    rig.context.now += RETRY;
    assert_eq!((due(&mut first, &rig), due(&mut Issues::default(), &rig)), (vec![], vec![]));
}

#[test]
fn an_attempt_that_came_to_nothing_is_repeated_after_a_pause() {
    let (mut rig, mut issues) = (Rig::new(0), Issues::default());
    amend(&mut rig);
    assert_eq!((due(&mut issues, &rig).len(), due(&mut issues, &rig).len()), (2, 0));
    rig.context.now += RETRY;
    assert_eq!(due(&mut issues, &rig).len(), 2);
}

#[test]
fn the_new_home_issues_what_the_old_one_logged_too_late() {
    let (mut old, mut new, mut issues) = (Rig::new(0), Rig::new(1), Issues::default());
    amend(&mut old);
    new.context.roster_evidence = old.context.roster_evidence.clone();
    let late = due(&mut Issues::default(), &old);
    assert_eq!(due(&mut issues, &new), []);
    old.hand_payer_to(&mut new);
    old.execute(late);
    assert!(old.finish_block().0.records.is_empty());
    new.execute(due(&mut issues, &new));
    assert_issued(&new);
}

#[test]
fn a_reserved_issuer_gets_its_supply_once_and_loses_its_right() {
    let (mut rig, mut issues) = (Rig::new(0), Issues::default());
    amend(&mut rig);
    let roster = rig.ledger.roster().roster.clone();
    let lines = Appointments(roster.currencies().map(Issue::reservation).collect());
    let signed = rig.ledger.sign(lines, &rig.ledger.keys.operator());
    rig.execute(vec![Input::Appointments(signed)]);
    let inputs = due(&mut issues, &rig);
    rig.execute([inputs.clone(), inputs].concat());
    assert_issued(&rig);
    assert_eq!(rig.chain.account(account(ISSUERS[0])).unwrap().unwrap().terms.role, Role::Plain);
    rig.context.now += RETRY;
    assert_eq!(due(&mut issues, &rig), []);
}
