"""Backends that pay by key, race, retry, give up, cancel and read. They judge nothing."""

import random
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from functools import partial
from urllib.parse import quote

from ..api import Api, is_decided, public, sign, states, transfer, until
from .cast import ACCOUNTS, FUNDS, MIXED, PAYERS, POOR, RICH, SHOPS, STRANGERS, TREASURY
from .tellers import CUSTODIAN, Json, Tellers, insist, is_transient

STAGES = ["acknowledged"] * 5 + ["final", "credited", "settled"]
#: How keys begin. A URL must escape most of these.
PREFIXES = ["order-", "order/", "a b+c%2F", "zahlung-ä-支払-", "?x=1#", "k" * 200]


def new_key() -> str:
    return random.choice(PREFIXES) + random.randbytes(8).hex()


def new_leg(payer: int) -> Json:
    """Its reference is unique and is not text, so the feeds show which call made each payment."""
    payees = POOR if payer in POOR else [*RICH, *SHOPS]
    payees = STRANGERS if random.random() < 0.03 else [it for it in payees if it != payer]
    amount = random.randint(1, 1500 if payer in POOR else 99)
    reference = "ff" + random.randbytes(15).hex()
    return {"to": str(random.choice(payees)), "amount": str(amount), "reference": reference}


def new_content(payer: int) -> Json:
    content: Json = {"from": str(payer)}
    if random.random() < 0.25:
        content["legs"] = [new_leg(payer) for _ in range(random.choice([1, 2, 2, 3, 3, 8, 64]))]
    else:
        content |= new_leg(payer)
    if random.random() < 0.3:
        content["metadata"] = {"order": random.randrange(2**63), "note": ["é", None, True]}
    if random.random() < 0.2:
        content["deadline"] = moment(time.time() + random.choice([-1, 0.02, 0.3, 2, 3600]))
    return content


def other_content(content: Json) -> Json:
    """The least change that is other content, or else something quite different."""
    changes: list[Json] = [
        {"metadata": {"again": random.randrange(2**63)}},
        {"deadline": moment(time.time() + 7200)},
    ]
    if "amount" in content:
        changes.append({"amount": str(int(content["amount"]) + 1)})
    elif len(content["legs"]) > 1:
        changes += [{"legs": content["legs"][::-1]}, {"legs": content["legs"][1:]}]
    return random.choice([new_content(int(content["from"])), *(content | it for it in changes)])


def moment(seconds: float) -> str:
    return datetime.fromtimestamp(seconds, UTC).isoformat()


def patience() -> Json:
    return {"wait_for": random.choice(STAGES), "timeout_ms": random.choice([1, 30, *[3000] * 6])}


