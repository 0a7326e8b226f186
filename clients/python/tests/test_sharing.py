"""A client or a submission is shared by processes or threads, or its caller is interrupted."""

import itertools
import multiprocessing
import os
import pickle
import select
import ssl
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from threading import Event
from types import SimpleNamespace

import httpx
import pytest
from ledger import PATIENCE
from test_closing import one_node
from test_outcomes import KEY, REVOKED, TRANSFER, batch, scripted, states

import kedge

FORK = multiprocessing.get_context("fork")


def test_a_forked_process_does_not_take_its_parents_answer(bank, monkeypatch):
    rich, poor = bank.open(0, funds=10), bank.open(0)
    has_begun, is_answered, has_ended = FORK.Event(), FORK.Event(), FORK.Event()
    told, parent = FORK.SimpleQueue(), os.getpid()
    send, recv = ssl.SSLSocket.send, ssl.SSLSocket.recv

    # Only the timing is arranged: the child is slow to send, and the parent is slow to read.
    def slow_send(socket, *words):
        if os.getpid() != parent:
            has_begun.set()
            is_answered.wait(PATIENCE)
        return send(socket, *words)

    def slow_recv(socket, *words):
        if os.getpid() == parent and not is_answered.is_set():
            select.select([socket], [], [], PATIENCE)
            is_answered.set()
            has_ended.wait(PATIENCE)
        return recv(socket, *words)

    def pay(client, payer, payee, amount):
        transfer = kedge.Transfer(payer=payer, nonce=0, payee=payee, amount=amount)
        try:
            return client.submit(client.sign(bank.key, transfer))[0].state
        except kedge.KedgeError as error:
            return type(error).__name__

    def in_child(client):
        told.put(pay(client, poor, rich, 1000))
        has_ended.set()

    with kedge.Client(one_node(bank), timeout=PATIENCE) as client:
        # Signing asks for the ledger's id, which leaves a connection open.
        client.sign(bank.key, TRANSFER)
        monkeypatch.setattr(ssl.SSLSocket, "send", slow_send)
        monkeypatch.setattr(ssl.SSLSocket, "recv", slow_recv)
        child = FORK.Process(target=in_child, args=[client])
        child.start()
        assert has_begun.wait(PATIENCE)
        assert [pay(client, rich, poor, 4), told.get()] == ["credited", "Declined"]
        child.join()


def test_a_call_that_is_answered_leaves_no_thread_to_hold_a_lock_at_a_fork(bank):
    with kedge.Client(one_node(bank), timeout=PATIENCE) as client:
        before, left = set(os.listdir("/proc/self/task")), set()
        for _ in range(200):
            client.ledger()
            left |= set(os.listdir("/proc/self/task")) - before
    # An attempt may be given up, or a thread be slow to end, on a busy machine.
    assert len(left) < 5


def in_a_fork(work):
    """What `work` gives or raises in a child process."""

    def run():
        try:
            told.put(work())
        except kedge.KedgeError as error:
            told.put(error)

    told = FORK.SimpleQueue()
    child = FORK.Process(target=run)
    child.start()
    child.join(PATIENCE)
    assert child.exitcode == 0
    return told.get()


def test_a_forked_process_is_refused_a_transport_that_its_parent_has_used():
    client, _ = scripted(states("credited"))
    assert in_a_fork(lambda: client.submit(client.sign(KEY, TRANSFER)))[0].state == "credited"
    signed = client.sign(KEY, TRANSFER)
    error = in_a_fork(lambda: client.submit(signed))
    assert isinstance(error, kedge.Refused) and error.reason == "forked"
    assert client.submit(signed)[0].state == "credited"


def test_a_closed_client_stays_closed_in_a_forked_process(bank):
    with kedge.Client(bank.cluster) as client:
        pass
    assert in_a_fork(client.ledger).reason == "closed"


def patient(monkeypatch, *script):
    """A scripted client that leaves no attempt, and ends no call, because this process stalls."""
    monkeypatch.setattr(kedge.nodes, "PATIENCE", PATIENCE)
    client, _ = scripted(*script)
    client.timeout = PATIENCE
    return client


@contextmanager
def at_line(number, act, is_counting=lambda: True):
    """Has this thread `act` before that line of those that it runs in client.py."""
    lines = itertools.count()

    def trace(frame, event, _):
        if frame.f_code.co_filename != kedge.client.__file__:
            return None
        if event == "line" and is_counting() and next(lines) == number:
            act()
        return trace

    sys.settrace(trace)
    try:
        yield
    finally:
        sys.settrace(None)


