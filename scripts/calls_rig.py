"""A ledger and a teller for calls.py, with a cheap caller, a meter, and the books that they must match."""

import asyncio
import csv
import itertools
import json
import os
import random
import re
import resource
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import threads
from keyed import running

BALANCE = 10**9
ACCOUNTS = 100_000
# The accounts below this are left to the rows that name their own.
FIRST_DRAWN = 5000
PATIENCE_S = 60

Json = dict[str, Any]


@dataclass
class Call:
    """A request, and what its answer must be like. One with no body is a read."""

    path: str
    body: Json | None
    is_right: Callable[[Json], bool]
    units: int = 1
    gains: Iterable[tuple[object, int]] = ()
    """What each account gains once it has succeeded."""


@dataclass
class Cost:
    """Of one unit of a row. `cpu_us` is that of the teller and the nodes, beyond what they use idle."""

    units: int = 0
    failed: int = 0
    seconds: float = 0
    cpu_us: float = 0

    @property
    def rate(self) -> float:
        return self.units / self.seconds


class Rig:
    def __init__(self, stack: ExitStack, kedge: str, folder: Path) -> None:
        self.kedge, self.folder, self.home = kedge, folder, folder / "ledger"
        self._cpus = ",".join(map(str, os.sched_getaffinity(0)))
        dev = f"{kedge} dev --dir {self.home} --custodial --balance {BALANCE} --proof-ms 1"
        dev += f" --accounts {ACCOUNTS}"
        stack.enter_context(running(self._cpus, dev, folder / "dev.log", "ready:"))
        self._nodes = [it["pid"] for it in json.loads((self.home / "nodes.json").read_text())]
        self.token: str = json.loads((self.home / "teller.json").read_text())["token"]
        self._teller_stack = stack.enter_context(ExitStack())
        self.restart_teller()
        self.random, self._keys = random.Random(), itertools.count()
        self.gains: Counter[int] = Counter()
        time.sleep(1)
        first = self._used()
        time.sleep(1)
        self._idle = self._used() - first

    def restart_teller(self) -> None:
        """The new one has nothing in its caches."""
        self._teller_stack.close()
        command = f"{self.kedge} teller --config {self.home}/teller --listen 127.0.0.1:0 --threads 2"
        log = self.folder / "teller.log"
        teller = self._teller_stack.enter_context(running(self._cpus, command, log, "http:"))
        self._teller = teller.pid
        self.url = next(word for word in log.read_text().split() if word.startswith("http:"))

    def key(self) -> str:
        return f"k{next(self._keys)}"

    def accounts(self, count: int) -> list[str]:
        """So many different ones."""
        return [str(it) for it in self.random.sample(range(FIRST_DRAWN, ACCOUNTS), count)]

    def run(self, *words: object) -> str:
        """The output of a command of `kedge`."""
        command = [self.kedge, *map(str, words), "--cluster", f"{self.home}/cluster.toml"]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout

    @contextmanager
    def row(self, name: str, like: Cost | None = None) -> Iterator[Cost]:
        """Prints the cost of what is done meanwhile, and how many times that of `like` it is."""
        cost, first, own, began = Cost(), self._used(), _own_cpu_us(), time.monotonic()
        yield cost
        cost.seconds, own = cost.seconds or time.monotonic() - began, _own_cpu_us() - own
        # A write's block is proved and archived after its answer.
        time.sleep(1)
        used, span, units = self._used() - first, time.monotonic() - began, max(cost.units, 1)
        teller, nodes = ((used[it] - self._idle[it] * span) / units for it in ("teller", "nodes"))
        cost.cpu_us = teller + nodes
        line = f"{name:46} {cost.units:7} at {cost.rate:7.0f}/s, us at teller {teller:7.1f},"
        line += f" nodes {nodes:8.1f}, caller {own / units:6.1f}"
        line += f", {cost.cpu_us / like.cpu_us:6.2f} x" if like else ""
        print(line + (f", {cost.failed} FAILED" if cost.failed else ""), flush=True)

    def time(self, name: str, calls: list[Call], like: Cost | None, width: int) -> Cost:
        """A row of `calls`, of which no more are begun after five seconds."""
        with self.row(name, like) as cost:
            answers, cost.seconds = asyncio.run(self._send(calls, width, 5))
            for call, (status, body) in answers:
                # Overload is no wrong answer. A write is sent again below, to keep the books.
                cost.failed += status in (429, 503, 504)
                cost.units += call.units * (status == 200)
        self._judge(answers)
        return cost

    def make(self, calls: list[Call], width: int = 256) -> list[Json]:
        """The answers to all of `calls`, in their order."""
        return self._judge(asyncio.run(self._send(calls, width, float("inf")))[0])

    def check_books(self) -> None:
        """Every balance must come to be what the answers add up to."""
        deadline = time.monotonic() + PATIENCE_S
        while True:
            rows = csv.DictReader(self.run("export").splitlines())
            found = {int(it["account"]): int(it["balance"]) - BALANCE for it in rows}
            wrong = [it for it in range(1, ACCOUNTS) if found[it] != self.gains[it]]
            if not wrong:
                return
            assert time.monotonic() < deadline, f"the balances of {wrong[:5]} are wrong"
            time.sleep(1)

    def _judge(self, answers: list[tuple[Call, tuple[int, bytes]]]) -> list[Json]:
        judged = []
        for call, (status, body) in answers:
            deadline = time.monotonic() + PATIENCE_S
            while status in (429, 503, 504) and time.monotonic() < deadline:
                [(_, (status, body))], _ = asyncio.run(self._send([call], 1, PATIENCE_S))
            judged.append(json.loads(body))
            assert status == 200 and call.is_right(judged[-1]), (call.path, status, body[:500])
            for account, gain in call.gains:
                self.gains[int(str(account))] += gain
        return judged

    def _request(self, call: Call) -> bytes:
        head = f" {call.path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {self.token}\r\n"
        if call.body is None:
            return f"GET{head}\r\n".encode()
        fields = {"wait_for": "acknowledged", **call.body}
        if call.path not in ("/v1/accounts", "/v1/transfers/batch"):
            head += f"Idempotency-Key: {fields.pop('key')}\r\n"
        body = json.dumps(fields, separators=(",", ":"))
        return f"POST{head}Content-Length: {len(body)}\r\n\r\n{body}".encode()

    async def _send(
        self, calls: list[Call], width: int, seconds: float
    ) -> tuple[list[tuple[Call, tuple[int, bytes]]], float]:
        """A library's client would take more time than the teller does."""
        todo, port = enumerate([self._request(it) for it in calls]), self.url.rpartition(":")[2]
        answers: dict[int, tuple[int, bytes]] = {}
        began = time.monotonic()

        async def work() -> None:
            reader, writer = await asyncio.open_connection("127.0.0.1", int(port), limit=1 << 22)
            while time.monotonic() < began + seconds and (due := next(todo, None)):
                writer.write(due[1])
                head = await reader.readuntil(b"\r\n\r\n")
                [length] = re.findall(rb"content-length: (\d+)", head)
                answers[due[0]] = int(head[9:12]), await reader.readexactly(int(length))
            writer.close()

        await asyncio.gather(*(work() for _ in range(min(width, len(calls)))))
        return [(calls[it], answers[it]) for it in sorted(answers)], time.monotonic() - began

    def _used(self) -> Counter[str]:
        def of(pids: list[int]) -> int:
            return sum(it.cpu_us for pid in pids for it in threads.of_process(pid))

        return Counter(teller=of([self._teller]), nodes=of(self._nodes))


def _own_cpu_us() -> float:
    usages = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    return sum(it.ru_utime + it.ru_stime for it in usages) * 1e6
