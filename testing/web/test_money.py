"""Accounts, currencies, holds, refunds and overdrafts, through the teller of `kedge dev`."""

import csv
import json
import subprocess
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from ledger import KEDGE, Ledger, eventually
from requests import Response
from test_teller import Teller, summary

Json = dict[str, Any]


class Bank(Teller):
    def write(
        self, path: str, key: str | None = None, method: str = "POST", **body: Any
    ) -> Response:
        body = {name.removesuffix("_"): value for name, value in body.items()}
        headers = {"Idempotency-Key": key or str(uuid.uuid4())}
        return self.call(method, f"/v1/{path}", headers, json={"timeout_ms": 60_000, **body})

    def get(self, path: str) -> Json:
        response = self.call("GET", f"/v1/{path}")
        assert response.status_code == 200, response.text
        return response.json()

    def update(self, account: str, key: str | None = None, **body: Any) -> Response:
        return self.write(f"accounts/{account}", key, "PATCH", **body)

    def open(self, currency: str = "EUR", funds: int = 0, name: str | None = None) -> str:
        name = name or str(uuid.uuid4())
        assert self.write("accounts", name=name, currency=currency).ok
        if funds:
            [issuer] = [it["issuer"] for it in self.currencies() if it["code"] == currency]
            assert summary(self.pay(issuer, f"@{name}", funds, currency=currency)) == CREDITED
        return f"@{name}"

    def currencies(self) -> list[Json]:
        return self.get("currencies")["currencies"]

    def figures(self, account: str) -> tuple[int, ...]:
        found = self.get(f"accounts/{account}")
        return tuple(int(found[it]) for it in ("balance", "held", "limit", "available"))

    def balances(self, *accounts: str) -> list[int]:
        return [self.figures(it)[0] for it in accounts]

    def hold(self, payer: str, payee: str, amount: int, **fields: Any) -> Response:
        return self.write(
            "holds", from_=payer, to=payee, amount=str(amount), currency="EUR", **fields
        )

    def lines(self, account: str) -> list[tuple[str, int]]:
        lines = self.get(f"accounts/{account}/statement")["lines"]
        return [(it["kind"], int(it["amount"])) for it in lines]


CREDITED = (200, "credited")
NOT_REFUNDABLE = (409, "not_refundable")


@pytest.fixture(scope="module")
def bank(ledger: Ledger) -> Bank:
    listing = json.loads((ledger.folder / "teller.json").read_text())
    return Bank(listing["url"], listing["token"])


def at_once(count: int, call: Callable[[int], Response]) -> list[Response]:
    with ThreadPoolExecutor(count) as pool:
        return list(pool.map(call, range(count)))


def test_a_name_is_one_account_however_often_it_is_opened(bank: Bank) -> None:
    opened = [it.json() for it in at_once(8, lambda _: bank.write("accounts", name="alice"))]
    [first] = [it for it in opened if not it["replayed"]]
    assert all(it | {"replayed": False} == first for it in opened)
    assert (first["currency"], first["balance"]) == ("USD", "0")
    assert bank.get("accounts/@alice") | {"replayed": False} == first
    assert summary(bank.write("accounts", name="alice", currency="EUR")) == (409, "name_taken")
    assert summary(bank.call("GET", "/v1/accounts/@Alice")) == (404, "no_such_account")

    paid = bank.pay(1, "@alice", 5, "by-name").json()
    assert bank.pay(1, first["id"], 5, "by-name").json() == paid | {"replayed": True}
    assert summary(bank.pay(1, "@nobody", 5, "by-name")) == (409, "key_reused")
    rows = [("a", "@nobody", "1"), ("b", "1", "@nobody"), ("by-name", "1", "@nobody")]
    rows.append(("c", "@alice", "2"))
    transfers = [{"key": k, "from": f, "to": t, "amount": "2"} for k, f, t in rows]
    results = bank.write("transfers/batch", transfers=transfers).json()["transfers"]
    words = [it.get("error", it).get("reason", it["status"]) for it in results]
    assert words == ["no_such_account", "no_such_payee", "key_reused", "credited"]
    assert bank.balances("@alice") == [3]


