"""What docs/operating/runbook.md tells an operator to do, while payments, moves and revocations go on."""

import random
import re
import shutil
import time

from .api import PATIENCE_S, until
from .ledger import NetworkedLedger, statuses
from .seats import line_up

CONSENT = "--accept-data-loss"
#: How the commands say that only a missing disk, or the last resort, would start a committee.
TOO_MANY = "too many seats"


def refused(faults, why, *words):
    """The command must fail, and what it prints must match `why`."""
    done = faults.ledger.cli(*words)
    is_refused = done.returncode == 1 and re.search(why, done.stderr)
    what = f"{words} must fail with {why}"
    faults.record.expect(is_refused, "switched-off", what, [done.returncode, done.stderr])


def wait_for_roll_calls(ledger, running):
    def all_answer():
        return {it for each in ledger.status().values() for it in statuses(each)} >= set(running)

    until(all_answer, "the members to start")


def wait_for_advice(faults, advice, nodes):
    """`kedge status` must fail, with one line that gives this advice and names all these nodes."""

    def is_given():
        done = faults.ledger.cli("status")
        lines = (done.stdout + done.stderr).splitlines()
        return done.returncode == 1 and any(
            all(it in line for it in [advice, *nodes]) for line in lines
        )

    until(is_given, f"`kedge status` to name {nodes}, and advise `{advice}`")


def last_resort(faults, *words):
    """It must do nothing without the operator's consent, and succeed with it."""
    refused(faults, CONSENT, "last-resort", *words)
    # Once it has had its effect it is refused, so it must not time out and be run again.
    patience = [] if words[0] == "stand-in" else ["--timeout", PATIENCE_S]
    faults.ledger.insist("last-resort", *words, CONSENT, *patience)


def lose(faults, committee, stopped, lost):
    """Some members stop. Of those, `lost` are gone for good, and the rest start on their own disks.

    That leaves fewer than three ready, so the committee must do nothing until the operator gives
    a word that it can take, and must say which.
    """
    ledger = faults.ledger
    members = random.sample(line_up(faults, committee), stopped)
    gone, left = members[:lost], members[lost:]
    ledger.stop(*members)
    began = time.monotonic()
    for it in gone:
        shutil.rmtree(ledger.data(it))
    faults.start(*left)
    wait_for_roll_calls(ledger, left)
    wait_for_advice(faults, "switched-off" if lost == 1 else TOO_MANY, gone)
    words = ["replace", "--dir", ledger.folder, "--node", gone[0], "--old-machine-is-off"]
    refused(faults, "no leader", *words)
    if lost > 1:
        refused(faults, TOO_MANY, "switched-off", *gone)
    time.sleep(3)
    faults.record.write("outage", committee=committee, began=began)
    return gone, left


def replace(faults, nodes, *flags, command=("replace",)):
    """The first gets a new address, where there are any. The second keeps its old one."""
    ledger, commands = faults.ledger, []
    for node in nodes:
        where = ["--dir", ledger.folder, "--node", node]
        words = [*command, *where, *flags]
        if "stand-in" in command:
            is_refused = ledger.cli(*command, *where).returncode
            faults.record.expect(
                is_refused, "replace", "it needs the word that the old machine is off", node
            )
            words.append("--old-machine-is-off")
        if node == nodes[0] and isinstance(ledger, NetworkedLedger):
            host = ledger.new_machine()
            commands.append(["relocate", *where, "--address", host])
            ledger.insist(*words, "--address", host)
            ledger.place(node, host)
        else:
            ledger.insist(*words)
            ledger.start(node)
    faults.api.reload()
    return commands


def lost_majority(faults, committee):
    """Three stop, and two of their machines get stand-ins, which are then replaced in turn."""
    faults.note("two machines replaced", committee)
    ledger, stand_in = faults.ledger, ("last-resort", "stand-in", CONSENT)
    node = random.choice(ledger.members(committee))
    done = ledger.cli(*stand_in, "--dir", ledger.folder, "--node", node, "--old-machine-is-off")
    faults.record.expect(
        done.returncode, "replace", "a node that still answers gets no stand-in", node
    )
    with faults.operating():
        gone, _ = lose(faults, committee, 3, lost=2)
        # The main shard cannot announce a new address until it works again.
        if committee == "main":
            for it in replace(faults, gone, "--files-only", command=stand_in):
                ledger.insist(*it)
        else:
            replace(faults, gone, command=stand_in)
        faults.heal()
        for it in gone:
            ledger.stop(it)
            shutil.rmtree(ledger.data(it))
            replace(faults, [it])
            ledger.wait(it)
    faults.heal()


def one_is_gone(faults, committee):
    """One machine is gone, and two restart. It is named and then replaced, with no last resort."""
    faults.note("one machine named and replaced", committee)
    with faults.operating():
        gone, _ = lose(faults, committee, 3, lost=1)
        faults.ledger.insist("switched-off", *gone)
        faults.see_progress(committee)
        replace(faults, gone)
    faults.heal()


def three_are_left(faults, committee):
    """All five stop, and only three machines are left. They wait, and go on at the last resort."""
    faults.note("three machines left", committee)
    with faults.operating():
        gone, left = lose(faults, committee, 5, lost=2)
        last_resort(faults, "start", left[0])
        faults.see_progress(committee)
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
    faults.ledger.insist("retention", blocks)
    faults.ledger.shard_flags += ["--set", f"disk.retention_blocks={blocks}"]
    faults.ledger.shard_flags += ["--set", "block.key_window_hours=0"]
    faults.ledger.insist("policy", "--key-window-hours", 0, "--forget-older-keys")
    for shard in set(faults.ledger.status()) - {"main"}:
        faults.rolling_restart(faults.ledger.members(shard))
