"""Machines that are paused and replaced, and then wake while clients still call them."""

import random
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress

from .api import BROKEN, Api, until
from .clients import CUSTODY, WALLETS
from .faults import a_while
from .rpc import Rpc
from .seats import line_up

#: Only one operator at a time may write to the ledger's folder.
OFFICE = threading.Lock()


def fence(faults, node):
    """Pauses a member, and prepares its successor. It gives the old machine's name, and the new host."""
    ledger = faults.ledger
    ledger.send(node, signal.SIGSTOP)
    with OFFICE:
        host = ledger.new_machine()
        ledger.insist("replace", "--dir", ledger.folder, "--node", node, "--fence",
                      "--address", host)  # fmt: skip
    faults.api.reload()
    faults.rpc.reload()
    return ledger.retire(node), host


@contextmanager
def old_clients(faults, nodes):
    """Clients that know only the present addresses. Their calls wait in a paused machine's sockets."""
    over = threading.Event()

    def ask(api, node):
        while not over.wait(0.02):
            account = random.choice(WALLETS + CUSTODY)
            if not isinstance(api, Rpc):
                api.call("account", f"/accounts/{account}", account=account, node=node)
                continue
            # The `Node` service gives the member's own answer, and asks nobody else for one.
            entry = api.call(None, "Node/Ask", {"account": account}, node=node)
            if entry["outcome"] == "answered" and (found := entry["reply"]["account"]):
                api.write("account", node, entry["began"], "answered", found["account"],
                          account=account)  # fmt: skip

    apis = [it(faults.ledger.cluster_file, faults.record) for it in (Api, Rpc)]
    with ThreadPoolExecutor(6 * len(nodes)) as threads:
        jobs = [threads.submit(ask, api, it) for api in apis * 3 for it in nodes]
        try:
            yield apis[0]
        finally:
            over.set()
    for it in jobs:
        it.result()


def says_it_is_replaced(api, node):
    with suppress(*BROKEN), closing(api.connect(node, 4)) as connection:
        connection.request("GET", "/readyz")
        response = connection.getresponse()
        return response.status == 503 and b"replaced" in response.read()


def wakes(faults, committee):
    """It wakes before its successor starts, as it starts, or after. Then it starts again, empty."""
    ledger, node = faults.ledger, line_up(faults, committee)[0]
    with old_clients(faults, [node]) as api:
        old, host = fence(faults, node)
        when = random.choice(["before", "during", "after"])
        faults.note(f"a replaced leader woke {when} the change", node)
        if when == "before":
            ledger.send(old, signal.SIGCONT)
            a_while()
        ledger.place(node, host)
        if when == "after":
            ledger.wait(node)
        time.sleep(random.uniform(0, 0.5))
        ledger.send(old, signal.SIGCONT)
        until(lambda: says_it_is_replaced(api, node), f"{old} to say that it is replaced")
        ledger.wait(node)
        ledger.stop(old)
        if random.random() < 0.5:
            shutil.rmtree(ledger.data(old))
        ledger.start_retired(old)
        until(lambda: says_it_is_replaced(api, node), f"{old} to say so again")
        faults.see_progress(committee)
    ledger.stop(old)


def split_in_the_change(faults, committee):
    """Both machines run, and at about the time that the seat moves, each is left with two colleagues."""
    ledger, (node, *others) = faults.ledger, line_up(faults, committee)
    faults.note("a committee split while a seat changed hands", node)
    with old_clients(faults, [node]) as api:
        old, host = fence(faults, node)
        ledger.send(old, signal.SIGCONT)
        faults.see_progress(committee)
        ledger.place(node, host)
        time.sleep(random.uniform(0, 1))
        faults.partition([old, *others[:2]], [node, *others[2:]])
        time.sleep(4)
        faults.mend([old, node, *others])
        until(lambda: says_it_is_replaced(api, node), f"{old} to say that it is replaced")
    ledger.stop(old)


def old_majority(faults, committee):
    """Two old machines, one of them a leader, meet a member that never heard of their successors."""
    ledger, members = faults.ledger, line_up(faults, committee)
    faults.note("two replaced machines woke beside an unaware member", *members[:3])
    unaware, olds = members[2], []
    with old_clients(faults, members[:3]) as api:
        ledger.send(unaware, signal.SIGSTOP)
        for node in members[:2]:
            old, host = fence(faults, node)
            olds.append(old)
            ledger.place(node, host)
            ledger.wait(node)
        faults.see_progress(committee)
        past = [*olds, unaware]
        present = [it for it in list(ledger.hosts) if it not in past]
        ledger.cut(past, present)
        for it in past:
            ledger.send(it, signal.SIGCONT)
        time.sleep(5)
        faults.mend(past)
        for node in members[:2]:
            until(lambda: says_it_is_replaced(api, node), f"the old {node} to say so")
    ledger.stop(*olds)


def leader_lost_meanwhile(faults, committee):
    """The committee loses power between `kedge replace` and the new machine's start."""
    ledger, members = faults.ledger, line_up(faults, committee)
    faults.note("power lost before a successor started", node := members[0])
    old, host = fence(faults, node)
    ledger.stop(old, *members[1:])
    began = time.monotonic()
    faults.start(*members[1:])
    ledger.place(node, host)
    time.sleep(4)
    faults.record.write("outage", committee=committee, began=began)
    ledger.stop(node)
    shutil.rmtree(ledger.data(node))
    if random.random() < 0.5:
        ledger.insist("switched-off", node)
        ledger.start(node)
    else:
        flags = ["--files-only"] if committee == "main" else []
        ledger.insist("replace", "--dir", ledger.folder, "--node", node, "--old-machine-is-off",
                      *flags)  # fmt: skip
        shutil.rmtree(ledger.folder / "machines" / host)
        ledger.place(node, host)
