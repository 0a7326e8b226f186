"""A ledger under `kedge dev`, with accounts 1 to 100, two currencies and a teller."""

import itertools
import json
from collections.abc import Sequence

from .caller import Caller, terms
from .ledger import Ledger
from .site import Site
from .waiting import eventually

SETTINGS = ["disk.reserve_bytes=1048576", "store.log_segment_bytes=1048576"]


class Dev(Ledger):
    def __init__(
        self, site: Site, *flags: object, shards: int = 1, settings: Sequence[str] = ()
    ) -> None:
        super().__init__(site, "ledger")
        self._names = (f"customer-{number}" for number in itertools.count())
        size = ["--accounts", 100, "--shards", shards, "--proof-ms", 1]
        changes = [f"--set={it}" for it in (*SETTINGS, *settings)]
        dev = site.spawn("dev", ["dev", "--dir", self.folder, *size, *changes, *flags])
        site.cleanup.callback(self.kill_all)

        def has_spoken() -> bool:
            is_ready = any(line.startswith("ready") for line in site.log("dev").splitlines())
            return is_ready or dev.poll() is not None

        eventually("the ledger is ready", has_spoken)
        assert dev.poll() is None, site.log("dev")

        processes = json.loads((self.folder / "nodes.json").read_text())
        if "--no-teller" not in flags:
            teller = json.loads((self.folder / "teller.json").read_text())
            self.teller = Caller(teller["url"].split("//")[1], teller["token"])
            processes.append(teller | {"name": "teller"})
        for process in processes:
            self.arguments[process["name"]] = process["argv"][1:]
            self.pids[process["name"]] = process["pid"]

    def issuer(self, currency: str) -> str:
        currencies = self.teller.get("currencies").ok()["currencies"]
        return str(next(it["issuer"] for it in currencies if it["code"] == currency))

    def open(self, funds: int = 0, currency: str = "USD", shard: int | None = None) -> str:
        """Opens an account of the teller's, pays it `funds`, and returns its number."""
        opened = (self.teller.open(name, currency=currency) for name in self._names)
        account = next(it for it in opened if shard is None or self.shard_of(it) == shard)
        if funds:
            self.fund(account, funds, currency)
        return account

    def fund(self, account: str, amount: int, currency: str = "USD") -> None:
        funding = terms(self.issuer(currency), account, amount, currency=currency)
        assert self.teller.post("transfers", funding).ok()["status"] == "credited"

    def token(self, actions: str, *accounts: str) -> Caller:
        """A caller of the teller who may do only that, and only with those accounts."""
        scope = ["--config", self.folder / "teller", "--accounts", ",".join(accounts)]
        return Caller(self.teller.address, self.local("teller", "token", actions, *scope))