def test_a_retried_freeze_does_not_undo_a_later_thaw(bank: Bank) -> None:
    account, other = bank.open(funds=100), bank.open(funds=100)
    assert bank.update(account, "freeze", frozen=True).json()["frozen"]
    assert summary(bank.pay(account, other, 5, currency="EUR")) == (402, "frozen")
    assert summary(bank.pay(other, account, 5, currency="EUR")) == CREDITED
    assert bank.update(account, frozen=False, closed=True).json()["closed"]
    again = bank.update(account, "freeze", frozen=True).json()
    assert (again["frozen"], again["replayed"]) == (False, True)
    assert summary(bank.update(account, "freeze", frozen=False)) == (409, "key_reused")
    assert (
        bank.key(account, "freeze").json().items() >= {"kind": "update", "status": "done"}.items()
    )
    assert summary(bank.pay(other, account, 5, currency="EUR"))[1] in ("returned", "no_such_payee")
    assert summary(bank.key(account, "late", "/cancel")) == (200, "cancelled")
    assert summary(bank.update(account, "late", frozen=True)) == (409, "key_cancelled")
    assert bank.balances(account, other) == [105, 95]


def test_an_account_with_a_new_owner_still_answers_its_old_keys(bank: Bank) -> None:
    account, other = bank.open(funds=100), bank.open()
    owner = bank.get("accounts/7")["owner"]
    paid = bank.pay(account, other, 5, "before", currency="EUR").json()
    hold = bank.hold(account, other, 20, expires_in_s=3).json()
    assert bank.update(account, owner=owner.removeprefix("public:")).status_code == 400
    secret = bank.update(account, owner="public:02" + "00" * 31)
    assert summary(secret) == (400, "malformed")
    assert bank.update(account, "rekey", owner=owner).json()["owner"] == owner
    assert bank.update(account, "rekey", owner=owner).json()["replayed"]
    assert bank.pay(account, other, 5, "before", currency="EUR").json() == paid | {"replayed": True}
    assert summary(bank.pay(account, other, 5, currency="EUR")) == (403, "not_owner")
    eventually(lambda: bank.get(f"holds/{hold['id']}")["status"] == "expired")
    assert bank.figures(account) == (95, 0, 0, 95)


def test_no_currency_is_paid_or_shown_as_another(bank: Bank) -> None:
    assert [(it["code"], it["is_first"]) for it in bank.currencies()] == [
        ("USD", True),
        ("EUR", False),
    ]
    euros, more = bank.open(funds=100), bank.open()
    assert summary(bank.pay(euros, more, 5, currency="USD")) == (402, "wrong_currency")
    assert summary(bank.pay(euros, 1, 5, currency="EUR"))[1] in ("returned", "no_such_payee")
    sweep = {"from_": euros, "to": more, "currency": "EUR"}
    swept = bank.write("sweeps", "all", **sweep).json()
    assert (swept["kind"], swept["currency"], swept["legs"][0]["amount"]) == ("sweep", "EUR", "100")
    assert bank.get(f"transfers/{swept['id']}") == bank.key(euros, "all").json() == swept
    nothing = bank.write("sweeps", "none", **sweep).json()
    assert (nothing["status"], nothing["legs"]) == ("credited", [])
    assert summary(bank.pay(more, euros, 1, currency="EUR")) == CREDITED
    assert bank.write("sweeps", "none", **sweep).json() == nothing | {"replayed": True}
    assert bank.balances(euros, more) == [1, 99]
    assert bank.get(f"accounts/{more}/statement")["currency"] == "EUR"
    assert bank.lines(bank.currencies()[1]["issuer"])[0] == ("issue", 2**63 - 1)


