"""What docs/runbook.md tells an operator to do, while payments, moves and revocations go on."""

import random
import shutil
import time

from .api import until
from .ledger import NetworkedLedger


def lose(faults, committee, stopped):
    """Some members stop. Two machines are gone for good, and the others start on their own disks.

    That leaves fewer than three ready, so the committee must do nothing until the operator acts.
    """
    ledger = faults.ledger
    members = random.sample(ledger.members(committee), stopped)
    ledger.stop(*members)
    began = time.monotonic()
    for it in members[:2]:
        shutil.rmtree(ledger.data(it))
    faults.start(*members[2:])
    time.sleep(3)
    faults.record.write("outage", committee=committee, began=began)
    return members[:2], members[2:]


def replace(faults, nodes, *flags):
    """The first gets a new address, where there are any. The second keeps its old one."""
    ledger, commands = faults.ledger, []
    for node in nodes:
        words = ["replace", "--dir", ledger.folder, "--node", node]
        is_refused = ledger.cli(*words).returncode
        faults.record.expect(
            is_refused, "replace", "it needs the word that the old machine is off", node
        )
        if node == nodes[0] and isinstance(ledger, NetworkedLedger):
            host = ledger.new_machine()
            commands.append(["relocate", *words[1:], "--address", host])
            ledger.insist(*words, "--old-machine-is-off", "--address", host, *flags)
            ledger.place(node, host)
        else:
            ledger.insist(*words, "--old-machine-is-off", *flags)
            ledger.start(node)
    faults.api.reload()
    return commands


def lost_majority(faults, committee):
    """Three stop, and two of their machines are replaced."""
    faults.note("two machines replaced", committee)
    ledger = faults.ledger
    node = random.choice(ledger.members(committee))
    done = ledger.cli("replace", "--dir", ledger.folder, "--node", node, "--old-machine-is-off")
    faults.record.expect(
        done.returncode, "replace", "a node that still answers is not replaced", node
    )
    with faults.operating():
        gone, _ = lose(faults, committee, 3)
        # The main shard cannot announce a new address until it works again.
        if committee == "main":
            for it in replace(faults, gone, "--files-only"):
                ledger.insist(*it)
        else:
            replace(faults, gone)
    faults.heal()


def vouch(faults, committee):
    """All five stop, and only three machines are left. With the operator's word, they go on."""
    faults.note("three disks vouched for", committee)
    ledger, shard = faults.ledger, 0 if committee == "main" else committee

    def has_leader():
        for it in left:
            ledger.cli("vouch", it, "--yes")
        return (status := ledger.status())[committee]["leader"] and status[shard]["sealed"]

    with faults.operating():
        gone, left = lose(faults, committee, 5)
        sealed = until(has_leader, "members that were vouched for to elect a leader")
        until(lambda: (ledger.status()[shard]["anchored"] or 0) > sealed + 2, "three to go on")
        replace(faults, gone)
    faults.heal()


def drain(faults, committee):
    """The lead goes to each member in turn, and then two leaders in a row are drained."""
    faults.note("lead and drain", committee)
    ledger, drained = faults.ledger, []
    for it in ledger.members(committee):
        ledger.insist("lead", it)
    for _ in range(2):
        drained.append(until(lambda: ledger.status()[committee]["leader"], "a leader"))
        ledger.insist("drain", drained[-1])
        faults.see_progress(committee)
    for it in drained:
        ledger.insist("drain", it, "--undo")


def retain(faults, blocks):
    """Gives every shard's members a retention, and restarts them in turn."""
    faults.note("retention", blocks)
    faults.record.write("retention", blocks=blocks)
    faults.ledger.shard_flags += ["--set", f"disk.retention_blocks={blocks}"]
    for shard in set(faults.ledger.status()) - {"main"}:
        faults.rolling_restart(faults.ledger.members(shard))
