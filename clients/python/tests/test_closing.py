"""A client is closed while a node has yet to answer a call that was given up."""

import ssl
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace

import httpcore
import httpx
import pytest
from ledger import PATIENCE

import kedge


def test_a_closed_client_touches_no_file_that_the_program_opens_next(bank, tmp_path):
    payer, payee = bank.open(0, funds=10), bank.open(1)
    cluster = kedge.Cluster.load(bank.cluster)
    cluster = replace(cluster, nodes={"main-0": cluster.nodes["main-0"]})
    books, text = [tmp_path / f"books-{it}" for it in range(8)], b"order-42 is unsettled\n" * 9
    for path in books:
        path.write_bytes(text)
    before = set(threading.enumerate())

    client = kedge.Client(cluster, timeout=PATIENCE)
    # Signing asks for the ledger's id, which leaves a connection open.
    signed = client.sign(bank.key, kedge.Transfer(payer=payer, nonce=0, payee=payee, amount=4))
    with ExitStack() as stack:
        with bank.ledger.paused("main-0"):
            with client, pytest.raises(kedge.Unknown):
                client.submit(signed, "acknowledged", timeout=1)
            # One of them gets the number of the connection's descriptor.
            files = [stack.enter_context(path.open("r+b", buffering=0)) for path in books]
        for thread in set(threading.enumerate()) - before:
            thread.join(PATIENCE)
        assert [path.read_bytes() for path in books] == [text] * len(books)
        assert [file.tell() for file in files] == [0] * len(books)


def one_node(bank):
    cluster = kedge.Cluster.load(bank.cluster)
    return replace(cluster, nodes={"main-0": cluster.nodes["main-0"]})


def test_a_connection_that_the_pool_drops_under_an_attempt_touches_no_file(
    bank, tmp_path, monkeypatch
):
    books, text = [tmp_path / f"books-{it}" for it in range(8)], b"order-42 is unsettled\n" * 9
    for path in books:
        path.write_bytes(text)
    before = set(threading.enumerate())
    with kedge.Client(one_node(bank), timeout=PATIENCE) as client, ExitStack() as stack:
        client.ledger()
        with bank.ledger.paused("main-0"):
            with pytest.raises(kedge.ReadFailed):
                client.ledger(timeout=1)
            # The pool looks at a connection without its lock, so it may have seen this one idle.
            with monkeypatch.context() as patch, pytest.raises(kedge.ReadFailed):
                patch.setattr(httpcore.HTTP11Connection, "has_expired", lambda _: True)
                client.ledger(timeout=0.3)
            files = [stack.enter_context(path.open("r+b", buffering=0)) for path in books]
        for thread in set(threading.enumerate()) - before:
            thread.join(PATIENCE)
        assert [path.read_bytes() for path in books] == [text] * len(books)
        assert [file.tell() for file in files] == [0] * len(books)


class Held(httpx.HTTPTransport):
    """A caller's own transport, which holds each payment and then loses it."""

    def __init__(self, cluster):
        super().__init__(verify=ssl.create_default_context(cafile=cluster.authority))
        self.holding, self.go_on, self.closed = (threading.Event() for _ in range(3))

    def handle_request(self, request):
        if request.method == "GET":
            return super().handle_request(request)
        self.holding.set()
        self.go_on.wait(PATIENCE)
        raise httpx.ReadError("lost")

    def close(self):
        super().close()
        self.closed.set()


def test_closing_under_a_payment_leaves_it_unknown_and_closes_the_transport_after_it(bank):
    transport = Held(one_node(bank))
    client = kedge.Client(one_node(bank), timeout=PATIENCE, transport=transport)
    transfers = [kedge.Transfer(payer=1, nonce=it, payee=2, amount=4) for it in range(2)]
    sent, unsent = (client.sign(bank.key, it) for it in transfers)
    with ThreadPoolExecutor() as pool:
        payment = pool.submit(client.submit, sent)
        assert transport.holding.wait(PATIENCE)
        client.close()
        was_closed = transport.closed.is_set()
        transport.go_on.set()
        assert not was_closed
        with pytest.raises(kedge.Unknown, match="the client is closed"):
            payment.result()
    assert transport.closed.wait(PATIENCE)
    with pytest.raises(kedge.Refused, match="the client is closed"):
        client.submit(unsent)
