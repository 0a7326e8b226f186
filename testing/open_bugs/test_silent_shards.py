"""Sound shards that are down while another shard's loss is noted."""

from .caller import terms
from .deployed import Deployed
from .ledger import members
from .lost_credit import stall
from .site import Site
from .verdict import open_bug, promise
from .waiting import eventually


@open_bug("SS1")
def test_a_payment_keeps_its_id_though_its_shard_is_down_while_a_loss_is_noted(
    site: Site, trigger: bool
) -> None:
    patient = ["committee.excuse_closed_ms=3600000", "committee.excuse_silent_ms=3600000"]
    ledger = Deployed(site, shards=2, settings=[*patient, "limits.unanchored_ms=3600000"])
    teller, payer, payee, mover = ledger.init().boot().custodian(), 2001, 2003, 2005
    ledger.ask("open", payer, payee, mover, "--owner", ledger.local("key", "show", "teller.key"))
    ledger.pay(0, payer, 100)
    damaged, sound = members(0), members(1)
    # The bucket arrives in a block that is lost, so only the sound shard knows of the move.
    stall(ledger, 0)
    ledger.kill(*damaged[:2])
    ledger.attempt("move", mover, "--to", 0, seconds=5)
    eventually("the bucket has arrived", lambda: ledger.shard_of(mover) == 0)
    stall(ledger, 1)
    first = teller.post("transfers", terms(payer, payee, 5, wait_for="acknowledged")).ok()["id"]

    silent = sound if trigger else []
    ledger.kill(*silent)
    ledger.lose(*damaged[2:])
    ledger.start(*damaged)
    start = ["last-resort", "start", damaged[0], "--accept-data-loss"]
    eventually("the shard has started", lambda: ledger.attempt(*start).returncode == 0)
    ledger.start(*silent)
    ledger.ask("wait", *sound)

    debit = teller.get(f"accounts/{payer}/statement?order=desc&limit=1").ok()["lines"][0]
    assert (debit["kind"], debit["amount"]) == ("debit", "5")
    read = teller.get(f"transfers/{first}")
    promise((debit["transfer"], read.code) == (first, 200), (first, debit, read))
