"""What an entry in several buckets should do, by docs/integrating/entries.md."""

import random
from itertools import groupby

from ..books import BUCKETS
from ..keyed.tellers import Json

#: A step's position, payer, payee and amount.
Leg = tuple[int, str, str, int]


def subject(step: Json) -> str:
    return str(step.get("from") or step["check"])


def visits(steps: list[Json]) -> list[int]:
    """The number of each step's visit."""
    runs = groupby(steps, lambda it: int(subject(it)) % BUCKETS)
    return [visit for visit, (_, run) in enumerate(runs) for _ in run]


def is_binding(steps: list[Json]) -> bool:
    return visits(steps)[-1] > 0 and len({it["from"] for it in steps if "from" in it}) > 1


def amount_of(step: Json, has: int, results: list[int]) -> int:
    """What a payment comes to, given what its payer has and the results of the steps before it."""
    asked = step.get("amount") or step["up_to"]
    amount = (has if asked == "all" else int(asked)) - sum(
        results[it] for it in step.get("less", [])
    )
    return max(0, min(amount, has) if "up_to" in step else amount)


def predict(steps: list[Json], balances: dict[str, int], terms: dict[str, Json]) -> Json:
    """The outcome of an entry that meets no other, and the balances after it. No account has a `max`."""
    has, numbers = dict(balances), visits(steps)
    results: list[int] = []
    legs: list[Leg] = []
    paid_out = 0
    for at, step in enumerate(steps):
        account, reason = subject(step), None
        if numbers[at] == numbers[-1]:
            for _, _, payee, amount in legs[paid_out:]:
                has[payee] += amount
            paid_out = len(legs)
        if "check" in step:
            result = has[account]
            if not int(step.get("at_least", result)) <= result <= int(step.get("at_most", result)):
                reason = "check_failed"
        else:
            result = amount_of(step, max(0, has[account]), results)
            if numbers[at] and not terms[account].get("remote_debits"):
                reason = "no_remote_debits"
            elif result and has[account] - result < int(terms[account].get("min", 0)):
                reason = "insufficient_funds"
            elif result:
                has[account] -= result
                legs.append((at, account, step["to"], result))
        if reason:
            return {"outcome": [reason, at], "balances": balances}
        results.append(result)
    for _, _, payee, amount in legs[paid_out:]:
        has[payee] += amount
    return {"outcome": [list(it) for it in legs], "balances": has}


def some_steps(balances: dict[str, int], payees: list[str], is_alone: bool) -> list[Json]:
    """Only a caller that is alone subtracts a check's result, which nobody else could verify."""
    steps: list[Json] = []
    count, accounts = random.choice([2, 2, 3, 3, 4, 6, 8]), list(balances)
    if random.random() < 0.2:  # With one payer, a leg can come back alone.
        accounts = [random.choice(accounts)]
    for at in range(count):
        if random.random() < 0.2 and (at < count - 1 or any("from" in it for it in steps)):
            account = random.choice(list(balances))
            bound, slack = random.choice([("at_least", -1), ("at_most", 1)])
            edge = balances[account] + slack * random.choice([-1, 0, 300, 3000, 3000])
            steps.append({"check": account, bound: str(max(0, edge))})
            continue
        payer = random.choice(accounts)
        near = max(balances[payer], 40)
        amount = str(random.choice([near, near + 1, *(near // it for it in (2, 5, 5, 9, 9, 30))]))
        measure = random.choice(
            [("amount", amount)] * 6 + [("up_to", amount)] * 2 + [("up_to", "all")]
        )
        payee = random.choice([it for it in payees if it != payer])
        step: Json = dict([("from", payer), ("to", payee), measure])
        step["reference"] = random.randbytes(6).hex()
        earlier = [it for it in range(at) if is_alone or "from" in steps[it]]
        if earlier and random.random() < 0.2:
            step["less"] = [random.choice(earlier)]
        steps.append(step)
    return steps