@pytest.mark.parametrize("has_own_key", [False, True])
def test_an_exchange_debits_both_sides_or_neither(
    ledger: Ledger, bank: Bank, has_own_key: bool
) -> None:
    accounts = [bank.open(funds=100), bank.open(), bank.open("USD", 300), bank.open("USD")]
    if has_own_key:
        # It is a trial account, so no request of the custodian's can debit it.
        accounts[2] = "97"
        assert bank.write("sweeps", from_="97", to="98").ok
        assert bank.pay(0, "97", 300).ok
    earlier = len(bank.lines(accounts[2]))

    def exchange(key: str, euros: int, dollars: int) -> Response:
        sell = {"from": accounts[0], "to": accounts[1], "amount": str(euros), "currency": "EUR"}
        buy = {"from": accounts[2], "to": accounts[3], "amount": str(dollars), "currency": "USD"}
        return bank.write("exchanges", key, sell=sell, buy=buy)

    answers = [it.json() for it in at_once(6, lambda n: exchange(f"x{n % 2}", 40, 44))]
    assert {it["status"] for it in answers} == {"credited"}
    assert [it["currency"] for it in answers[0]["legs"]] == ["EUR", "USD"]
    assert bank.get(f"transfers/{answers[0]['id']}") == answers[0] | {"replayed": False}
    assert summary(exchange("dear", 21, 23)) == (402, "insufficient_funds")
    assert summary(exchange("x0", 1, 1)) == (409, "key_reused")
    assert summary(exchange("big", 1, 213)) == (409, "cannot_fund")
    assert bank.balances(*accounts) == [20, 80, 212, 88]
    refund = bank.write(f"transfers/{answers[0]['id']}/refunds", leg=0)
    assert (*summary(refund), refund.json()["condition"]) == (*NOT_REFUNDABLE, "leg_in_exchange")
    dealer = bank.get(f"accounts/{accounts[2]}")["id"]
    assert {it["legs"][1]["from"] for it in answers} == {dealer}
    assert bank.key(accounts[0], "dear").json()["legs"][1]["from"] == dealer
    fills = bank.get(f"accounts/{accounts[2]}/statement")["lines"][earlier:]
    assert fills
    condition = "leg_is_internal" if has_own_key else "leg_in_exchange"
    for path in (f"transfers/{it['transfer']}/refunds" for it in fills):
        assert bank.get(path)["refundable"] == "0"
        assert bank.write(path).json()["condition"] == condition
    rows = csv.DictReader(ledger.kedge("export", "--all").splitlines())
    tills = [(it["account"], it["role"]) for it in rows if it["till_of"] == dealer]
    assert tills == [(fills[0]["to"], "till")] * has_own_key
    assert all(bank.get(f"accounts/{till}")["till_of"] == dealer for till, _ in tills)
    assert bank.update(accounts[2], closed=True).ok
    assert summary(exchange("closed", 21, 23)) == (409, "cannot_fund")
    assert bank.balances(*accounts) == [20, 80, 212, 88]


def test_a_hold_ends_once_and_says_how(bank: Bank) -> None:
    buyer, seller, fees = bank.open(funds=100), bank.open(), bank.open()
    hold = bank.hold(buyer, seller, 60, key="h", metadata={"order": 1}).json()
    assert bank.figures(buyer) == (100, 60, 0, 40)
    assert summary(bank.hold(buyer, seller, 41)) == (402, "insufficient_funds")
    assert summary(bank.hold(buyer, "1", 1)) == (404, "no_such_payee")
    assert bank.get(f"accounts/{buyer}/holds")["holds"] == [bank.get(f"holds/{hold['id']}")]
    assert bank.key(buyer, "h").json().items() >= {"status": "done", "hold": hold["id"]}.items()
    path = f"holds/{hold['id']}"
    assert summary(bank.write(f"{path}/capture", amount="61")) == (409, "exceeds_hold")
    assert summary(bank.write(f"{path}/capture", amount=None)) == (400, "malformed")

    legs = [{"to": seller, "amount": "45"}, {"to": fees, "amount": "5"}]
    answers = at_once(6, lambda n: bank.write(f"{path}/capture", f"c{n}", legs=legs))
    assert sorted(map(summary, answers)) == [CREDITED] + [(402, "no_such_hold")] * 5
    for n, first in enumerate(answers):
        again = bank.write(f"{path}/capture", f"c{n}", legs=legs)
        assert again.json() == first.json() | {"replayed": True}
    assert summary(bank.write(f"{path}/release")) == (402, "no_such_hold")
    [capture] = [it.json()["id"] for it in answers if it.ok]
    ended = {"status": "captured", "amount": "60", "captured": "50", "capture": capture}
    assert bank.get(path).items() >= ended.items()
    assert bank.balances(buyer, seller, fees) == [50, 45, 5]
    assert bank.lines(buyer)[1:] == [("hold", 60), ("release", 60), ("debit", 45), ("debit", 5)]

    later = bank.hold(buyer, seller, 10).json()
    assert bank.hold(buyer, seller, 60, key="h", metadata={"order": 1}).json() == hold | {
        "replayed": True
    }
    assert summary(bank.write(f"{path}/capture")) == (402, "no_such_hold")
    assert summary(bank.write(f"holds/{later['id']}/release")) == (200, "released")
    assert bank.get(f"holds/{later['id']}")["status"] == "released"
    assert bank.figures(buyer) == (50, 0, 0, 50)


