"""Entries, sub-accounts and holds that change, through the teller of `kedge dev`."""

import json
import re
import subprocess
import uuid
from pathlib import Path
from typing import Any

import pytest
from ledger import KEDGE, Ledger, eventually
from requests import Response
from test_money import CREDITED, Bank, Json, at_once
from test_teller import summary

FLAGS = ["--custodial", "--credit"]
ENDED = (402, "no_such_hold")
PAGE = Path(__file__).parents[2] / "docs/integrating/entries.md"
RECIPES = dict(re.findall(r"### ([^\n]+)\n.*?```json\n(.*?)```", PAGE.read_text(), re.DOTALL))
START = {"ann": 1500, "ann~promo": 300, "ann~savings": 40, "ann~daily": 500, "shop": 400}
START |= {"shop~cash": 700, "shop~card": 350, "shop~clearing": 0, "fees": 20}
START |= {"tax": 0, "limits": 0, "sponsor": 90, "card": 350}
START |= {"dealer-usd": 0, "dealer-eur": 2000, "ann~eur": 0, "debtor": 0, "bank": 0}
CURRENCIES = {"ann~daily": "PTS", "limits": "PTS", "dealer-eur": "EUR", "ann~eur": "EUR"}
# What each recipe changes of what accounts can spend, and what comes of it when it is run a second time.
EFFECTS = {
    "Pay from a promotion first": (
        {"ann~promo": -300, "ann": -700, "shop": 1000},
        "insufficient_funds",
    ),
    "Pay only while a balance is high enough": ({"ann": -100, "shop": 100}, "credited"),
    "Have a sponsor pay the fee": (
        {"ann": -1000, "shop": 1000, "sponsor": -25, "fees": 25},
        "insufficient_funds",
    ),
    "Exchange with a fee": (
        {"ann": -1010, "dealer-usd": 1000, "fees": 10, "dealer-eur": -920, "ann~eur": 920},
        "insufficient_funds",
    ),
    "Pay only while the payee stays under an amount": ({"ann": -150, "shop": 150}, "check_failed"),
    "Give an account a ceiling": ({"ann": -150, "ann~savings": 150}, "above_max"),
    "Raise a hold, and capture it twice": ({"ann": -150, "shop": 120, "tax": 30}, "no_such_hold"),
    "Book a journal across buckets": (
        {"ann": -700, "card": -350, "shop": 900, "tax": 150},
        "insufficient_funds",
    ),
    "Top an account up to a target": ({"ann": -460, "ann~savings": 460}, "done"),
    "Book a journal": (
        {"shop~cash": -700, "shop~card": -350, "shop": 900, "tax": 150},
        "insufficient_funds",
    ),
    "Correct a payment and its fee": (
        {"shop": -400, "fees": -20, "ann": 420},
        "insufficient_funds",
    ),
    "Limit what is spent in a day": (
        {"ann": -300, "shop": 300, "ann~daily": -300},
        "insufficient_funds",
    ),
    "Write a debt off": ({"sponsor": -70, "debtor": 70}, "done"),
    "Top a customer up before the bank has paid": ({"bank": 995000, "ann": 5000}, "credited"),
    "Charge a merchant back": ({"shop": -400, "ann": 1000}, "credited"),
    "Empty an account, and close it": ({"ann": -1500, "shop": 1500}, "done"),
}


