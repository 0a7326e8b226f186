"""Stories in which a refusal would be easy to give falsely: part of the call may have had its effect.

Their payers' orders are not recorded. A cancellation, some time later, shows who has each nonce.
"""

import random
import signal
import threading
from collections import Counter
from contextlib import contextmanager, suppress
from functools import partial

import grpc

from ..api import cancellation, is_decided, key_of, payments, sign, states, transfer
from ..rpc import pay_request, problem
from .cast import HASTY, PROBED, SHARDS
from .faults import Faults
from .load import run_all
from .stage import second
from .timing import nap


class Doubts(Faults):
    @contextmanager
    def each_payer(self, act):
        """Each acts again and again meanwhile, and counts what it is told."""
        over, told = threading.Event(), Counter()

        def repeat(payer):
            while not over.is_set():
                told.update(act(payer))

        roles = [partial(repeat, it) for it in HASTY[:6]]
        (payers := threading.Thread(target=run_all, args=[roles, self.record], daemon=True)).start()
        self.visitors.append(payers)
        yield told
        over.set()
        self.expect("D2", self.within(40, lambda: not payers.is_alive()), "a payer got no answer")

    def see_who_won(self, orders, told):
        """`told` has a state for each order. What was refused must never have taken its nonce."""
        nap(0, 0.5)
        cancellations = [cancellation(it["payer"], it["nonce"]) for it in orders]
        found = self.api.settle(key_of(orders[0]["payer"]), cancellations, call=None)
        for order, state, winner in zip(orders, told, found):
            is_right = state == "unknown" or (state == "refused") == (winner == "cancelled")
            self.expect("D1 B5", is_right, f"an order was called {state}, falsely", [order, winner])
        return told

    def shake(self):
        for fault in self.kill_two, self.pause_in_turn:
            self.everywhere(fault, SHARDS)

    def pay_beside_a_stranger(self, payer):
        own = transfer(payer, self.next_nonce(payer), PROBED[0], 1)
        other = random.choice([PROBED[(payer + 1) % 3], 3_000_001 + random.randrange(3)])
        # A used nonce is told as a conflict to any signer, who may be a former owner. No other is.
        free = self.next_nonce(other) if other in PROBED else 0
        nonce = random.choice([0, free, free + 10**6])
        batch = random.sample([own, stray := transfer(other, nonce, payer, 1)], 2)
        api, timeout_ms = random.choice([self.api, self.rpc]), random.choice([1, 30, 1500, 1500])
        entry = api.pay(key_of(payer), batch, timeout_ms=timeout_ms, call=None)
        if found := states(entry):
            told = payments(entry)[batch.index(stray)]
            taker = told.get("record", {}).get("transfer", told.get("record", {}))
            is_taken = (taker.get("payer"), taker.get("nonce")) == (other, nonce)
            is_taken &= told["state"] == "conflict" and taker.get("reference") != stray["reference"]
            is_void = is_taken or not is_decided([told["state"]])
            self.expect("D41", is_void, "an order of another's account was answered", entry)
        state = found[batch.index(own)] if found else entry["outcome"].replace("unsent", "refused")
        return self.see_who_won([own], [state])

    @second("D15")
    def half_of_a_batch_is_bad(self):
        """Its other payer is on another shard, and has another owner or does not exist."""
        with self.each_payer(self.pay_beside_a_stranger) as told:
            self.shake()
        self.tried(min(told["refused"], told["credited"] + told["in_flight"]), f"of each, in {dict(told)}")

    def stream(self, tokens, doors, payer):
        key, first, told = key_of(payer), self.next_nonce(payer), ["unknown"] * 40
        orders = [transfer(payer, first + it, PROBED[0], 1) for it in range(len(told))]
        waits = {"timeout_ms": 2000, "wait_for": random.choice(["acknowledged", "credited"])}
        requests = [pay_request(sign(self.api.ledger_id, key, "orders", [it]) | waits) | {"tag": tag}
                    for tag, it in enumerate(orders)]  # fmt: skip
        with suppress(grpc.RpcError):
            for it in self.rpc.replies("PayStream", requests, random.choice(doors), tokens[-1]):
                is_failure = "failure" in it
                told[it["tag"]] = problem(it["failure"])[0] if is_failure else it["payments"][0]["state"]
        return self.see_who_won(orders, told)

    @second("D58")
    def streams_are_ended(self):
        """Their tokens are revoked, their doors are stopped cleanly, and then leaders fail."""
        tokens, doors = [self.new_token("pay")], [self.line_up(it)[0] for it in ("main", 0)]
        with self.each_payer(partial(self.stream, tokens, doors)) as told:
            for door in doors * 2:
                nap(0.3, 0.6)
                self.command("", "revoke", tokens[-1], seconds=25)
                tokens.append(self.new_token("pay"))
                nap(0.3, 0.6)
                self.ledger.stop(door, number=signal.SIGTERM)
                self.start(door)
                self.command("", "wait", door, seconds=40)
            self.shake()
        self.tried(min(told["unknown"], told["credited"]), f"of each, in {dict(told)}")
