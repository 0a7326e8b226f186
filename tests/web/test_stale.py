"""A caller is left with a map or a connection that is no longer good, and is not told."""

import select
from contextlib import closing
from http.client import HTTPConnection

import pytest

from ledger import PATIENCE


class Untold(Exception):
    """Only this is an expected failure."""


@pytest.mark.xfail(strict=True, raises=Untold, reason="PR31")
def test_a_refusal_that_comes_before_the_body_keeps_the_connection_or_says_close(ledger):
    headers = {"Authorization": f"Bearer {ledger.token}", "Content-Length": "2"}
    with closing(HTTPConnection(ledger.addresses["main-0"], timeout=PATIENCE)) as connection:

        def has_news():
            return select.select([connection.sock], [], [], PATIENCE / 4)[0]

        connection.request("POST", "/v1/payments?dry_run=true", None, headers)
        if not has_news():
            # A node may wait for the body.
            connection.send(b"{}")
        refusal = connection.getresponse()
        assert refusal.status == 400 and b"dry_run" in refusal.read()
        if not refusal.will_close and has_news():
            raise Untold("the node hung up")


@pytest.mark.xfail(strict=True, raises=Untold, reason="PR30")
def test_no_node_gives_an_old_home_while_another_shard_is_silent(ledger):
    """Each node asks one of the two shards at random, so all forty are lucky once in 2^40 runs."""
    silent = [name for name, node in ledger.nodes.items() if node["shard"] == 1]
    for bucket in (2, 4, 6, 8):
        ledger.kedge("move", bucket, "--to", 1, "--timeout", PATIENCE)
        with ledger.paused(*silent):
            for node in ledger.nodes.keys() - silent:
                answer = ledger.get("/v1/ledger", node=node)
                if answer.ok and answer.json()["bucket_shards"][bucket] != 1:
                    raise Untold(f"{node} says that bucket {bucket} has not moved")
