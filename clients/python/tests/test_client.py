"""Each call, against a running ledger."""

from concurrent.futures import ThreadPoolExecutor
from itertools import chain

import pytest
from ledger import eventually

import kedge


def test_a_payment_reaches_each_stage_and_has_evidence(bank, tmp_path):
    payer, payee = bank.open(0, funds=100), bank.open(1)
    wallet = bank.wallet(payer)
    assert wallet.pay(payee, 1, wait_for="acknowledged").record.kind == "sent"
    assert wallet.pay(payee, 2, wait_for="final").is_final
    payment = wallet.pay(payee, 3, b"tea")
    assert payment.state == bank.client.payment(payer, 2).state == "credited"
    assert payment.delivery.transfer.reference == b"tea" + bytes(13)
    assert bank.balances(payer, payee) == [94, 6]
    height = payment.record.anchored_height
    standings = bank.client.balances(payer, 999_999, anchored_height=height).standings
    assert [(it.exists, it.balance) for it in standings] == [(True, 94), (False, 0)]
    (tmp_path / "evidence").write_bytes(bank.client.evidence(payer, 2))
    assert "tea" in bank.ledger.kedge("verify", tmp_path / "evidence")


def test_identical_payments_from_several_wallets_are_each_made(bank):
    payer, payee = bank.open(0, funds=100), bank.open(1)
    with ThreadPoolExecutor(10) as pool:
        payments = list(pool.map(lambda _: bank.wallet(payer).pay(payee, 3, "rent"), range(20)))
    assert sorted(it.record.transfer.nonce for it in payments) == list(range(20))
    assert not any(it.replayed for it in payments)
    assert bank.balances(payer, payee) == [40, 60]


def test_a_resend_is_a_replay_and_another_salted_batch_is_a_conflict(bank):
    client, payer = bank.client, bank.open(0, funds=10)
    transfer = kedge.Transfer(payer=payer, nonce=0, payee=1, amount=1)
    salted = client.sign_salted(bank.key, transfer)
    for stage in "acknowledged", "final":
        assert not client.submit(salted, stage)[0].replayed
        assert client.submit(kedge.Submission(salted.orders, salted._call), stage)[0].replayed
        assert client.submit(client.sign(bank.key, transfer), stage)[0].replayed
        with pytest.raises(kedge.Conflict):
            client.submit(client.sign_salted(bank.key, transfer))
    assert bank.balances(payer) == [9]


def test_only_a_salt_tells_a_second_signer_from_a_first_that_has_restarted(bank):
    client, payer = bank.client, bank.open(0, funds=10)
    first, rival = (kedge.Transfer(payer=payer, nonce=0, payee=2, amount=1) for _ in range(2))
    saved = kedge.Transfer.model_validate_json(first.model_dump_json())
    assert not client.submit(client.sign(bank.key, first))[0].replayed
    again, other = (client.sign(bank.key, it) for it in (saved, rival))
    assert saved == rival and again._call.body == other._call.body
    [answer] = client.submit(again)
    assert client.submit(other) == [answer] and answer.replayed
    with pytest.raises(kedge.Lookalike):
        client.submit(client.sign_salted(bank.key, rival))
    assert bank.balances(payer) == [9]


def test_a_salted_resend_does_not_call_unpaid_what_was_paid_without_the_salt(bank):
    client, payer = bank.client, bank.open(0, funds=10)
    transfer = kedge.Transfer(payer=payer, nonce=0, payee=1, amount=1)
    salted = client.sign_salted(bank.key, transfer)
    for stage in "acknowledged", "final":
        client.submit(client.sign(bank.key, transfer), stage)
        with pytest.raises(kedge.KedgeError) as raised:
            client.submit(kedge.Submission(salted.orders, salted._call))
        assert not isinstance(raised.value, kedge.NotPaid)
        assert [it.state for it in raised.value.submission.payments] == ["lookalike"]
    assert bank.balances(payer) == [9]


def test_a_wallet_that_loses_its_nonce_to_a_transfer_with_no_salt_takes_the_next(bank, monkeypatch):
    client, payer = bank.client, bank.open(0, funds=10)
    sign_salted = client.sign_salted

    def after_a_rival(key, transfer, **options):
        if transfer.nonce == 0:
            client.submit(client.sign(key, transfer))
        return sign_salted(key, transfer, **options)

    monkeypatch.setattr(client, "sign_salted", after_a_rival)
    assert bank.wallet(payer).pay(1, 1).record.transfer.nonce == 1
    assert bank.balances(payer) == [8]


def test_a_batch_that_fails_in_part_is_not_called_unpaid(bank):
    client, payers = bank.client, [bank.open(0, funds=10), bank.open(1, funds=1)]
    batch = [kedge.Transfer(payer=it, nonce=0, payee=2, amount=5) for it in payers]
    with pytest.raises(kedge.PartlyPaid) as raised:
        client.submit(client.sign(bank.key, *batch))
    assert [it.state for it in raised.value.submission.payments] == ["credited", "declined"]


