"""What a teller shows of another custodian's accounts, and what it may do to them."""

import tomllib

from .caller import terms
from .dev import Dev
from .ledger import BUCKETS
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


@open_bug("ZF6")
def test_an_entry_freezes_no_account_that_its_custodian_does_not_own(site, trigger):
    ledger = Dev(site)
    teller, parent = ledger.teller, ledger.open(500)
    foreign = teller.open("own", parent=parent)
    teller.update(foreign, owner=ledger.new_key("owner.key")).ok()
    steps = [terms(parent, 2, 1), {"update": foreign, "frozen": True}]
    made = teller.post("entries", {"steps": steps if trigger else steps[::-1]})
    assert not made.is_transient, made
    promise(not teller.account(foreign)["frozen"], made)


@open_bug("SU17")
def test_an_entry_cannot_give_a_dismissed_custodians_lane_away(site, trigger):
    ledger = Dev(site)
    teller, account, stranger = ledger.teller, ledger.open(500), ledger.new_key("stranger.key")
    settings = tomllib.loads((ledger.folder / "teller/teller.toml").read_text())
    first = int(settings["keys"]["first_lane"])
    lane = str(first + (int(account) - first) % BUCKETS)
    if trigger:
        ledger.ask("teller", "dismiss", first)
    assert teller.update(lane, owner=stranger).code == 403
    steps = [{"check": account}, {"update": lane, "owner": stranger}]
    made = teller.post("entries", {"steps": steps})
    assert not made.is_transient, made
    promise(teller.account(lane)["owner"] != stranger, made)


@open_bug("ZS2")
def test_an_entry_that_may_not_freeze_an_account_blames_that_step(site, trigger):
    ledger = Dev(site)
    (_, other_owner), own = second_custodian(ledger), ledger.open(500)
    theirs = str(int(own) % BUCKETS + 3 * BUCKETS)
    ledger.ask("open", theirs, "--owner", other_owner)
    change = {"frozen": True} if trigger else {"owner": ledger.new_key("owner.key")}
    made = ledger.teller.post("entries", {"steps": [terms(own, 2, 1), {"update": theirs} | change]})
    assert made.code == 403, made
    promise(made.get("step", 1) == 1, made)
