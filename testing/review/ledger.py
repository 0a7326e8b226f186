"""Ledgers of real processes on this machine, and the means to hurt them."""

import ctypes
import itertools
import json
import os
import shutil
import signal
import socket
import subprocess
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from .api import PATIENCE_S, until

#: Small limits, so that a light load reaches checkpoints, full channels and copying ahead.
SETTINGS = {
    "proof": {"cpu_ms": 30, "segments": 4},
    "block": {"interval_ms": 250},
    "disk": {"checkpoint_log_bytes": 65536},
    "limits": {"channel_receipts": 400, "uncopied_accounts": 8192},
}


def shell(*command):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{command} failed: {done.stderr}")
    return done.stdout


@contextmanager
def hidden(folder):
    """A plain file takes its place in one step, or a write under way could make the folder again."""

    def swap():
        here, exchange = -100, 2  # AT_FDCWD and RENAME_EXCHANGE
        if ctypes.CDLL(None).renameat2(here, bytes(folder), here, bytes(aside), exchange):
            raise OSError(f"cannot swap {folder}")

    (aside := folder.with_name(f"{folder.name}-away")).touch()
    swap()
    yield
    swap()


def committee_of(node):
    """A shard's number, `main`, or `verifier`."""
    kind, number, *_ = node.split("-")
    return int(number) if kind == "shard" else kind


def statuses(committee):
    """What each member that answered `kedge status` said."""
    return {it["name"]: it["status"] for it in committee["members"] if it["status"]}


def counters(committee):
    found = {node: Counter(it["counters"]) for node, it in statuses(committee).items()}
    return defaultdict(Counter, found)


def is_running(pid):
    """A process that has ended may linger unreaped, with one thread, but holds no locks."""
    with suppress(OSError):
        status = Path(f"/proc/{pid}/status").read_text()
        if f"Tgid:\t{pid}\n" not in status:
            return False  # Its id has gone to some thread.
        return "State:\tZ" not in status or "Threads:\t1\n" not in status
    return False


def parent_of(pid):
    with suppress(OSError):
        return int(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[1])
    return None


class Ledger:
    def __init__(self, kedge, folder):
        self.kedge, self.folder, self.settings = kedge, folder, dict(SETTINGS)
        self.cluster_file, self.genesis = folder / "cluster.toml", folder / "operator/genesis.bin"
        #: How to start each node, and the process of each that should be running.
        self.argv, self.pids = {}, {}
        self.children, self.shard_flags, self.main_flags = [], [], []

    def command(self, *words):
        return [self.kedge, *map(str, words)]

    def cli(self, *words):
        environment = os.environ | {"KEDGE_CLUSTER": str(self.cluster_file)}
        return subprocess.run(self.command(*words), env=environment, capture_output=True, text=True)

    def begin(self, *words, env=None):
        """Starts a command, and does not look at what it prints."""
        command = self.command(*words, "--cluster", self.cluster_file)
        return subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env=env
        )

    def begin_racing(self, *words):
        """With no temporary folder, payments take no turns, like those of several machines."""
        return self.begin(*words, env=os.environ | {"TMPDIR": str(self.folder / "absent")})

    def insist(self, *words, succeeded=lambda done: done.returncode == 0):
        """What a command prints, once it succeeds. Each failure goes to a log."""

        def attempt():
            if not succeeded(done := self.cli(*words)):
                with self.folder.with_name("commands.log").open("a") as log:
                    log.write(f"{words} ended with {done.returncode}: {done.stderr}")
            return succeeded(done) and done

        return until(attempt, words).stdout

    def status(self):
        """Once any node answers. The command fails during an outage, and still prints."""

        def is_answered(done):
            return done.stdout and json.loads(done.stdout)["anchored_height"] is not None

        found = json.loads(self.insist("status", "--json", succeeded=is_answered))
        return {"main": found["main"], **{it["shard"]: it for it in found["shards"]}}

    def members(self, committee):
        return [it for it in self.argv if committee_of(it) == committee]

    def wait(self, *nodes):
        done = self.cli("wait", "--timeout", PATIENCE_S, *nodes)
        if done.returncode:
            raise TimeoutError(f"the ledger did not heal (exit {done.returncode}): {done.stderr}")

    def data(self, node):
        return self.folder / "data" / node

    def spawn(self, argv, log):
        (self.folder / "logs").mkdir(parents=True, exist_ok=True)
        with (self.folder / "logs" / f"{log}.log").open("a") as file:
            child = subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=file, stderr=file)
        self.children.append(child)
        return child.pid

    def start(self, node, *flags):
        flags = [*flags, *self.shard_flags] if node.startswith("shard") else flags
        flags = [*flags, *self.main_flags] if node.startswith("main") else flags
        self.pids[node] = self.spawn([*self.argv[node], *flags], node)

    def send(self, node, number):
        os.kill(self.pids[node], number)

    def stop(self, *nodes, number=signal.SIGKILL):
        for it in nodes:
            self.send(it, number)
        for pid in [self.pids.pop(it) for it in nodes]:
            until(lambda: not is_running(pid), "a node to stop")

    def close(self):
        # `kedge dev` reaps a node that has ended, whose id may then go to a stranger.
        parents = {os.getpid(), *(it.pid for it in self.children if it.returncode is None)}
        own = [it for it in self.pids.values() if parent_of(it) in parents]
        for pid in own:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        for child in self.children:
            child.terminate()
            child.wait()
        until(lambda: not any(map(is_running, own)), "the nodes to stop")
        shutil.rmtree(self.folder / "data", ignore_errors=True)