class Books(Bank):
    def new(self, funds: int = 0, name: str | None = None, currency: str = "USD") -> str:
        """Opens `name`, which may be a sub-account's."""
        name = name or str(uuid.uuid4())
        parent, _, label = name.rpartition("~")
        fields = {"parent": f"@{parent}"} if parent else {}
        assert self.write("accounts", name=label, currency=currency, **fields).ok
        if funds:
            [issuer] = [it["issuer"] for it in self.currencies() if it["code"] == currency]
            assert summary(self.pay(issuer, f"@{name}", funds, currency=currency)) == CREDITED
        return f"@{name}"

    def entry(self, *steps: Json, key: str | None = None, **fields: Any) -> Response:
        return self.write("entries", key, steps=steps, **fields)

    def place(self, payer: str, payee: str, amount: int, **fields: Any) -> str:
        return self.write("holds", from_=payer, to=payee, amount=str(amount), **fields).json()["id"]

    def number(self, account: str) -> str:
        return self.get(f"accounts/{account}")["id"]

    def events_of(self, account: str, count: int) -> list[Json]:
        """Waits until the account has so many."""
        number = self.number(account)

        def read() -> list[Json] | None:
            events, start, more = [], "beginning", True
            while more:
                page = self.get(f"events?from={start}&buckets={int(number) % 4096}")
                events, start, more = events + page["events"], page["next"], page["more"]
            own = [it for it in events if it["data"]["account"] == number]
            return own if len(own) >= count else None

        return eventually(read)


@pytest.fixture(scope="module")
def books(ledger: Ledger) -> Books:
    ledger.kedge("currency", "add", "PTS", "--decimals", 0)
    listing = json.loads((ledger.folder / "teller.json").read_text())
    return Books(listing["url"], listing["token"])


def limited(ledger: Ledger, books: Books, account: str, actions: str) -> Books:
    command = [KEDGE, "teller", "token", "--config", ledger.folder / "teller"]
    command += ["--accounts", books.number(account), actions]
    return Books(books.url, subprocess.check_output(command, text=True).strip())


def pay(payer: str, payee: str, amount: int, **fields: Any) -> Json:
    return {"from": payer, "to": payee, "amount": str(amount), **fields}


def fault(response: Response) -> tuple[int, str, int | None]:
    return *summary(response), response.json().get("step")


@pytest.mark.parametrize("title", RECIPES)
def test_a_recipe_of_the_manual_does_what_it_says(books: Books, title: str) -> None:
    cast, text = uuid.uuid4().hex, RECIPES[title]
    named = text.replace("HOLD", '@ann" "@shop')
    names = [it for it in START if f'"@{it}"' in named or f'"@{it}~' in named]
    for name in names:
        account = books.new(START[name], cast + name, CURRENCIES.get(name, "USD"))
        if name in ("sponsor", "dealer-eur", "fees", "card"):
            assert books.update(account, remote_debits=True).ok
    if "debtor" in names:
        assert books.update(f"@{cast}debtor", min="-70").ok
        assert summary(books.pay(f"@{cast}debtor", 0, 70)) == CREDITED
    if "HOLD" in text:
        text = text.replace("HOLD", books.place(f"@{cast}ann", f"@{cast}shop", 100))
    steps, (effects, second) = json.loads(text.replace('"@', f'"@{cast}')), EFFECTS[title]

    first = books.entry(*steps, key=cast).json()
    assert (first["kind"], first["status"]) == ("entry", "credited")
    assert books.entry(*steps, key=cast).json() == first | {"replayed": True}
    assert books.get(f"transfers/{first['id']}") == first
    changes = {it: books.figures(f"@{cast}{it}")[3] - START[it] for it in names}
    assert {name: change for name, change in changes.items() if change} == effects
    assert summary(books.entry(*steps))[1] == second


