"""Collects `record.json`: what a ledger's users saved, and what the released build answered."""

import json
from collections import defaultdict

from .ledger import Json, Ledger
from .questions import answer, customers, export, follow, history, settle
from .teller import call

# Cursors are saved for these accounts. Account 6 moves in some stories.
FOLLOWED_ACCOUNTS = (1, 2, 6)
# So many heights are audited and exported, evenly spread over the history.
HEIGHTS = 8
# Evidence is large, so only one order in so many has its evidence recorded.
EVIDENCE_STEP = 8


class Record:
    def __init__(self, ledger: Ledger) -> None:
        self.ledger = ledger
        self.saved: Json = {"tokens": {}, "payments": [], "unfinished": []}
        self.answers: dict[str, list[Json]] = defaultdict(list)
        self.cursors: list[tuple[str, str]] = []
        (ledger.folder / "evidence").mkdir()

    def write(self) -> None:
        text = json.dumps(self.saved | {"answers": self.answers}, indent=1)
        (self.ledger.folder / "record.json").write_text(text)

    def pay(self, terms: str, exit_code: int = 0) -> None:
        """Makes a salted payment, and saves its evidence and the command that sends it again."""
        paid = self.ledger.ask(f"pay {terms}", exit_code)
        ending = {"exit_code": exit_code, "terms": terms}
        self.saved["payments"].append(ending | {"nonce": paid["nonce"], "salt": paid["salt"]})
        self.evidence(f"payment {paid['payer']} {paid['nonce']}")

    def pay_unfinished(self, terms: str, stage: str) -> None:
        """Makes a payment that gets no further than `stage` before the crash."""
        paid = self.ledger.ask(f"pay {terms} --wait {stage}")
        resend = {"terms": terms, "nonce": paid["nonce"], "salt": paid["salt"]}
        self.saved["unfinished"].append(resend)

    def batch(self, request: Json) -> None:
        payments = self.ledger.http("/v1/payments", request)["payments"]
        self.saved["batch"] = {"request": request, "states": [it["state"] for it in payments]}

    def send(self, line: str, body: Json = None, key: str = "") -> Json:
        """Makes a call to the teller, and saves it with its answer."""
        found = call(self.ledger, line, body, key)
        assert "replayed" in found, f"{line} had no outcome: {found}"
        self.saved.setdefault("sent", []).append({"call": [line, body, key], "answer": found})
        return found

    def shop_order(self, order: list[Json]) -> None:
        self.ledger.shop(self.ledger.folder / "python", *order)
        self.saved["shop_order"] = order

    def token(self, name: str, arguments: str) -> None:
        self.saved["tokens"][name] = self.ledger.kedge(f"token {arguments}")

    def evidence(self, subject: str) -> None:
        file = "evidence/" + "-".join(subject.replace("--", "").split()) + ".bin"
        self.ledger.ask(f"evidence {subject} --out {file}")
        self.ask("evidence_files", "verify", file)

    def backup(self, height: int) -> None:
        """Makes a backup, and records the accounts of the ledger that it restores."""
        self.ledger.ask(f"backup backup --at {height}")
        self.ask("audits", "audit", height)
        with self.ledger.restored() as restored:
            self.saved["restored_accounts"] = export(restored, 0)

    def save_cursors(self) -> None:
        """Saves the cursors of readers who have read a first page, and of those who have read all."""
        settle(self.ledger)
        for path in self._histories(list(FOLLOWED_ACCOUNTS)):
            cursors = ["0.0"]
            page = {"more": True}
            while page.get("more", True):
                page = self.ledger.http(f"{path}?from={cursors[-1]}&limit=5")
                cursors.append(str(page.get("next") or page["from"]))
            self.cursors += [(path, cursors[1]), (path, cursors[-1])]

    def ledger_at_rest(self, oldest_height: int = 0) -> None:
        """Records a ledger that will be frozen as it is now."""
        accounts = self._past(oldest_height)
        self._present(self.ledger, accounts)
        for path in self._histories(accounts):
            self.ask("histories", "history", path, "0.0")
        for path, cursor in dict.fromkeys(self.cursors):
            self.ask("cursors", "history", path, cursor)

    def ledger_that_will_go_on(self) -> None:
        """Records only what stays true when more is paid."""
        starts = [(path, "0.0") for path in self._histories(self._past(0))]
        for topic, cursors in (("histories", starts), ("cursors", self.cursors)):
            for path, cursor in cursors:
                if count := len(history(self.ledger, path, cursor)):
                    self.ask(topic, "beginning", path, cursor, count)

    def end_of_work_in_flight(self, finished: Ledger) -> None:
        """Records what must be so once a killed ledger has resumed, however the work is timed."""
        for payment in self.saved["unfinished"]:
            paid = finished.resend(payment)
            settle(finished)
            self.ask("outcomes", "outcome", paid["payer"], paid["nonce"], ledger=finished)
        accounts = [row["account"] for row in export(finished, settle(finished))]
        self._present(finished, accounts)
        for path in self._histories(accounts):
            self.ask("histories", "events", path, ledger=finished)

    def _present(self, ledger: Ledger, accounts: list[int]) -> None:
        self.ask("identity", "identity", ledger=ledger)
        self.ask("identity", "generations", ledger=ledger)
        for account in accounts:
            self.ask("balances", "get", f"/v1/accounts/{account}", ledger=ledger)

    def _past(self, oldest_height: int) -> list[int]:
        """Records answers about anchored heights and used nonces. Returns every account."""
        newest = settle(self.ledger)
        rows = customers(self.ledger, newest)
        accounts = [row["account"] for row in rows]
        for step in range(HEIGHTS):
            height = oldest_height + (newest - oldest_height) * step // (HEIGHTS - 1)
            self.ask("audits", "audit", height)
            self.ask("balances", "export", height)
            request = {"accounts": accounts, "anchored_height": height}
            self.ask("balances", "get", "/v1/balances", request)
        orders = [f"{row['account']}/{nonce}" for row in rows for nonce in range(row["nonce"])]
        for order in orders:
            self.ask("outcomes", "get", f"/v1/payments/{order}")
        # Evidence holds the shard's header and the main block, and so all their roots.
        for order in orders[::EVIDENCE_STEP]:
            self.ask("roots", "get", f"/v1/payments/{order}/evidence")
        self._cursors_of_commands()
        return accounts

    def _cursors_of_commands(self) -> None:
        account = self.saved["batch"]["request"]["orders"][0]["payer"]
        cursor = self.ledger.ask(f"statement {account} --limit 2")["next"]
        self.ask("cursors", "statement_command", account, cursor, 4)
        start = self.ledger.http("/v1/shards/1/feed?from=0.0&limit=1").get("from", "0")
        cursor = follow(self.ledger, 1, start, 3)[-1]["next"]
        self.ask("cursors", "follow_command", 1, cursor, 20)

    def _histories(self, accounts: list[int]) -> list[str]:
        shards = range(self.ledger.http("/v1/ledger")["shards"])
        feeds = [f"/v1/shards/{shard}/feed" for shard in shards]
        return feeds + [f"/v1/accounts/{account}/statement" for account in accounts]

    def ask(self, topic: str, *question: Json, ledger: Ledger | None = None) -> None:
        found = answer(ledger or self.ledger, list(question))
        self.answers[topic].append({"question": question, "answer": found})
