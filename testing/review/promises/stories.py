"""The stories that one ledger is told under load, in this order.

All are within the faults that docs/concepts/guarantees.md assumes, and the operator tells only the truth.
"""

import random
import shutil
import signal
import subprocess
import threading
import time
from contextlib import suppress
from itertools import product

from ..api import BROKEN, key_of, transfer
from ..ledger import statuses
from ..runbook import CONSENT, TOO_MANY
from .cast import CROWD, MERCHANT, PATIENT, PROBED, SHARDS
from .faults import Faults
from .stage import COMMITTEES, HEALS_S, story
from .timing import at_once, nap
from .users import new_reference

#: How many blocks the shards keep from the last story on.
RETENTION = 60


class Stories(Faults):
    @story("")
    def calm(self):
        time.sleep(4)

    @story("D23")
    def kills(self):
        self.everywhere(self.kill_two)

    @story("D23")
    def pauses(self):
        self.everywhere(self.pause_in_turn)

    @story("D23")
    def cuts(self):
        self.everywhere(self.cut_both_ways)
        self.everywhere(self.cut_one_way)

    @story("D23")
    def leaders_lose_their_majorities(self):
        """What a leader had taken is unknown, what follows is refused, and it may lead again."""
        for _ in range(3):
            lines, over = [self.line_up(it) for it in SHARDS], threading.Event()
            (hasty := threading.Thread(target=self.users.hurry, args=[over], daemon=True)).start()
            self.visitors.append(hasty)
            time.sleep(1)
            with self.paused(*(it for members in lines for it in members[3:])):
                with self.paused(*(members[2] for members in lines)), self.outage(*SHARDS):
                    over.set()
                    time.sleep(6)
                time.sleep(1.5)

    @story("D35 D85")
    def cuts_between_committees(self):
        """Each member loses its link to one member of each other committee, and leaders to leaders."""
        with self.flood(0):
            for rank in zip(*map(self.line_up, COMMITTEES)):
                for it in rank:
                    self.ledger.cut([it], set(rank) - {it})
            time.sleep(9)
        self.goes_on(seconds=12)
        self.mend(self.ledger.argv)

    @story("B15 B23")
    def a_destination_hears_nothing(self):
        """A hot destination's leader tries to hand over, and then its sources are not heard."""
        sources = self.ledger.members(0) + self.ledger.members(1)
        with self.flood(0, 1):
            leader, *followers = self.line_up(2)
            hand_over = self.rpc.authorize(leader, {"hand_over": {}})
            nap(1, 2)
            with self.paused(*followers[:2]):
                with self.paused(*followers[2:]):
                    time.sleep(0.1)
                    self.rpc.instruct(leader, hand_over, timeout=0.1)
                    time.sleep(0.1)
                self.ledger.cut(sources, [leader, *followers])
                time.sleep(1)
            time.sleep(10)
            self.mend(sources)

    @story("")
    def odd_input(self):
        """A thousands mark, and a quote that is never closed. Each is paid as meant, or not at all."""
        command, path = self.users.command, self.folder / "odd.csv"

        def balance():
            return int(self.api.read(None, f"/accounts/{PATIENT}")["balance"])

        before, line = balance(), f"{PATIENT} {PROBED[0]} 1,000\n"
        subprocess.run(
            command(PATIENT, "pay", "--stdin"), input=line, text=True, capture_output=True
        )
        paid = before - balance()
        self.expect("D10", paid in (0, 1000), "stdin: another amount was paid", [line, paid])
        references = [new_reference() for _ in range(3)]
        lines = [
            f"{PATIENT},{PROBED[0]},1,{it},{name}\n"
            for it, name in zip(references, ['"Jo', "Al", "Di"])
        ]
        path.write_text("payer,payee,amount,reference,name\n" + "".join(lines))
        done = subprocess.run(
            command(PATIENT, "pay", "--file", path), text=True, capture_output=True
        )
        for it in references:
            self.users.believe(
                "file", PATIENT, it, not done.returncode, ["a stray quote"], done.stderr
            )

    @story("D23")
    def power_loss(self):
        self.everywhere(self.lose_power, [random.choice(SHARDS)])
        self.heal()
        self.lose_power(list(self.ledger.argv))

    @story("B18 D24")
    def empty_disks(self):
        self.everywhere(self.empty_two)

    @story("B3 B18 D24")
    def old_disks(self):
        self.everywhere(self.age_two)

    @story("D24 D26")
    def flipped_bits(self):
        self.everywhere(self.flip_two)
        self.heal()
        self.everywhere(self.rot_two)

    @story("D25")
    def deleted_files(self):
        self.everywhere(lambda it: self.delete_from_two(it, ["archive-*"]))
        self.heal()
        self.everywhere(self.delete_from_two)

    @story("D25")
    def deleted_indexes(self):
        """An index can be recomputed, so all five may lose it at once."""
        nodes = [it for shard in SHARDS for it in self.ledger.members(shard)]
        with self.stopped(*nodes):
            self.damaged(*nodes)
            for it in nodes:
                for file in self.ledger.data(it).glob("index-*"):
                    file.unlink()
        self.goes_on("B20")

    @story("D35")
    def stopped_shard(self):
        """The merchant's shard stops, and is paid until its channels are full."""
        members = random.sample(self.line_up(2), 3)
        with self.flood(0, 1), self.stopped(*members), self.outage(2):
            time.sleep(5)
            self.expect("D34", self.ledger.cli("status").returncode == 1, "status hid an outage")
            self.goes_on("B25", list(product([0, 1], [0, 1])), 15)
            self.crowd_a_door(self.line_up(0)[1])

    def crowd_a_door(self, node):
        """Callers wait at one node for the stopped shard. A payment within another must be taken."""
        nonce, waiting = self.api.read(None, f"/accounts/{PATIENT}")["nonce"], []

        def wait(_):
            for _ in range(300):
                with suppress(*BROKEN):
                    waiting.append(connection := self.api.connect(node, 4))
                    connection.request(
                        "GET", f"/v1/accounts/{MERCHANT}", headers=self.api.headers(None)
                    )

        at_once(wait, range(4))
        order = transfer(PATIENT, nonce, PROBED[0], 1)
        entry = self.api.pay(key_of(PATIENT), [order], node=node, call=None)
        self.expect(
            "B25", entry["outcome"] != "refused", "a stopped shard shut another's door", entry
        )
        for it in waiting:
            it.close()
        self.api.settle(key_of(PATIENT), [order], call=None)

    @story("B24 D36")
    def stopped_main_shard(self):
        with self.paused(*random.sample(self.line_up("main"), 3)), self.outage("main"):
            time.sleep(13)
            with self.outage(*SHARDS):
                self.expect("D34", self.ledger.cli("status", "--timeout", 2).returncode == 1,
                            "status hid an outage")  # fmt: skip
                time.sleep(1)

    @story("B15 D24")
    def every_disk_beside_an_outage(self):
        """While one committee is down, all the others' disks are lost in turn, and then their power."""

        def lose_all(members):
            for victims in members[:2], members[2:4], members[4:]:
                with self.stopped(*victims):
                    self.empty(*victims)
                if not self.command("", "wait", *members, seconds=HEALS_S):
                    return
            self.lose_power(members)

        for down in ("main", random.choice(SHARDS)):
            lines = {it: self.line_up(it) for it in COMMITTEES}
            with self.flood(0, 1), self.stopped(*random.sample(lines.pop(down), 3)):
                nap()
                at_once(lose_all, list(lines.values()))
            self.heal()

    @story("B23")
    def hot_destination(self):
        with self.flood(0, 1):
            for committees in ([0, 1], [0, 1], [2, "main"]):
                nap(1, 2)
                self.everywhere(lambda members: self.lose_power(members[:1]), committees)
            nap()

    @story("D37")
    def dear_proofs(self):
        """One shard is offered more than it can prove. Its last third is set beside its second."""
        self.command("D51", "proof-cost", 1000, "--us-per-transfer", 15000, "--shard", 0)
        began, peaks = time.monotonic(), [[0, 0] for _ in range(3)]
        with self.flood(0):
            while (third := int(time.monotonic() - began) // 15) < 3:
                for it in statuses(self.ledger.status()[0]).values():
                    used = it["gauges"]["limits.unanchored_bytes"]["used"]
                    now = used, it["counters"]["process_resident_bytes"]
                    peaks[third] = list(map(max, peaks[third], now))
                time.sleep(1)
        self.record.write("lag", shard=0, began=began, wall_us=time.time_ns() // 1000)
        self.command("D51", "proof-cost", 30, "--shard", 0)
        _, (waiting, resident), (last_waiting, last_resident) = peaks
        is_level = last_waiting < 1.4 * waiting + 100_000 and last_resident < resident + (32 << 20)
        self.expect("B21", is_level, "memory grew: [unanchored, resident] by thirds", peaks)
        self.goes_on("D51", seconds=15)

    @story("D20 D21")
    def moves_under_fire(self):
        """The large bucket goes to each shard, while leaders on both sides die."""
        for to in random.sample(SHARDS, 3):
            with self.ledger.begin("move", CROWD[0], "--to", to, "--timeout", 4):
                nap(0, 0.6)
                leaders = [it["leader"] for it in self.ledger.status().values() if it["leader"]]
                self.lose_power(random.sample(leaders, min(2, len(leaders))))
            self.heal()

    @story("D28")
    def excused_seats(self):
        lines = [self.line_up(it) for it in COMMITTEES]

        def are_excused():
            said = [it for each in self.ledger.status().values() for it in statuses(each).values()]
            return all(len(it["excused"]) == 2 for it in said)

        with self.stopped(*(it for members in lines for it in members[:2])):
            if self.expect("", self.within(20, are_excused), "dead seats were not excused"):
                self.goes_on()
                self.lose_power([it for members in lines for it in members[2:]])
                self.goes_on()

    @story("B3 D29")
    def switched_off(self):
        """Three hold the newest entries. One stays dead, and in some another is empty or old."""
        lines = random.sample([self.line_up(it) for it in COMMITTEES], len(COMMITTEES))
        self.copy_disks([lines[0][1]])
        for members in lines:
            self.part(members[:3], members[3:])
        nap(1, 2)
        self.kill(*(nodes := list(self.ledger.argv)))
        self.mend(nodes)
        self.put_back_disks([lines[0][1]])
        self.empty(lines[1][1])
        dead = [it[0] for it in lines]
        with self.outage(*COMMITTEES):
            self.start_roll_calls(*(it for it in nodes if it not in dead))
        self.command("", "switched-off", *dead, seconds=60)
        self.goes_on()
        self.start(*dead)

    @story("B3 D29 D30")
    def two_stay_dead(self):
        """Two of the three holders die in a loss of power, in the main shard and in one other.

        Those committees wait and say why, and the last resort loses nothing, as no disk is damaged.
        """
        committees = ["main", random.choice(SHARDS)]
        lines = [self.line_up(it) for it in committees]
        for members in lines:
            self.part(members[:3], members[3:])
        nap(1, 2)
        self.kill(*(nodes := sum(lines, [])))
        self.mend(nodes)
        dead = [it for members in lines for it in members[:2]]
        with self.outage(*committees):
            self.start_roll_calls(*(it for it in nodes if it not in dead))
            self.refused("D29", TOO_MANY, "switched-off", *dead)
            self.refused("D32", CONSENT, "last-resort", "start", lines[0][2])
            said = self.report()
            self.expect("D34", said.count(TOO_MANY) >= 2, "status did not say why", said)
        for members in lines:
            self.command("", "last-resort", "start", members[2], CONSENT, seconds=60)
        self.goes_on()
        self.start(*dead)

    @story("D31")
    def replacing(self):
        """A paused leader is fenced, and wakes. Then a committee with no leader gets a new machine."""
        ledger, words = self.ledger, ["replace", "--dir", self.ledger.folder, "--node"]
        node, host = self.line_up(random.choice(COMMITTEES))[0], ledger.new_machine()
        with self.paused(node):
            time.sleep(2)
            is_fenced = self.command("", *words, node, "--address", host)
        if is_fenced:
            old = ledger.retire(node)
            ledger.place(node, host)
            self.heal()
            ledger.stop(old)
        gone, *restarted = self.line_up(random.choice(SHARDS))[:3]
        self.kill(gone, *restarted)
        self.empty(gone)
        self.start_roll_calls(*restarted)
        self.refused("", "no leader", *words, gone, "--old-machine-is-off")
        self.command("D29", "switched-off", gone, seconds=60)
        self.goes_on()
        self.command("", *words, gone, "--old-machine-is-off")
        shutil.rmtree(ledger.folder / "machines" / ledger.hosts[gone])
        ledger.place(gone, ledger.hosts[gone])

    @story("D33")
    def clean_restarts(self):
        """`kedge pay`, with its usual timeout, must not fail meanwhile."""
        over, key = threading.Event(), self.folder / f"{PATIENT}.key"

        def pay():
            while not over.wait(0.05):
                reference = random.randbytes(16).hex()
                is_paid = self.command("", "pay", PATIENT, PROBED[1], 1, "--key", key,
                                       "--reference", reference)  # fmt: skip
                self.record.write("belief", client="pay", payer=PATIENT, reference=reference,
                                  paid=is_paid or None, steps=[], said="")  # fmt: skip

        def restart(members):
            for it in members:
                self.ledger.stop(it, number=signal.SIGTERM)
                self.start(it)
                self.command("", "wait", it, seconds=HEALS_S)

        (payer := threading.Thread(target=pay, daemon=True)).start()
        self.everywhere(restart)
        over.set()
        payer.join()

    @story("B3 D23")
    def unsynced_writes_are_lost(self):
        """Syncs are slow or stall, and then one committee loses power, or three of each, or all nodes."""
        lost, nodes = 0, list(self.ledger.argv)
        with self.faulty_hardware() as hardware, self.flood(0):
            for turn in range(6):
                lines = random.sample([self.line_up(it) for it in COMMITTEES], len(COMMITTEES))
                victims = [lines[0], [it for each in lines for it in each[:3]], nodes][turn % 3]
                hardware.turn(nodes, "sync_delay_us", random.choice([5_000, 40_000, 150_000]))
                nap(1, 2)
                if turn >= 3:  # Whatever their committees acknowledge from now on would be lost.
                    hardware.turn(victims, "sync_delay_us", 60_000_000)
                    nap(0.5, 1)
                with self.stopped(*victims):
                    lost += sum(map(hardware.forget, victims))
                    hardware.turn(nodes, "sync_delay_us", 0)
                self.heal()
        self.tried(lost, "writes were taken back")

    @story("B19 D32")
    def reads_fail(self):
        """For a while, reads fail on two disks of each committee, and then on all five: a few of
        all, and then all of the index, the archive, the checkpoints and the log in turn.

        No byte is damaged. A node may exit meanwhile, and is then started again.
        """
        with self.faulty_hardware() as hardware:
            for count, share, initial in (
                (2, 1000, 0),
                (5, 30, 0),
                *((5, 1000, it) for it in b"iacl"),
            ):
                nodes = [it for each in COMMITTEES for it in self.line_up(each)[:count]]
                hardware.turn(nodes, "failing_initial", initial)
                hardware.turn(nodes, "failed_reads_in_1000", share)
                self.watch(nodes)
                at_once(self.ask_for_the_past, nodes)
                nap(1, 2)
                self.lose_power(nodes)
                nap(1, 2)
                with self.stopped(*nodes):
                    hardware.turn(nodes, "failed_reads_in_1000", 0)
                self.heal()
            self.tried(sum(map(hardware.reads_failed, self.ledger.argv)), "reads failed")

    @story("D45")
    def wrong_clocks(self):
        """Every clock jumps by up to an hour, and payments must go on. Then some are years out."""
        nodes = list(self.ledger.argv)
        with self.faulty_hardware() as hardware:
            for most_s in 5, 3600, 5 * 365 * 86400:
                for fault in self.kill_two, self.pause_in_turn:
                    lines = [self.line_up(it) for it in COMMITTEES]
                    for it in nodes:
                        hardware.turn([it], "clock_offset_s", random.randint(-most_s, most_s))
                    at_once(fault, lines)
                    if most_s <= 3600:
                        self.goes_on()
                    hardware.turn(nodes, "clock_offset_s", 0)
                    self.heal()
        self.heal()
        self.expect("", self.within(HEALS_S, self.accept_clocks), "a shard's time stays ahead")

    def accept_clocks(self) -> bool:
        """Says if that ends the alarms. A bucket that moves meanwhile can raise one again."""
        codes: list[int] = []
        at_once(lambda it: codes.append(self.cli("accept-clocks", it).returncode), SHARDS)
        return not any(codes) and "accept-clocks" not in self.report()

    @story("D32")
    def storm(self):
        """Each committee draws fault after fault, and waits only for its own members between."""
        faults = [self.kill_two, self.pause_in_turn, self.cut_both_ways, self.cut_one_way]
        faults += [self.lose_power, self.empty_two, self.age_two, self.flip_two, self.rot_two]
        faults += [self.dearer_proofs, self.stumble, self.tear_two, self.lose_the_only_holder]
        faults += [self.slow_links, self.cut_from_another]
        end = time.monotonic() + self.flags.storm

        def torment(committee):
            members = self.ledger.members(committee)
            while time.monotonic() < end:
                random.choice([*faults, self.delete_from_two])(self.line_up(committee))
                if self.cli("wait", *members, seconds=20).returncode:
                    return
                for it in members:
                    self.ask_for_the_past(it)

        at_once(torment, COMMITTEES)

    @story("D17 D48")
    def pruning(self):
        """The shards get a retention, and prune. Then two disks of each are lost."""
        self.scribe.save_books(compare=True)
        self.record.write("retention", blocks=RETENTION)
        self.ledger.insist("retention", RETENTION)
        self.ledger.shard_flags += ["--set", f"disk.retention_blocks={RETENTION}"]
        self.ledger.shard_flags += ["--set", "block.key_window_hours=0"]
        self.ledger.insist("policy", "--key-window-hours", 0, "--forget-older-keys")
        self.everywhere(self.lose_power, SHARDS)
        self.heal()
        time.sleep(6)
        self.everywhere(self.empty_two, SHARDS)
        self.heal()
        self.deleted_indexes()