class DevLedger(Ledger):
    """What `kedge dev` runs. It needs no privileges, and its network cannot be cut."""

    def open(self, shards):
        flags = [f"--set={table}.{name}={value}" for table, settings in self.settings.items()
                 for name, value in settings.items()]  # fmt: skip
        command = self.command("dev", "--dir", self.folder, "--shards", shards, "--accounts", 0)
        log = self.folder.with_suffix(".log")
        with log.open("w") as file:
            self.children.append(subprocess.Popen(command + flags, stdout=file, stderr=file))
        until(lambda: "\nready" in "\n" + log.read_text(), f"`ready` in {log}")
        self.meet()

    def meet(self):
        for it in json.loads((self.folder / "nodes.json").read_text()):
            if it["name"] not in self.argv:
                self.argv[it["name"]], self.pids[it["name"]] = it["argv"], it["pid"]

    def grow(self, shards):
        self.insist("dev-grow", "--dir", self.folder, "--shards", shards)
        self.meet()

    def displace(self, host, port):
        """Listens at a stopped node's address, and gives the node another."""
        return socket.create_server((host, port)), ("127.0.0.2", port)


class NetworkedLedger(Ledger):
    """Each node in a network namespace of its own, on one bridge. Run it in a namespace too."""

    subnets = itertools.count(1)

    def __init__(self, kedge, folder):
        super().__init__(kedge, folder)
        subnet = next(self.subnets)
        self.subnet, self.bridge = f"10.99.{subnet}", f"bridge{subnet}"
        #: The process that holds each address's namespace, and each node's address.
        self.machines, self.hosts = {}, {}
        #: The machines that have taken over another's address, and that address.
        self.borrowed = {}
        #: The operator's folder as it was before the ledger first started.
        self.unused_copy = folder.with_name(f"{folder.name}-unused")
        shell("ip", "link", "set", "lo", "up")
        shell("ip", "link", "add", "name", self.bridge, "up", "type", "bridge")
        shell("ip", "address", "add", f"{self.subnet}.254/24", "dev", self.bridge)

    def new_machine(self):
        host = f"{self.subnet}.{len(self.machines) + 1}"
        self.children.append(subprocess.Popen(["unshare", "--net", "sleep", "infinity"]))
        pid = self.machines[host] = self.children[-1].pid
        until(lambda: Path(f"/proc/{pid}/comm").read_text() == "sleep\n", "a namespace")
        shell("ip", "link", "add", "name", f"v{host}", "master", self.bridge, "up",
              "type", "veth", "peer", "name", "eth0", "netns", pid)  # fmt: skip
        shell(*self.on(host), "ip", "address", "add", f"{host}/24", "dev", "eth0")
        for device in ("lo", "eth0"):
            shell(*self.on(host), "ip", "link", "set", device, "up")
        return host

    def on(self, host):
        return ["nsenter", f"--net=/proc/{self.machines[host]}/ns/net"]

    def place(self, node, host):
        self.hosts[node] = host
        config = self.folder / "nodes" / node / "node.toml"
        self.argv[node] = self.on(host) + self.command(
            "node", "--config", config, "--data", self.data(node)
        )
        self.start(node)

    def topology(self, committees):
        return topology(committees, self.settings)

    def open(self, shards, make=("init", "--allow-no-store")):
        committees = [[self.new_machine() for _ in range(5)] for _ in range(shards + 1)]
        path = self.folder.with_suffix(".toml")
        path.write_text(self.topology(committees))
        shell(self.kedge, *make, path, "--dir", self.folder)
        shell("cp", "-a", self.folder, self.unused_copy)
        names = ["main", *(f"shard-{it}" for it in range(shards))]
        for name, hosts in zip(names, committees):
            for seat, host in enumerate(hosts):
                self.place(f"{name}-{seat}", host)
        shell(self.kedge, "bootstrap", "--dir", self.folder)
        self.wait()

    def grow(self, shards):
        """One more shard and one verifier. The buckets are left for a rebalance."""
        hosts, verifier = [self.new_machine() for _ in range(5)], self.new_machine()
        self.insist("prepare", "--dir", self.folder, "--committee", ",".join(hosts),
                    "--verifier", verifier)  # fmt: skip
        for seat, host in enumerate(hosts):
            self.place(f"shard-{shards - 1}-{seat}", host)
        self.place(next((self.folder / "nodes").glob("verifier-*")).name, verifier)
        self.insist("admit", "--dir", self.folder)

    def relocate(self, node):
        self.stop(node)
        host = self.new_machine()
        self.insist("relocate", "--dir", self.folder, "--node", node, "--address", host)
        self.place(node, host)

    def displace(self, host, port):
        """A socket belongs to the namespace of the thread that made it."""
        machine = next(self.hosts[it] for it in self.argv if self.address(it) == host)

        def listen():
            with open(f"/proc/{self.machines[machine]}/ns/net") as namespace:
                if ctypes.CDLL(None).setns(namespace.fileno(), 0):
                    raise OSError(f"cannot enter the namespace of {host}")
            return socket.create_server((host, port))

        with ThreadPoolExecutor(1) as thread:
            return thread.submit(listen).result(), (host, port + 2)

    def address(self, node):
        return self.borrowed.get(self.hosts[node], self.hosts[node])

    def cut(self, senders, receivers):
        """What the senders send to the receivers goes to a card that does not exist."""
        for sender in senders:
            lines = [f"neigh replace {self.address(it)} lladdr 02:00:00:00:00:01 dev eth0\n"
                     for it in receivers]  # fmt: skip
            command = [*self.on(self.hosts[sender]), "ip", "-batch", "-"]
            subprocess.run(command, input="".join(lines), text=True, check=True)

    def mend(self, node):
        shell(*self.on(self.hosts[node]), "ip", "neigh", "flush", "dev", "eth0", "nud", "permanent")


