"""Stories of forged orders and of altered messages, beside the honest load."""

import random
import time

from ..api import cancellation, key_of, public, sign, states, transfer
from ..impostor import tapped
from .cast import HASTY, PROBED, SHARDS
from .faults import Faults
from .stage import second

VICTIM, THIEF, UNOPENED = PROBED[2], HASTY[7], 3_000_000


class Forgeries(Faults):
    def forged_orders(self):
        """Each is for the victim's next nonce, and none is recorded, so the books object to it."""
        key, thief, ledger_id = key_of(VICTIM), key_of(THIEF), self.api.ledger_id
        order = transfer(VICTIM, self.next_nonce(VICTIM), THIEF, 1)
        self.api.settle(key, [order])
        old, theft = sign(ledger_id, key, "orders", [order]), order | {"nonce": order["nonce"] + 1}
        good = sign(ledger_id, key, "orders", [theft])
        own = transfer(THIEF, self.next_nonce(THIEF), VICTIM, 1)
        return [
            old | {"orders": [theft]},
            old | {"orders": [order, theft]},
            good | {"orders": [theft | {"amount": "2"}]},
            good | {"orders": [cancellation(VICTIM, theft["nonce"])]},
            sign("ab" * 32, key, "orders", [theft]),
            sign(ledger_id, thief, "orders", [theft]),
            sign(ledger_id, thief, "orders", [theft]) | {"signer": good["signer"]},
            sign(ledger_id, thief, "orders", [own, theft]),
            sign(ledger_id, self.api.operator_key(), "orders", [theft]),
        ]

    def offer(self, name, body, nodes):
        """At a front door, or straight at a member. It tells whether the answer was a refusal."""
        api, path = random.choice([self.api, self.rpc]), "/payments"
        if random.random() < 0.3:
            api, path, body = self.rpc, "Node/Submit", {name: body}
        elif name == "openings":
            path = "/accounts"
        entry = api.call(None, path, body, node=random.choice(nodes), timeout=1)
        if path == "/payments" and states(entry):
            is_void = states(entry)[-1] in ("refused", "unknown")
            self.expect("", is_void, "a forged order was answered", [body, entry])
        return (entry["reply"] or {}).get("reason") in ("bad_signature", "not_owner", "not_operator")

    @second("D41 D56")
    def forgeries_while_leaders_die(self):
        """A thief tries to pay from an account, and it and the operator to give it another owner."""
        offers, refusals = [("orders", it) for it in self.forged_orders()], 0
        before = self.api.read(None, f"/accounts/{VICTIM}")
        for key, account in (key_of(THIEF), VICTIM), (key_of(THIEF), UNOPENED), (None, VICTIM):
            openings = [{"account": account, "owner": public(key_of(THIEF))}]
            key = key or self.api.operator_key()
            offers.append(("openings", sign(self.api.ledger_id, key, "openings", openings)))
        for _ in range(2):
            members, end = self.line_up(VICTIM % 3), time.monotonic() + 3
            with self.stopped(members[0]):
                while time.monotonic() < end:
                    refusals += self.offer(*random.choice(offers), members[1:])
        self.tried(refusals, "forgeries were refused for what they are")
        after = self.api.read(None, f"/accounts/{VICTIM}")
        is_same = all(before[it] == after[it] for it in ("owner", "nonce"))
        self.expect("", is_same, "a forgery changed an account", [before, after])

        def reason():
            found = (self.api.call(None, f"/accounts/{UNOPENED}")["reply"] or {}).get("reason")
            return found == "no_such_account"

        self.expect("", self.within(25, reason), "a thief opened an account")

    @second("D43 D44")
    def messages_are_altered(self):
        """Ahead of each message to one committee comes a forgery of it, with a stolen certificate."""
        for committee in "main", random.choice(SHARDS):
            with tapped(self.ledger, self.api, self.line_up(committee)) as forged:
                time.sleep(5)
            self.tried(forged.total(), "messages were forged")
            self.heal()
        # An altered proof is rejected, which rightly raises an alarm until a restart.
        self.lose_power(list(self.ledger.argv))
