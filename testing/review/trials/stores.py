"""What comes back from an object store: keys for a longer window, and a whole shard."""

import shutil
from functools import partial

from ..api import until
from ..keyed.tellers import Json, insist
from .trial import Trial, payment, report, tried


def store(trial: Trial) -> Json:
    (folder := trial.folder / "objects").mkdir()
    return {"url": f'"{folder}"', "local_blocks": 4, "sync_ms": 300}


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
        ledger.stop(*(members := ledger.members(0)))
        flags = ["--accept-data-loss", "--dir", ledger.folder, "--shard", 0]
        ledger.insist("last-resort", "rebuild", *flags)
        for node in members:
            shutil.rmtree(ledger.data(node))
            (ledger.folder / "nodes" / node / "data").rename(ledger.data(node))
            ledger.start(node)
        ledger.wait()
        ledger.insist("proof-cost", 30, "--shard", 0)
        read = partial(tellers.call, None, "GET", f"/v1/transfers/{lost['id']}")
        tried(insist(read)["code"] == 404, "lost transfer")
        ledger.insist("move", 4, "--to", 1)
        insist(lambda: tellers.pay("next", payment(4, 7)))
        entry = insist(read)
        trial.expect("D128", entry["code"] == 404, "a lost id names another", entry["reply"])


TRIALS = [the_key_window_grows, a_payer_moves_after_a_rebuild]
