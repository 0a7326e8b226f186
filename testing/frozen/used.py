"""What a custodian's callers do to a ledger before it is frozen, and what they are told."""

import json
from concurrent.futures import ThreadPoolExecutor
from itertools import count

from testing import processes

from .ledger import Json, Ledger, eventually
from .questions import settle
from .record import Record
from .teller import call, pages

NAMES = {
    "USD": ["alice", "bob", "shop", "diner", "frozen", "closed", "rekeyed", "dealer", "float:USD"],
    "EUR": ["alice-eur", "dealer-eur"],
}
CUSTOMERS = "name,currency,balance,limit\ncust-1,EUR,12050,\ncust-2,USD,-300,5000\n"
LONGEST_HOLD_S = 366 * 24 * 3600


def use_the_teller(ledger: Ledger, record: Record) -> None:
    """Makes every kind of account, and gives a key every kind of outcome."""
    issuers = {it["code"]: it["issuer"] for it in call(ledger, "GET currencies")["currencies"]}
    for currency, names in NAMES.items():
        for name in names:
            record.send("POST accounts", {"name": name, "currency": currency})
            deposit = terms(issuers[currency], f"@{name}", 100_000, currency)
            record.send("POST transfers", deposit, f"deposit-{name}")
    pay(record)
    hold(record)
    control(ledger, record)
    sell, buy = terms("@alice-eur", "@dealer-eur", 1000, "EUR"), terms("@dealer", "@alice", 1085)
    record.send("POST exchanges", {"sell": sell, "buy": buy}, "exchange")
    (ledger.folder / "customers.csv").write_text(CUSTOMERS)
    ledger.kedge("import customers.csv --config ledger/teller")
    record.saved["teller_token"] = ledger.kedge(
        "teller token read --config ledger/teller --expires-in 36500d"
    )


def pay(record: Record) -> None:
    sale = terms("@alice", "@shop", 2500) | {"reference": "sale", "metadata": {"order": 1041}}
    sold = record.send("POST transfers", sale, "sale")
    record.send(f"POST transfers/{sold['id']}/refunds", {"amount": "400"}, "refund")
    record.saved["partly_refunded"] = sold["id"]
    legs = [{"to": payee, "amount": "50"} for payee in ("@shop", "11", "12")]
    record.send("POST transfers", {"from": "@bob", "legs": legs}, "split")
    record.send("POST transfers", terms("@bob", "@shop", 10**9), "declined")
    record.send("POST transfers", terms("12", "901", 7), "returned")
    record.send("POST accounts/@bob/keys/cancelled/cancel")


def hold(record: Record) -> None:
    for ending, body in (("capture", {"amount": "800"}), ("release", {})):
        held = record.send("POST holds", terms("@alice", "@shop", 1000), f"hold-to-{ending}")
        record.send(f"POST holds/{held['id']}/{ending}", body, ending)
    # This one expires one day, so nothing is recorded of it or of its payer that would then change.
    live = terms("@diner", "@shop", 300) | {"expires_in_s": LONGEST_HOLD_S}
    record.saved["live_hold"] = call(record.ledger, "POST holds", live, "live-hold")


def control(ledger: Ledger, record: Record) -> None:
    record.send("PATCH accounts/@bob", {"limit": "5000"}, "limit")
    record.send("POST transfers", terms("@bob", "@shop", 101_000), "overdraw")
    record.send("PATCH accounts/@frozen", {"frozen": True}, "freeze")
    record.send("PATCH accounts/@closed", {"closed": True}, "close")
    record.send("POST sweeps", {"from": "@closed", "to": "@dealer"}, "sweep")
    record.send("PATCH accounts/@rekeyed", {"owner": ledger.kedge("key show owner.key")}, "rekey")


def pay_on_each_shard(record: Record, key: str) -> None:
    for payer, payee in (("13", "14"), ("14", "13")):
        record.send("POST transfers", terms(payer, payee, 19), key)


def close_a_payee_under_a_split(ledger: Ledger, record: Record) -> None:
    """Closes one payee while its leg is on the way from the other shard. Proofs must be slow."""
    split = {"from": "20", "legs": [{"to": payee, "amount": "8"} for payee in ("21", "22")]}
    call(ledger, "POST transfers", split | {"wait_for": "acknowledged"}, "partly-returned")
    record.send("PATCH accounts/21", {"closed": True}, "close-under-a-split")
    settle(ledger)
    assert record.send("POST transfers", split, "partly-returned")["status"] == "partly_returned"


def open_a_distant_dealer(ledger: Ledger, record: Record) -> int:
    """Opens `@tourist`, and returns a dealer on the other shard, whose money takes a while to come."""
    issuers = {it["code"]: it["issuer"] for it in call(ledger, "GET currencies")["currencies"]}
    shards = ledger.http("/v1/ledger")["bucket_shards"]

    def open_account(name: str, currency: str) -> int:
        number = int(record.send("POST accounts", {"name": name, "currency": currency})["id"])
        deposit = terms(issuers[currency], str(number), 1000, currency)
        record.send("POST transfers", deposit, f"deposit-{name}")
        return number

    home = shards[open_account("tourist", "EUR") % len(shards)]
    dealers = (open_account(f"dealer-{nth}", "USD") for nth in count())
    return next(it for it in dealers if shards[it % len(shards)] != home)


def cut_an_exchange_short(ledger: Ledger, record: Record, dealer: int) -> None:
    """Kills the teller while the dealer's money is on its way to the till. Proofs must be slow."""
    sell, buy = terms("@tourist", "@dealer-eur", 100, "EUR"), terms(str(dealer), "19", 108)
    exchange: Json = ["POST exchanges", {"sell": sell, "buy": buy}, "cut-short"]
    teller = json.loads((ledger.folder / "ledger/teller.json").read_text())
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(call, ledger, *exchange)
        eventually("the dealer has paid its till", lambda: ledger.balance(dealer) == 1000 - 108)
        assert processes.end([teller["pid"]], ledger.folder)
        assert answer.exception(), "the exchange has ended"
    record.saved["cut_short"] = {"call": exchange, "dealer": dealer}


def record_the_teller(ledger: Ledger, record: Record) -> None:
    settle(ledger)
    names = [*NAMES["USD"], *NAMES["EUR"], "cust-1", "cust-2"]
    names.remove("diner")
    paths = ["currencies", f"transfers/{record.saved['partly_refunded']}/refunds"]
    paths += [f"accounts/@{name}" for name in names]
    for sent in record.saved["sent"]:
        (line, _, key), answer = sent["call"], sent["answer"]
        if line == "POST holds":
            paths.append(f"holds/{answer['id']}")
        elif key and "legs" in answer:
            paths += [f"transfers/{answer['id']}", f"accounts/{answer['from']}/keys/{key}"]
    for path in paths:
        record.ask("teller", "teller_get", path)
    for name in names:
        record.ask("teller", "teller_statement", f"@{name}", "")
    cursor = call(ledger, "GET accounts/@alice/statement?limit=2")["next"]
    record.ask("teller", "teller_statement", "@alice", cursor)
    record.saved["cursor_from_now"] = call(ledger, "GET events?from=now")["next"]
    # The thousands of events before the first payment are the openings of lanes.
    events = pages(ledger, "events", "events")
    first = next(nth for nth, it in enumerate(events) if it["type"] == "transfer.debited")
    record.ask("teller", "teller_events", events[first]["id"], len(events) - first - 1)


def terms(payer: str, payee: str, amount: int, currency: str = "USD") -> Json:
    return {"from": payer, "to": payee, "amount": str(amount), "currency": currency}
