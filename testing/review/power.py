"""Losses of power that some machines do not come back from, and `kedge switched-off`."""

import random
import shutil
import signal
import time
from functools import partial

from .faults import a_while
from .runbook import TOO_MANY, last_resort, refused, wait_for_advice, wait_for_roll_calls
from .seats import line_up, wait_for_excused


def black_out(faults, committees):
    """Only the first three of each committee hold its newest entries. It gives when all were dead."""
    ledger = faults.ledger
    for members in committees.values():
        faults.partition(members[:3], members[3:])
    time.sleep(random.uniform(0.5, 2))
    ledger.stop(*ledger.pids)
    began = time.monotonic()
    faults.mend(ledger.argv)
    return began


def end_outages(faults, committees, began):
    time.sleep(2)
    for it in committees:
        faults.record.write("outage", committee=it, began=began)


def name(faults, committees, dead):
    """One command must do, and must leave each committee with a leader."""
    done = faults.ledger.cli("switched-off", *dead)
    what = "the command must bring every committee back"
    faults.record.expect(not done.returncode, "switched-off", what, done.stderr)
    for it in committees:
        faults.see_progress(it)


def tell_members(faults, committees, dead):
    """The command checks the word before any member does, so members are also told directly."""
    for _ in range(5):
        for members in committees:
            word = {"switched_off": {"seats": [int(it[-1]) for it in members if it in dead]}}
            for it in set(members) - set(dead):
                faults.rpc.instruct(it, word)
        time.sleep(0.3)


def two_are_too_many(faults, committees, stuck, dead, began):
    """The committee `stuck` has two dead machines, so it waits, whatever it is told, and says why.

    The main shard has just started, so it waits for that committee too, and the shards wait for it.
    """
    named = [it for it in committees[stuck] if it in dead]
    refused(faults, TOO_MANY, "switched-off", *dead, "--timeout", 15)
    tell_members(faults, [committees[stuck]], dead)
    wait_for_advice(faults, TOO_MANY, named)
    for it in set(committees) - {stuck, "main"}:
        wait_for_advice(faults, "waits for the main shard", [f"shard {it}"])
    end_outages(faults, committees, began)