def test_a_sub_account_is_opened_once_and_its_parents_token_covers_it(
    ledger: Ledger, books: Books
) -> None:
    ann, shop = books.new(), books.new()
    opened = [
        it.json() for it in at_once(6, lambda _: books.write("accounts", parent=ann, name="promo"))
    ]
    [first] = [it for it in opened if not it["replayed"]]
    assert all(it | {"replayed": False} == first for it in opened)
    assert (first["parent"], first["name"]) == (books.number(ann), "promo")
    assert int(first["id"]) % 4096 == int(first["parent"]) % 4096
    assert books.number(f"{first['parent']}~promo") == first["id"]
    for fields, wanted in [
        ({"parent": ann, "name": "promo", "currency": "EUR"}, (409, "name_taken")),
        ({"parent": f"{ann}~promo", "name": "inner"}, (400, "malformed")),
        ({"parent": ann, "name": "thirteen-long"}, (400, "malformed")),
        ({"parent": "@nobody", "name": "promo"}, (404, "no_such_account")),
    ]:
        assert summary(books.write("accounts", **fields)) == wanted
    assert summary(books.call("GET", f"/v1/accounts/{shop}~promo")) == (404, "no_such_account")

    foreign = books.new(5, f"{shop[1:]}~promo")
    books.pay(0, f"{ann}~promo", 10)
    own = limited(ledger, books, ann, "read,pay")
    paid = own.pay(first["id"], shop, 1).json()
    assert own.get(f"transfers/{paid['id']}") == paid
    assert summary(own.entry({"check": ann}, pay(f"{ann}~promo", shop, 2))) == CREDITED
    assert own.figures(f"{ann}~promo")[0] == 7
    assert fault(own.entry(pay(first["id"], shop, 1), pay(foreign, ann, 1))) == (
        403,
        "forbidden",
        1,
    )
    assert fault(own.entry(pay(first["id"], shop, 1), {"update": ann, "frozen": True})) == (
        403,
        "forbidden",
        1,
    )


def test_a_parents_token_covers_its_sub_accounts_in_lists_batches_exchanges_and_events(
    ledger: Ledger, books: Books
) -> None:
    ann, shop = books.new(100), books.new()
    labels = {"usd": "USD", "a+b": "USD", "eur": "EUR"}
    opened = {it: books.new(50, f"{ann[1:]}~{it}", code) for it, code in labels.items()}
    usd, _, eur = map(books.number, opened.values())
    own, euros = limited(ledger, books, ann, "read,pay,events"), books.new(currency="EUR")

    first = own.get(f"accounts?parent={ann}&limit=2")
    assert ([it["name"] for it in first["accounts"]], first["more"]) == (["a+b", "eur"], True)
    rest = own.get(f"accounts?parent={ann}&from={first['next']}")
    assert rest == {"accounts": [books.get(f"accounts/{usd}")], "more": False}
    assert books.get(f"accounts?parent={shop}") == {"accounts": [], "more": False}
    assert summary(own.call("GET", f"/v1/accounts?parent={shop}")) == (403, "forbidden")

    batch = [pay(ann, shop, 1, key="one"), pay(usd, shop, 2, key="two")]
    paid = own.call("POST", "/v1/transfers/batch", json={"transfers": batch}).json()
    assert [it["status"] for it in paid["transfers"]] == ["credited"] * 2
    sides = {"sell": pay(ann, shop, 3), "buy": pay(eur, euros, 4, currency="EUR")}
    assert summary(own.write("exchanges", **sides)) == CREDITED

    books.place(ann, shop, 1)
    family = {books.number(it) for it in (ann, *opened.values())}
    assert len(own.events_of(opened["usd"], 3)) == 3
    assert {it["data"]["account"] for it in own.get("events?limit=10000")["events"]} == family