def test_a_hold_is_read_back_as_it_was_placed_also_once_it_has_ended(bank: Bank) -> None:
    buyer, placed = bank.open(funds=100), []
    # A later hold may be kept where an ended one was.
    for number, ending in enumerate(["capture", "release", "capture"]):
        terms = {"reference": f"order-{number}", "metadata": {"order": number}}
        hold = bank.hold(buyer, bank.open(), 10, **terms).json()
        terms |= {name: hold[name] for name in ("to", "expires_at")}
        path = f"holds/{hold['id']}"
        for shown in hold, bank.get(path), *bank.get(f"accounts/{buyer}/holds")["holds"]:
            assert shown.items() >= terms.items()
        keeper = bank.get(f"accounts/{buyer}/statement")["lines"][-1]["to"]
        assert summary(bank.call("GET", f"/v1/accounts/{keeper}")) == (404, "no_such_account")
        assert bank.write(f"{path}/{ending}", metadata="another's").ok
        placed.append((path, terms))
    for path, terms in placed:
        assert bank.get(path).items() >= terms.items()


def test_an_accounts_metadata_is_read_back(bank: Bank) -> None:
    opened = bank.write("accounts", name="noted", metadata={"tier": 2}).json()
    assert bank.update("@noted", frozen=True, metadata="the freeze's").ok
    assert bank.get("accounts/@noted/metadata") == {"id": opened["id"], "metadata": {"tier": 2}}
    assert bank.get("accounts/7/metadata") == {"id": "7"}


def test_a_refunded_leg_has_one_id_in_answers_statements_and_events(bank: Bank) -> None:
    buyer, seller, fees = bank.open(funds=200), bank.open(), bank.open()
    legs = [{"to": seller, "amount": "100"}, {"to": fees, "amount": "5"}]
    sale = bank.pay(buyer, legs=legs, currency="EUR").json()
    leg_id, number = sale["legs"][1]["leg_id"], sale["legs"][1]["to"]
    assert leg_id != sale["id"] == sale["legs"][0]["leg_id"]
    assert (
        bank.write(f"transfers/{sale['id']}/refunds", leg=1, amount="2").json()["refund_of"]
        == leg_id
    )
    assert bank.write(f"transfers/{leg_id}/refunds").json()["refund_of"] == leg_id
    assert bank.get(f"accounts/{fees}/statement")["lines"][0]["leg_id"] == leg_id

    def payments() -> list[Json] | None:
        events = bank.get(f"events?from=beginning&buckets={int(number) % 4096}")["events"]
        own = [it["data"] for it in events if it["data"]["account"] == number]
        return own[1:] if len(own) == 4 else None

    credit, *refunds = eventually(payments)
    assert {credit["leg_id"], *(it["refund_of"] for it in refunds)} == {leg_id}


