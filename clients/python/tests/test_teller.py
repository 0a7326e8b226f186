"""`Teller` and `AsyncTeller` against real tellers. Even accounts live on shard 0."""

import asyncio
import json
import multiprocessing
import pickle
import re
import signal
import subprocess
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from functools import partial

import pytest
from ledger import KEDGE, PATIENCE, ROOT, Ledger

import kedge
from kedge import Leg, TransferRequest
from kedge.teller import entries, wire

BALANCE = 2**55


def new_key():
    return str(uuid.uuid4())


@pytest.fixture(scope="module")
def ledger(tmp_path_factory):
    folder = tmp_path_factory.mktemp("teller") / ".kedge/dev"
    with Ledger.run(folder, "--custodial", "--balance", str(BALANCE)) as running:
        listing = json.loads((folder / "teller.json").read_text())
        running.teller_url, running.teller_token = listing["url"], listing["token"]
        yield running


@pytest.fixture
def teller(ledger):
    with kedge.Teller(ledger.teller_url, ledger.teller_token, timeout=PATIENCE) as client:
        yield client


@contextmanager
def another_teller(folder):
    command = [KEDGE, "teller", "--config", folder, "--listen", "127.0.0.1:0", "--threads", "2"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            process.url = re.search(r"https?://[\d.:]+", process.stderr.readline())[0]
            yield process
        finally:
            process.kill()


@pytest.fixture
def faults(monkeypatch):
    """The next attempts meet the faults in this list, one each."""
    due, real = [], wire.Blocking.send

    def send(client, request):
        fault = due.pop(0) if due else lambda send, request: send(request)
        return fault(lambda it: real(client, it), request)

    monkeypatch.setattr(wire.Blocking, "send", send)
    return due


def lose_answer(send, request):
    send(request)
    raise ConnectionResetError


def gains(teller, *accounts):
    return [teller.account(it).balance - BALANCE for it in accounts]


def failure(kind, call, *args, **kwargs):
    with pytest.raises(kind) as caught:
        call(*args, **kwargs)
    return caught.value


def test_the_readmes_example_pays_once_however_often_it_runs(ledger, teller):
    readme = (ROOT / "clients/python/README.md").read_text()
    command = [sys.executable, "-c", readme.split("```python")[1].split("```")[0]]
    for _ in range(2):
        said = subprocess.check_output(command, cwd=ledger.folder.parents[1], text=True)
        assert said == f"credited {BALANCE + 250}\n"
    assert gains(teller, 1, 3, 4, 5, 6) == [-3650, 950, 50, 1200, 1200]


def test_amounts_and_metadata_are_exact_and_read_back_in_every_way(teller):
    key, amount, metadata, order = "a/b?c#d %é", 2**53 + 1, {"big": 2**63 + 1}, uuid.uuid4()
    deadline = datetime.now(UTC) + timedelta(minutes=10)
    paid = teller.pay(10, 11, amount, key=key, reference=order, metadata=metadata, deadline=deadline)
    assert (paid.status, paid.is_final, paid.payer, paid.metadata) == ("credited", True, 10, metadata)
    assert [(it.payee, it.amount, it.reference) for it in paid.legs] == [(11, amount, order.hex)]
    assert teller.find(10, key).id == paid.id
    assert teller.transfer(paid.id).legs == paid.legs
    assert teller.find(11, key) is None

    teller.pay(10, 11, 1, key=new_key())
    teller.pay(10, 11, 1, key=new_key())
    pages = [teller.statement(11, limit=2)]
    while pages[-1].more:
        pages.append(teller.statement(11, pages[-1].next, limit=2))
    assert [line.balance - BALANCE - amount for it in pages for line in it.lines] == [0, 1, 2]
    assert teller.statement(11, order="desc", before=deadline).lines[0].amount == 1
    assert teller.statement(11, since=deadline).lines == ()


def test_whatever_does_not_pay_raises_and_says_what_became_of_the_key(ledger, teller):
    declined = failure(kedge.Declined, teller.pay, 20, 21, BALANCE + 1, key="a")
    declined = pickle.loads(pickle.dumps(declined))
    assert (declined.reason, declined.key, declined.transfer.leg) == ("insufficient_funds", "a", 0)
    past = datetime.now(UTC) - timedelta(days=1)
    assert failure(kedge.Declined, teller.pay, 20, 21, 1, deadline=past, key=new_key()).reason == "expired"
    failure(kedge.KeyReused, teller.pay, 20, 21, 1, key="a")
    failure(kedge.Returned, teller.pay, 20, 999_999, 1, key=new_key())
    assert [teller.cancel(20, key).status for key in "ac"] == ["declined", "cancelled"]
    failure(kedge.Cancelled, teller.pay, 20, 21, 1, key="c")
    failure(kedge.Refused, teller.split, 20, [Leg(21, 1), Leg(999_999, 1)], key="d")
    paid = teller.pay(20, 21, 5, key="d")
    assert failure(kedge.TooLate, teller.cancel, 20, "d").transfer.id == paid.id
    failure(kedge.ReadFailed, teller.account, 999_999)
    with kedge.Teller(ledger.teller_url, "wrong") as stranger:
        failure(kedge.Refused, stranger.pay, 20, 21, 1, key=new_key())
        failure(kedge.Unknown, stranger.cancel, 20, "d")
        failure(kedge.ReadFailed, stranger.find, 20, "d")
    assert failure(kedge.ReadFailed, stranger.account, 20).reason == "closed"

    batch = [TransferRequest(20, [Leg(21, amount)], key=new_key()) for amount in (7, BALANCE)]
    for _ in range(2):
        error = pickle.loads(pickle.dumps(failure(kedge.BatchFailed, teller.pay_batch, batch)))
        assert (error.results[0].status, type(error.results[1])) == ("credited", kedge.Declined)
    assert gains(teller, 20) == [-12]


def test_a_mistaken_argument_pays_nothing(ledger, teller):
    mistakes = [{"amount": it} for it in (1.0, "1", Decimal(1), True)]
    mistakes += [{"key": it} for it in ("", "..", 7, "\ud800")]
    mistakes += [{"payer": False}, {"deadline": datetime.now(UTC).replace(tzinfo=None)}]
    mistakes += [{"metadata": float("nan")}, {"metadata": {1}}, {"reference": 7}, {"timeout": 0}]
    for mistake in mistakes:
        arguments = {"payer": 30, "payee": 31, "amount": 1, "key": "good"} | mistake
        failure(kedge.InvalidArgument, teller.pay, **arguments)
    failure(kedge.InvalidArgument, teller.pay_batch, [TransferRequest(30, [Leg(31, 1)], key=new_key())] * 1001)
    for url in ["localhost:7200", f"{ledger.teller_url}/v1", []]:
        failure(kedge.InvalidArgument, kedge.Teller, url, ledger.teller_token)
    assert gains(teller, 30) == [0]


def test_no_call_pays_under_a_key_that_its_caller_could_not_give_again(teller):
    side = kedge.Side(32, 33, 1, None)
    calls = [
        partial(teller.pay, 32, 33, 1),
        partial(teller.split, 32, [Leg(33, 1)]),
        partial(teller.sweep, 32, 33),
        partial(teller.exchange, sell=side, buy=side),
        partial(teller.entry, [entries.Pay(32, 33, 1)]),
        partial(teller.place_hold, 32, 33, 1),
        partial(teller.capture, "32-4128-0", 1),
        partial(teller.refund, "33-0", 1),
        lambda **key: teller.pay_batch([TransferRequest(32, [Leg(33, 1)], **key)]),
    ]
    for call in calls:
        with pytest.raises(TypeError, match="key"):
            call()
        failure(kedge.InvalidArgument, call, key=None)
    assert gains(teller, 32) == [0]


def test_lost_and_garbled_answers_are_retried_with_the_same_key(teller, faults):
    faults += [lose_answer, lambda *_: wire.Response(502, b"<h1>Bad gateway</h1>")]
    faults += [lambda *_: wire.Response(200, b'{"transfers": []}')]
    assert teller.pay(40, 41, 5, key=new_key()).status == "credited"
    assert (faults, gains(teller, 41)) == ([], [5])


def test_a_refusal_after_a_lost_answer_is_unknown_and_the_errors_key_settles_it(teller, faults):
    def drop_token(send, request):
        request.headers = re.sub(rb"Authorization: .*\n", b"", request.headers)
        return send(request)

    faults += [lose_answer, drop_token]
    error = failure(kedge.Unknown, teller.pay, 42, 43, 5, key=new_key())
    assert error.key in str(error)
    teller.pay(42, 43, 5, key=error.key)
    assert gains(teller, 43) == [5]


def test_a_payment_whose_payees_shard_is_stopped_is_pending(ledger, teller):
    members = [name for name, node in ledger.nodes.items() if node["shard"] == 1]
    with ledger.paused(*members):
        assert teller.pay(44, 45, 5, key="slow", wait_for="acknowledged").status == "in_flight"
        error = failure(kedge.Pending, teller.pay, 44, 45, 5, key="slow", timeout=5)
    assert teller.pay(44, 45, 5, key=error.key).id == error.transfer.id
    assert gains(teller, 45) == [5]


def test_a_frozen_teller_leaves_the_key_in_the_error_even_of_a_cancelled_task(ledger, teller):
    async def pay(url):
        async with kedge.AsyncTeller(url, ledger.teller_token) as client:
            with pytest.raises(kedge.Unknown) as unknown:
                await client.pay(46, 47, 5, timeout=0.1, key=new_key())
            with pytest.raises(TimeoutError) as ended:
                async with asyncio.timeout(0.1):
                    await client.pay(46, 47, 7, key=new_key())
        return unknown.value.key, ended.value.__cause__.__notes__[0].split("'")[1]

    with another_teller(ledger.folder / "teller") as frozen:
        frozen.send_signal(signal.SIGSTOP)
        first, second = asyncio.run(pay(frozen.url))
        teller.cancel(46, first)
        frozen.send_signal(signal.SIGCONT)
        with kedge.Teller(frozen.url, ledger.teller_token, timeout=PATIENCE) as thawed:
            thawed.pay(46, 47, 7, key=second)
    assert gains(teller, 47) == [7]


def test_each_payment_is_made_once_while_tellers_are_killed_under_load(ledger, teller):
    def batch(payer):
        return [TransferRequest(payer, [Leg(52, 1)], key=new_key()) for _ in range(9)]

    def work_blocking(client):
        return [it for _ in range(8) for it in (client.pay(50, 52, 1, key=new_key()), *client.pay_batch(batch(50)))]

    async def work(client, doomed):
        made = []
        for turn in range(8):
            made += [await client.pay(51, 52, 1, key=new_key()), *await client.pay_batch(batch(51))]
            if doomed and turn % 2 == 0:
                doomed.pop(0).kill()
        return made

    async def work_all(urls, doomed):
        async with kedge.AsyncTeller(urls, ledger.teller_token, timeout=PATIENCE) as client:
            return await asyncio.gather(work(client, doomed), *(work(client, []) for _ in range(15)))

    folder = ledger.folder / "teller"
    with another_teller(folder) as one, another_teller(folder) as two, ThreadPoolExecutor(16) as pool:
        urls = [one.url, two.url, ledger.teller_url]
        with kedge.Teller(urls, ledger.teller_token, timeout=PATIENCE) as client:
            by_threads = pool.map(work_blocking, [client] * 16)
            made = [*asyncio.run(work_all(urls, [one, two])), *by_threads]
    assert len({it.id for transfers in made for it in transfers}) == 2560
    assert gains(teller, 50, 51, 52) == [-1280, -1280, 2560]


def test_forked_processes_each_get_their_own_answers(teller):
    def pay(payer):
        assert all(teller.pay(payer, 60, 1, key=new_key()).payer == payer for _ in range(5))

    teller.account(60)
    fork = multiprocessing.get_context("fork")
    children = [fork.Process(target=pay, args=[payer]) for payer in (61, 62)]
    for child in children:
        child.start()
    pay(63)
    for child in children:
        child.join()
    assert ([it.exitcode for it in children], gains(teller, 60)) == ([0, 0], [15])


def test_a_tellers_own_certificate_is_trusted_only_once_it_is_named(ledger, tmp_path):
    key, folder = tmp_path / "custodian.key", tmp_path / "secure"
    own, owner = 70_000, subprocess.check_output([KEDGE, "key", "new", key], text=True).strip()
    ledger.kedge("open", own, "--owner", owner, "--timeout", PATIENCE)
    ledger.kedge("pay", 0, own, 70, "--timeout", PATIENCE)
    ledger.kedge("teller", "init", folder, "--key", key, "--rows", 1, "--timeout", PATIENCE)
    token = subprocess.check_output([KEDGE, "teller", "token", "read", "--config", folder], text=True)

    async def read_async(url, **options):
        async with kedge.AsyncTeller(url, token, **options) as client:
            return await client.account(own)

    def read_blocking(url, **options):
        with kedge.Teller(url, token, **options) as client:
            return client.account(own)

    with another_teller(folder) as secure:
        for read in [read_blocking, lambda url, **it: asyncio.run(read_async(url, **it))]:
            assert failure(kedge.ReadFailed, read, secure.url).reason == "untrusted"
            assert read(secure.url, authority=folder / "teller.pem").balance == 70

        # One file can name its certificate and the next, in either order.
        old = (folder / "teller.pem").read_text()
        for name in "teller.pem", "tls.key":
            (folder / name).unlink()
        ledger.kedge("teller", "init", folder, "--key", key, "--rows", 1, "--timeout", PATIENCE)
        new = (folder / "teller.pem").read_text()
        for both in old + new, new + old:
            (folder / "both.pem").write_text(both)
            assert read_blocking(secure.url, authority=folder / "both.pem").balance == 70