def test_a_bad_entry_names_its_step_and_changes_nothing(books: Books) -> None:
    ann, shop, euros = books.new(100), books.new(100), books.new(currency="EUR")
    far = "2" if int(books.number(ann)) % 4096 == 1 else "1"
    hold, first = books.place(ann, shop, 10), pay(ann, shop, 1)
    number = int(books.number(ann))
    placing = {"hold": ann, "to": shop, "amount": "1"}
    refused = [
        ({"update": far, "frozen": True}, 400, "malformed"),
        (pay(ann, ann, 1), 400, "malformed"),
        (pay(ann, shop, 0), 400, "malformed"),
        (pay(ann, shop, 1, less=[1]), 400, "malformed"),
        (pay(ann, shop, 1, less=[0, 0]), 400, "malformed"),
        (pay(ann, shop, 1, up_to="all"), 400, "malformed"),
        (pay(ann, shop, 1, forced=True), 400, "malformed"),
        (pay(ann, shop, 1, currency="XYZ"), 400, "malformed"),
        ({"capture": hold, "amount": None}, 400, "malformed"),
        ({"capture": hold, "to": far, "by": shop}, 400, "malformed"),
        ({"adjust": hold}, 400, "malformed"),
        ({"update": ann, "frozen": True, "closed": True}, 400, "malformed"),
        ({"check": ann, "at_least": "2", "at_most": "1"}, 400, "malformed"),
        (placing | {"expires_in_s": 0}, 400, "malformed"),
        ({}, 400, "malformed"),
        ([ann, shop, "1"], 400, "malformed"),
        (pay(f"{ann}~none", shop, 1), 404, "no_such_account"),
        (pay(str(number + 4096 * 5000), shop, 1), 404, "no_such_account"),
        (pay(ann, "@nobody", 1), 404, "no_such_payee"),
        (pay(ann, euros, 1), 404, "no_such_payee"),
        ({"capture": hold, "to": euros}, 404, "no_such_payee"),
        ({"capture": f"{hold[:-1]}7"}, 404, "not_found"),
        ({"capture": hold, "amount": "11"}, 409, "exceeds_hold"),
        ({"adjust": hold, "amount": "11", "by": shop}, 409, "exceeds_hold"),
    ]
    for step, status, reason in refused:
        assert fault(books.entry(first, step, key="kept")) == (status, reason, 1), step
    assert fault(books.entry(placing, placing)) == (400, "malformed", 1)
    for steps in [[], [first] * 65, [{"capture": hold}] * 33, [{"check": ann}]]:
        assert fault(books.entry(*steps)) == (400, "malformed", None)

    declined = [
        (pay(ann, shop, 90), "insufficient_funds"),
        ({"adjust": hold, "amount": "100"}, "insufficient_funds"),
        ({"check": ann, "at_least": "90"}, "check_failed"),
        (pay(ann, euros, 1, currency="EUR"), "wrong_currency"),
        (pay(ann, shop, 2**63 + 1, less=[0]), "amount_too_large"),
    ]
    for step, reason in declined:
        assert fault(books.entry(first, step)) == (402, reason, 1), step
    assert books.figures(ann) == (100, 10, 0, 90)
    assert summary(books.entry(first, key="kept")) == CREDITED
    assert summary(books.entry(first, first, key="kept")) == (409, "key_reused")
    assert summary(books.pay(ann, shop, 1, "kept")) == (409, "key_reused")


def test_legs_name_their_steps_and_are_refunded_and_proved_one_by_one(
    ledger: Ledger, books: Books, tmp_path: Path
) -> None:
    ann, shop = books.new(100), books.new()
    promo = books.new(30, f"{ann[1:]}~promo")
    take = {"from": promo, "to": shop, "up_to": "50"}
    steps = [
        take | {"up_to": "10", "less": []},
        take | {"up_to": "10", "less": [0]},
        take,
        pay(ann, shop, 50, less=[0, 2]),
    ]
    paid = books.entry(*steps, metadata={"order": 9}).json()
    assert [(it["step"], it["amount"]) for it in paid["legs"]] == [(0, "10"), (2, "20"), (3, "20")]

    last = paid["legs"][2]["leg_id"]
    assert books.write(f"transfers/{last}/refunds", amount="5").json()["refund_of"] == last
    assert books.balances(ann, promo, shop) == [85, 0, 45]
    credits = [it["data"] for it in books.events_of(shop, 5) if it["type"] == "transfer.credited"]
    assert [(it["transfer"], it["leg"], it["metadata"]) for it in credits] == [
        (paid["id"], leg, {"order": 9}) for leg in range(3)
    ]
    ledger.kedge("evidence", "payment", *last.split("-"), "--out", tmp_path / "leg")
    ledger.kedge("verify", tmp_path / "leg")


