"""A client is closed while a node has yet to answer a call that was given up."""

import threading
from contextlib import ExitStack
from dataclasses import replace

import pytest
from ledger import PATIENCE

import kedge


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="CL60")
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
