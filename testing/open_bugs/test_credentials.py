"""Keys, tokens and certificates."""

from .dev import Dev
from .verdict import open_bug, promise


@open_bug("K28")
def test_a_secret_key_of_another_tool_is_not_published_as_an_owner(site, trigger):
    ledger = Dev(site)
    # Any 32 bytes are a secret key. One in 16 of them is also a public key, as these are.
    secret = ledger.new_key("other.key") if trigger else "02" * 32
    answer = ledger.teller.call("POST", "accounts", {"name": "alice", "owner": secret})
    promise(answer.code == 400, answer)