def test_a_hold_keeps_its_id_as_it_is_raised_captured_in_parts_and_expires(
    ledger: Ledger, books: Books
) -> None:
    ann, shop, tips = books.new(100), books.new(), books.new()
    hold = books.place(ann, shop, 30, reference="tab", metadata={"table": 4})
    raised = books.write(f"holds/{hold}/adjust", "more", amount="60").json()
    assert (raised["id"], raised["status"], raised["amount"]) == (hold, "held", "60")
    first = books.write(f"holds/{hold}/capture", "first", amount="25", keep=True).json()
    assert (first["kind"], first["hold"], first["legs"][0]["amount"]) == ("capture", hold, "25")
    assert books.write(f"holds/{hold}/adjust", "more", amount="60").json() == raised | {
        "replayed": True
    }
    assert summary(books.write(f"holds/{hold}/capture", "first", amount="25")) == (
        409,
        "key_reused",
    )
    legs = [{"to": shop, "amount": "4"}, {"to": tips, "amount": "1"}]
    second = books.write(f"holds/{hold}/capture", legs=legs, keep=True).json()

    live = books.get(f"holds/{hold}")
    assert (live["status"], live["amount"], live["captured"]) == ("held", "30", "30")
    assert (live["captures"], live["reference"], live["metadata"]) == (
        [first["id"], second["id"]],
        "tab",
        {"table": 4},
    )
    assert [it["id"] for it in books.get(f"accounts/{ann}/holds")["holds"]] == [hold]
    expires_at = books.write(f"holds/{hold}/adjust", expires_in_s=1).json()["expires_at"]
    eventually(lambda: books.figures(ann) == (70, 0, 0, 70))
    ended = books.get(f"holds/{hold}")
    assert ended == live | {
        "status": "expired",
        "expires_at": expires_at,
        "ended_at": ended["ended_at"],
    }
    assert summary(books.write(f"holds/{hold}/capture")) == (402, "no_such_hold")
    prefix, nonce = hold.rsplit("-", 1)
    for later in range(1, 6):
        assert summary(books.call("GET", f"/v1/holds/{prefix}-{int(nonce) + later}")) == (
            404,
            "not_found",
        )

    events = [it for it in books.events_of(ann, 12) if it["type"].startswith("hold.")]
    assert {it["data"]["hold"] for it in events} == {hold}
    assert [(it["type"], it["data"]["amount"], it["data"]["change"]) for it in events] == [
        ("hold.placed", "30", "-30"),
        ("hold.adjusted", "60", "-30"),
        ("hold.adjusted", "35", "25"),
        ("hold.adjusted", "30", "5"),
        ("hold.adjusted", "30", "0"),
        ("hold.released", "30", "30"),
    ]
    assert books.lines(ann)[1:7] == [
        ("hold", 30),
        ("release", 30),
        ("hold", 60),
        ("release", 60),
        ("hold", 35),
        ("debit", 25),
    ]
    release = books.get(f"accounts/{ann}/statement")["lines"][-1]["transfer"]
    assert books.write(f"transfers/{release}/refunds").json()["condition"] == "leg_is_internal"
    readers = [limited(ledger, books, it, "read") for it in (ann, shop)]
    statuses = [it.call("GET", f"/v1/transfers/{release}").status_code for it in readers]
    assert statuses == [200, 403]
    ledger.kedge("audit")


def test_racing_captures_of_parts_never_pay_more_than_the_hold(books: Books) -> None:
    ann, shop = books.new(1000), books.new()
    hold = books.place(ann, shop, 100)
    answers = at_once(
        24, lambda it: books.write(f"holds/{hold}/capture", amount="7", keep=it != 20)
    )
    paid = [it.json()["id"] for it in answers if it.ok]
    assert {summary(it) for it in answers} <= {
        CREDITED,
        (409, "exceeds_hold"),
        (402, "no_such_hold"),
    }
    assert 1 <= len(paid) <= 14
    assert books.balances(ann, shop) == [1000 - 7 * len(paid), 7 * len(paid)]
    assert sorted(books.get(f"holds/{hold}")["captures"]) == sorted(paid)


