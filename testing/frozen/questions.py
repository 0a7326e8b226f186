"""The questions that both the released build and the current one are asked.

A question is a list: the name of a function in `QUESTIONS`, and then its arguments. An answer holds
only values that a later build must keep. So it has no wording and no cursors: a saved cursor must
go on working, but a later build may spell the same position in another way.
"""

import csv
import json
from collections.abc import Callable, Iterator

from .ledger import TIMEOUT_S, Json, Ledger, eventually
from .teller import call, pages

# Small enough that most statements and feeds take several pages.
PAGE_LIMIT = 40


def get(ledger: Ledger, path: str, body: Json = None) -> Json:
    answer = ledger.http(path, body)
    if answer.get("terms", {}).get("role") == "till":
        # Releases had no such role.
        answer["terms"]["role"] = "plain"
    return {"refused": answer["reason"]} if "outcome" in answer else answer


def identity(ledger: Ledger) -> Json:
    return pick(ledger.http("/v1/ledger"), "ledger_id shards supply bucket_shards")


def history(ledger: Ledger, path: str, cursor: str) -> list[Json]:
    """A statement or a feed from `cursor` to its end. Each missing stretch shows as `gap`."""
    items: list[Json] = []
    while True:
        page = ledger.http(f"{path}?from={cursor}&limit={PAGE_LIMIT}")
        if page.get("reason") == "pruned":
            assert page["from"] != cursor, f"{path} does not get past {cursor}"
            items += [] if items[-1:] == ["gap"] else ["gap"]
            cursor = page["from"]
            continue
        if "outcome" in page:
            return [*items, {"refused": page["reason"]}]
        items += page["lines"] if "lines" in page else page["records"]
        cursor = page["next"]
        if not page["more"]:
            return items


def beginning(ledger: Ledger, path: str, cursor: str, count: int) -> list[Json]:
    """The first items of a history, which stay the same while it grows."""
    return history(ledger, path, cursor)[:count]


def events(ledger: Ledger, path: str) -> list[Json]:
    """What a history says happened, without the order and times that differ from run to run."""
    records = [item.get("record", item) for item in history(ledger, path, "0.0")]
    found = [omit(record, "place time_us anchored_height") for record in records]

    def key(event: Json) -> tuple[str, int, int, int]:
        order = event.get("transfer", event)
        return event["kind"], order.get("payer", 0), order.get("nonce", 0), event.get("account", 0)

    return sorted(found, key=key)


def outcome(ledger: Ledger, payer: int, nonce: int) -> Json:
    """How an order ended, and the parts of its record that its acknowledgement fixed."""
    payment = ledger.http(f"/v1/payments/{payer}/{nonce}")
    record = omit(payment.get("record", {}), "anchored_height")
    return pick(payment, "state is_final") | {"record": record}


def statement_command(ledger: Ledger, account: int, cursor: str, count: int) -> list[Json]:
    lines = ledger.ask(f"statement {account} --from {cursor} --limit {count}")["lines"]
    return [pick(line, "shard place payer nonce payee amount balance") for line in lines]


def follow_command(ledger: Ledger, shard: int, cursor: str, count: int) -> list[Json]:
    records = follow(ledger, shard, cursor, count)
    return [pick(record, "shard place payer nonce payee amount") for record in records]


def follow(ledger: Ledger, shard: int, cursor: str, count: int) -> list[Json]:
    line = f"follow {shard} --from {cursor} --limit {count} --json --timeout {TIMEOUT_S}"
    return [json.loads(record) for record in ledger.kedge(line).splitlines()]


def audit(ledger: Ledger, height: int) -> Json:
    report = ledger.ask(f"audit --at {height}")
    return pick(report, "ok height supply balances in_flight accounts moving receipts fingerprint")


def export(ledger: Ledger, height: int) -> list[Json]:
    rows = csv.DictReader(ledger.kedge(f"export --at {height} --timeout {TIMEOUT_S}").splitlines())
    return [{name: int(row[name]) for name in ("account", "balance", "nonce")} for row in rows]


def customers(ledger: Ledger, height: int) -> list[Json]:
    """The export, without unused accounts if a teller or an import has opened thousands."""
    rows = export(ledger, height)
    used = [row for row in rows if row["balance"] or row["nonce"] or row["account"] < 2**17]
    return used if len(rows) > len(used) + 1000 else rows


def verify(ledger: Ledger, file: str) -> Json:
    """The first release said `ok` of any valid evidence, and later ones only if the payee was paid."""
    line = f"verify {file} --genesis ledger/operator/genesis.bin --json"
    report = json.loads(ledger.kedge(line, exit_code={0, 3, 5}))
    report["ok"] = report.get("valid", report["ok"])
    claim = pick(report["claim"], "account owner balance payer nonce payee amount reference")
    return pick(report, "ok shard block height") | {"claim": claim}


