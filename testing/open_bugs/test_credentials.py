"""Keys, tokens and certificates."""

from .dev import Dev
from .ledger import Ledger
from .verdict import open_bug, promise


@open_bug("K28")
def test_a_secret_key_of_another_tool_is_not_published_as_an_owner(site, trigger):
    ledger = Dev(site)
    # Any 32 bytes are a secret key. One in 16 of them is also a public key, as these are.
    secret = ledger.new_key("other.key") if trigger else "02" * 32
    answer = ledger.teller.call("POST", "accounts", {"name": "alice", "owner": secret})
    promise(answer.code == 400, answer)


@open_bug("U26")
def test_a_token_that_one_node_has_seen_opens_no_other(site, trigger):
    ledger = Dev(site, "--no-teller")
    first, second = ledger.node("shard-0-0"), ledger.node("main-0")
    first.get("accounts/1").ok()
    second.token = first.token if trigger else "kedge_00"
    answer = second.get("accounts/2")
    promise(answer.code == 401, answer)


@open_bug("K27")
def test_a_public_key_in_a_private_key_file_is_not_taken_for_a_secret(site, trigger):
    public = Ledger(site, "ledger").local("key", "new", "alice.key")
    (site.root / "alice.key").unlink()
    saved = site.root / ("saved.key" if trigger else "saved.pub")
    saved.touch(mode=0o600)
    saved.write_text(public)
    promise(site.spawn("show", ["key", "show", saved]).wait() != 0, "it is taken for a secret")
