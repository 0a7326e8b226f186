"""No caller is left with a map or a connection that is no longer good, and not told."""

import select
import socket
import struct
from contextlib import closing
from http.client import HTTPConnection, HTTPResponse

import pytest

from ledger import PATIENCE, eventually

FLAGS = ["--shards", "3"]


def members(ledger, *shards):
    return [name for name, node in ledger.nodes.items() if node["shard"] in shards]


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
        assert refusal.will_close or not has_news(), "the node hung up"


@pytest.mark.parametrize(
    ("line", "has_token", "rest", "status"),
    [
        ("POST /v1/payments HTTP/1.1", False, "content-length: 2\r\n\r\n", 401),
        ("POST /v1/payments HTTP/1.1", False, "transfer-encoding: chunked\r\n\r\n", 401),
        ("POST /v1/payments HTTP/1.0", False, "connection: keep-alive\r\ncontent-length: 2\r\n\r\n", 401),
        ("POST /v1/nothing HTTP/1.1", True, "content-length: 2\r\n\r\n", 404),
        ("POST /livez HTTP/1.1", True, "content-length: 2\r\n\r\n{", 405),
        ("GET /livez HTTP/1.1", False, "content-length: 2\r\n\r\n", 200),
        ("POST /v1/payments HTTP/1.1", True, "content-length: two\r\n\r\n", 400),
        ("POST /v1/payments HTTP/1.1", True, "transfer-encoding: chunked\r\n\r\nz\r\n", 400),
    ],
)  # fmt: skip
def test_any_answer_that_comes_before_the_end_of_the_body_says_close(
    ledger, line, has_token, rest, status
):
    host, port = ledger.addresses["main-0"].split(":")
    token = f"authorization: Bearer {ledger.token}\r\n" if has_token else ""
    with socket.create_connection((host, port), PATIENCE) as connection:
        connection.sendall(f"{line}\r\nhost: a\r\n{token}{rest}".encode())
        with closing(HTTPResponse(connection)) as answer:
            answer.begin()
            assert (answer.status, answer.headers.get_all("connection")) == (status, ["close"])


def test_a_refusal_that_comes_after_the_body_keeps_the_connection(ledger):
    headers = {"Authorization": f"Bearer {ledger.token}", "Content-Type": "application/json"}
    with closing(HTTPConnection(ledger.addresses["main-0"], timeout=PATIENCE)) as connection:
        for query, body in ("", b"{}"), ("", iter([b"{", b"}"])), ("?dry_run=true", None):
            connection.request("POST", f"/v1/payments{query}", body, headers)
            refusal = connection.getresponse()
            assert (refusal.status, refusal.will_close) == (400, False), refusal.read()
            refusal.read()


def test_no_node_gives_an_old_home_while_another_shard_is_silent(ledger):
    """First the bucket's new home is silent, and then its old one."""
    for bucket, shard in (3, 1), (6, 1), (9, 0), (12, 0):
        silent = members(ledger, shard)
        ledger.kedge("move", bucket, "--to", 1, "--timeout", PATIENCE)
        with ledger.paused(*silent):
            for node in ledger.nodes.keys() - silent:
                found = describe(ledger, node, silent_shards=[])
                assert found["bucket_shards"][bucket] == 1, f"{node} says that it has not moved"


def describe(ledger, node, silent_shards):
    """On a busy machine a shard that runs can be silent for a second too, and is then named."""

    def attempt():
        found = ledger.get("/v1/ledger", node=node).json()
        return (
            "shards" in found and set(found.get("silent_shards", [])) <= {*silent_shards} and found
        )

    return eventually(attempt)


def test_a_map_that_may_lack_a_move_names_the_silent_shards_and_none_is_given_if_all_are(ledger):
    with ledger.paused(*members(ledger, 0, 1)):
        assert describe(ledger, "main-0", [0, 1]).get("silent_shards") == [0, 1]
        with ledger.paused(*members(ledger, 2)):
            refusal = ledger.get("/v1/ledger")
            assert refusal.status_code == 503 and "retry_after_ms" in refusal.json()


def test_the_map_is_new_while_the_main_shard_is_silent(ledger):
    ledger.kedge("move", 15, "--to", 2, "--timeout", PATIENCE)
    with ledger.paused(*(f"main-{seat}" for seat in range(5))):
        assert describe(ledger, "shard-1-0", [])["bucket_shards"][15] == 2


def test_openings_that_a_move_has_brought_together_are_not_refused_by_an_old_map(ledger):
    """PR32. Buckets 1018 and 1020 begin on shards 1 and 0."""
    accounts, owner = [1018, 1020], ledger.operator.public_key().public_bytes_raw()
    body = ledger.sign(
        ledger.operator, b"openings", [struct.pack("<Q", it) + owner for it in accounts]
    )
    body["openings"] = [{"account": it, "owner": owner.hex()} for it in accounts]
    assert ledger.post("/v1/accounts", body).json()["outcome"] == "refused"
    ledger.kedge("move", 1020, "--to", 1, "--timeout", PATIENCE)
    silent = members(ledger, 2)
    with ledger.paused(*silent):
        for node in ledger.nodes.keys() - silent:
            assert ledger.settle("/v1/accounts", body, node=node)["results"] == ["open", "open"]


def test_openings_are_not_refused_for_good_while_both_shards_of_a_move_are_silent(ledger):
    """PR32. Buckets 1021 and 1023 begin on shards 1 and 0."""
    accounts, owner = [1021, 1023], ledger.operator.public_key().public_bytes_raw()
    body = ledger.sign(
        ledger.operator, b"openings", [struct.pack("<Q", it) + owner for it in accounts]
    )
    body["openings"] = [{"account": it, "owner": owner.hex()} for it in accounts]
    with ledger.paused(*members(ledger, 0, 1)):
        refusal = ledger.post("/v1/accounts", body)
        assert refusal.status_code == 503 and "retry_after_ms" in refusal.json()
