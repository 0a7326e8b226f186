"""One custodian cannot stop the money of another's customers, or show it to its callers."""

import json
from contextlib import closing
from http.client import HTTPConnection

from testing.open_bugs.caller import Caller, Json, terms
from testing.open_bugs.dev import Dev
from testing.open_bugs.ledger import BUCKETS
from testing.open_bugs.site import Site
from testing.open_bugs.waiting import TIMEOUT_S, eventually

OTHER_LANES = 1 << 33
TRIAL_ACCOUNT = "7"
SECOND = ["--config", "second"]


def controls(teller: Caller, account: str) -> bool:
    """Whether `teller` can freeze, thaw, close and reopen `account`. It must do all or none."""
    changes = [{flag: to} for flag in ("frozen", "closed") for to in (True, False)]
    answers = [teller.update(account, "", **it, wait_for="acknowledged") for it in changes]
    outcomes = {(it.code, it.get("reason")) for it in answers}
    assert outcomes in ({(200, None)}, {(403, "not_owner")}), answers
    return answers[0].code == 200


def test_one_of_several_custodians_controls_only_the_accounts_that_it_owns(site: Site) -> None:
    ledger = Dev(site, shards=2)
    first, officer = ledger.teller, ledger.custodian("officer", "--recover")
    held, given = ledger.open(1000), ledger.open(1000)
    first.update(given, owner=ledger.new_key("given.key")).ok()
    opened = first.open("signs-for-itself", owner=ledger.new_key("opened.key"))
    unheld = [given, opened, TRIAL_ACCOUNT]
    assert all(controls(first, it) for it in (held, *unheld))

    second = ledger.custodian("second", "--first-lane", OTHER_LANES)
    seconds = second.open("seconds")
    accounts = [held, seconds, *unheld]

    def check_who_controls_what() -> None:
        assert [it for it in accounts if controls(first, it)] == [held]
        assert [it for it in accounts if controls(second, it)] == [seconds]
        assert all(controls(officer, it) for it in accounts)

    check_who_controls_what()
    for bucket in {int(it) % BUCKETS for it in accounts}:
        ledger.ask("move", bucket, "--to", 1 - ledger.shard_of(bucket))
    check_who_controls_what()

    assert first.post("transfers", terms(held, seconds, 30)).ok()["status"] == "credited"
    assert second.post("transfers", terms(seconds, given, 20)).ok()["status"] == "credited"
    ledger.ask("pay", given, seconds, 1020, "--key", "given.key")

    ledger.ask("teller", "dismiss", OTHER_LANES)
    assert all(controls(first, it) for it in accounts)


def events_of(teller: Caller) -> list[Json]:
    """Small pages make the reader stop and go on among events that it leaves out."""
    events, cursor = [], "beginning"
    while True:
        page = teller.get(f"events?from={cursor}&limit=50").ok()
        events += page["events"]
        cursor = page["next"]
        if not page["more"]:
            return events


def streamed_accounts(teller: Caller, until: str) -> set[str]:
    """The accounts in the stream of events, up to the event with the id `until`."""
    accounts = set()
    with closing(HTTPConnection(teller.address, timeout=TIMEOUT_S)) as connection:
        headers = {"Authorization": f"Bearer {teller.token}"}
        connection.request("GET", "/v1/events/stream", headers=headers)
        for line in connection.getresponse():
            if line.startswith(b"data: "):
                event = json.loads(line.removeprefix(b"data: "))
                accounts.add(event["data"]["account"])
                if event["id"] == until:
                    return accounts
    raise AssertionError("the stream ended")


