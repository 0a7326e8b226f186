"""PostgreSQL with four standbys, of which two must have flushed a commit: three disks of five."""

import contextlib
import glob
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from processes import COPIES, disk_bytes, free_ports, output, server

HERE = Path(__file__).resolve().parent
BALANCE = 10**9
PATIENCE_S = 60
# Its server will not run as root.
USER = "postgres" if os.geteuid() == 0 else None
SETTINGS = [
    "listen_addresses=127.0.0.1",
    "unix_socket_directories=",
    "max_connections=300",
    "shared_buffers=2GB",
    "wal_buffers=64MB",
    "max_wal_size=8GB",
    "checkpoint_timeout=30min",
    "jit=off",
]


def add_arguments(add):
    newest = max(glob.glob("/usr/lib/postgresql/*/bin"), default="/usr/bin")
    add("--postgres", type=Path, default=newest, help="the folder of its programs")
    add("--postgres-clients", type=int, default=16, help="each has one transfer under way")
    add("--postgres-set", action="append", default=[], metavar="KEY=VALUE", help="a setting")
    # With it PostgreSQL did 17,657 a second, in one trial of 6 s on an earlier machine. Off by
    # default, because others can then read a balance that a failover would undo. Turn it on only to
    # see what that guarantee costs PostgreSQL. No journal entry covers it: see journal/runs/peers.md.
    add("--postgres-unlock-early", action="store_true", help="see schema.sql")


def run(options, folder):
    if USER:
        shutil.chown(folder, USER)
    ports = free_ports()

    def program(name, *arguments):
        return output(options.postgres / name, *arguments, user=USER, cwd=folder)

    def at(copy):
        return ["--host=127.0.0.1", f"--port={ports[copy]}", "--username=ledger"]

    def sql(text):
        return program("psql", *at(0), "-qAt", "--command", text, "postgres").strip()

    with contextlib.ExitStack() as stack:

        def start(copy):
            own = [f"port={ports[copy]}", f"cluster_name=copy{copy}", *options.postgres_set]
            settings = [f"--{setting}" for setting in SETTINGS + own]
            command = [options.postgres / "postgres", "-D", folder / str(copy), *settings]
            how = {"user": USER, "cwd": folder, "stderr": subprocess.DEVNULL}
            stack.enter_context(server(command, signal.SIGQUIT, **how))
            ready = [options.postgres / "pg_isready", "--quiet", *at(copy)]
            wait_until(lambda: subprocess.run(ready, check=False).returncode == 0)

        program("initdb", "--username=ledger", "--auth=trust", "--locale=C", folder / "0")
        start(0)
        sql((HERE / "schema.sql").read_text())
        sql(f"INSERT INTO accounts SELECT generate_series(1, {options.accounts}), {BALANCE}")
        sql("VACUUM (FREEZE, ANALYZE)")
        for copy in range(1, COPIES):
            program("pg_basebackup", *at(0), "-R", "--checkpoint=fast", "-D", folder / str(copy))
            start(copy)
        sql("ALTER SYSTEM SET synchronous_standby_names = 'ANY 2 (*)'")
        sql("SELECT pg_reload_conf()")
        quorum = "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'"
        wait_until(lambda: int(sql(quorum)) == COPIES - 1)

        shutil.copy(HERE / "pay.pgbench", folder)
        pgbench = ["pgbench", *at(0), *load(options)]
        if options.warm_seconds:
            program(*pgbench, f"--time={options.warm_seconds}", "postgres")
        printed = program(*pgbench, f"--time={options.seconds}", "--log", "postgres")
        wrong, version = int(sql(f"SELECT wrong_balances({BALANCE})")), sql("SELECT version()")

    logs = folder.glob("pgbench_log.*")
    waits_us = sorted(int(line.split()[2]) for log in logs for line in log.read_text().splitlines())
    return {
        "per_s": float(re.search(r"tps = ([\d.]+)", printed)[1]),
        "p99_ms": waits_us[len(waits_us) * 99 // 100] / 1000,
        "seconds": options.seconds,
        "counts": wrong == 0,
        "version": version,
        "settings": SETTINGS + options.postgres_set + load(options),
        "disk_bytes": disk_bytes(folder / "0"),
        "raw": printed,
    }


def load(options):
    return [
        *("--file=pay.pgbench", "--protocol=prepared", "--no-vacuum", "--jobs=4"),
        f"--client={options.postgres_clients}",
        f"--define=accounts={options.accounts}",
        f"--define=unlock_early={int(options.postgres_unlock_early)}",
    ]


def wait_until(holds):
    deadline = time.monotonic() + PATIENCE_S
    while not holds():
        if time.monotonic() > deadline:
            raise RuntimeError("PostgreSQL did not start")
        time.sleep(0.1)
