"""What a teller shows of another custodian's accounts, and what it may do to them."""

from .caller import terms
from .dev import Dev
from .reading import events_until
from .test_rights import OTHER_LANES
from .verdict import open_bug, promise
from .waiting import TIMEOUT_S, eventually, within


def second_custodian(ledger):
    """Gives its teller and its public key, once each teller withholds the other's accounts."""
    other = ledger.custodian("other", "--first-lane", OTHER_LANES)
    for teller, foreign in (other, ledger.open()), (ledger.teller, other.open("first")):
        await_withheld(teller, foreign)
    return other, ledger.local("key", "show", "other.key")


def await_withheld(teller, account):
    eventually("the account is withheld", lambda: teller.get(f"accounts/{account}").code == 403)


@open_bug("X1")
def test_a_reader_that_lags_gets_the_events_of_an_account_that_was_given_away(site, trigger):
    ledger = Dev(site)
    teller, (_, new_owner) = ledger.teller, second_custodian(ledger)
    customer, shop = ledger.open(500), ledger.open()
    cursor = teller.get("events?from=now").ok()["next"]
    paid = teller.post("transfers", terms(customer, shop, 100)).ok()["id"]
    if trigger:
        teller.update(customer, owner=new_owner).ok()
        await_withheld(teller, customer)
    last = teller.post("transfers", terms(shop, 2, 1)).ok()["id"]

    def is_missed():
        events = events_until(teller, cursor, lambda it: it["data"].get("transfer") == last)
        debits = [it["data"]["transfer"] for it in events if it["type"] == "transfer.debited"]
        return paid not in debits

    promise(not within(TIMEOUT_S * trigger, is_missed), "the customer's debit is left out")


@open_bug("ZE8")
def test_another_custodian_cannot_read_a_hold_that_has_expired(site, trigger):
    ledger = Dev(site)
    teller, (other, _) = ledger.teller, second_custodian(ledger)
    placing = terms(ledger.open(500), ledger.open(), 77)
    # On a slow machine a short hold's time can pass before it is placed.
    lives_s = [1, 4, 16, 64] if trigger else [3600]
    placed = (teller.post("holds", placing | {"expires_in_s": it}) for it in lives_s)
    hold = next(it["id"] for it in placed if it.code == 200)
    if not trigger:
        teller.post(f"holds/{hold}/release", {}).ok()
    eventually("the hold has ended", lambda: teller.get(f"holds/{hold}").ok()["status"] != "held")
    ending = f"transfers/{hold.split('-', 1)[1]}"
    is_shown = within(TIMEOUT_S * trigger, lambda: other.get(ending).code == 200)
    promise(not is_shown, other.get(ending))


@open_bug("ZS1")
def test_a_resent_hand_over_does_not_show_what_the_new_custodian_has_paid_in(site, trigger):
    ledger = Dev(site)
    teller, (other, new_owner) = ledger.teller, second_custodian(ledger)
    customer, theirs = ledger.open(500), other.open("theirs")
    ledger.fund(theirs, 77)
    teller.update(customer, "hand-over", owner=new_owner).ok()
    await_withheld(teller, customer)
    other.post("transfers", terms(theirs, customer, 77)).ok()
    again = teller.update(customer, "hand-over" if trigger else "another", owner=new_owner)
    promise(again.get("balance") != "577", again)


@open_bug("X14")
def test_another_custodian_cannot_tell_what_came_of_a_key(site, trigger):
    ledger = Dev(site)
    other, _ = second_custodian(ledger)
    payment = terms(ledger.open(500), ledger.open(), 100)
    ledger.teller.post("transfers", payment, "order-1").ok()
    answer = other.post("transfers", payment, "order-1" if trigger else "order-2")
    assert not answer.is_transient, answer
    promise(answer.code == 403, answer)


@open_bug("X15")
def test_a_second_custodian_leaves_the_first_able_to_freeze_its_customer(site, trigger):
    ledger = Dev(site)
    customer = ledger.teller.open("signs-for-itself", owner=ledger.new_key("owner.key"))
    if trigger:
        second_custodian(ledger)
    frozen = ledger.teller.update(customer, frozen=True)
    assert not frozen.is_transient, frozen
    promise(frozen.code == 200, frozen)
