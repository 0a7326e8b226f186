"""A shard loses all five machines under load, is rebuilt, and then the old machines come back."""

import json
import random
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from ..api import Api, is_decided, payments, states, transfer
from ..keyed.callers import new_key, new_leg
from ..keyed.cast import ACCOUNTS, POOR, RICH, SHOPS, WAITERS
from ..keyed.market.traders import reference
from ..keyed.stories import Storm
from ..keyed.tellers import CUSTODIAN, Json, insist
from ..rpc import Rpc
from .ledger import with_zones


def old_machines_restart(storm: Storm) -> None:
    """They were killed, and are started again on their disks."""
    Rebuild(storm, shard=1, are_killed=True).run()


def old_machines_wake(storm: Storm) -> None:
    """They were frozen and out of reach, and wake as a whole committee that still has its leader."""
    Rebuild(storm, shard=0, are_killed=False).run()


class Rebuild:
    def __init__(self, storm: Storm, shard: int, are_killed: bool) -> None:
        self.storm, self.ledger, self.record = storm, storm.ledger, storm.record
        self.shard, self.are_killed = shard, are_killed
        self.members: list[str] = self.ledger.members(shard)
        self.token = storm.tellers.issue("open,read")["token"]

    def run(self) -> None:
        storm, ledger = self.storm, self.ledger
        doomed = [*WAITERS, *RICH[:2], RICH[-1], *POOR[:2], SHOPS[0]]
        homes = dict.fromkeys(doomed, self.shard)
        homes |= dict.fromkeys([*RICH[2:4], POOR[2], SHOPS[1]], 1 - self.shard)
        movers = [RICH[1], RICH[2], *random.sample(storm.traders, 2)]
        with ThreadPoolExecutor(40) as threads:
            list(threads.map(lambda it: ledger.insist("move", it, "--to", homes[it]), homes))
            spared = [it for it in ACCOUNTS if storm.home(it) != self.shard and it not in movers]
            moves = [["move", it, "--to", 1 - storm.home(it), "--timeout", 2] for it in movers]
            old_client = Rpc(ledger.cluster_file, self.record)
            for node in self.members:  # It reads the authority's file at its first call.
                old_client.call(None, "Node/Ask", {"status": {}}, node=node)
            storm.callers.wary.set()
            for shard in (1 - self.shard, self.shard):
                began = time.monotonic()
                storm.see_progress(shard)
            # Slow proofs leave some seconds of acknowledged payments to lose.
            ledger.insist("proof-cost", 8000, "--shard", self.shard)
            waiting = [threads.submit(ledger.cli, *it) for it in moves]
            time.sleep(0.7)
            waiting += [threads.submit(self.wait_through, it) for it in WAITERS]
            unproved = threads.map(self.pay_in_haste, range(20))
            list(threads.map(self.open_account, range(100)))
            time.sleep(1)
            olds = self.lose_machines()
            with ledger.unplugged(olds):
                self.rebuild()
            self.record.write("rebuilt", began=began, spared=spared)
            self.start_new_machines()
            self.bring_back(olds, old_client)
            list(threads.map(self.open_account, range(400)))
            for it in waiting:
                it.result()
            self.read_by_old_ids([it["reply"] for it in unproved if it["code"] == 200])
        ledger.scrap(olds)
        for old in olds:
            shutil.rmtree(ledger.retired[old][ledger.retired[old].index("--data") + 1])
        storm.callers.wary.clear()

    def open_account(self, _: int) -> None:
        body = {"name": random.randbytes(8).hex(), "wait_for": "acknowledged", "timeout_ms": 1000}
        self.storm.tellers.call("opening", "POST", "/v1/accounts", body, token=self.token)

    def pay_in_haste(self, _: int) -> Json:
        key, body = new_key(), {"from": str(RICH[0]), **new_leg(RICH[0]), "to": str(SHOPS[0])}
        entry = self.storm.tellers.pay(key, body | {"wait_for": "acknowledged", "timeout_ms": 1000})
        self.storm.callers.abandoned.append((key, body))
        return entry

    def read_by_old_ids(self, transfers: list[Json]) -> None:
        """Their payer has used the lost nonces again by now."""
        for it in transfers:
            path = f"/v1/transfers/{it['id']}"
            entry = insist(partial(self.storm.tellers.call, None, "GET", path))
            self.record.write("old id", was=it, code=entry["code"], reply=entry["reply"])

    def lose_machines(self) -> list[str]:
        for node in self.members:
            self.ledger.send(node, signal.SIGKILL if self.are_killed else signal.SIGSTOP)
        olds, logs = list(map(self.ledger.retire, self.members)), self.ledger.folder / "logs"
        for node, old in zip(self.members, olds, strict=True):
            (logs / f"{node}.log").rename(logs / f"{old}.log")
        return olds

    def rebuild(self) -> None:
        ledger = self.ledger
        self.hosts = [ledger.new_machine() for _ in self.members]
        flags = ["--dir", ledger.folder, "--shard", self.shard]
        flags += ["--committee", ",".join(with_zones(self.hosts))]
        done = ledger.cli("last-resort", "rebuild", "--accept-data-loss", *flags)
        self.record.expect(done.returncode == 0, "B61", "the rebuild failed", done.stderr)
        if done.returncode:
            raise RuntimeError(done.stderr)

    def start_new_machines(self) -> None:
        storm, ledger = self.storm, self.ledger
        for node, host in zip(self.members, self.hosts, strict=True):
            old = ledger.folder / "machines" / ledger.hosts[node] / "node.key"
            is_new = old.read_bytes() != (ledger.folder / "nodes" / node / "node.key").read_bytes()
            self.record.expect(is_new, "B58", "a new machine has the old key", node)
            ledger.hosts[node] = host
            (ledger.folder / "nodes" / node / "data").rename(ledger.data(node))
            ledger.place(node, host)
        fresh = Api(ledger.cluster_file, self.record)
        self.record.expect(fresh.ledger_id == storm.api.ledger_id, "B61", "a new identity")
        vars(storm.api).update(vars(fresh))
        storm.rpc = Rpc(ledger.cluster_file, self.record)
        ledger.insist("proof-cost", 30, "--shard", self.shard)

    def wait_through(self, payer: int) -> None:
        """One call, by a teller, a node's front door or the command, that outlasts the rebuild."""
        turn, mark = payer - WAITERS[0], reference()
        stage, payee = ["final", "credited"][turn % 2], SHOPS[turn // 2 % 2]
        if stage == "credited":
            payee = SHOPS[1]  # Within a shard, that would be no more than an acknowledgement.
        # Whoever asks for no stage must be safe there too. A node's front door has no such default.
        if is_default := turn in (3, 11):
            payee = SHOPS[0]
        note = partial(self.record.write, "waited", began=time.monotonic(), reference=mark)
        if turn < 4:
            body = {"from": str(RICH[0]), **new_leg(RICH[0]), "to": str(payee), "reference": mark}
            waits: Json = {} if is_default else {"wait_for": stage}
            waits["timeout_ms"] = 60_000
            entry = self.storm.tellers.pay(key := new_key(), body | waits)
            self.storm.callers.abandoned.append((key, body))
            note(client="teller", is_told_paid=entry["code"] == 200, got=entry["reply"])
        elif turn < 8:
            nonce = self.storm.api.read(None, f"/accounts/{payer}")["nonce"]
            order = transfer(payer, nonce, payee, 1) | {"reference": mark}
            entry = self.storm.api.pay(CUSTODIAN, [order], stage, 60_000, None, node="main-1")
            is_paid = any(
                it["state"] == "credited" if stage == "credited" else it.get("is_final")
                for it in payments(entry)
            )
            note(client="node", is_told_paid=is_paid, got=entry["reply"])
        else:
            key_file = self.ledger.folder.with_name("custodian.key")
            flags = ["--reference", mark, "--timeout", 90, "--key", key_file]
            flags += [] if is_default else ["--wait", stage]
            done = self.ledger.cli("pay", payer, payee, 1, *flags)
            note(client="command", is_told_paid=not done.returncode, got=done.stdout + done.stderr)

    def bring_back(self, olds: list[str], client: Rpc) -> None:
        """A client with the old files calls them. What they say of its orders is judged later."""
        api, payer = self.storm.api, WAITERS[1]
        used = api.read(None, f"/accounts/{payer}")["nonce"]
        api.settle(CUSTODIAN, [transfer(payer, used, SHOPS[0], 1)], call=None)
        for old in olds:
            if self.are_killed:
                self.ledger.start_retired(old)
            else:
                self.ledger.send(old, signal.SIGCONT)

        def call(node: str) -> None:
            for nonce in list(range(4)) * 3:
                order = transfer(WAITERS[0], nonce, SHOPS[0], 1) | {"reference": reference()}
                entry = client.pay(CUSTODIAN, [order], "final", 1000, None, node=node)
                self.record.write(
                    "old machine",
                    reference=order["reference"],
                    is_acknowledged=is_decided(states(entry)) and states(entry) != ["conflict"],
                    is_final=any(it.get("is_final") for it in payments(entry)),
                    got=json.dumps(entry),
                )
                client.call("old read", "Node/Ask", {"account": payer}, node=node, used=used)
                time.sleep(0.3)

        with ThreadPoolExecutor(5) as threads:
            list(threads.map(call, self.members))
        self.storm.see_progress(self.shard)
        self.ledger.wait()
