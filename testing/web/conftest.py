import json

import pytest

from ledger import Ledger
from test_teller import Teller


@pytest.fixture(scope="module")
def ledger(request, tmp_path_factory):
    """Each file gets a ledger of its own, with the flags in its `FLAGS`."""
    flags = getattr(request.module, "FLAGS", [])
    with Ledger.run(tmp_path_factory.mktemp("ledger"), *flags) as running:
        yield running


@pytest.fixture(scope="module")
def teller(ledger):
    listing = json.loads((ledger.folder / "teller.json").read_text())
    return Teller(listing["url"], listing["token"])
