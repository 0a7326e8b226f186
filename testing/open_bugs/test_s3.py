"""An object store that is a bucket of S3."""

import re

from .dev import Dev
from .server import serve
from .verdict import open_bug, promise
from .waiting import eventually


def ledger_with_store_at(site, endpoint):
    credentials = site.root / "s3.toml"
    credentials.touch(0o600)
    credentials.write_text('access_key_id = "TESTONLY"\nsecret_access_key = "test-only"\n')
    store = {"url": "s3://payments/kedge", "endpoint": endpoint, "credentials": credentials}
    ledger = Dev(site, "--no-teller", settings=[f"objects.{it}={store[it]}" for it in store])
    ledger.pay(1, 2, 1)
    return ledger


@open_bug("C14")
def test_the_alarm_says_that_the_store_refuses_connections(site, trigger):
    denial = 403, b"<Error><Code>AccessDenied</Code><Message>Denied</Message></Error>"
    endpoint = f"http://{site.address()}" if trigger else serve(site, lambda *_: denial)
    ledger = ledger_with_store_at(site, endpoint)
    alarms = eventually("an alarm", lambda: [it for it in ledger.alarms() if "store fails" in it])
    promise(re.search("(?i)refused|connect|AccessDenied", str(alarms)), alarms)
