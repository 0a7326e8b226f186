"""Tokens that end, or never allowed it, on connections that are already open and busy."""

import re
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from ..keyed.callers import new_key
from ..keyed.tellers import NAMES, Json, Tellers, insist
from .trial import Trial, payment, tried

#: A teller heeds a revocation within this many seconds.
GRACE_S = 2
#: It is longer than the check waits for a read.
WATCH_S = 6


def use_until(tellers: Tellers, end: Callable[[], object], token: str | None = None) -> list[Json]:
    """Keeps every connection in use. A call `is_late` if it began after `end` had returned."""
    ended: list[float] = []

    def use(teller: str, turn: int) -> list[Json]:
        """A call that hangs then holds up no other kind."""
        calls: list[Json] = []
        about: Json = {"teller": teller, "token": token}
        body = payment(1, 2 + turn, wait_for="acknowledged", timeout_ms=500)
        kinds = [
            lambda: tellers.pay(new_key(), body, None, **about),
            lambda: tellers.status(1, "first", None, **about),
            lambda: tellers.balance(turn, None, **about),
        ]
        while not ended or time.monotonic() < ended[0] + WATCH_S:
            calls.append(kinds[turn // len(NAMES)]())
            time.sleep(0.01)
        return calls

    with ThreadPoolExecutor(9) as threads:
        using = threads.map(use, NAMES * 3, range(9))
        try:
            time.sleep(2)
            end()
        finally:
            ended.append(time.monotonic())
        calls = [it for each in using for it in each]
    for name in NAMES:
        tried(any(it["code"] == 200 for it in calls if it["teller"] == name), f"answer of {name}")
    return [it | {"is_late": it["began"] > ended[0]} for it in calls]


def expect_none_served(trial: Trial, ids: str, calls: list[Json], what: str) -> None:
    tried(calls := [it for it in calls if it["is_late"]], "call afterwards")
    served = [it for it in calls if it["code"] in (200, 402, 404)]
    answers = {(it["code"], (it["reply"] or {}).get("reason")) for it in calls}
    trial.expect(ids, not served, what, served[-1:] or str(answers))


def expect_no_effect(trial: Trial, calls: list[Json]) -> None:
    """A payment that was on its way when the token ended may be unknown, but not refused."""
    refused = [it for it in calls if it["body"] and (it["reply"] or {}).get("outcome") == "refused"]
    unsent = [it for it in calls if it["body"] and it["is_late"]]
    reads = (insist(partial(trial.tellers.status, 1, it["key"], None)) for it in refused + unsent)
    paid = [it for it in reads if it["code"] != 404]
    trial.expect("D42 D97", not paid, "it was refused, and paid", paid or len(refused))


def give_tellers(trial: Trial, token: str) -> None:
    tellers = trial.tellers
    tellers.processes.stop(*NAMES)
    file = tellers.folder / "cluster.toml"
    file.write_text(re.sub(r'(?m)^token = ".*"', f'token = "{token}"', file.read_text()))
    for name in NAMES:
        tellers.start(name)


def a_tellers_own_token_ends(trial: Trial) -> None:
    """Its links to the members outlive the token with which it opened them."""
    with trial.running(2) as ledger:
        (tellers := trial.tellers).open_for_trial_accounts()
        give_tellers(trial, ledger.insist("token", "pay", "--id", 71).strip())
        calls = use_until(tellers, partial(ledger.insist, "revoke", 71))
        expect_none_served(trial, "D42 D53", calls, "a revoked token still serves")
        give_tellers(trial, lasting := ledger.insist("token", "pay").strip())
        expect_no_effect(trial, calls)

        token, issued = ledger.insist("token", "pay", "--expires-in", "10s"), time.monotonic()
        give_tellers(trial, token.strip())
        calls = use_until(tellers, lambda: time.sleep(max(0, issued + 11 - time.monotonic())))
        expect_none_served(trial, "D135", calls, "an expired token still serves")
        ready = [tellers.call(None, "GET", "/readyz", teller=it)["code"] for it in NAMES]
        trial.expect("D135", set(ready) == {503}, "a teller with no token is ready", ready)
        give_tellers(trial, lasting)
        expect_no_effect(trial, calls)


def a_callers_token_ends(trial: Trial) -> None:
    """Over HTTP/2, several callers' tokens share a connection."""

    def revoke() -> None:
        settings = tellers.folder / "teller.toml"
        rest = re.sub(r"(?m)^revoked_tokens.*\n", "", settings.read_text())
        settings.write_text(f"revoked_tokens = [{revoked['id']!r}]\n{rest}")
        time.sleep(GRACE_S)

    with trial.running(2):
        (tellers := trial.tellers).open_for_trial_accounts()
        tellers.use_http2()
        revoked = tellers.issue("read,pay")
        calls = use_until(tellers, revoke, revoked["token"])
        expect_none_served(trial, "B35", calls, "a revoked token still serves")

        token, issued = tellers.issue("read,pay", "--expires-in", "5s")["token"], time.monotonic()
        calls = use_until(tellers, lambda: time.sleep(max(0, issued + 6 - time.monotonic())), token)
        expect_none_served(trial, "B35", calls, "an expired token still serves")

        narrow, codes = tellers.issue("read,pay", "--accounts", 60)["token"], set()
        for name in NAMES * 5:
            key = new_key()
            about: Json = {"teller": name, "token": narrow}
            insist(partial(tellers.pay, key, payment(61, 63, wait_for="acknowledged"), teller=name))
            codes.add(tellers.pay(key, payment(61, 63), None, **about)["code"])
            codes.add(tellers.status(61, key, None, **about)["code"])
            codes.add(tellers.balance(61, None, **about)["code"])
        trial.expect("B35", codes == {403}, "a token got another's rights", str(codes))


TRIALS = [a_tellers_own_token_ends, a_callers_token_ends]
