"""One node whose clock is further ahead than a token has left."""

import kedge

from .clocks import restart_with_clock
from .dev import Dev
from .verdict import open_bug, promise
from .waiting import TIMEOUT_S, within

AHEAD_S = 7200


def cluster_with_a_token_for_an_hour(ledger):
    token = ledger.local("token", "pay", "--expires-in", "1h")
    file = ledger.folder / "payer.toml"
    file.write_text(
        (ledger.folder / "cluster.toml").read_text().replace(ledger.node().token, token)
    )
    return file


@open_bug("ZU1")
def test_one_fast_clock_does_not_stop_a_shards_payments(site, trigger):
    ledger = Dev(site, "--no-teller")
    cluster = cluster_with_a_token_for_an_hour(ledger)
    restart_with_clock(ledger, "shard-0-2", AHEAD_S if trigger else 0)

    def refusal():
        """The lead can move on, so one payment that is made proves nothing."""
        ledger.attempt("lead", "shard-0-2", seconds=10)
        paid = ledger.attempt("pay", 1, 2, 1, "--cluster", cluster, seconds=8 if trigger else 180)
        return paid.returncode and paid

    refused = within(TIMEOUT_S * trigger, refusal)
    promise(not refused, refused and refused.stderr.splitlines()[-1])


@open_bug("ZU2")
def test_pythons_client_passes_over_a_node_with_a_fast_clock(site, trigger):
    ledger = Dev(site, "--no-teller")
    cluster = cluster_with_a_token_for_an_hour(ledger)
    restart_with_clock(ledger, "main-3", AHEAD_S if trigger else 0)

    def refusal():
        """Each client begins at a node of its own choice."""
        with kedge.Client(cluster, timeout=TIMEOUT_S) as client:
            try:
                client.account(1)
            except kedge.ReadFailed as error:
                return error
        return None

    # One client in ten meets that node, so these all miss it once in 10^18 runs.
    refused = next(filter(None, (refusal() for _ in range(400 if trigger else 40))), None)
    promise(refused is None, refused)
