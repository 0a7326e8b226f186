"""Giving the seats of lost machines to spares."""

import shutil
import sys
import threading
import time
import tomllib
from collections import Counter
from http.server import BaseHTTPRequestHandler, HTTPServer

from .healing import AFTER_S, LOST, SPARE, Healing, seat_of
from .ledger import members
from .verdict import open_bug, promise
from .waiting import TIMEOUT_S, eventually, within


def unable_to_dial(site, *addresses):
    ports = [int(it.split(":")[1]) + offset for it in addresses for offset in (0, 1)]
    listed = "".join(f",{port}," for port in ports)
    return site.preload("cut_off", CUT_PORTS=listed, CUT_WHILE=site.root)


def is_healthy(ledger, name):
    return ledger.status().get(name, {}).get("readiness") == "healthy"


@open_bug("ZW3")
def test_a_spare_that_cannot_copy_does_not_keep_its_seat(site, trigger):
    """No other seat of its committee is healed until that one is filled, or overdue again."""
    ledger = Healing(site)
    ledger.boot(unable_to_dial(site, ledger.spare_address) if trigger else None)
    ledger.admit_spare()
    ledger.lose_for_long(LOST)
    ledger.seat_spare()
    if trigger:
        eventually("the spare has started as a member", lambda: ledger.status_of(LOST))
        time.sleep(5 * AFTER_S)
    else:
        ledger.ask("wait", LOST)

    def is_awaited():
        leader = ledger.leader()
        return seat_of(LOST) in leader["excused"] and seat_of(LOST) not in leader["overdue"]

    promise(not within(TIMEOUT_S * trigger, is_awaited), "the seat is neither filled nor overdue")


@open_bug("OU5, SU7")
def test_a_spare_that_is_called_ready_can_fill_a_seat(site, trigger):
    ledger = Healing(site).boot()
    ledger.admit_spare()
    if trigger:
        ledger.kill(SPARE)
        used = ledger.snapshot("shard-0-4") / "shard-0-4"
        shutil.copytree(used, ledger.data(SPARE), dirs_exist_ok=True)
        ledger.start(SPARE)

    def is_ready():
        return "1 of 1 spares are ready" in ledger.run("status").stdout

    if within(TIMEOUT_S, is_ready):
        ledger.lose_for_long(LOST)
        ledger.seat_spare()
        eventually("it fills or fails", lambda: is_healthy(ledger, LOST) or ledger.has_ended(SPARE))
        promise(not ledger.has_ended(SPARE), ledger.log(SPARE).strip().splitlines()[-1])


@open_bug("X16")
def test_healing_puts_no_three_seats_in_one_zone(site, trigger):
    ledger = Healing(site, zones="ababcb").boot()
    ledger.admit_spare()
    ledger.kill(SPARE)
    if not trigger:
        ledger.start_healer()
        time.sleep(5)
    down = members(0)[:2]
    for name in down:
        ledger.lose_for_long(name)
    ledger.start(SPARE)
    if trigger:
        ledger.start_healer()
    (healed,) = eventually("the spare has a seat", ledger.seated)
    ledger.start(*(it for it in down if it != healed))
    ledger.ask("wait", *members(0))
    seats = Counter(ledger.status_of(it)["zone"] for it in members(0))
    promise(max(seats.values()) < 3, seats)


@open_bug("SU15")
def test_a_mistyped_zone_does_not_have_a_partition_healed(site, trigger):
    ledger = Healing(site, zones="caabbd").boot()
    ledger.admit_spare()
    ledger.kill("main-0")
    ledger.lose_for_long(LOST)
    ledger.start_healer("--zone-lost", "zone-a" if trigger else "a")

    def has_decided():
        is_held_back = "as in a partition" in ledger.log("healer") or ledger.has_ended("healer")
        return is_held_back or ledger.seated()

    eventually("the healer has decided", has_decided)
    promise(not ledger.seated(), "a seat of zone c has gone to the spare")


@open_bug("ZC3")
def test_a_replaced_machine_that_reaches_only_the_store_raises_no_alarm(site, trigger):
    ledger = Healing(site, settings=["objects.sync_ms=200"]).boot()
    ledger.heal()
    topology = tomllib.loads(ledger.topology.read_text())
    nodes = [*topology["main"], *topology["shards"][0], ledger.spare_address]
    payer, _ = ledger.open(2)
    if trigger:
        ledger.start(LOST, environment=unable_to_dial(site, *nodes))

    def has_alarm():
        ledger.pay(0, payer, 1)
        return "lacks what this member last wrote" in ledger.log(SPARE)

    promise(not within(TIMEOUT_S if trigger else 10, has_alarm), "the sound store is said to fail")


@open_bug("ZO7")
def test_a_roll_restarts_a_seated_spare_by_its_own_name(site, trigger):
    ledger = Healing(site).boot()
    if trigger:
        ledger.heal()
    missing = []

    class Services(BaseHTTPRequestHandler):
        """Stands in for `ssh` and `systemctl restart`."""

        def do_GET(self):
            name = self.path[1:]
            if name in ledger.pids:
                ledger.stop(name)
                ledger.start(name)
            else:
                missing.append(name)
            self.send_response(404 if missing else 204)
            self.end_headers()

    server = site.cleanup.enter_context(HTTPServer(("127.0.0.1", 0), Services))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    restart = f"""if True:
        import http.client, sys
        connection = http.client.HTTPConnection("127.0.0.1", {server.server_port})
        connection.request("GET", "/" + sys.argv[1])
        sys.exit(connection.getresponse().status != 204)
    """
    roll = ["roll", "--timeout", TIMEOUT_S, "--", sys.executable, "-c", restart, "{node}"]
    eventually("a roll gets that far", lambda: ledger.run(*roll).returncode == 0 or missing)
    promise(not missing, f"no machine has a service named {missing}")
