"""The stories that could lose data for good. Each has a ledger of its own, with no other load."""

import os
import time

from ..api import is_decided, key_of, payments, states, transfer
from ..runbook import CONSENT
from .cast import PATIENT, PROBED
from .stage import HEALS_S, Stage, story


class Apart(Stage):
    def pay(self, count=1, stage="acknowledged"):
        """It gives the last payment's reference, which the log has as it is."""
        orders = [transfer(PATIENT, self.nonce + it, PROBED[0], 1) for it in range(count)]

        def is_there():
            """A call whose time is up answers before its stage."""
            entry = self.api.pay(key_of(PATIENT), orders, stage)
            is_early = stage == "final" and not all(it.get("is_final") for it in payments(entry))
            return is_decided(states(entry)) and not is_early

        self.within(20, is_there)
        self.nonce += count
        return bytes.fromhex(orders[-1]["reference"])

    def pay_on_three_disks_and_flip_a_bit(self):
        """The main shard is off, so that the payment is not yet final. Then all power is lost."""
        members, main = self.line_up(0), self.ledger.members("main")
        self.kill(*main)
        self.part(members[:3], members[3:])
        reference = self.pay()
        self.kill(*members)
        self.mend(members)
        logs = [it for it in self.files(members[2], "log-*") if reference in it.read_bytes()]
        self.tried(len(logs), "logs had the payment to flip")
        for it in logs:
            it.write_bytes(
                it.read_bytes().replace(reference, bytes([reference[0] ^ 1]) + reference[1:])
            )
        self.start(*main)
        return members

    @story("D24 D30", is_apart=True)
    def last_resort_beside_a_flipped_bit(self):
        """One holder is dead and one is damaged. No word may make them pass over the third's copy.

        The command should refuse, since a milder one will do, so each member is also told directly.
        """
        dead, *left = self.pay_on_three_disks_and_flip_a_bit()
        self.start_roll_calls(*left)
        self.ledger.cli("last-resort", "start", left[1], CONSENT, "--timeout", 6)
        for it in [*left[1:], left[0]]:
            self.rpc.instruct(it, {"force_start": {"seats": [int(dead[-1])]}})
            time.sleep(1.5)
        self.command("", "switched-off", dead, seconds=60)
        self.start(dead)

    @story("D29", is_apart=True)
    def naming_two_beside_a_flipped_bit(self):
        """The two that are named hold the only sound copies, so the word must not be taken."""
        members = self.pay_on_three_disks_and_flip_a_bit()
        self.start_roll_calls(*members[2:])
        self.ledger.cli("switched-off", *members[:2], "--timeout", 6)
        self.start(*members[:2])

    @story("D24 D29", is_apart=True)
    def naming_an_excused_seat_beside_two_old_disks(self):
        """Two old logs excuse the very seat that holds the last copy of a payment."""

        def lose(node):
            self.kill(node)
            self.within(20, lambda: not self.ledger.cli("excuse", node).returncode)

        a, b, c, d, e = self.line_up(0)
        lose(e)
        self.copy_disks([b, c])
        lose(d)
        self.start(e)
        self.cli("wait", e, seconds=20)
        lose(a)
        self.kill(*(main := self.ledger.members("main")))
        self.pay()
        self.kill(b, c, e)
        self.put_back_disks([b, c])
        self.start_roll_calls(*main, b, c, d)
        self.ledger.cli("switched-off", a, "--timeout", 6)
        self.start(a, e)

    @story("B19 D24 D25", is_apart=True)
    def archives_cut_short_in_turn(self):
        """Damage moves from seat to seat, and each is reported healthy before the next."""
        for count in [1] * 66 + [2000] * 10:  # Two files are filled, and then the logs are cut.
            self.pay(count, "final")
        self.scribe.save_books()
        for node in self.line_up(0):
            with self.stopped(node):
                self.damaged(node)
                os.truncate(self.files(node, "archive-*")[1], 0)
            self.command("", "wait", node, seconds=HEALS_S)