class Callers:
    def __init__(self, api: Api, tellers: Tellers) -> None:
        self.api, self.tellers, self.over = api, tellers, threading.Event()
        #: Each key and content that may be sent again, and each that was given up.
        self.old: list[tuple[str, Json]] = []
        self.abandoned: list[tuple[str, Json]] = []
        #: Set around a rebuild, when cursors and ids that are not final may be lost.
        self.wary = threading.Event()

    def open_accounts(self, more: Sequence[int] = ()) -> None:
        for account in [*ACCOUNTS, *more]:
            openings = [{"account": account, "owner": public(CUSTODIAN)}]
            body = sign(self.api.ledger_id, self.api.operator_key(), "openings", openings)
            self.api.read(None, "/accounts", body)
        for nonce, (account, amount) in enumerate((FUNDS | dict.fromkeys(more, 1000)).items()):
            flags = ["--nonce", nonce, "--salt", "5f" * 16, "--wait", "acknowledged"]
            self.tellers.ledger.insist("pay", TREASURY, account, amount, *flags)

    def roles(self) -> list[Callable[[], None]]:
        """Each runs until `over` is set."""
        steps = [self.backend] * 6 + [self.rivals] * 3 + [self.quitter, self.replayer, self.reader]
        paced = [(it, 0.03) for it in [*steps, self.wallet]] + [(self.payroll, 0.4)]
        return [*(partial(self.repeat, *it) for it in paced), self.bookkeeper]

    def repeat(self, step: Callable[[], object], pause_s: float) -> None:
        while not self.over.wait(random.uniform(0, 2 * pause_s)):
            step()

    def pay(self, key: str, content: Json) -> Json:
        return insist(lambda: self.tellers.pay(key, content | patience()))

    def cancel(self, key: str, payer: int) -> Json:
        return insist(lambda: self.tellers.cancel(payer, key, patience()))

    def backend(self) -> None:
        """Pays as the documents say, and at once looks for what the answer implies."""
        payer = random.choice(PAYERS)
        key, content = new_key(), new_content(payer)
        if self.old and random.random() < 0.05:
            key = random.choice(self.old)[0]  # With another payer, it is another payment.
        reply = self.pay(key, content)["reply"]
        self.old.append((key, content))
        if "id" not in reply:
            return
        looks: list[Callable[[], object]] = [
            partial(self.tellers.status, payer, key),
            partial(self.tellers.transfer, payer, key, reply["id"]),
            partial(self.tellers.balance, payer),
            partial(self.tellers.balance, int(content.get("legs", [content])[-1]["to"])),
            partial(self.api.call, "anchor", "/balances", {"accounts": [payer]}),
        ]
        random.choice(looks)()

    def rivals(self) -> None:
        """Replicas use one key at once. Some have other content, and some cancel it."""
        payer = random.choice(PAYERS)
        key, content = new_key(), new_content(payer)
        other = other_content(content)
        same = partial(self.pay, key, content)
        rest = [same, partial(self.pay, key, other), partial(self.cancel, key, payer)]
        with ThreadPoolExecutor(3) as threads:
            acts = random.sample([same, same, random.choice(rest)], 3)
            for it in [threads.submit(act) for act in acts]:
                it.result()
        self.old += [(key, content), (key, other)]

    def quitter(self) -> None:
        """Tries once, and then cancels or walks away."""
        payer = random.choice(PAYERS)
        key, content = new_key(), new_content(payer)
        self.tellers.pay(key, content | {"timeout_ms": random.choice([1, 5, 500])})
        if random.random() < 0.5:
            self.abandoned.append((key, content))
        else:
            self.cancel(key, payer)
            self.old.append((key, content))

    def replayer(self) -> None:
        if self.old:
            key, content = random.choice(random.choice([self.old, self.old[-50:]]))
            self.tellers.pay(key, content | patience())

    def payroll(self) -> None:
        """Two replicas send one batch, which has new keys, old keys, and one key twice."""
        new = [(new_key(), new_content(random.choice(PAYERS))) for _ in range(40)]
        items = [*new, new[0], *random.choices(self.old or new, k=20)]
        with ThreadPoolExecutor(2) as threads:
            list(threads.map(self.pay_all, [items, items[::-1]], [patience] * 2))
        self.old += new

    def pay_all(self, items: list[tuple[str, Json]], waits: Callable[[], Json]) -> None:
        left = [{"key": key, **content} for key, content in items]

        def is_done() -> bool:
            entry = self.tellers.batch({"transfers": left, **waits()})
            if entry["code"] != 200:
                return not is_transient(entry["code"])
            results = zip(left, entry["reply"]["transfers"], strict=True)
            left[:] = [item for item, it in results if "retry_after_ms" in it.get("error", {})]
            return not left

        until(is_done, "a batch")

    def wallet(self) -> None:
        """Pays by nonce. Keyed payments of the same account take most of its nonces first."""
        nonce = self.api.read(None, f"/accounts/{MIXED}")["nonce"]
        order = transfer(MIXED, nonce, random.choice(SHOPS), random.randint(1, 99))
        order["reference"] = "ff" + order["reference"][2:]
        until(lambda: is_decided(states(self.api.pay(CUSTODIAN, [order]))), "an order by nonce")

    def reader(self) -> None:
        self.tellers.balance(random.choice(ACCOUNTS))
        if keys := random.choice([self.old, self.old[-20:], self.abandoned[-5:]]):
            key, content = random.choice(keys)
            self.tellers.status(int(content["from"]), key)

    def bookkeeper(self) -> None:
        """Follows every statement with saved cursors, and asks for its newest lines."""
        cursors = dict.fromkeys(ACCOUNTS, "")
        while not self.over.wait(0.05):
            account = random.choice(ACCOUNTS)
            if self.wary.is_set():
                continue
            if (entry := self.page(account, cursors[account], 200))["code"] == 200:
                cursors[account] = entry["reply"]["next"]

    def page(self, account: int, cursor: str, limit: int) -> Json:
        path = f"/v1/accounts/{account}/statement?limit={limit}"
        path += f"&from={quote(cursor)}" if cursor else ""
        return self.tellers.call("page", "GET", path, account=account, cursor=cursor)

    def settle(self) -> None:
        """Sends every key once more, and cancels those that were given up."""
        batches = [self.old[it : it + 200] for it in range(0, len(self.old), 200)]
        with ThreadPoolExecutor(8) as threads:
            list(threads.map(lambda it: self.pay_all(it, lambda: {"timeout_ms": 30_000}), batches))
            list(threads.map(lambda it: self.cancel(it[0], int(it[1]["from"])), self.abandoned))