def test_a_payment_that_fails_raises_and_has_reached_no_stage(bank):
    payer = bank.open(0, funds=10)
    with pytest.raises(kedge.Declined, match="insufficient_funds") as declined:
        bank.wallet(payer).pay(1, 11)
    with pytest.raises(kedge.Returned) as returned:
        bank.wallet(payer).pay(999_999, 5)
    for payment in declined.value.payment, returned.value.payment:
        assert not any(map(payment.has_reached, ["acknowledged", "final", "credited"]))
    with pytest.raises(kedge.InvalidArgument):
        bank.wallet(payer).pay(1, 1, wait_for="credted")
    with pytest.raises(kedge.Refused, match="not_owner"):
        kedge.Wallet(bank.client, payer, kedge.Key.generate()).pay(1, 1)
    with pytest.raises(kedge.ReadFailed, match="no_such_account"):
        bank.client.account(999_999)
    opening = kedge.Opening(account=1, owner=bank.key.public)
    assert bank.client.open_accounts(bank.operator, opening) == [False]
    assert bank.balances(payer) == [10]


def test_whichever_of_a_payment_and_its_cancellation_comes_first_wins(bank):
    client, payer = bank.client, bank.open(0, funds=10)
    late = client.sign(bank.key, kedge.Transfer(payer=payer, nonce=0, payee=2, amount=1))
    assert client.cancel(bank.key, payer, 0).state == "cancelled"
    with pytest.raises(kedge.Conflict):
        client.submit(late)
    bank.wallet(payer).pay(2, 3)
    assert client.cancel(bank.key, payer, 1).state == "credited"
    assert bank.balances(payer) == [7]


def test_a_batch_of_cancellations_that_comes_too_late_does_not_say_unpaid(bank):
    client, payer = bank.client, bank.open(0, funds=10)
    bank.wallet(payer).pay(2, 3)
    for nonces in [0], [0, 1]:
        orders = [kedge.Cancellation(payer=payer, nonce=it) for it in nonces]
        with pytest.raises(kedge.KedgeError) as caught:
            client.submit(client.sign(bank.key, *orders))
        assert not isinstance(caught.value, kedge.NotPaid | kedge.PartlyPaid)
        assert isinstance(caught.value, kedge.TooLate)


def test_statements_and_the_feed_resume_from_a_cursor(bank):
    client, payer, payee = bank.client, bank.open(0, funds=99), bank.open(1)
    batch = [kedge.Transfer(payer=payer, nonce=it, payee=payee, amount=1) for it in range(9)]
    client.submit(client.sign(bank.key, *batch))
    first = next(client.statement(payee, limit=4))
    pages = [first, *client.statement(payee, first.next, limit=4)]
    records = [line.record for page in pages for line in page.lines]
    assert [it.transfer for it in records if it.credits_payee] == batch

    *_, last = client.feed(client.ledger().shard_of(payee), limit=3)
    followed = client.feed(1, last.next, follow=True)
    assert next(followed).records == []
    bank.wallet(payer).pay(payee, 7)
    assert next(chain.from_iterable(page.records for page in followed)).transfer.amount == 7


def test_a_payment_that_cannot_arrive_is_pending_and_arrives_later(bank):
    payer, payee = bank.open(0, funds=10), bank.open(1)
    signed = bank.client.sign(bank.key, kedge.Transfer(payer=payer, nonce=0, payee=payee, amount=4))
    with bank.ledger.paused(*bank.members(1)[:3]):
        assert bank.client.submit(signed, "final")[0].state == "in_flight"
        with pytest.raises(kedge.Pending):
            bank.client.submit(signed, timeout=1)
    assert bank.client.submit(signed)[0].state == "credited"
    assert bank.balances(payer, payee) == [6, 4]


def test_a_batch_that_is_half_paid_is_neither_unknown_nor_refused(bank):
    payer, payee = bank.open(0, funds=10), bank.open(0)
    missing = payee + 1_000_001  # On the other shard.
    orders = [kedge.Transfer(payer=it, nonce=0, payee=payee, amount=5) for it in (payer, missing)]
    signed = bank.client.sign(bank.key, *orders)
    with pytest.raises(kedge.PartlyPaid):
        bank.client.submit(signed)
    assert [payment.state for payment in signed.payments] == ["credited", "refused"]
    assert bank.balances(payee) == [5]


def test_a_node_is_believed_only_under_its_own_name(bank):
    cluster = kedge.Cluster.load(bank.cluster)
    posing = {"shard-0-0": cluster.nodes["main-1"]}

    def says_why():
        """The error is that of the last attempt, whose handshake the deadline can cut short."""
        client = kedge.Client(kedge.Cluster(posing, cluster.authority, cluster.token), timeout=2)
        with client, pytest.raises(kedge.KedgeError) as failure:
            client.account(0)
        return "certificate" in str(failure.value)

    eventually(says_why)
    balancer = {"balancer": cluster.nodes["main-1"]}
    with kedge.Client(kedge.Cluster(balancer, cluster.authority, cluster.token)) as client:
        client.account(0)