class SeparateLedger(NetworkedLedger):
    """Each machine has its own copy of its node's folder, so an old one can outlive its seat.

    Shard 1 proves its blocks whole, and so makes backups. Shard 0 proves them in segments.
    """

    def __init__(self, kedge, folder):
        super().__init__(kedge, folder)
        #: How to start each machine that has been replaced.
        self.retired = {}

    def data(self, node):
        return self.folder / "data" / self.hosts[node].replace(".", "-")

    def place(self, node, host):
        self.hosts[node], own = host, self.folder / "machines" / host
        shutil.copytree(self.folder / "nodes" / node, own)
        flags = ["--set", "proof.segments=1"] if committee_of(node) == 1 else []
        self.argv[node] = self.on(host) + self.command(
            "node", "--config", own / "node.toml", "--data", self.data(node), *flags
        )
        self.start(node)

    def retire(self, node):
        """The name by which the node's present machine is known from now on."""
        old = f"{node}-at-{self.hosts[node]}"
        self.hosts[old], self.retired[old] = self.hosts[node], self.argv[node]
        self.pids[old] = self.pids.pop(node)
        return old

    def start_retired(self, old):
        self.pids[old] = self.spawn(self.retired[old], old)

    def take_address(self, host, old):
        """The old machine keeps it too. `steer` says which of the two anybody reaches there."""
        self.borrowed[host] = self.address(old)
        shell(*self.on(host), "ip", "address", "flush", "dev", "eth0")
        shell(*self.on(host), "ip", "address", "add", f"{self.address(old)}/24", "dev", "eth0")

    def steer(self, senders, node):
        """A sender that is None stands for the clients."""
        command = [*self.on(self.hosts[node]), "ip", "-json", "link", "show", "eth0"]
        card = json.loads(subprocess.check_output(command))[0]["address"]
        for it in senders:
            prefix, device = (self.on(self.hosts[it]), "eth0") if it else ([], self.bridge)
            shell(*prefix, "ip", "neigh", "replace", self.address(node), "lladdr", card,
                  "dev", device)  # fmt: skip

    def scrap(self, olds):
        self.stop(*olds)
        self.plug(olds, "down")
        for it in olds:
            del self.hosts[it]
        for it in [*self.hosts]:
            self.mend(it)
        shell("ip", "neigh", "flush", "dev", self.bridge, "nud", "all")

    def plug(self, nodes, state):
        for it in nodes:
            shell("ip", "link", "set", f"v{self.hosts[it]}", state)


def topology(committees, tables=SETTINGS):
    lines = [f"main = {json.dumps(committees[0])}", f"shards = {json.dumps(committees[1:])}"]
    for table, settings in tables.items():
        lines += [f"[settings.{table}]", *(f"{name} = {it}" for name, it in settings.items())]
    return "\n".join(lines) + "\n"
