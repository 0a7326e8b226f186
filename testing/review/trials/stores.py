"""What comes back from an object store: keys for a longer window, and a whole shard."""

import shutil
import time
from functools import partial

from ..api import until
from ..keyed.tellers import NAMES, Json, insist
from .trial import Trial, payment, report, tried


def store(trial: Trial) -> Json:
    (folder := trial.folder / "objects").mkdir()
    return {"url": f'"{folder}"', "local_blocks": 4, "sync_ms": 300}


def rebuild(trial: Trial, shard: int, waits: bool = True) -> float:
    """Loses all five machines, and rebuilds them. Gives a time before the new ones started."""
    ledger = trial.ledger
    ledger.stop(*(members := ledger.members(shard)))
    flags = ["--accept-data-loss", "--dir", ledger.folder, "--shard", shard]
    ledger.insist("last-resort", "rebuild", *flags)
    lost_by = time.monotonic()
    for node in members:
        shutil.rmtree(ledger.data(node), ignore_errors=True)
        (ledger.folder / "nodes" / node / "data").rename(ledger.data(node))
        ledger.place(node, ledger.hosts[node])
    if waits:
        ledger.wait()
    ledger.insist("proof-cost", 30, "--shard", shard)
    return lost_by


def the_key_window_grows(trial: Trial) -> None:
    """Keys are left to the store under a window of nothing, and are then sent again."""

    def pay_all() -> list[str]:
        calls = (partial(tellers.pay, f"key-{it}", payment(1, 2)) for it in range(30))
        return [insist(it)["reply"].get("id") for it in calls]

    def restart() -> None:
        ledger.stop(*members)
        for node in members:
            ledger.start(node)

    def has_first_keys() -> bool:
        return any(it.exists() for it in first_files)

    small: Json = {"store": {"archive_segment_heights": 2, "index_file_heights": 8}}
    small |= {"disk": {"checkpoint_log_bytes": 1000}, "block": {"interval_ms": 100}}
    with trial.running(1, objects=store(trial), **small) as ledger:
        (tellers := trial.tellers).open_for_trial_accounts()
        members, ids = ledger.members(0), pay_all()
        first_files = [it for node in members for it in ledger.data(node).glob("index-keys-*")]
        tried(first_files, "file of keys")
        ledger.insist("policy", "--key-window-hours", 0, "--forget-older-keys")
        restart()
        ledger.wait()
        load = ["--workload", "peak", "--rate", 20, "--seconds", 10]
        until(lambda: report(trial.bench(*load)) and not has_first_keys(), "the keys to go")
        ledger.insist("policy", "--key-window-hours", 168)
        again = pay_all()
        trial.expect("D130", again == ids, "a key did not give its first outcome", again)


def a_payer_moves_after_a_rebuild(trial: Trial) -> None:
    """It pays again only at its new home."""
    with trial.running(2, objects=store(trial)) as ledger:
        (tellers := trial.tellers).open_for_trial_accounts()
        insist(lambda: tellers.pay("kept", payment(4, 6)))
        ledger.insist("proof-cost", 20_000, "--shard", 0)
        lost = insist(lambda: tellers.pay("lost", payment(4, 6, wait_for="acknowledged")))["reply"]
        rebuild(trial, 0)
        read = partial(tellers.call, None, "GET", f"/v1/transfers/{lost['id']}")
        tried(insist(read)["code"] == 404, "lost transfer")
        ledger.insist("move", 4, "--to", 1)
        insist(lambda: tellers.pay("next", payment(4, 7)))
        entry = insist(read)
        trial.expect("D128", entry["code"] == 404, "a lost id names another", entry["reply"])


def a_reopening_is_lost(trial: Trial) -> None:
    """Its account had taken a credit, amid sure ones. The rebuilt shard sends that one back."""

    def set_closed(is_closed: bool, stage: str) -> None:
        body = {"closed": is_closed, "wait_for": stage}
        call = partial(tellers.call, "deal", "PATCH", "/v1/accounts/4", body, token=token)
        tried(insist(partial(call, key=stage))["code"] == 200, "change of the account")

    with trial.running(2, objects=store(trial)) as ledger:
        (tellers := trial.tellers).open_for_trial_accounts()
        token = tellers.issue("read,freeze")["token"]
        set_closed(True, "settled")
        ledger.insist("proof-cost", 60_000, "--shard", 0)
        set_closed(False, "acknowledged")
        payees = {"before": 6, "unsure": 4, "after": 6}
        for key, payee in payees.items():
            insist(partial(tellers.pay, key, payment(5, payee, wait_for="final"), None))
        until(lambda: tellers.balance(6, None)["reply"]["balance"] == str(10**9 + 2), "the credits")
        answers = []
        for name in NAMES:
            body = payment(5, 4, wait_for="credited", timeout_ms=100)
            answers.append(tellers.status(5, "after", None, teller=name))
            answers.append(tellers.status(5, "unsure", None, teller=name))
            answers.append(tellers.pay("unsure", body, None, teller=name))
        rebuild(trial, 0)
        ends = {
            key: insist(partial(tellers.pay, key, payment(5, payee), None))["reply"]["status"]
            for key, payee in payees.items()
        }
        tried(ends["unsure"] == "returned", f"return in {ends}")
        said = {(it["key"], it["reply"]["status"]) for it in answers if it["code"] == 200}
        tried(("after", "credited") in said, "status of a sure credit")
        holds = all(status in ("in_flight", ends[key]) for key, status in said)
        trial.expect("D131", holds, "a credit was taken back", (str(said), ends))


TRIALS = [the_key_window_grows, a_payer_moves_after_a_rebuild, a_reopening_is_lost]
