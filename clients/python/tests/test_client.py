"""Each call, against a running ledger."""

import pickle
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


def saved(transfer: kedge.Transfer, *left_out: str) -> kedge.Transfer:
    return kedge.Transfer.model_validate_json(transfer.model_dump_json(exclude=set(left_out)))


def assert_in_doubt(client: kedge.Client, signed: kedge.Submission) -> None:
    with pytest.raises(kedge.Lookalike):
        client.submit(signed)
    assert {it.state for it in signed.payments} == {"lookalike"}


@pytest.mark.parametrize("reference", ["", "rent"])
def test_a_saved_transfer_is_a_replay_and_another_with_its_terms_is_not(bank, reference):
    client, payer = bank.client, bank.open(0, funds=10)
    draft = kedge.Transfer(payer=payer, nonce=9, payee=1, amount=1, reference=reference)
    first, copied = (draft.model_copy(update={"nonce": 0}) for _ in range(2))
    assert not client.submit(client.sign(bank.key, first), "acknowledged")[0].replayed
    for again in saved(first), pickle.loads(pickle.dumps(first)), kedge.Transfer(**first.model_dump()):
        [payment] = client.submit(client.sign(bank.key, again))
        assert (payment.state, payment.replayed) == ("credited", True)

    # A second signer's transfer is the same as the first's own, made again from saved fields.
    for rival in copied, kedge.Transfer(**first.model_dump(exclude={"salt"})):
        assert rival == first
        assert_in_doubt(client, client.sign(bank.key, rival))
    with pytest.raises(kedge.Conflict):
        client.submit(client.sign_salted(bank.key, first))
    with pytest.raises(kedge.Conflict):
        client.submit(client.sign(bank.key, first.model_copy(update={"amount": 2})))
    assert bank.balances(payer) == [9]


def test_two_signers_of_batches_with_no_references_are_not_both_told_that_they_paid(bank):
    client, payer = bank.client, bank.open(0, funds=10)
    first, rival = (
        [kedge.Transfer(payer=payer, nonce=it, payee=1, amount=1) for it in range(2)] for _ in "ab"
    )
    client.submit(client.sign(bank.key, *first))
    assert all(it.replayed for it in client.submit(client.sign(bank.key, *map(saved, first))))
    assert_in_doubt(client, client.sign(bank.key, *rival))
    assert_in_doubt(client, client.sign(bank.key, first[0]))
    assert bank.balances(payer) == [8]


def test_a_transfer_that_was_saved_with_no_salt_is_paid_once(bank, tmp_path):
    client, payer = bank.client, bank.open(0, funds=10)
    sent, unsent = (
        saved(kedge.Transfer(payer=payer, nonce=it, payee=1, amount=1), "salt") for it in range(2)
    )
    bank.key.save(key := tmp_path / "owner.key")
    bank.ledger.kedge("pay", payer, 1, 1, "--nonce", 0, "--key", key, "--timeout", client.timeout)
    assert client.submit(client.sign(bank.key, sent))[0].replayed
    assert_in_doubt(client, client.sign_salted(bank.key, sent))

    assert not client.submit(client.sign(bank.key, unsent))[0].replayed
    assert_in_doubt(client, client.sign(bank.key, unsent))
    assert bank.balances(payer) == [8]


def test_a_wallet_that_loses_its_nonce_to_a_transfer_with_no_salt_takes_the_next(bank, monkeypatch):
    client, payer = bank.client, bank.open(0, funds=10)
    sign_salted = client.sign_salted

    def after_a_rival(key, transfer, **options):
        if transfer.nonce == 0:
            client.submit(client.sign(key, saved(transfer, "salt")))
        return sign_salted(key, transfer, **options)

    monkeypatch.setattr(client, "sign_salted", after_a_rival)
    assert bank.wallet(payer).pay(1, 1, "rent").record.transfer.nonce == 1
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
    terms = {"payer": payer, "payee": payee, "amount": 1}
    batch = [kedge.Transfer(**terms, nonce=it, reference=f"inv-{it}") for it in range(9)]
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