def some_stay_dead(faults, worst="dead"):
    """Of the three holders, one is dead, and another is dead too, or its disk is empty or old.

    Only two dead machines need the last resort. With `worst="sound"`, no committee has those.
    """
    ledger = faults.ledger
    committees = {it: line_up(faults, it) for it in ledger.status()}
    fates = dict(zip(committees, random.sample([worst, "empty", "old"], 3)))
    faults.note("a power cut with machines left dead", fates)
    [empty], [old] = ([committees[it][1] for it in fates if fates[it] == fate]
                      for fate in ("empty", "old"))  # fmt: skip
    dead = [it for key, members in committees.items()
            for it in members[: 1 + (fates[key] == "dead")]]  # fmt: skip
    running = [it for it in ledger.argv if it not in dead]
    faults.copy_disks([old])
    began = black_out(faults, committees)
    faults.put_back_disks([old])
    shutil.rmtree(ledger.data(empty))
    # Some machines refuse connections, and others drop every packet.
    unplugged = random.sample(dead, len(dead) // 2)
    ledger.plug(unplugged, "down")
    faults.start(*running)
    wait_for_roll_calls(ledger, running)
    false_words(faults, dead, random.choice(running))
    end_outages(faults, committees, began)
    for stuck in (it for it in fates if fates[it] == "dead"):
        two_are_too_many(faults, committees, stuck, dead, began)
        last_resort(faults, "start", committees[stuck][-1])
    name(faults, committees, dead)
    name(faults, committees, dead)

    # The named are excused, so the next loss of power needs no operator.
    ledger.stop(*running)
    faults.start(*running)
    for it in committees:
        faults.see_progress(it)
    ledger.plug(unplugged, "up")
    for it in random.sample(dead, len(dead)):
        faults.start(it)


def false_words(faults, dead, living):
    """None of these may start any committee."""
    ledger = faults.ledger
    refused(faults, "nothing was done", "switched-off", *dead, living)
    refused(faults, "nothing was done", "switched-off", *dead, "shard-9-0")
    ledger.send(living, signal.SIGSTOP)
    refused(faults, "nothing was done", "switched-off", *dead, living)
    ledger.send(living, signal.SIGCONT)
    file, token = ledger.cluster_file.with_name("payer.toml"), ledger.insist("token", "pay").strip()
    file.write_text(ledger.cluster_file.read_text().replace(faults.api.cluster["token"], token))
    refused(faults, "operate", "switched-off", *dead, "--cluster", file)


def past_the_limit(faults):
    """All three holders of each committee are dead or empty, until enough of them start."""
    ledger = faults.ledger
    committees = {it: line_up(faults, it) for it in ledger.status()}
    faults.note("a power cut past the limit")
    began, dead = black_out(faults, committees), []
    for members, count in zip(committees.values(), random.sample([1, 2, 3], 3)):
        dead += members[:count]
        for it in members[count:3]:
            shutil.rmtree(ledger.data(it))
    running = [it for it in ledger.argv if it not in dead]
    faults.start(*running)
    wait_for_roll_calls(ledger, running)
    refused(faults, f"(?s)({TOO_MANY}.*){{3}}", "switched-off", *dead, "--timeout", 10)
    refused(faults, "no leader", "replace", "--dir", ledger.folder,
            "--node", dead[0], "--files-only")  # fmt: skip
    tell_members(faults, committees.values(), dead)
    end_outages(faults, committees, began)

    holders = [members[0] for members in committees.values()]
    faults.start(*holders)
    wait_for_roll_calls(ledger, holders)
    dead = [it for it in dead if it not in holders]
    [stuck] = (it for it, members in committees.items() if members[2] in dead)
    two_are_too_many(faults, committees, stuck, dead, began)
    dead.remove(second := committees[stuck][1])
    faults.start(second)
    wait_for_roll_calls(ledger, [second])
    name(faults, committees, dead)
    faults.start(*dead)


def after_excuses(faults, count):
    """Kills seats until they are excused. It gives the committees, those seats, and the leaders."""
    ledger = faults.ledger
    committees = {it: line_up(faults, it) for it in ledger.status()}
    excused = [it for members in committees.values() for it in members[-count:]]
    ledger.stop(*excused)
    for it in committees:
        wait_for_excused(ledger, it, count)
        faults.see_progress(it)
    return committees, excused, [members[0] for members in committees.values()]


def one_was_excused(faults):
    """It costs nothing, so there is room for a second dead machine and for an empty disk."""
    faults.note("a power cut after one seat was excused")
    ledger, (committees, excused, dead) = faults.ledger, after_excuses(faults, 1)
    black_out(faults, committees)
    for members in committees.values():
        shutil.rmtree(ledger.data(members[1]))
    faults.start(*(running := [it for it in ledger.argv if it not in excused + dead]))
    wait_for_roll_calls(ledger, running)
    name(faults, committees, excused + dead)
    faults.start(*excused, *dead)


def two_were_excused(faults):
    """They start again, but cannot stand in for the active seat that is named."""
    faults.note("a power cut after two seats were excused")
    ledger, (committees, _, dead) = faults.ledger, after_excuses(faults, 2)
    began = black_out(faults, committees)
    faults.start(*(running := [it for it in ledger.argv if it not in dead]))
    wait_for_roll_calls(ledger, running)
    refused(faults, "(?s)(fewer than three active.*){3}", "switched-off", *dead, "--timeout", 10)
    end_outages(faults, committees, began)
    faults.start(*dead)


def waking_meanwhile(faults, count):
    """The named machines start while the command runs, so it may end either way."""
    ledger = faults.ledger
    committees = {it: line_up(faults, it) for it in ledger.status()}
    faults.note("named machines woke during the command")
    black_out(faults, committees)
    dead = [it for members in committees.values() for it in members[:count]]
    faults.start(*(running := [it for it in ledger.argv if it not in dead]))
    wait_for_roll_calls(ledger, running)
    with ledger.begin("switched-off", *dead):
        for it in random.sample(dead, len(dead)):
            time.sleep(random.uniform(0.05, 0.3))
            ledger.start(it)
    a_while()


def main_waits_for_a_shard(faults):
    """After a loss of power, a whole shard stays dead. It may hold the main shard's newest anchor."""
    ledger, (down, other) = faults.ledger, random.sample([0, 1], 2)
    faults.note("a power cut that a whole shard did not come back from", down)
    dead = ledger.members(down)
    for is_waived in (False, True):
        for it in ledger.status():
            line_up(faults, it)
        ledger.stop(*ledger.pids)
        began = time.monotonic()
        faults.start(*(it for it in ledger.argv if it not in dead))
        wait_for_advice(faults, f"waits for shard {down}", ["main shard"])
        wait_for_advice(faults, "waits for the main shard", [f"shard {other}"])
        end_outages(faults, ["main", other], began)
        if is_waived:
            last_resort(faults, "serve", "main-0")
            faults.see_progress(other)
        faults.start(*dead)
        faults.see_progress(down)
        faults.see_progress(other)
        faults.heal()


STORIES = [
    partial(some_stay_dead, worst="sound"),
    some_stay_dead,
    past_the_limit,
    one_was_excused,
    two_were_excused,
    partial(waking_meanwhile, count=1),
    partial(waking_meanwhile, count=2),
    main_waits_for_a_shard,
]
