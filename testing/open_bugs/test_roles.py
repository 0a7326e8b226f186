"""The object store's credentials, when they come from a role."""

import re

from .deployed import Deployed
from .ledger import members
from .role import Bucket, Role
from .verdict import open_bug, promise
from .waiting import TIMEOUT_S, within

#: Credentials with less than five minutes left are being renewed.
RENEWING_S, FRESH_S = 290, 6 * 3600


def storing(site, role):
    bucket = Bucket(site)
    ledger = Deployed(site, settings=bucket.settings, has_store=False).init()
    ledger.boot(role.environment).open(1)
    assert stores_a_new_block(ledger, bucket, TIMEOUT_S)
    return ledger, bucket


def stores_a_new_block(ledger, bucket, seconds):
    sealed = max(ledger.status_of(it)["sealed"] for it in members(0))
    ledger.pay(0, 1001, 1)

    def newest():
        found = (re.search(r"/shard-0/blocks/\d+/(\d+)", it) for it in list(bucket.objects))
        return max((int(it[1]) for it in found if it), default=0)

    return within(seconds, lambda: newest() > sealed)


@open_bug("OU7")
def test_credentials_that_the_store_refuses_are_renewed(site, trigger):
    role = Role(site, FRESH_S)
    ledger, bucket = storing(site, role)
    role.session = "second"
    if trigger:
        bucket.refused.add("first")
    promise(stores_a_new_block(ledger, bucket, 15 if trigger else TIMEOUT_S), "nothing is stored")


@open_bug("OU8")
def test_good_credentials_are_used_while_their_renewal_fails(site, trigger):
    role = Role(site, RENEWING_S if trigger else FRESH_S)
    ledger, bucket = storing(site, role)
    role.is_down = True
    # What was fetched a moment ago is still used, so the first block can get through.
    patience_s = 8 if trigger else TIMEOUT_S
    is_stored = all(stores_a_new_block(ledger, bucket, patience_s) for _ in range(10))
    promise(is_stored, "nothing is stored")
