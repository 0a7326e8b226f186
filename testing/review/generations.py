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


def fence(faults, node, keeps_address=False):
    """Pauses a member, and prepares its successor. It gives the old machine's name, and the new host."""
    ledger = faults.ledger
    ledger.send(node, signal.SIGSTOP)
    with OFFICE:
        host = ledger.new_machine()
        flags = [] if keeps_address else ["--address", host]
        ledger.insist("replace", "--dir", ledger.folder, "--node", node, *flags)
    if keeps_address:
        ledger.take_address(host, node)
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
    """Both machines run at one address, and each is reached by two colleagues."""
    ledger, (node, *others) = faults.ledger, line_up(faults, committee)
    faults.note("a committee split between two machines of one seat", node)
    with old_clients(faults, [node, *others]) as api:
        old, host = fence(faults, node, keeps_address=True)
        ledger.steer([None, *ledger.argv], old)
        ledger.send(old, signal.SIGCONT)
        faults.see_progress(committee)
        ledger.place(node, host)
        ledger.steer(ledger.argv, node)
        # The seat has moved by some of its four steps, or by all.
        time.sleep(random.uniform(0, 3))
        faults.partition(others[:2], others[2:])
        ledger.steer(others[:2], old)
        time.sleep(4)
        faults.mend(others)
        ledger.steer([None, *others], node)
        ledger.wait(node)
        see_them_retire(faults, api, {node: old}, others)


def old_majority(faults, committee):
    """Two old machines, one of them a leader, meet a member that never heard of their successors."""
    ledger, members = faults.ledger, line_up(faults, committee)
    faults.note("two replaced machines woke beside an unaware member", *members[:3])
    unaware, olds = members[2], {}
    with old_clients(faults, members[:3]) as api:
        ledger.send(unaware, signal.SIGSTOP)
        for node in members[:2]:
            olds[node], host = fence(faults, node, keeps_address=True)
            ledger.place(node, host)
            for it in olds:
                ledger.steer([None, *ledger.argv], it)
            ledger.wait(node)
        faults.see_progress(committee)
        past = [*olds.values(), unaware]
        ledger.cut(past, [it for it in ledger.argv if it not in members[:3]])
        for it in olds.values():
            ledger.steer([None, *past], it)
        for it in past:
            ledger.send(it, signal.SIGCONT)
        time.sleep(8)
        faults.mend(past)
        see_them_retire(faults, api, olds, members[3:])


def see_them_retire(faults, api, olds, colleagues):
    for node, old in olds.items():
        faults.ledger.steer([None, *colleagues], old)
        until(lambda: says_it_is_replaced(api, node), f"{old} to say that it is replaced")
    faults.ledger.scrap(list(olds.values()))


def leader_lost_meanwhile(faults, committee):
    """The committee loses power between `kedge replace` and the new machine's start. The seat is
    vacant, so no roll call waits for it, and the committee needs no command."""
    ledger, members = faults.ledger, line_up(faults, committee)
    faults.note("power lost before a successor started", node := members[0])
    old, host = fence(faults, node)
    ledger.stop(old, *members[1:])
    faults.start(*members[1:])
    faults.see_progress(committee)
    ledger.place(node, host)