def test_a_teller_shows_nothing_of_an_account_that_another_custodian_owns(site: Site) -> None:
    ledger = Dev(site, shards=2)
    first, officer = ledger.teller, ledger.custodian("officer", "--recover")
    second = ledger.custodian("second", "--first-lane", OTHER_LANES)
    payer, shop = first.open("payer"), ledger.open(shard=1)
    seconds = second.open("seconds")
    ledger.fund(payer, 1000)
    sale = first.post("transfers", terms(payer, shop, 40), "sale").ok()["id"]
    first.post(f"transfers/{sale}/refunds", {"amount": "1"}).ok()
    hold = first.post("holds", terms(payer, shop, 5)).ok()["id"]
    across = first.post("transfers", terms(payer, seconds, 30)).ok()["id"]
    second.post("transfers", terms(seconds, "@payer", 7, wait_for="settled")).ok()

    paths = [f"accounts/{payer}{it}" for it in ("", "/statement", "/holds", "/metadata")]
    paths += ["accounts/@payer", f"accounts/{payer}/keys/sale", f"holds/{hold}"]
    paths += [f"transfers/{sale}", f"transfers/{sale}/refunds"]
    ours = {payer, shop, seconds}
    key = {"account": payer, "key": "sale"}
    posts = [("keys/read", key), ("keys/cancel", key), (f"holds/{hold}/release", {})]
    posts += [("accounts", {"name": "payer", "owner": first.account(payer)["owner"]})]

    def check_who_sees_what() -> None:
        assert all(teller.get(it).ok() for teller in (first, officer) for it in paths)
        refusals = [second.get(it) for it in paths] + [second.post(*it) for it in posts]
        assert {(it.code, it.get("reason")) for it in refusals} == {(403, "forbidden")}, refusals
        assert second.get(f"transfers/{across}").ok()["legs"][0]["amount"] == "30"
        assert second.balance(seconds) == officer.balance(seconds) == 23

        everything = events_of(officer)
        for teller, hidden in [(first, {seconds}), (second, {payer, shop})]:
            shown = [it for it in events_of(teller) if it["data"]["account"] in ours]
            assert shown == [it for it in everything if it["data"]["account"] in ours - hidden]
            assert streamed_accounts(teller, shown[-1]["id"]) & ours == ours - hidden

    eventually("the first teller has heard", lambda: first.get(f"accounts/{seconds}").code == 403)
    check_who_sees_what()
    assert "another custodian's" in ledger.attempt("account", "show", payer, *SECOND).stderr
    ledger.ask("account", "show", seconds, *SECOND)

    for bucket in {int(it) % BUCKETS for it in ours}:
        ledger.ask("move", bucket, "--to", 1 - ledger.shard_of(bucket))
    check_who_sees_what()

    ledger.ask("teller", "dismiss", OTHER_LANES)
    eventually("the first teller is alone", lambda: first.get(f"accounts/{seconds}").code == 200)
    assert second.get(f"accounts/{payer}").code == 403


def test_a_teller_shows_no_customer_of_another_custodian_that_signs_for_itself(site: Site) -> None:
    ledger = Dev(site, shards=2)
    first, officer = ledger.teller, ledger.custodian("officer", "--recover")
    opening = {"name": "customer", "owner": ledger.new_key("customer.key")}
    opened = first.post("accounts", opening).ok()
    customer, given, held = opened["id"], ledger.open(50), ledger.open(100)
    first.update(given, owner=ledger.new_key("given.key")).ok()
    top_up = first.post("transfers", terms(held, customer, 70)).ok()["id"]
    assert first.balance(customer) == 70

    second = ledger.custodian("second", "--first-lane", OTHER_LANES)
    seconds = second.open("seconds")
    ledger.ask("pay", customer, seconds, 5, "--key", "customer.key")
    ledger.ask("move", int(given) % BUCKETS, "--to", 1 - ledger.shard_of(given))
    eventually("the first teller has heard", lambda: first.get(f"accounts/{seconds}").code == 403)

    def paths(*accounts: str) -> list[str]:
        parts = ("", "/statement", "/holds", "/metadata")
        return [f"accounts/{it}{part}" for it in accounts for part in parts]

    assert all(officer.get(it).ok() for it in paths(customer, "@customer", given))
    assert all(first.get(it).ok() for it in (*paths(given), f"transfers/{top_up}"))
    refusals = [teller.get(it) for teller in (first, second) for it in paths(customer, "@customer")]
    refusals += [second.get(it) for it in (*paths(given), f"transfers/{top_up}")]
    assert {(it.code, it.get("reason")) for it in refusals} == {(403, "forbidden")}, refusals
    assert second.get(f"transfers/{customer}-0").ok()["legs"][0]["amount"] == "5"
    assert first.post("accounts", opening).ok() == opened | {"replayed": True}

    def shown_by(teller: Caller) -> set[str]:
        accounts = {it["data"]["account"] for it in events_of(teller)}
        return accounts & {customer, given, held, seconds}

    assert shown_by(officer) == {customer, given, held, seconds}
    assert (shown_by(first), shown_by(second)) == ({given, held}, {seconds})
