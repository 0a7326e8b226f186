"""Keys, tokens and certificates."""

from .dev import Dev
from .verdict import open_bug, promise


@open_bug("U26")
def test_a_token_that_curl_has_shown_to_one_node_opens_no_other(site, trigger):
    ledger = Dev(site, "--no-teller")
    first, second = ledger.node("shard-0-0"), ledger.node("main-0")
    first.get("accounts/1").ok()
    second.token = first.token if trigger else "kedge_00"
    answer = second.get("accounts/2")
    promise(answer.code == 401, answer)
