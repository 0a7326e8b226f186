"""A ledger of separate processes, driven only by its commands and its HTTP interfaces."""

import json
import os
import signal
import subprocess
import tomllib
from collections.abc import Iterator, Mapping
from contextlib import AbstractContextManager

from testing import processes

from .caller import Caller, Json
from .site import KEDGE, Site
from .waiting import TIMEOUT_S, eventually

ALL_ACTIONS = "read,pay,cancel,open,freeze,rekey,hold,refund,lend,events"
BUCKETS = 4096


def members(shard: int | str) -> list[str]:
    committee = "main" if shard == "main" else f"shard-{shard}"
    return [f"{committee}-{seat}" for seat in range(5)]


class Ledger:
    """What is the same however the ledger was started. `folder` is the operator's."""

    def __init__(self, site: Site, name: str) -> None:
        self.site = site
        self.folder = site.root / name
        self.arguments: dict[str, list[object]] = {}
        self.pids: dict[str, int] = {}

    def run(self, *arguments: object, stdin: str = "") -> "subprocess.CompletedProcess[str]":
        """Runs a command in the site's folder."""
        return subprocess.run(
            [str(KEDGE), *map(str, arguments)],
            cwd=self.site.root,
            env=os.environ | {"KEDGE_CLUSTER": str(self.folder / "cluster.toml")},
            input=stdin,
            capture_output=True,
            text=True,
            timeout=3 * TIMEOUT_S,
            check=False,
        )

    def local(self, *arguments: object) -> str:
        """Runs a command that must succeed, and returns its stdout."""
        done = self.run(*arguments)
        assert done.returncode == 0, done
        return done.stdout.strip()

    def attempt(
        self, *arguments: object, seconds: int = TIMEOUT_S
    ) -> "subprocess.CompletedProcess[str]":
        """Runs a command that talks to the ledger, and may fail."""
        return self.run(*arguments, "--timeout", seconds)

    def ask(self, *arguments: object) -> str:
        """Runs a command that talks to the ledger and must succeed, however busy the machine."""
        return self.local(*arguments, "--timeout", TIMEOUT_S)

    def pay(self, payer: int | str, payee: int | str, amount: int, *flags: object) -> None:
        self.ask("pay", payer, payee, amount, "--wait", "final", *flags)

    def new_key(self, file: str) -> str:
        """Writes a secret key, and returns its public key."""
        self.local("key", "new", file)
        return self.local("key", "show", file)

    def start(self, *names: str, environment: Mapping[str, str] | None = None) -> None:
        for name in names:
            log = f"{self.folder.name}-{name}"
            self.pids[name] = self.site.spawn(log, self.arguments[name], environment).pid

    def kill(self, *names: str, how: signal.Signals = signal.SIGKILL) -> None:
        processes.end([self.pids.pop(name) for name in names], self.site.root, how)

    def pause(self, *names: str) -> None:
        processes.pause([self.pids[name] for name in names], self.site.root)

    def resume(self, *names: str) -> None:
        processes.resume([self.pids[name] for name in names], self.site.root)

    def paused(self, *names: str) -> AbstractContextManager[None]:
        return processes.paused([self.pids[name] for name in names], self.site.root)

    def stop(self, *names: str) -> None:
        self.kill(*names, how=signal.SIGTERM)

    def restart(self, *names: str) -> None:
        self.stop(*names)
        self.start(*names)
        self.ask("wait", *names)

    def last_resort(self, word: str, member: str) -> None:
        """The command gives members that have just been started only a few seconds to show up."""

        def is_taken() -> bool:
            done = self.attempt("last-resort", word, member, "--accept-data-loss")
            is_early = "three running members" in done.stderr or "is not what" in done.stderr
            assert done.returncode == 0 or is_early, done
            print(done.stderr, end="")
            return done.returncode == 0

        eventually(f"`last-resort {word}` is taken", is_taken)

    def kill_all(self) -> None:
        self.kill(*self.pids)

    def status(self) -> dict[str, Json]:
        """What each node that answers says of itself."""
        return {it["node"]: it for it in reports(json.loads(self.run("status", "--json").stdout))}

    def status_of(self, name: str) -> Json:
        """`kedge status` waits only briefly for each node, so this asks until the node answers."""
        return eventually(f"{name} answers", lambda: self.status().get(name))

    def alarms(self) -> list[str]:
        return sorted({alarm for it in self.status().values() for alarm in it["alarms"]})

    def node(self, name: str = "main-0") -> Caller:
        cluster = tomllib.loads((self.folder / "cluster.toml").read_text())
        return Caller(cluster["nodes"][name], cluster["token"])

    def shard_of(self, account: int | str) -> int:
        return int(self.node().get("ledger").ok()["bucket_shards"][int(account) % BUCKETS])

    def appoint(self, folder: str = "teller", *flags: object) -> None:
        """Makes a teller's folder, for the custodian whose key is in `FOLDER.key`."""
        if not (self.site.root / f"{folder}.key").exists():
            self.new_key(f"{folder}.key")
        self.ask("teller", "init", folder, "--key", f"{folder}.key", "--rows", 1, *flags)
        settings = self.site.root / folder / "teller.toml"
        settings.write_text(settings.read_text().split("[tls]")[0])

    def serve(
        self, folder: str = "teller", name: str = "", environment: Mapping[str, str] | None = None
    ) -> Caller:
        """Starts a teller, whose process is named for its folder by default."""
        name, address = name or folder, self.site.address()
        token = self.local("teller", "token", ALL_ACTIONS, "--config", folder)
        self.arguments[name] = ["teller", "--config", folder, "--listen", address, "--threads", 2]
        self.start(name, environment=environment)
        teller = Caller(address, token)
        teller.get("currencies").ok()
        return teller

    def custodian(self, folder: str = "teller", *flags: object) -> Caller:
        """Appoints a custodian, and starts its teller."""
        self.appoint(folder, *flags)
        return self.serve(folder)


def reports(status: Json) -> Iterator[Json]:
    if isinstance(status, dict) and "readiness" in status:
        yield status
    elif isinstance(status, dict | list):
        for part in status.values() if isinstance(status, dict) else status:
            yield from reports(part)
