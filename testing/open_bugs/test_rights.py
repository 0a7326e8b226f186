"""What one custodian, payer or token can do to another."""

import tomllib

from .caller import Caller
from .dev import Dev
from .verdict import open_bug, promise

OTHER_LANES = 1 << 33


@open_bug("U25")
def test_a_custodians_token_for_the_nodes_cannot_read_the_account_of_another(site, trigger):
    ledger = Dev(site)
    other, victim = ledger.custodian("other", "--first-lane", OTHER_LANES), ledger.open(1000)
    cluster = tomllib.loads((site.root / "other/cluster.toml").read_text())
    node = Caller(ledger.node().address, cluster["token"])
    own = other.open("own")
    paths = ["accounts/{}", "accounts/{}/statement"]
    assert all(node.get(it.format(own)).ok() for it in paths)
    answers = [node.get(it.format(victim)) for it in paths if trigger]
    promise(all(it.code != 200 for it in answers), answers)
