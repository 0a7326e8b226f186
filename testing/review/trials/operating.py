"""Restores, retentions, large ledgers, stopped committees and wrong clocks."""

import os
import shutil
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from ..api import until
from ..keyed.market.traders import Traders
from ..keyed.rolling import Fleet
from ..keyed.tellers import NAMES, Json, insist
from ..ledger import shell
from ..promises.hardware import Hardware
from ..promises.timing import within
from .trial import Trial, TrialLedger, payment, report, tried


def tellers_after_a_restore(trial: Trial) -> None:
    def expect(code: int, reason: str | None, attempt: Callable[[], Json]) -> None:
        entry = insist(attempt)
        reply = entry["reply"].get("transfers", [{}])[0].get("error", entry["reply"])
        got = reply["status"] if "reason" in reply else entry["code"], reply.get("reason")
        trial.expect("D107", got == (code, reason), f"a restored teller did not say {code}", got)

    def pay_old_key() -> Json:
        return tellers.pay("old", payment(1, 2))

    backup = trial.folder / "backup"
    with trial.running(2) as old:
        (tellers := trial.tellers).open_for_trial_accounts()
        insist(pay_old_key)
        old.insist("backup", backup)
    new = tellers.ledger = TrialLedger(trial.kedge, trial.folder / "restored")
    try:
        new.open(1, make=("restore", "--genesis", old.genesis, backup))
        key = tellers.folder.with_name("custodian.key")
        new.insist("teller", "init", tellers.folder, "--key", key, "--rows", 1)
        list(map(tellers.start, NAMES))
        expect(401, "token_invalid", pay_old_key)
        tellers.token, old_token = tellers.issue("read,pay,cancel")["token"], tellers.token
        expect(409, "restored_ledger", pay_old_key)
        expect(409, "restored_ledger", lambda: tellers.pay("new", payment(1, 2)))
        expect(409, "restored_ledger", lambda: tellers.status(1, "old"))
        expect(409, "restored_ledger", lambda: tellers.cancel(1, "old", {}))
        batch = {"transfers": [payment(1, 2, key="old")]}
        expect(409, "restored_ledger", lambda: tellers.batch(batch))
        new.insist("teller", "accept-restore", "--config", tellers.folder)
        tellers.processes.stop(*NAMES)
        list(map(tellers.start, NAMES))
        expect(401, "token_invalid", lambda: tellers.balance(1, token=old_token))
        expect(200, None, lambda: tellers.pay("new", payment(1, 2)))
        left = insist(lambda: tellers.balance(1))["reply"]["balance"]
        trial.expect("D107", left == str(10**9 - 2), "a refused key paid", left)
    finally:
        tellers.processes.close()
        new.close()


def retentions(trial: Trial) -> None:
    """Members ask for eight blocks: first with no signature, and then inside the key window."""

    def load() -> None:
        report(trial.bench("--workload", "peak", "--rate", 100, "--seconds", 8))

    def is_kept() -> bool:
        calls = (trial.api.call(None, "/shards/0/feed?from=0.0", node=it) for it in members)
        return not any((it["reply"] or {}).get("reason") == "pruned" for it in calls)

    settings: Json = {"disk": {"retention_blocks": 8}, "store": {"archive_segment_heights": 4}}
    block = {"interval_ms": 100}
    with trial.running(1, 1000, block=block | {"key_window_hours": 0}, **settings) as ledger:
        members = ledger.members(0)
        load()
        trial.expect("D108", is_kept(), "history was pruned with no signature", "nothing pruned")
        ledger.insist("retention", 8)
        until(lambda: not is_kept(), "pruning")
    with trial.running(1, block=block, **settings) as ledger:
        ledger.insist("retention", 8)
        trial.tellers.open_for_trial_accounts()
        first = insist(lambda: trial.tellers.pay("key", payment(1, 2)))["reply"]
        load()
        ledger.stop(*members)
        for node in members:
            for path in ledger.data(node).glob("index-*"):
                path.unlink()
            ledger.start(node)
        again = insist(lambda: trial.tellers.pay("key", payment(1, 2)))["reply"]
        holds = again == first | {"replayed": True} and is_kept()
        trial.expect("D108", holds, "a retention took a key's block", again)


def peak_bytes(ledger: TrialLedger, *words: object) -> int:
    environment = os.environ | {"KEDGE_CLUSTER": str(ledger.cluster_file)}
    quiet = subprocess.DEVNULL
    child = subprocess.Popen(ledger.command(*words), env=environment, stdout=quiet, stderr=quiet)
    _, status, usage = os.wait4(child.pid, 0)
    tried(status == 0, f"success of {words}")
    return usage.ru_maxrss * 1024


