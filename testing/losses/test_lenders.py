"""A repayment that other changes of the same limit overtake."""

import time
import tomllib
from concurrent.futures import ThreadPoolExecutor, wait

from testing.open_bugs.caller import Caller
from testing.open_bugs.cut_off_shard import cut_off_from
from testing.open_bugs.deployed import Deployed
from testing.open_bugs.dev import Dev
from testing.open_bugs.ledger import members
from testing.open_bugs.site import Site
from testing.open_bugs.test_rights import OTHER_LANES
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


def test_a_teller_that_stalls_while_it_chooses_repays_no_lender_twice(site: Site) -> None:
    """Thirty calls are begun a millisecond apart, so that the stall finds some between two reads."""
    ledger = Deployed(site, shards=2).init().boot()
    teller, slow, count = ledger.custodian(), ledger.serve(name="slow"), 30

    with ThreadPoolExecutor(2 * count) as pool, ThreadPoolExecutor(count) as stalled:
        ids = list(pool.map(lambda it: teller.open(f"customer-{it}"), range(8 * count)))
        homes = ledger.node().get("ledger")["bucket_shards"]
        here, there = ([it for it in ids if homes[int(it) % 4096] == shard] for shard in (0, 1))
        borrowers, near, far, bank = here[:count], here[count : 2 * count], there[:count], here[-1]

        def set_limits(limit, lenders, **more):
            def update(borrower, lender):
                teller.update(borrower, limit=limit, lender=lender, **more).ok()

            list(pool.map(update, borrowers, lenders))

        ledger.pay(0, bank, 10**6)
        funding = [{"from": bank, "to": it, "amount": "100"} for it in near + far]
        list(pool.map(lambda it: teller.post("transfers", it).ok(), funding))
        set_limits("100", far)
        slow.get(f"accounts/{borrowers[0]}/statement")
        calls = []
        for it, lender in zip(borrowers, far, strict=True):
            calls.append(
                stalled.submit(slow.update, it, limit="0", lender=lender, timeout_ms=60_000)
            )
            time.sleep(0.001)
        ledger.pause("slow")
        set_limits("0", far)
        # It chooses from the borrowers' shard, and then waits to read the lenders.
        ledger.pause(*members(1))
        ledger.resume("slow")
        time.sleep(3)
        set_limits("100", near, wait_for="acknowledged")
        ledger.resume(*members(1))
        for it in calls:
            it.result()
    eventually("all is repaid", lambda: all(teller.balance(it) >= 100 for it in far))
    assert [teller.balance(it) for it in far] == [100] * count


def test_an_overdraft_can_be_repaid_after_both_accounts_have_a_new_custodian(site: Site) -> None:
    ledger = Dev(site)
    teller, heir = ledger.teller, ledger.custodian("heir", "--first-lane", OTHER_LANES)
    borrower, lender = ledger.open(), ledger.open(100)
    teller.update(borrower, limit="100", lender=lender).ok()
    for account in (borrower, lender):
        teller.update(account, owner=ledger.local("key", "show", "heir.key")).ok()
    heir.update(borrower, limit="0").ok()
    assert heir.balance(lender) == 100