def overview(ledger: Ledger) -> Json:
    """The status, which is a failure while a migrated ledger waits for its switch."""
    return json.loads(ledger.kedge(f"status --json --timeout {TIMEOUT_S}", exit_code={0, 1}))


def generations(ledger: Ledger) -> Json:
    """Which machine each shard's members take to be in each seat."""
    members = [member for shard in overview(ledger)["shards"] for member in shard["members"]]
    return {member["name"]: member["status"]["seated_generations"] for member in members}


def teller_get(ledger: Ledger, path: str) -> Json:
    return call(ledger, f"GET {path}")


def teller_statement(ledger: Ledger, account: str, cursor: str) -> list[Json]:
    return pages(ledger, f"accounts/{account}/statement", "lines", cursor)


def teller_events(ledger: Ledger, cursor: str, count: int) -> list[Json]:
    """An event's id is a cursor too, but receivers of webhooks know a repeat by it."""
    found = pages(ledger, "events", "events", cursor)[:count]
    for it in found:
        if it["type"] == "transfer.declined" and "step" in it["data"]:
            # 4a168be5 called an entry's declined step its `leg`.
            it["data"]["leg"] = it["data"]["step"]
    return found


QUESTIONS: dict[str, Callable[..., Json]] = {
    "audit": audit,
    "beginning": beginning,
    "events": events,
    "export": export,
    "follow_command": follow_command,
    "generations": generations,
    "get": get,
    "history": history,
    "identity": identity,
    "outcome": outcome,
    "statement_command": statement_command,
    "teller_events": teller_events,
    "teller_get": teller_get,
    "teller_statement": teller_statement,
    "verify": verify,
}
# A command's JSON may quote an amount. Over HTTP, every value must keep its type.
MAY_QUOTE = {"audit", "follow_command", "generations", "statement_command", "verify"}


def answer(ledger: Ledger, question: list[Json]) -> Json:
    name, *arguments = question
    return with_balances(QUESTIONS[name](ledger, *arguments))


def with_balances(answer: Json) -> Json:
    """Releases called a figure `balance` also where it has lent money in it, and is now `funds`."""
    if isinstance(answer, list):
        return [with_balances(it) for it in answer]
    if not isinstance(answer, dict):
        return answer
    renamed = {"balance": answer["funds"]} if "funds" in answer else {}
    return renamed | {name: with_balances(value) for name, value in answer.items()}


def name_the_dealer(record: Json) -> None:
    """Releases showed an exchange's second leg as paid by the till, and not by its dealer."""
    sent = record.get("sent", [])
    opened = {it["call"][1]["name"]: it for it in sent if it["call"][0] == "POST accounts"}
    answers = [it["answer"] for it in sent + record["answers"].get("teller", [])]
    for exchange in (it for it in sent if it["call"][0] == "POST exchanges"):
        dealer = opened[exchange["call"][1]["buy"]["from"].removeprefix("@")]["answer"]["id"]
        for it in answers:
            if isinstance(it, dict) and it.get("id") == exchange["answer"]["id"]:
                it["legs"][1]["from"] = dealer


def differences(old: Json, new: Json, where: str, may_quote: bool = False) -> Iterator[str]:
    """Names each value that has changed. A new field is no change, and nor is a public key's mark."""
    if isinstance(old, dict) and isinstance(new, dict):
        for name, value in old.items():
            if name in new:
                yield from differences(value, new[name], f"{where}.{name}", may_quote)
            else:
                yield f"{where}.{name} is missing from {new}"
    elif isinstance(old, list) and isinstance(new, list):
        if len(old) != len(new):
            yield f"{where} had {len(old)} items, and has {len(new)}"
        for index, (before, after) in enumerate(zip(old, new, strict=False)):
            yield from differences(before, after, f"{where}[{index}]", may_quote)
    elif where.endswith(".owner"):
        if str(new).removeprefix("public:") != str(old).removeprefix("public:"):
            yield f"{where} was {old!r}, and is {new!r}"
    elif new != old and not (may_quote and type(old) is int and new == str(old)):
        yield f"{where} was {old!r}, and is {new!r}"


def pick(fields: Json, names: str) -> dict[str, Json]:
    return {name: fields[name] for name in names.split() if name in fields}


def omit(fields: Json, names: str) -> dict[str, Json]:
    return {name: value for name, value in fields.items() if name not in names.split()}


def settle(ledger: Ledger) -> int:
    """Waits until every block is anchored and nothing is in flight. Returns the anchored height."""

    def attempt() -> Json:
        report = ledger.ask("audit")
        status = overview(ledger)
        is_anchored = all(shard["sealed"] == shard["anchored"] for shard in status["shards"])
        is_newest = int(report["height"]) == int(status["anchored_height"])
        is_delivered = int(report["receipts"]) == int(report["in_flight"]) == 0
        return is_anchored and is_newest and is_delivered and report

    return int(eventually("the ledger is at rest", attempt)["height"])