class Submitter:
    """A thread's `submit`, which gets its answer when told, and then stops before a given line."""

    def __init__(self, state, line):
        self.state, self.line = state, line
        self.has_asked, self.is_answered, self.is_still, self.goes_on = (Event() for _ in range(4))
        self.has_stopped = False

    def answer(self):
        self.has_asked.set()
        self.is_answered.wait(PATIENCE)
        return states(self.state)

    def stop(self):
        self.has_stopped = True
        self.is_still.set()
        self.goes_on.wait(PATIENCE)

    def run(self, client, signed):
        try:
            with at_line(self.line, self.stop, self.is_answered.is_set):
                return client.submit(signed)[0].state
        except kedge.KedgeError as error:
            return type(error).__name__
        finally:
            self.is_still.set()


def interleave(client, script, slow, quick):
    """Each runs up to its line, and then each to its end. It gives what `quick` was told."""
    script[:] = [slow.answer, quick.answer]
    signed = client.sign(KEY, TRANSFER)
    with ThreadPoolExecutor(2) as pool:
        ends = []
        for it in slow, quick:
            ends.append(pool.submit(it.run, client, signed))
            assert it.has_asked.wait(PATIENCE)
        slow.is_answered.set()
        assert slow.is_still.wait(PATIENCE)
        quick.is_answered.set()
        assert quick.is_still.wait(PATIENCE)
        slow.goes_on.set()
        ends[0].result(PATIENCE)
        quick.goes_on.set()
        return ends[1].result()


@pytest.mark.parametrize(
    ("stale", "true", "told"),
    [("unknown", "credited", "credited"), ("in_flight", "returned", "Returned")],
)
def test_a_stale_answer_to_one_thread_does_not_change_what_another_is_told(
    stale, true, told, monkeypatch
):
    def answer():
        return script.pop(0)() if script else REVOKED

    script = []
    client = patient(monkeypatch, *[answer] * 100_000)
    for slow_line in range(0, 20, 3):
        for quick_line in itertools.count():
            slow, quick = Submitter(stale, slow_line), Submitter(true, quick_line)
            assert interleave(client, script, slow, quick) == told, (slow_line, quick_line)
            if not quick.has_stopped:
                break


def interrupt():
    raise KeyboardInterrupt


def test_interrupted_at_any_line_a_submission_forgets_no_doubt():
    answer = states("credited", "refused")
    for line in itertools.count():
        client, sent = scripted(httpx.ReadError("reset"), answer, REVOKED, REVOKED)
        signed = batch(client)
        try:
            with at_line(line, interrupt, lambda: len(sent) > 1), pytest.raises(kedge.Unknown):
                client.submit(signed)
            break
        except KeyboardInterrupt:
            with pytest.raises(kedge.Unknown):
                client.submit(signed)
    assert line > 10


def test_an_answer_that_leaves_an_order_out_is_not_taken_for_success():
    client, _ = scripted(states("credited"), REVOKED)
    with pytest.raises(kedge.Unknown):
        client.submit(batch(client))


def test_an_unknown_submission_is_still_unknown_in_the_process_that_it_is_sent_to():
    client, _ = scripted(httpx.ReadError("reset"), REVOKED, REVOKED)
    with pytest.raises(kedge.Unknown) as failure:
        client.submit(client.sign(KEY, TRANSFER))
    with pytest.raises(kedge.Unknown):
        client.submit(pickle.loads(pickle.dumps(failure.value)).submission)


def test_a_process_that_runs_out_of_threads_in_mid_payment_is_given_the_submission(monkeypatch):
    def cannot_start(_):
        # Each failure moves the client's clock on, so that the deadline comes after about ten.
        skipped.append(PATIENCE / 10)
        raise RuntimeError("can't start new thread")

    def lose():
        shortage.setattr(threading.Thread, "start", cannot_start)
        raise httpx.ReadError("reset")

    client, skipped = patient(monkeypatch, lose, states("credited")), []
    clock = SimpleNamespace(monotonic=lambda: time.monotonic() + sum(skipped), sleep=time.sleep)
    with monkeypatch.context() as shortage, pytest.raises(kedge.Unknown) as failure:
        shortage.setattr(kedge.nodes, "time", clock)
        kedge.Wallet(client, 1, KEY).pay(2, 3, timeout=PATIENCE)
    assert skipped
    assert client.submit(failure.value.submission)[0].state == "credited"


def test_a_saved_key_has_its_name_synced_too(tmp_path, monkeypatch):
    def sync(file):
        synced.append(os.fstat(file if isinstance(file, int) else file.fileno()).st_ino)

    synced = []
    monkeypatch.setattr(os, "fsync", sync)
    KEY.save(tmp_path / "key")
    assert synced == [it.stat().st_ino for it in (tmp_path / "key", tmp_path)]
