"""Stories of machines that a committee has gone on without."""

import time

from ..api import key_of, sign, transfer
from ..rpc import Rpc
from .cast import PROBED, SHARDS
from .faults import Faults
from .stage import HEALS_S, second


class Holdouts(Faults):
    @second("D76 B5")
    def a_survivor_of_two_deaths_loses_its_disk(self):
        """Its leader's, in every shard at once. Nobody is asked for a word."""
        lines = [self.line_up(it) for it in SHARDS]

        def are_excused():
            return all(len(it["excused"]) == 2 for each in SHARDS for it in self.said(each).values())

        with self.stopped(*(it for members in lines for it in members[3:])):
            if self.expect("D28", self.within(20, are_excused), "dead seats were not excused"):
                self.goes_on()
                with self.stopped(*(leaders := [members[0] for members in lines])):
                    self.empty(*leaders)
                self.goes_on()

    def ask_the_replaced(self, door, node, payer, orders):
        """The `Node` service gives the member's own answer. It tells whether there was a reply."""
        signed = sign(self.api.ledger_id, key_of(payer), "orders", orders)
        calls = {"Node/Ask": {"account": payer}, "Node/Submit": {"orders": signed}}
        entries = [door.call(None, *it, node=node, timeout=1) for it in calls.items()]
        for it in entries:
            self.expect("B11 B3", it["outcome"] != "answered", "a replaced machine answered", it)
        return any(it["reply"] for it in entries)

    @second("D77 D31")
    def a_replaced_leader_wakes_alone(self):
        """It still takes itself for the leader, and is offered a nonce that its successors have used."""
        ledger, payer = self.ledger, PROBED[0]
        (node, *colleagues), host = self.line_up(0), ledger.new_machine()
        door, nonce = Rpc(ledger.cluster_file, self.record), self.next_nonce(payer)
        door.channel(node)  # While `authority.pem` still allows the old certificate.
        with self.paused(node):
            self.part([node], colleagues)
            time.sleep(2)
            words = ["replace", "--dir", ledger.folder, "--node", node, "--address", host]
            if not self.command("", *words, seconds=60):
                return self.mend(ledger.argv)
            self.api.settle(key_of(payer), [transfer(payer, nonce, PROBED[1], 1)])
        ledger.cut(colleagues, [old := ledger.retire(node)])
        ledger.place(node, host)
        rival, end, replies = [transfer(payer, nonce, PROBED[2], 2)], time.monotonic() + 5, 0
        while time.monotonic() < end:
            replies += self.ask_the_replaced(door, node, payer, rival)
        self.tried(replies, "refusals came from the old machine")
        self.mend([old, *colleagues])

        def says_so():
            self.ask_the_replaced(door, node, payer, rival)
            return "replaced" in self.fetch(node, "/readyz", api=door)[1]

        self.expect("D63", self.within(HEALS_S, says_so), "it did not say that it is replaced")
        ledger.stop(old)
        self.api.reload()
