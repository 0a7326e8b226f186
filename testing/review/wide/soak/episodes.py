"""One fault each. Only seats 0 and 2 and one teller are killed, so the others can show a leak."""

import itertools
import shutil
import signal
import subprocess
import time

from ...api import Record, until
from ...ledger import Ledger, counters, statuses
from .. import s3
from ..ledger import WideLedger

FAULT_S = 20
BLOCKS_A_SECOND = 2
EMPTIED = "shard-1-2"
LAP = """leader_is_killed leader_is_paused leader_is_cut_off follower_is_killed teller_is_killed
    buckets_move store_fails region_dies leader_is_drained leader_is_slow two_regions_part
    region_is_lossy region_is_congested survivor_crashes"""
OTHERS = ["calm", "fleet_rolls", "store_is_down_for_an_hour"]


class Episodes:
    def __init__(self, ledger: WideLedger, tellers: Ledger, record: Record, rate: int) -> None:
        self.ledger, self.tellers, self.record, self.rate = ledger, tellers, record, rate
        self.kills = itertools.count()

    def leader(self, shard: int) -> str:
        return str(until(lambda: self.ledger.status()[shard]["leader"], "a leader"))

    def calm(self) -> None:
        time.sleep(FAULT_S)

    def leader_is_killed(self) -> None:
        if (leader := self.leader(0))[-1] not in "02":
            self.ledger.insist("lead", leader := "shard-0-0")
            time.sleep(3)
        self.ledger.stop(leader)
        time.sleep(5)
        self.ledger.start(leader)

    def leader_is_paused(self) -> None:
        self.pause(self.leader(1), 5)

    def pause(self, node: str, seconds: float) -> None:
        self.ledger.send(node, signal.SIGSTOP)
        time.sleep(seconds)
        self.ledger.send(node, signal.SIGCONT)

    def leader_is_cut_off(self) -> None:
        with self.ledger.unplugged([self.leader(0)]):
            time.sleep(5)

    def leader_is_slow(self) -> None:
        """It runs for a sixth of the time."""
        leader = self.leader(1)
        for _ in range(100):
            self.pause(leader, 0.1)
            time.sleep(0.02)
        self.record.expect(self.leader(1) != leader, "D61", "a slow leader stayed", leader)

    def leader_is_drained(self) -> None:
        def work() -> list[int]:
            time.sleep(5)
            counts = counters(self.ledger.status()[0])[leader]
            return [counts[it] for it in ("terms_led", "segments_proved")]

        self.ledger.insist("drain", leader := self.leader(0))
        got = work(), work(), self.leader(0)
        holds = got[0] == got[1] and got[2] != leader
        self.record.expect(holds, "D61", "a drained member was given work", (leader, got))
        self.ledger.insist("drain", leader, "--undo")

    def follower_is_killed(self) -> None:
        """Twice it loses its disk too. It indexes the store for minutes, beside later faults."""
        self.ledger.stop(EMPTIED)
        if next(self.kills) < 2:
            shutil.rmtree(self.ledger.data(EMPTIED))
        self.ledger.start(EMPTIED)

    def heal(self) -> None:
        def votes() -> bool:
            said = statuses(self.ledger.status()[1]).get(EMPTIED, {})
            return str(said.get("readiness")).startswith(("filling", "healthy"))

        self.ledger.wait(*(it for it in self.ledger.argv if it != EMPTIED))
        until(votes, f"{EMPTIED} to catch up")

    def teller_is_killed(self) -> None:
        self.tellers.stop("teller-1")
        time.sleep(3)
        self.tellers.start("teller-1")

    def buckets_move(self) -> None:
        for account in (10, 11):
            for shard in (1 - account % 2, account % 2):
                self.ledger.insist("move", account, "--to", shard)

    def store_fails(self) -> None:
        for fault in s3.FAULTS:
            with self.ledger.store.failing(fault):
                time.sleep(8)

    def store_is_down_for_an_hour(self) -> None:
        with self.ledger.store.failing("down"):
            time.sleep(3600)

    def await_store(self) -> None:
        """Uploads must outrun new blocks, or a ledger under load would never catch up."""

        def lacking() -> int:
            nodes = [it for each in self.ledger.status().values() for it in counters(each).values()]
            return max(int(it["blocks_not_stored"]) for it in nodes)

        while count := lacking():
            goal, began = max(0, count - 60 * BLOCKS_A_SECOND), time.monotonic()
            until(lambda goal=goal: lacking() <= goal, f"the store to take more of {count} blocks")
            got = count, goal, time.monotonic() - began
            self.record.expect(got[2] < 60, "B61 B65", "uploads are slower than new blocks", got)

    def region_dies(self) -> None:
        with self.ledger.unplugged(self.ledger.region(self.ledger.leading_zone())):
            time.sleep(FAULT_S)

    def survivor_crashes(self) -> tuple[float, float]:
        """Gives the span in which its shard's pause counts."""
        zone = self.ledger.leading_zone()
        with self.ledger.unplugged(self.ledger.region(zone)):
            time.sleep(10)
            began = time.monotonic()
            self.ledger.stop(survivor := "shard-0-2" if zone == "a" else "shard-0-0")
            self.ledger.start(survivor)
            time.sleep(10)
            return began, time.monotonic()

    def two_regions_part(self) -> None:
        with self.ledger.parted("a", "b"):
            time.sleep(FAULT_S)

    def region_is_lossy(self) -> None:
        with self.ledger.lossy(self.ledger.leading_zone()):
            time.sleep(FAULT_S)

    def region_is_congested(self) -> None:
        with self.ledger.congested(self.ledger.leading_zone(), kbit=2 * self.rate):
            time.sleep(FAULT_S)

    def fleet_rolls(self) -> None:
        """This plays systemd. No colleague may be down when a node's turn comes."""
        ledger, restarted = self.ledger, []
        words = ["roll", "--cluster", ledger.cluster_file, "--", "echo", "please {node}"]
        with subprocess.Popen(ledger.command(*words), stderr=subprocess.PIPE, text=True) as roll:
            for node in (it.split()[1] for it in roll.stderr or [] if it.startswith("please")):
                others = [it for it in ledger.argv if it[:-1] == node[:-1] and it != node]
                members = [it for each in ledger.status().values() for it in each["members"]]
                said = {it["name"]: (it["status"] or {}).get("readiness") for it in members}
                holds = all(said[it] == "healthy" for it in others)
                self.record.expect(holds, "B43", "a roll stopped a needed node", (node, said))
                ledger.stop(node, number=signal.SIGTERM)
                ledger.start(node)
                restarted.append(node)
        holds = roll.returncode == 0 and sorted(restarted) == sorted(ledger.argv)
        self.record.expect(holds, "B43", "a roll did not restart each node once", restarted)
