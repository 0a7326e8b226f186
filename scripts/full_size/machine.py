"""What one machine runs for as long as the ledger is up."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
import zlib
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from . import store
from .plan import Plan
from .usage import sample

SAMPLE_EVERY_S = 2
#: Members that found no bucket have asked again after this long.
STORE_RETRY_S = 6


@dataclass(frozen=True)
class Machine:
    """`folder` is this machine's own copy. Logs and results go to `out`."""

    kedge: str
    folder: Path
    host: str
    out: Path

    @property
    def plan(self) -> Plan:
        return Plan.load(self.folder)

    @property
    def cluster(self) -> str:
        return f"--cluster {self.folder}/ledger/cluster.toml"

    def ask(self, line: str) -> str:
        return subprocess.check_output([self.kedge, *line.split()], text=True)

    def run_nodes(self, settings: list[str]) -> None:
        nodes = self.plan.nodes_on(self.host)
        for shard in {it.split("-")[1] for it in nodes if it.startswith("shard-")}:
            self.ask(f"seed --dir {self.folder}/ledger --shard {shard}")
        stores = store.gateways(self.plan.stores)
        endpoint = store.endpoint(stores[zlib.crc32(self.host.encode()) % len(stores)])
        flags = "".join(f" --set {it}" for it in [f"objects.endpoint={endpoint}", *settings])
        os.environ.update(store.environment(self.folder))
        line = f"{self.kedge} node --config {self.folder}/ledger/nodes"
        self.serve({it: f"{line}/{it}{flags}" for it in nodes})

    def run_store(self) -> None:
        self.serve(store.commands(self.folder, self.host, self.plan.stores))

    def bootstrap(self) -> None:
        store.make_bucket(self.folder, self.plan.stores[-1])
        time.sleep(STORE_RETRY_S)
        self.ask(f"bootstrap --dir {self.folder}/ledger --never-started --timeout 300")
        self.make_teller_folder()

    def make_teller_folder(self) -> Path:
        """It also gets every teller's address. Only the first call for a ledger opens lanes."""
        plan, teller = self.plan, self.folder / "teller"
        tellers, key = plan.tellers_on(plan.fronts), f"{self.folder}/ledger/operator/custodian.key"
        self.ask(f"teller init {teller} {self.cluster} --key {key} --rows {len(tellers)}")
        shutil.copytree(self.folder / "tellers", teller, dirs_exist_ok=True)
        token = self.ask(f"teller token read,pay,metrics --config {teller}").strip()
        for name in tellers:
            front, _, port = name.rpartition("-")
            address = {"url": f"https://{front}:{port}", "token": token, "authority": "teller.pem"}
            (teller / f"{name}.json").write_text(json.dumps(address))
        return teller

    def run_tellers(self) -> None:
        plan, teller = self.plan, self.make_teller_folder()
        # The teller's loop and links, the kernel and any generator need the other half.
        threads = max(1, len(os.sched_getaffinity(0)) // 2 // len(plan.ports))
        line = f"{self.kedge} teller --config {teller} --threads {threads} --listen 0.0.0.0"
        self.serve({f"teller-{self.host}-{port}": f"{line}:{port}" for port in plan.ports})

    def serve(self, lines: dict[str, str]) -> None:
        """Runs these commands until it is stopped, and notes what each of them uses."""
        signal.signal(signal.SIGTERM, lambda *_: sys.exit())
        with ExitStack() as stack:
            running = {}
            for name, line in lines.items():
                log = stack.enter_context((self.out / f"{name}.log").open("ab"))
                process = subprocess.Popen(line.split(), stdout=log, stderr=log)
                stack.enter_context(process)
                stack.callback(process.terminate)
                running[name] = process
            self.watch(running)
        sys.exit(f"{', '.join(lines)} stopped; see the logs in {self.out}")

    def watch(self, running: dict[str, subprocess.Popen[bytes]]) -> None:
        """Notes what each process uses, until all have ended."""
        while any(it.poll() is None for it in running.values()):
            for name, process in running.items():
                if process.poll() is None:
                    with (self.out / f"{name}.usage").open("a") as file:
                        print(json.dumps(sample(process.pid)), file=file)
            time.sleep(SAMPLE_EVERY_S)
