"""Machines that still run 249b0461 join a ledger of this build. `$KEDGE_249B0461` names it."""

import os
from pathlib import Path

import pytest

from testing.open_bugs import site as sites
from testing.open_bugs.conftest import site  # noqa: F401
from testing.open_bugs.deployed import Deployed
from testing.open_bugs.ledger import members
from testing.open_bugs.waiting import eventually

RELEASED = os.environ.get("KEDGE_249B0461")


@pytest.mark.skipif(not RELEASED, reason="it needs a build of 249b0461")
def test_a_shard_of_the_released_build_is_admitted_only_once_it_is_upgraded(site, monkeypatch):  # noqa: F811
    ledger = Deployed(site).init().boot()
    ledger.ask("upgrade")
    ledger.local("prepare", "--dir", ledger.folder, "--committee", ",".join(site.committee()))
    ledger.install(*members(1))
    with monkeypatch.context() as patch:
        patch.setattr(sites, "KEDGE", Path(RELEASED).resolve())
        ledger.start(*members(1))

    def shards():
        return ledger.node().get("ledger").ok()["shards"]

    before = shards()
    refused = ledger.attempt("admit", "--dir", ledger.folder, seconds=60)
    assert refused.returncode != 0
    assert "has no level 4" in refused.stderr
    assert shards() == before

    ledger.stop(*members(1))
    ledger.start(*members(1))
    ledger.ask("admit", "--dir", ledger.folder)
    eventually("the shard is listed", lambda: shards() != before)
