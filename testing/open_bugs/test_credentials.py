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


@open_bug("K27")
def test_a_public_key_in_a_private_file_is_not_taken_for_a_secret(site, trigger):
    ledger = Dev(site, "--no-teller")
    ledger.ask("open", 1001, "--owner", ledger.new_key("secret.key"))
    # A public key is noticed if its secret lies beside it.
    secret = (site.root / "secret.key").rename(ledger.folder / "secret.key")
    public = site.root / "public.key"
    public.touch(0o600)
    public.write_text(ledger.node().account(1001)["owner"])
    made = ledger.attempt(
        "teller", "init", "shop", "--key", public if trigger else secret, "--rows", 1
    )
    is_taken = made.returncode == 0
    if is_taken:
        ledger.ask("account", "open", "float", "--config", "shop")
        ledger.pay(1, "@float", 50)
        is_taken = ledger.attempt("pay", "@float", 2, 50, "--key", public).returncode == 0
    promise(not is_taken, "the digits that every node shows can spend the custodian's money")