def a_large_ledger(trial: Trial) -> None:
    """One shard of the target. A few payments between a few accounts are then checkpointed."""
    accounts, made = 16_000_000, trial.folder / "made"
    with trial.running(1, accounts, disk={"checkpoint_log_bytes": 65536}) as ledger:
        rows = (f"{it * 2000},{it % 50 + 1},99,1\n" for it in range(5000))
        (trace := trial.folder / "trace.csv").write_text("at_us,from,to,amount\n" + "".join(rows))
        report(trial.bench("--trace", trace))
        disk, whole = ledger.data("shard-0-0"), ledger.folder / "nodes/shard-0-0/accounts.bin"
        until(lambda: list(disk.glob("checkpoint-0*")), "a checkpoint")
        ledger.stop("shard-0-0")
        # Beside what changed, the documents give each checkpoint a 64th of the buckets.
        sizes = max(it.stat().st_size for it in disk.glob("checkpoint-*")), whole.stat().st_size
        trial.expect("B39", sizes[0] < sizes[1] / 50, "a checkpoint is large", sizes)
        backup, topology = trial.folder / "backup", ledger.folder.with_suffix(".toml")
        commands: list[list[object]] = [["audit"], ["export"], ["backup", backup]]
        commands += [["restore", backup, topology, "--dir", made, "--genesis", ledger.genesis]]
        for words in [*commands, ["init", topology, "--allow-no-store", "--dir", made]]:
            peak = peak_bytes(ledger, *words)
            trial.expect("B39", peak < 2e9, "it needs 2 GB", f"{words[0]}: {peak // 10**6} MB")
            shutil.rmtree(made, ignore_errors=True)


def a_committee_needs_an_operator(trial: Trial) -> None:
    """One machine dies in a power cut."""
    with trial.running(1) as ledger:
        trial.tellers.open_for_trial_accounts()
        ledger.stop(*(members := ledger.members(0)))
        for node in members[1:]:
            ledger.start(node)
        time.sleep(20)
        said = {
            "status": ledger.cli("status").stdout,
            "pay": ledger.cli("pay", 1, 2, 1, "--timeout", 10).stderr,
            "teller": str(trial.tellers.pay("key", payment(1, 2, timeout_ms=10_000))["reply"]),
        }
        for client, text in said.items():
            trial.expect("B66", "kedge switched-off" in text, f"{client} names no command", text)
        ledger.insist("switched-off", members[0])
        reply = insist(lambda: trial.tellers.pay("key", payment(1, 2)))["reply"]
        trial.expect("B66", reply["status"] == "credited", "the command did not help", reply)


def a_clock_is_past_its_certificate(trial: Trial) -> None:
    with trial.running(1) as ledger:
        ledger.stop(node := "shard-0-1")
        Hardware(ledger).turn([node], "clock_offset_s", 10 * 365 * 86400)
        ledger.start(node)
        done = ledger.cli("wait", node, "--timeout", 60)
        trial.expect("D94", not done.returncode, "it did not join", done.stderr)
        alarms = {it["name"]: it["status"]["alarms"] for it in ledger.status()[0]["members"]}
        holds = [name for name, it in alarms.items() if "clock" in str(it)] == [node]
        trial.expect("D94", holds, "not just that node doubts its clock", alarms)


def a_loan_is_abandoned(trial: Trial) -> None:
    """Its teller dies while the lender's money is on its way to a till, and nobody resends."""

    def funds() -> int:
        return int(insist(lambda: tellers.balance(lender))["reply"]["balance"])

    def send(teller: str) -> Json:
        path, body = "/v1/accounts/@ann:GBP", {"limit": "7"}
        return traders.call("deal", "PATCH", path, body=body, key="loan", teller=teller)

    with trial.running(2) as ledger, ThreadPoolExecutor(1) as thread:
        (tellers := trial.tellers).open_for_trial_accounts()
        (traders := Traders(trial.api, tellers, threading.Event())).open()
        lender = traders.numbers["float:GBP"]
        for shard, account in enumerate([lender, traders.numbers["ann:GBP"]]):
            ledger.insist("move", account, "--to", shard)
        before = funds()
        ledger.insist("proof-cost", 5000)
        thread.submit(send, NAMES[0])
        until(lambda: funds() < before, "the lender to pay the till")
        tellers.processes.stop(NAMES[0])
        began = time.monotonic()
        ledger.insist("proof-cost", 30)
        is_back = within(600, lambda: funds() == before)
        trial.expect("D124", is_back, "it stays in the till", f"{time.monotonic() - began:.0f} s")
        got = [insist(lambda: send(NAMES[1]))["reply"]["limit"] for _ in range(2)], before - funds()
        trial.expect("D124", got == (["7"] * 2, 7), "a late resend did not lend once", got)


def dev_on_two_cores(trial: Trial) -> None:
    """Its shards and proofs are the defaults, as in the README."""
    cores, ledger = os.sched_getaffinity(0), Fleet(trial.kedge, trial.kedge, trial.folder / "dev")
    os.sched_setaffinity(0, sorted(cores)[-2:])
    try:
        shell("ip", "link", "set", "lo", "up")
        ledger.open_with_tellers()
        for words in ["pay", 1, 2, 250], ["audit"]:
            done = ledger.cli(*words)
            trial.expect("D66", not done.returncode, "it failed", done.stdout + done.stderr)
    finally:
        os.sched_setaffinity(0, cores)
        ledger.close()


TRIALS = [tellers_after_a_restore, retentions, a_committee_needs_an_operator]
TRIALS += [a_clock_is_past_its_certificate, a_large_ledger, a_loan_is_abandoned]
TRIALS += [dev_on_two_cores]
