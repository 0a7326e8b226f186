"""Answers and starts that released behaviour leaves ambiguous."""

import base64
import shutil

import kedge

from .caller import terms
from .dev import Dev
from .verdict import open_bug, promise
from .waiting import TIMEOUT_S, eventually


@open_bug("TB2")
def test_an_order_with_a_reference_is_not_told_of_an_equal_payment_by_key(site, trigger):
    ledger = Dev(site)
    payer, reference = ledger.open(100), {"reference": "rent"} if trigger else {}
    ledger.teller.post("transfers", terms(payer, 2, 5, **reference)).ok()
    ledger.teller.update(payer, owner=ledger.new_key("owner.key")).ok()
    order = kedge.Transfer(payer=int(payer), nonce=0, payee=2, amount=5, **reference)
    with kedge.Client(ledger.folder / "cluster.toml", timeout=TIMEOUT_S) as client:
        key = kedge.Key.load(site.root / "owner.key")
        signed = client.sign(key, order)
        # A caller that follows a paid bill sends the very same, and must be told that it is paid.
        assert not trigger or client.sign(key, client.transfer_for(order)) == signed
        try:
            heard = str(client.submit(signed)[0].state)
        except kedge.KedgeError as error:
            heard = error.reason
    promise(heard in ("conflict", "lookalike"), heard)


@open_bug("U43")
def test_a_relay_that_loses_its_cursor_and_has_its_file_rewritten_skips_nothing(site, trigger):
    ledger = Dev(site)
    config, state, secret = (site.root / it for it in ("webhooks.toml", "state", "secret"))
    secret.write_text("whsec_" + base64.b64encode(bytes(32)).decode())
    # Nobody listens there, so no event is ever accepted.
    endpoint = f'name = "shop"\nurl = "http://{site.address()}/"\nsecrets = ["secret"]\n'
    text = f'cluster = "{ledger.folder}/cluster.toml"\n[[endpoint]]\n{endpoint}'

    def first_cursor(name):
        relay = site.spawn(name, ["webhooks", "--config", config, "--state", state])
        eventually("the relay has a cursor", (state / "shop.cursor").exists)
        relay.kill()
        relay.wait()
        return (state / "shop.cursor").read_text().strip()

    config.write_text(text)
    first_cursor("first")
    paid = ledger.teller.post("transfers", terms(1, 2, 5)).ok()["id"]
    ledger.teller.post("transfers", terms(1, 2, 6)).ok()
    shutil.rmtree(state)
    if trigger:
        config.write_text(text)
    events = ledger.teller.get(f"events?from={first_cursor('second')}").ok()["events"]
    promise(any(it["data"].get("transfer") == paid for it in events), events)