def test_a_hold_changes_a_thousand_times_and_can_then_only_end(books: Books) -> None:
    ann, shop = books.new(2000), books.new()
    hold = books.place(ann, shop, 2000)
    part = {"capture": hold, "amount": "1", "keep": True}
    answers = at_once(8, lambda _: [books.entry(*[part] * 25) for _ in range(5)][-1])
    assert {summary(it) for it in answers} == {CREDITED}
    assert fault(books.entry(part)) == (409, "exceeds_hold", 0)
    assert summary(books.write(f"holds/{hold}/capture", amount="5")) == CREDITED
    ended = books.get(f"holds/{hold}")
    assert (ended["status"], ended["captured"], len(ended["captures"])) == (
        "captured",
        "1005",
        1001,
    )


def test_a_payee_captures_and_reduces_its_own_hold_and_no_other(
    ledger: Ledger, books: Books
) -> None:
    ann, shop, rival = books.new(100), books.new(), books.new()
    hold, other = books.place(ann, shop, 50), books.place(ann, rival, 10)
    own = limited(ledger, books, shop, "read,hold,pay")
    books.pay(ann, rival, 1, "shared")

    first = own.write(f"holds/{hold}/capture", "shared", amount="20", keep=True, by=shop).json()
    assert (first["status"], own.get(f"holds/{hold}")["captures"]) == ("credited", [first["id"]])
    assert own.write(f"holds/{hold}/adjust", amount="25", by=shop).json()["amount"] == "25"
    for path, fields, wanted in [
        (f"{hold}/adjust", {"amount": "26", "by": shop}, (409, "exceeds_hold")),
        (f"{hold}/adjust", {"expires_in_s": 30 * 86400, "by": shop}, (409, "exceeds_hold")),
        (f"{hold}/capture", {}, (403, "forbidden")),
        (
            f"{hold}/capture",
            {"legs": [{"to": rival, "amount": "1"}], "by": shop},
            (400, "malformed"),
        ),
        (f"{other}/capture", {"by": shop}, (404, "not_found")),
        (f"{other}/release", {"by": rival}, (403, "forbidden")),
    ]:
        assert summary(own.write(f"holds/{path}", **fields)) == wanted, (path, fields)
    assert summary(own.call("GET", f"/v1/holds/{other}")) == (403, "forbidden")

    assert own.write(f"holds/{hold}/release", by=shop).json()["status"] == "released"
    again = own.write(f"holds/{hold}/capture", "shared", amount="20", keep=True, by=shop).json()
    assert again == first | {"replayed": True}
    for action, fields in [("capture", {}), ("release", {}), ("adjust", {"amount": "1"})]:
        assert summary(own.write(f"holds/{hold}/{action}", by=shop, **fields)) == ENDED
    assert summary(own.entry({"capture": hold, "by": shop})) == ENDED
    assert summary(books.write(f"holds/{hold}/capture", by=rival)) == (404, "not_found")
    assert books.figures(ann) == (79, 10, 0, 69)


def test_the_command_line_opens_a_sub_account_and_makes_an_entry(
    ledger: Ledger, books: Books
) -> None:
    def run(*words: object) -> Json:
        return json.loads(ledger.kedge(*words, "--json", "--config", ledger.folder / "teller"))

    ann, shop = books.new(100), books.new()
    assert run("account", "open", "promo", "--parent", ann)["name"] == "promo"
    steps = [pay(ann, f"{ann}~promo", 40), {"hold": f"{ann}~promo", "to": shop, "amount": "10"}]
    hold = run("transfer", "entry", *map(json.dumps, steps))["hold"]
    assert run("hold", "adjust", hold, 30)["amount"] == "30"
    assert run("hold", "capture", hold, 5, "--keep")["status"] == "credited"
    assert run("account", "show", f"{ann}~promo")["held"] == "25"
    assert [it["name"] for it in run("account", "list", ann)["accounts"]] == ["promo"]
    assert run("account", "remote-debits", ann, "true")["remote_debits"]
    assert [run("account", "max", ann, it).get("max") for it in (500, "none")] == ["500", None]
    assert "10" in ledger.kedge("balance", f"{ann}~promo")
