"""One custodian cannot stop the money of another's customers."""

from testing.open_bugs.caller import Caller, terms
from testing.open_bugs.dev import Dev
from testing.open_bugs.ledger import BUCKETS
from testing.open_bugs.site import Site

OTHER_LANES = 1 << 33
TRIAL_ACCOUNT = "7"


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
