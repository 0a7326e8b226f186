"""The released ledger meets a loss or an outage while it is still at level 3."""

from testing.open_bugs.caller import terms
from testing.open_bugs.ledger import members
from testing.open_bugs.lost_credit import LostCredit
from testing.open_bugs.released import Released


def test_a_closing_turns_back_no_credited_payment_that_a_rebuild_has_lost(site):
    ledger = Released(site)
    credit = LostCredit(ledger)
    credit.report()
    ledger.rebuild(1)
    payment = credit.close_payee(lambda: ledger.start(*members(1)), is_source_paused=True)
    assert payment["status"] == "credited"


def test_the_level_does_not_rise_while_the_store_lacks_a_final_block(site):
    ledger = Released(site)
    store, away = ledger.folder / "objects", site.root / "away"
    store.rename(away)
    store.touch()
    teller = ledger.serve("ledger/teller", "teller")
    issuer = teller.get("currencies").ok()["currencies"][0]["issuer"]
    payee = teller.open("customer")
    for _ in range(3):
        teller.post("transfers", terms(issuer, payee, 1, wait_for="settled")).ok()
    refusal = ledger.attempt("upgrade", seconds=5).stderr
    assert "nothing was switched: the object store lacks the final block" in refusal
    shards = members(0) + members(1)
    ledger.kill(*shards)
    without = [f"--without={name}" for name in shards]
    assert "nothing was switched" in ledger.attempt("upgrade", *without, seconds=5).stderr
    ledger.start(*shards)
    store.unlink()
    away.rename(store)
    ledger.ask("wait")
    assert "from level 3 to level 4" in ledger.ask("upgrade")
    # A run that is repeated cannot know that the first one found every block stored.
    store.rename(away)
    store.touch()
    for _ in range(3):
        teller.post("transfers", terms(issuer, payee, 1, wait_for="settled")).ok()
    assert "the object store lacks the final block" in ledger.attempt("upgrade", seconds=5).stderr
