"""Buckets are placed by their load, and a shard is emptied, while callers pay by key."""

import json
import random
import time
from collections import Counter
from functools import partial
from itertools import pairwise

from ..books import BUCKETS
from ..keyed.tellers import insist
from .trial import Trial, payment, report, tried

SHARDS = 3


def homes(trial: Trial) -> list[int]:
    return list(trial.api.read(None, "/ledger")["bucket_shards"])


def all_load_is_on_one_shard(trial: Trial) -> None:
    """Its 200 busy accounts are far from equal. The trace says what the true load is."""

    def shares() -> list[float]:
        loads, places = Counter[int](), homes(trial)
        for account, count in lines.items():
            loads[places[account % BUCKETS]] += count
        return [round(SHARDS * loads[it] / lines.total(), 2) for it in range(SHARDS)]

    with trial.running(SHARDS) as ledger:
        (tellers := trial.tellers).open_for_trial_accounts()
        busy = random.sample([it for it, home in enumerate(homes(trial)) if it and not home], 200)
        draws = random.choices(busy, [1 / it for it in range(1, 201)], k=20_000)
        pairs = [it for it in pairwise(draws) if it[0] != it[1]]
        lines = Counter(account for pair in pairs for account in pair)
        rows = [f"{4000 * at},{payer},{payee},1\n" for at, (payer, payee) in enumerate(pairs)]
        (trace := trial.folder / "trace.csv").write_text("at_us,from,to,amount\n" + "".join(rows))
        pay = partial(tellers.pay, "early", payment(busy[0], busy[1]))
        first = insist(pay)["reply"]
        load = trial.bench("--trace", trace, "--keyed", "--teller", tellers.files()[0])

        time.sleep(12)
        ledger.insist("rebalance", "--by-load", "--seconds", 10)
        trial.expect("D133", max(shares()) <= 1.25, "a shard is still too busy", shares())
        before = homes(trial)
        for _ in range(3):
            ledger.insist("rebalance", "--by-load", "--seconds", 10)
            time.sleep(4)
        trial.expect("D133", homes(trial) == before, "a later run moved buckets", shares())
        refusal = ledger.cli("rebalance")
        trial.expect("D133", refusal.returncode, "a plain rebalance undid it", refusal.stderr)

        ledger.insist("rebalance", "--without", 0)
        after = homes(trial)
        others = sum(was != now for was, now in zip(before, after, strict=True) if was)
        trial.expect("D134", 0 not in after and not others, "the wrong moves", Counter(after))
        tried(load.poll() is None, "load during the last rebalance")
        found = report(load)
        is_whole = found["credited"] == found["offered"]
        trial.expect("D20", is_whole, "payments failed", json.dumps(found["credit_ms"]))

        due = Counter({busy[0]: -1, busy[1]: 1})
        for payer, payee in pairs:
            due.update({payer: -1, payee: 1})
        again = insist(pay)["reply"]
        trial.expect("B26", again == first | {"replayed": True}, "a key lost its outcome", again)
        balances = {it: insist(partial(tellers.balance, it, None))["reply"] for it in busy}
        wrong = [it for it in busy if int(balances[it]["balance"]) != 10**9 + due[it]]
        trial.expect("B1", not wrong, "wrong balances", wrong)


TRIALS = [all_load_is_on_one_shard]