def test_refunds_that_race_never_add_up_to_more_than_their_leg(bank: Bank) -> None:
    buyer, seller, fees = bank.open(funds=200), bank.open(funds=1000), bank.open()
    legs = [{"to": seller, "amount": "100"}, {"to": fees, "amount": "5"}]
    path = f"transfers/{bank.pay(buyer, legs=legs, currency='EUR').json()['id']}/refunds"
    assert summary(bank.write(path)) == (400, "malformed")
    answers = at_once(12, lambda n: bank.write(path, f"r{n % 6}", leg=0, amount="30"))
    assert sorted(map(summary, answers)) == [CREDITED] * 6 + [(409, "exceeds_refundable")] * 6
    key, first = next((f"r{n % 6}", it.json()) for n, it in enumerate(answers) if it.ok)
    assert bank.key(seller, key).json() == first | {"replayed": False}
    assert bank.key(seller, key, "/cancel").json() == first | {"replayed": True}
    assert summary(bank.write(path, key, leg=0, amount="1")) == (409, "key_reused")
    again = bank.write(f"transfers/{first['id']}/refunds")
    assert (*summary(again), again.json()["condition"]) == (*NOT_REFUNDABLE, "leg_is_refund")

    assert summary(bank.key(seller, "late", "/cancel")) == (200, "cancelled")
    assert summary(bank.write(path, "late", leg=0)) == (409, "key_cancelled")
    rest = bank.write(path, "rest", leg=0).json()
    assert bank.write(path, "rest", leg=0).json() == rest | {"replayed": True}
    listed = bank.get(f"{path}?leg=0")
    assert [it["legs"][0]["amount"] for it in listed["refunds"]] == ["30", "30", "30", "10"]
    assert (listed["refunded"], listed["refundable"]) == ("100", "0")
    assert bank.balances(buyer, seller) == [195, 1000]


def test_a_leg_that_came_back_is_not_refunded(bank: Bank) -> None:
    assert bank.update("12", closed=True).ok
    returned = bank.pay(11, 12, 5).json()
    assert returned["status"] == "returned"
    assert summary(bank.write(f"transfers/{returned['id']}/refunds")) == (409, "not_refundable")


def test_an_overdraft_is_lent_by_the_float_and_goes_back_to_it(bank: Bank) -> None:
    account, shop = bank.open(funds=10), bank.open()
    assert summary(bank.update(account, "raise", limit="100")) == (409, "cannot_fund")
    lender = bank.open(funds=500, name="float:EUR")
    assert all(it.ok for it in at_once(4, lambda _: bank.update(account, "raise", limit="100")))
    assert summary(bank.update(account, limit="501")) == (409, "cannot_fund")
    assert summary(bank.pay(account, shop, 111, currency="EUR")) == (402, "insufficient_funds")
    assert summary(bank.pay(account, shop, 70, currency="EUR")) == CREDITED
    assert (bank.figures(account), bank.balances(lender)) == ((-60, 0, 100, 40), [400])
    assert bank.update(account, limit="0").ok
    assert (bank.figures(account), bank.balances(lender)) == ((-60, 0, 0, 0), [440])
    assert summary(bank.pay(shop, account, 70, currency="EUR")) == CREDITED
    assert bank.update(account, "raise", limit="100").json()["replayed"]
    assert bank.update(account, limit="0").ok
    assert (bank.figures(account), bank.balances(lender)) == ((10, 0, 0, 10), [500])
    assert bank.lines(account)[1:4] == [("limit_raised", 100), ("debit", 70), ("limit_lowered", 40)]


