"""Passes under wrong clocks, and custodians that must not see each other's customers."""

import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from ..api import key_of, public
from ..keyed.callers import new_key
from ..keyed.tellers import NAMES, Json, Tellers, insist, is_transient
from ..promises.hardware import Hardware
from ..statuses import stories
from .stores import store
from .trial import Trial, payment, report, tried

#: Each is further from the others than a pass lasts.
CLOCK_OFFSETS_S = [-900, 0, 900, 1800]
FAULTS = [stories.moves, stories.rebuild, stories.tellers_fail, stories.crashes]


def passes_meet_wrong_clocks(trial: Trial) -> None:
    """Clocks jump while links are open, and clients reach the leaders only through followers."""

    def pay(teller: str) -> None:
        entry = insist(partial(tellers.pay, new_key(), payment(1, 2), None, teller=teller))
        trial.record.expect(entry["code"] == 200, "D45 D145", "a teller's payment failed", entry)
        done = ledger.cli("pay", 3 + NAMES.index(teller), 8, 1, "--timeout", 120)
        trial.record.expect(not done.returncode, "D45 D145", "a command failed", done.stderr)

    with trial.running(2) as ledger, ThreadPoolExecutor(len(NAMES)) as threads:
        hardware = Hardware(ledger)
        for node in list(ledger.argv):
            ledger.stop(node)
            ledger.start(node)
            ledger.wait(node)
        (tellers := trial.tellers).open_for_trial_accounts()
        for _ in range(6):
            for node in ledger.argv:
                hardware.turn([node], "clock_offset_s", random.choice(CLOCK_OFFSETS_S))
            list(threads.map(pay, NAMES))
            with ledger.unreachable([ledger.hosts[stories.leader(trial, it)] for it in range(2)]):
                list(threads.map(pay, NAMES))
            ledger.insist("move", 2, "--to", random.randrange(2))
        found = report(trial.bench("--workload", "peak", "--rate", 200, "--seconds", 5, "--check"))
        holds = found["check"]["ok"] and found["credited"] == found["offered"]
        trial.expect("D45 D145", holds, "a load failed", found["check"])


def second_custodian(trial: Trial) -> Tellers:
    other = Tellers(trial.ledger, trial.record)
    other.folder = other.processes.folder = trial.folder / "second" / "tellers"
    other.folder.parent.mkdir()
    other.rights += ["--first-lane", str(1 << 33)]
    other.open(key_of("second custodian").private_bytes_raw())
    return other


def open_customers(tellers: Tellers, prefix: str) -> dict[str, list[int]]:
    """The custodian keeps one kind, gives one away, and opens one for its customer's key."""

    def open_account(name: str, **more: str) -> int:
        call = partial(tellers.call, None, "POST", "/v1/accounts", {"name": prefix + name} | more)
        return int(insist(call)["reply"]["id"])

    def give_away(name: str) -> int:
        path = f"/v1/accounts/{(account := open_account(name))}"
        entry = insist(partial(tellers.call, "deal", "PATCH", path, owner, key=new_key()))
        tried(entry["code"] == 200, f"new owner: {entry}")
        return account

    tellers.token = tellers.issue("read,open,rekey,events")["token"]
    owner = {"owner": f"public:{public(key_of('customer'))}"}
    with ThreadPoolExecutor(6) as threads:
        return {
            "kept": list(threads.map(open_account, "abcdef")),
            "given": list(threads.map(give_away, "ghijkl")),
            "own": list(threads.map(partial(open_account, **owner), "mnopqr")),
        }


def accounts_with_events(tellers: Tellers) -> set[int]:
    accounts: set[int] = set()
    page: Json = {"next": "beginning", "more": True}
    while page["more"]:
        path = f"/v1/events?from={page['next']}&limit=5000"
        page = insist(partial(tellers.call, None, "GET", path))["reply"]
        accounts |= {int(it["data"].get("account", 0)) for it in page["events"]}
    return accounts


def custodians_keep_apart(trial: Trial) -> None:
    """Tellers forget what they have found, while the openings move, are evicted and are rebuilt."""

    def read(tellers: Tellers, account: int) -> Json:
        part = random.choice(["", "/statement", "/holds"])
        return tellers.call(None, "GET", f"/v1/accounts/{account}{part}", account=account)

    def pry(tellers: Tellers, visible: list[int]) -> None:
        while not over.wait(0.05):
            entry = read(tellers, account := random.choice(trial.movers))
            if not is_transient(entry["code"]):
                holds = entry["code"] == (200 if account in visible else 403)
                trial.record.expect(holds, "D146", "a wrong sight of an account", entry)
            codes[entry["code"]] += 1

    over, codes = threading.Event(), Counter[int | None]()
    with trial.running(2, objects=store(trial)), ThreadPoolExecutor(8) as threads:
        trial.tellers.open_for_trial_accounts()
        both = [trial.tellers, other := second_custodian(trial)]
        try:
            customers = list(map(open_customers, both, "ab"))
            trial.movers = [it for each in customers for kind in each.values() for it in kind]
            sights = [it["kept"] + it["given"] for it in customers]
            load = trial.bench("--workload", "peak", "--rate", 100, "--seconds", 900)
            time.sleep(10)  # The tellers hear of each other.
            prying = [threads.submit(pry, *it) for it in zip(both * 4, sights * 4, strict=True)]
            for story in FAULTS * 2:
                story(trial)
            over.set()
            load.kill()
            for it in prying:
                it.result()
            for tellers, visible in zip(both, sights, strict=True):
                shown = accounts_with_events(tellers) & {*trial.movers}
                trial.expect(
                    "D146", shown == {*visible}, "wrong events", sorted(shown ^ {*visible})
                )
        finally:
            over.set()
            other.processes.close()
    tried(codes[200] and codes[403], f"answer of each kind in {codes}")


TRIALS = [passes_meet_wrong_clocks, custodians_keep_apart]
