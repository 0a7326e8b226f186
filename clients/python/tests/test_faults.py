"""Nodes die in mid-payment. No committee here loses more than two of its five."""

import ssl
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace

import httpx
import pytest
from ledger import PATIENCE, eventually

import kedge


def leader(bank, shard):
    def ask():
        return bank.ledger.status()["shards"][shard]["leader"]

    return eventually(ask)


def client_of(bank, *nodes):
    """A client that knows only those of these nodes that are alive."""
    cluster = kedge.Cluster.load(bank.cluster)
    nodes = set(nodes) - bank.dead
    cluster = replace(cluster, nodes={name: cluster.nodes[name] for name in nodes})
    return kedge.Client(cluster, timeout=PATIENCE)


def test_a_payment_left_with_a_frozen_node_is_unknown_and_is_made_once(bank):
    payer, payee = bank.open(0, funds=10), bank.open(1)
    with client_of(bank, "main-0") as client:
        # Signing asks for the ledger's id, which leaves a connection open.
        signed = client.sign(bank.key, kedge.Transfer(payer=payer, nonce=0, payee=payee, amount=4))
        with bank.ledger.paused("main-0"), pytest.raises(kedge.Unknown):
            client.submit(signed, timeout=1)
        assert client.submit(signed)[0].state == "credited"
    assert bank.balances(payer, payee) == [6, 4]


def test_the_clients_node_and_the_leader_die_between_the_debit_and_the_credit(bank):
    payer, payee = bank.open(0, funds=10), bank.open(1)
    with client_of(bank, *bank.members("main")) as client, ThreadPoolExecutor() as pool:
        # With no majority the payee's shard credits nothing, so the payment must still be waiting.
        with bank.ledger.paused(*bank.members(1)[:3]):
            paying = pool.submit(kedge.Wallet(client, payer, bank.key).pay, payee, 4)
            eventually(lambda: bank.balances(payer) == [6])
            for victim in [leader(bank, 0), client.node]:
                bank.kill(victim)
            assert not paying.done()
        assert paying.result().state == "credited"
    assert bank.balances(payer, payee) == [6, 4]


def test_threads_share_a_wallet_while_its_node_and_both_leaders_die(bank):
    payer, payee = bank.open(0, funds=10_000), bank.open(1)
    with client_of(bank, *bank.members("main")) as client, ThreadPoolExecutor(8) as pool:
        wallet, payments = kedge.Wallet(client, payer, bank.key), []
        leaders = [leader(bank, 0), leader(bank, 1)]
        for shard in [None, 0, 1]:
            # All are alike, so two that got one nonce would be one payment.
            payments += [pool.submit(wallet.pay, payee, 1) for _ in range(40)]
            payments[-35].result()
            bank.kill(client.node if shard is None else leaders[shard])
        nonces = sorted(payment.result().record.transfer.nonce for payment in payments)
    assert {payment.result().state for payment in payments} == {"credited"}
    assert nonces == list(range(120))
    assert bank.balances(payer, payee) == [10_000 - 120, 120]


class BreaksOnce(httpx.HTTPTransport):
    """The connection breaks under the first submission."""

    has_broken = False

    def handle_request(self, request):
        if request.method == "POST" and not self.has_broken:
            self.has_broken = True
            raise httpx.ReadError("reset")
        return super().handle_request(request)


def test_a_wallet_goes_on_after_an_unknown_payment_that_no_node_will_ever_take(bank):
    payer, payee = bank.open(0, funds=10), bank.open(0)
    authority = kedge.Cluster.load(bank.cluster).authority
    transport = BreaksOnce(verify=ssl.create_default_context(cafile=authority))
    with kedge.Client(bank.cluster, transport=transport) as client:
        wallet = kedge.Wallet(client, payer, bank.key)
        with suppress(kedge.KedgeError):
            wallet.pay(payee, 0)
        transport.has_broken = True
        failures = []
        for _ in range(3):
            try:
                wallet.pay(payee, 1)
            except kedge.KedgeError as error:
                failures.append(repr(error))
    assert failures == []


class FollowsNoCreditAtOneNode(httpx.HTTPTransport):
    """The first node to get a payment answers as one does that cannot reach the payee's shard."""

    port = None

    def handle_request(self, request):
        if request.url.path == "/v1/payments":
            self.port = self.port or request.url.port
            if request.url.port == self.port:
                body = request.content.replace(b'"credited"', b'"acknowledged"')
                headers = {**request.headers, "content-length": str(len(body))}
                options = {"headers": headers, "content": body, "extensions": request.extensions}
                request = httpx.Request("POST", request.url, **options)
        return super().handle_request(request)


def test_a_payment_is_followed_elsewhere_if_one_node_cannot_see_its_credit(bank):
    payer, payee = bank.open(0, funds=10), bank.open(1)
    authority = kedge.Cluster.load(bank.cluster).authority
    transport = FollowsNoCreditAtOneNode(verify=ssl.create_default_context(cafile=authority))
    with kedge.Client(bank.cluster, timeout=PATIENCE, transport=transport) as client:
        assert kedge.Wallet(client, payer, bank.key).pay(payee, 4).state == "credited"
    assert bank.balances(payer, payee) == [6, 4]