def test_limits_that_race_leave_none_of_the_floats_money_behind(bank: Bank) -> None:
    lender = bank.open("USD", 5000, "float:USD")
    accounts = [bank.open("USD") for _ in range(4)]
    for _ in range(2):
        assert all(it.ok for it in at_once(4, lambda n: bank.update(accounts[n], limit="100")))
        at_once(16, lambda n: bank.update(accounts[n // 4], limit=["0", "100"][n % 2]))
    assert all(it.ok for it in at_once(4, lambda n: bank.update(accounts[n], limit="0")))
    assert bank.balances(lender) == [5000]


def test_an_export_shows_what_a_customer_owns_as_a_teller_does(ledger: Ledger, bank: Bank) -> None:
    bank.open("USD", 500, "float:USD")
    account, shop = bank.open("USD"), bank.open("USD")
    assert bank.update(account, limit="500").ok
    assert bank.pay(account, shop, 3).ok
    assert bank.write("holds", from_=account, to=shop, amount="40").ok
    rows = list(csv.DictReader(ledger.kedge("export", "--all").splitlines()))
    shown = bank.get(f"accounts/{account}")
    [row] = [it for it in rows if it["account"] == shown["id"]]
    assert (row["balance"], row.get("own_balance"), shown["balance"]) == ("457", "-3", "-3")
    assert {it["own_balance"] for it in rows if it["role"] == "hold"} == {"0"}


def test_a_token_that_cannot_read_is_shown_no_balance(ledger: Ledger, bank: Bank) -> None:
    account = bank.open(funds=100)
    command = [KEDGE, "teller", "token", "--config", ledger.folder / "teller", "open,freeze"]
    blind = Bank(bank.url, subprocess.check_output(command, text=True).strip())
    answers = (
        blind.write("accounts", name=account[1:], currency="EUR"),
        blind.update(account, frozen=False),
    )
    assert {summary(it) for it in answers} == {(403, "forbidden")}


def test_a_token_for_one_account_reaches_no_other_by_any_route(ledger: Ledger, bank: Bank) -> None:
    own, other, third = bank.open(funds=100), bank.open(funds=100), bank.open()
    number = bank.get(f"accounts/{own}")["id"]
    command = [KEDGE, "teller", "token", "--config", ledger.folder / "teller", "--accounts", number]
    command.append("read,pay,cancel,open,freeze,rekey,hold,refund,lend")
    narrow = Bank(bank.url, subprocess.check_output(command, text=True).strip())
    hold = bank.hold(other, own, 10).json()["id"]
    foreign = bank.pay(other, third, 10, currency="EUR").json()["id"]
    made = narrow.pay(own, other, 10, currency="EUR").json()["id"]
    side = {"from": own, "to": other, "amount": "1", "currency": "EUR"}
    refused = [
        narrow.write("accounts", name="mine"),
        narrow.update(other, frozen=True),
        narrow.update(own, limit="5"),
        narrow.hold(other, own, 1),
        narrow.write(f"holds/{hold}/capture"),
        narrow.write(f"holds/{hold}/release"),
        narrow.write(f"holds/{hold}/adjust", amount="1"),
        narrow.write("entries", steps=[side, {"capture": hold}]),
        narrow.write("sweeps", from_=other, to=own, currency="EUR"),
        narrow.write("exchanges", sell=side, buy={"from": "1", "to": "2", "amount": "1"}),
        narrow.write(f"transfers/{made}/refunds"),
    ]
    paths = [f"accounts/{it}{rest}" for it in (other, "@nobody") for rest in ("", "/holds")]
    strangers = bank.hold(third, other, 10).json()["id"]
    paths += [f"holds/{strangers}", f"transfers/{foreign}", f"transfers/{foreign}/refunds"]
    refused += [narrow.call("GET", f"/v1/{it}") for it in [*paths, "transfers/5-999/refunds"]]
    assert {summary(it) for it in refused} == {(403, "forbidden")}
    forged = f"holds/{number}-{hold.split('-', 1)[1]}"
    assert summary(narrow.call("GET", f"/v1/{forged}")) == (404, "not_found")
    assert summary(narrow.write(f"{forged}/release")) == (404, "not_found")

    mine = narrow.hold(own, other, 10).json()["id"]
    assert summary(narrow.write(f"holds/{mine}/capture")) == CREDITED
    for line in narrow.get(f"accounts/{own}/statement")["lines"][1:]:
        assert narrow.get(f"transfers/{line['transfer']}")["from"] == number
    assert bank.figures(other) == (110, 10, 0, 100)
    ledger.kedge("audit")


def test_a_float_opens_only_in_its_own_currency(bank: Bank) -> None:
    for name in ("float:EUR", "float:GBP"):
        assert bank.write("accounts", name=name, currency="USD").status_code == 400


def test_a_name_that_was_given_away_does_not_open_again(bank: Bank) -> None:
    account = bank.open()
    assert bank.update(account, owner=bank.get("accounts/1")["owner"]).ok
    assert summary(bank.write("accounts", name=account[1:], currency="EUR")) == (409, "name_taken")


def test_a_hold_whose_capture_came_back_does_not_read_as_captured(bank: Bank) -> None:
    hold = bank.write("holds", from_="90", to="91", amount="400").json()["id"]
    assert bank.update("91", closed=True).ok
    assert summary(bank.write(f"holds/{hold}/capture")) == (409, "partly_returned")
    assert bank.get(f"holds/{hold}")["status"] == "released"
