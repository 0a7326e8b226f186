"""What callers did through a released teller still holds at the current one."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import pytest

from .conftest import USED
from .questions import answer, differences, omit
from .teller import call
from .test_frozen import changes
from .used import terms

#: With the old ledger's trial keys, the teller of `kedge dev` is its customers' custodian again.
SAME_CUSTODIAN = "[trial]\naccounts = 24\nbalance = 1000000\ncustodial = true\n"


@pytest.fixture(scope="class", params=USED)
def used(request, thaw):
    with thaw(request.param).resumed(teller=True) as ledger:
        yield ledger


def available(ledger, name):
    return int(call(ledger, f"GET accounts/@{name}")["available"])


class TestTheTeller:
    def test_the_answers_are_those_of_the_release(self, used):
        assert changes(used, "teller") == []

    def test_every_old_key_and_name_gets_its_first_outcome_and_changes_nothing(self, used):
        for sent in used.record["sent"]:
            # The answer about an account shows it as it stands now.
            first = omit(sent["answer"], "balance held limit available frozen closed owner")
            if owner := (sent["call"][1] or {}).get("owner"):
                sent["call"][1]["owner"] = "public:" + owner.removeprefix("public:")
            again = call(used, *sent["call"])
            if sent["call"][0] == "POST accounts" and sent["call"][1]["name"] == "rekeyed":
                # It has another owner now, so its name must not be given to the first one again.
                assert again["reason"] == "name_taken"
                continue
            if again.get("reason") in ("key_cancelled", "partly_returned"):
                again = again["transfer"]
            assert list(differences(first | {"replayed": True}, again, str(sent["call"]))) == []
        assert changes(used, "teller") == []

    def test_an_old_token_still_reads_and_still_cannot_pay(self, used):
        token = used.record["teller_token"]
        assert "balance" in call(used, "GET accounts/@alice", token=token)
        refusal = call(used, "POST transfers", terms("@alice", "@shop", 1), "new", token)
        assert refusal["status"] == 403

    def test_a_refund_counts_those_of_the_release(self, used):
        refunds = f"POST transfers/{used.record['partly_refunded']}/refunds"
        assert call(used, refunds, {"amount": "2101"}, "too-much")["reason"] == "exceeds_refundable"
        assert call(used, refunds, {}, "the-rest")["legs"][0]["amount"] == "2100"

    def test_freezes_and_overdraft_limits_still_bind(self, used):
        assert call(used, "POST transfers", terms("@frozen", "@shop", 1), "a")["reason"] == "frozen"
        left = available(used, "bob")
        assert 0 < left < 5000
        beyond = call(used, "POST transfers", terms("@bob", "@shop", left + 1), "b")
        assert beyond["reason"] == "insufficient_funds"
        within = call(used, "POST transfers", terms("@bob", "@shop", left), "c")
        assert within["status"] == "credited"

    def test_a_live_hold_can_be_captured_until_it_expires(self, used):
        hold = used.record["live_hold"]
        is_live = datetime.now(UTC) < datetime.fromisoformat(hold["expires_at"])
        capture = call(used, f"POST holds/{hold['id']}/capture", {}, "capture")
        assert capture["status"] == ("credited" if is_live else "declined")

    def test_an_old_till_serves_a_new_exchange(self, used):
        before = available(used, "alice")
        sell, buy = terms("@alice-eur", "@dealer-eur", 100, "EUR"), terms("@dealer", "@alice", 108)
        exchange = call(used, "POST exchanges", {"sell": sell, "buy": buy}, "new-exchange")
        assert (exchange["status"], available(used, "alice")) == ("credited", before + 108)

    def test_an_old_import_gives_no_balance_twice(self, used):
        used.kedge("import customers.csv --config ledger/teller")
        assert [available(used, name) for name in ("cust-1", "cust-2")] == [12050, 4700]


@pytest.mark.parametrize("name", USED)
def test_a_ledger_with_exchanges_is_upgraded_and_makes_more(thaw, name):
    sell, buy = terms("@alice-eur", "@dealer-eur", 10, "EUR"), terms("@dealer", "@alice", 11)
    names = ["alice-eur", "dealer-eur", "dealer", "alice"]
    frozen = thaw(name)
    [old] = [it for it in frozen.record["sent"] if it["call"][0] == "POST exchanges"]

    def exchange(number):
        return call(frozen, "POST exchanges", {"sell": sell, "buy": buy}, f"deal-{number}")

    with frozen.resumed(teller=True) as ledger, ThreadPoolExecutor(8) as pool:
        before = [available(ledger, name) for name in names]
        made = list(pool.map(exchange, range(24)))
        assert {it["status"] for it in made} == {"credited"}

    with frozen.resumed(teller=True) as ledger:
        assert call(ledger, *old["call"])["id"] == old["answer"]["id"]
        assert [exchange(it)["id"] for it in range(24)] == [it["id"] for it in made]
        after = [available(ledger, name) for name in names]
        assert [new - old for new, old in zip(after, before, strict=True)] == [-240, 240, -264, 264]
        assert ledger.ask("audit")["ok"]


@pytest.mark.parametrize("name", USED)
def test_an_old_backup_keeps_currencies_names_limits_and_controls(thaw, name):
    ledger = thaw(name)
    asked = [it for it in ledger.record["answers"]["teller"] if it["question"][0] == "teller_get"]
    kept = [it for it in asked if {"currencies", "available"} & it["answer"].keys()]
    assert len(kept) > 10
    with ledger.restored(SAME_CUSTODIAN) as restored:
        for it in kept:
            assert list(differences(it["answer"], answer(restored, it["question"]), "")) == []


def test_the_old_store_gives_the_keys_that_an_old_backup_lacks(thaw):
    ledger = thaw("249b0461/used")
    shutil.rmtree(ledger.folder / "ledger/data")
    with ledger.restored() as restored:
        restored.kedge("teller init desk --key ../ledger/operator/custodian.key --rows 1")
        restored.kedge("teller accept-restore --config desk")
        before = restored.balance(14)
        pay = "transfer pay 13 14 19 --config desk --idempotency-key"
        restored.kedge(f"{pay} before-the-rebuild", exit_code=1)
        restored.kedge(f"{pay} after-the-restore")
        assert restored.balance(14) == before + 19


@pytest.mark.parametrize("lost", ["data", "objects"])
def test_the_old_store_or_disks_give_the_roster_that_an_old_backup_has_lost(thaw, lost):
    ledger = thaw("249b0461/used")
    (ledger.folder / "backup/roster.bin").unlink()
    shutil.rmtree(ledger.folder / "ledger" / lost)
    with ledger.restored(SAME_CUSTODIAN) as restored:
        assert call(restored, "GET accounts/@alice-eur")["currency"] == "EUR"
