"""A repayment that other changes of the same limit overtake."""

import tomllib
from concurrent.futures import ThreadPoolExecutor, wait

from testing.open_bugs.caller import Caller
from testing.open_bugs.deployed import Deployed
from testing.open_bugs.site import Site
from testing.open_bugs.test_rebuilds import cut_off_from
from testing.open_bugs.waiting import eventually

# Nothing shows when a teller has chosen its lender. If it has yet to, the call is rightly refused,
# so the race is run again with a longer head start.
HEAD_STARTS_S = [2, 8, 30]


def test_a_repayment_that_two_changes_overtake_gives_its_lender_no_other_loan(site: Site) -> None:
    ledger = Deployed(site, shards=2).init().boot()
    teller, cut = ledger.custodian(), site.root / "cut"
    far_nodes = tomllib.loads(ledger.topology.read_text())["shards"][1]
    environment = cut_off_from(site, far_nodes)
    opened = (teller.open(f"customer-{number}") for number in range(1000))

    def open_on(shard: int) -> str:
        return next(it for it in opened if ledger.shard_of(it) == shard)

    def lend(borrower: str, lender: str) -> None:
        ledger.pay(0, lender, 100)
        teller.update(borrower, limit="100", lender=lender).ok()

    def race(slow: Caller, head_start_s: int) -> None:
        borrower, near, far = open_on(0), open_on(0), open_on(1)
        lend(borrower, far)
        with ThreadPoolExecutor() as pool:
            # It chooses its lender from the borrower's shard, and then waits to read that lender.
            late = pool.submit(slow.update, borrower, limit="0", lender=far, timeout_ms=60_000)
            assert not wait([late], head_start_s).done, late.result()
            teller.update(borrower, limit="0").ok()
            lend(borrower, near)
            cut.unlink()
            answer = late.result()
        if answer.code != 200:
            assert answer.get("reason") == "wrong_lender", answer
            teller.update(borrower, limit="0").ok()
        eventually("all is repaid", lambda: teller.balance(near) + teller.balance(far) == 200)
        balances = {"near": teller.balance(near), "far": teller.balance(far)}
        assert balances["far"] == 100, (balances, answer)

    for head_start_s in HEAD_STARTS_S:
        cut.touch()
        race(ledger.serve(name="slow-teller", environment=environment), head_start_s)
        ledger.kill("slow-teller")
