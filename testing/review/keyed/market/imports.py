"""`kedge import` is killed, run twice at once and run again, while buckets move."""

import random
import time
from functools import partial

from ..stories import Storm
from ..tellers import insist
from .traders import SECOND

LINES = 300


def imports(storm: Storm) -> None:
    """A file is imported while buckets move, by commands that race and are killed."""
    ledger, prefix = storm.ledger, random.randbytes(4).hex()
    balances = {f"{prefix}-{it}": random.randint(-50, 999) for it in range(LINES)}
    path = storm.tellers.folder.with_name("customers.csv")
    path.write_text("name,balance\n" + "".join(f"{it},{due}\n" for it, due in balances.items()))
    words = ["import", path, "--currency", SECOND, "--config", storm.tellers.folder]
    with storm.operating():
        for _ in range(3):
            with ledger.begin(*words) as one, ledger.begin(*words) as other:
                time.sleep(random.uniform(0.1, 1.5))
                one.kill()
                other.kill()
        with ledger.begin(*words):
            ledger.insist(*words)
        ledger.insist(*words)
    for name, due in balances.items():
        reply = insist(partial(storm.tellers.call, None, "GET", f"/v1/accounts/@{name}"))["reply"]
        storm.imported.append(int(reply["id"]))
        storm.record.write("imported", account=int(reply["id"]), due=due, shown=reply["balance"])
