"""A call is answered by its timeout, with its outcome so far."""

from concurrent.futures import ThreadPoolExecutor

from .caller import terms
from .dev import Dev
from .ledger import members
from .lost_credit import stall
from .verdict import open_bug, promise
from .waiting import within

#: Only the first write from each bucket that has moved can show the bug.
MOVED, UNMOVED = range(2, 14, 2), [5]


@open_bug("UH1, ZR5")
def test_a_write_from_a_moved_bucket_gets_its_outcome_so_far_from_a_silent_shard(site, trigger):
    ledger = Dev(site, "--custodial", shards=2)
    for bucket in MOVED:
        ledger.ask("move", bucket, "--to", 1)
    stall(ledger, 1)
    once = ledger.teller.trying_for(0)

    def answer_in_silence(payer, timeout_s):
        """The shard falls silent once it has the payment. That is too late on a slow machine."""
        before = ledger.node().balance(payer)
        payment = terms(payer, 3, 1, timeout_ms=1000 * timeout_s)
        with ThreadPoolExecutor() as pool:
            call = pool.submit(once.post, "transfers", payment)
            within(timeout_s, lambda: ledger.node().balance(payer) < before)
            within(1, call.done)
            with ledger.paused(*members(1)):
                return call.result()

    payers = MOVED if trigger else UNMOVED
    answers = (answer_in_silence(payer, 3 + 5 * turn) for turn, payer in enumerate(payers))
    bare = next((it for it in answers if "legs" not in str(it)), None)
    promise(bare is None, bare)
