"""The example marketplace, on two replicas of which one is killed in mid-request."""

import itertools
import json
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import httpx
import pytest
from ledger import KEDGE, PATIENCE, ROOT, Ledger

import kedge

EXAMPLE = ROOT / "clients/python/examples/marketplace"
# Runs a replica, with SIGKILL as the teller answers the given number of writes.
KILLER = """
import os, runpy, signal, sys
from kedge.teller import wire
writes, sys.argv, real = int(sys.argv[1]), sys.argv[2:], wire.Blocking.send
def send(client, request):
    global writes
    response = real(client, request)
    writes -= request.method != "GET"
    return response if writes else os.kill(os.getpid(), signal.SIGKILL)
wire.Blocking.send = send
runpy.run_path(sys.argv[0], run_name="__main__")
"""


class Site:
    def __init__(self, ledger):
        self.ledger, self.access = ledger, ledger.folder / "teller.json"

    @contextmanager
    def replica(self, killed_at=-1):
        words = [KILLER, killed_at, EXAMPLE / "marketplace.py", self.access, 0]
        command = [sys.executable, "-c", *map(str, words)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                process.url = process.stdout.readline().strip()
                yield process
            finally:
                process.kill()

    def put(self, path, url=None, **body):
        response = httpx.put((url or self.urls[0]) + path, json=body, timeout=PATIENCE)
        return response.json() if response.is_success else response.json()["error"]

    def put_through_a_kill(self, killed_at, path, **body):
        with self.replica(killed_at) as doomed:
            with pytest.raises(httpx.TransportError):
                self.put(path, doomed.url, **body)
            assert doomed.wait() == -signal.SIGKILL
        return self.put(path, **body)

    def balances(self, *names):
        listing = json.loads(self.access.read_text())
        with kedge.Teller(listing["url"], listing["token"], timeout=PATIENCE) as teller:
            return [teller.account(f"@{it}").balance for it in names]

    def orders(self):
        page, orders = {"next": "beginning", "more": True}, []
        urls = itertools.cycle(self.urls)
        while page["more"]:
            url = next(urls)
            page = httpx.get(f"{url}/orders/after/{page['next']}", timeout=PATIENCE).json()
            orders += [it["order"] for it in page["orders"]]
        return orders


def readme(block):
    return (EXAMPLE / "README.md").read_text().split("```sh\n")[block].split("```")[0]


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    home = tmp_path_factory.mktemp("market")
    (home / "clients").symlink_to(ROOT / "clients")
    with Ledger.run(home / ".kedge/dev") as ledger:
        script = readme(1).split("\npython ")[0].replace("\nkedge ", f"\n{KEDGE} ")
        subprocess.run(["bash", "-euc", script], cwd=home, check=True)
        site = Site(ledger)
        with site.replica() as one, site.replica() as two:
            site.urls = [one.url, two.url]
            yield site
        ledger.kedge("audit")


def test_the_readmes_order_is_paid_once(site):
    script = readme(2).split("\n", 1)[1]
    urls = dict(zip("AB", site.urls, strict=True))
    said = subprocess.check_output(["bash", "-euc", script], env=os.environ | urls, text=True)
    first, second, _, wallets = map(json.loads, said.splitlines())
    assert (first, second, wallets["EUR"]["balance"]) == ({"status": "held"}, first, 650)
    names = "member:ann:USD", "member:ann:EUR", "fees:EUR", "courier:EUR", "dealer:EUR"
    assert site.balances(*names) == [3845, 0, 50, 50, 8950]


@pytest.mark.parametrize("killed_at", [1, 2])
def test_a_replica_that_is_killed_at_any_write_leaves_each_made_once(site, killed_at):
    buyer, seller, name = (f"{it}{killed_at}" for it in ("buyer", "seller", "lamp"))
    names = f"member:{buyer}:EUR", f"member:{buyer}:USD", f"member:{seller}:USD", "fees:USD"
    site.put_through_a_kill(killed_at, f"/members/{buyer}")
    site.put(f"/members/{seller}")
    site.put_through_a_kill(1, f"/members/{buyer}/EUR/credit/1", limit=1000)

    order = f"/members/{buyer}/USD/orders/{name}"
    terms = {"seller": seller, "price": 500, "pay_in": "EUR"}
    assert site.put_through_a_kill(killed_at, order, **terms) == {"status": "held"}
    assert site.balances(*names) == [-500, 550, 0, 0]
    sale = site.put_through_a_kill(1, f"{order}/shipment")["sale"]
    assert site.balances(*names) == [-500, 0, 475, 25]
    assert site.put_through_a_kill(killed_at, f"/sales/{sale}/return") == {"refunded": 500}
    assert site.put(order, **terms) == {"status": "captured"}
    assert site.put(order, **terms | {"price": 501}) == "key_reused"
    assert site.balances(*names) == [-500, 500, 0, 0]
    assert site.orders().count(name) == 1


def test_orders_that_are_shipped_and_cancelled_at_once_end_in_one_way(site):
    for member in ("cy", "di"):
        site.put(f"/members/{member}")
    site.put("/members/cy/EUR/credit/1", limit=900)
    orders = [f"/members/cy/EUR/orders/race{it}" for it in range(8)]

    def on_both(paths, **body):
        calls = zip(paths, itertools.cycle(site.urls), strict=False)
        with ThreadPoolExecutor(4) as pool:
            return list(pool.map(lambda call: site.put(*call, **body), calls))

    placed = on_both([it for it in orders for _ in site.urls], seller="di", price=100)
    assert (placed[::2], placed.count("insufficient_funds")) == (placed[1::2], 4)
    ends = on_both([f"{it}/{end}" for it in orders for end in ("shipment", "cancellation")])
    assert (sum(isinstance(it, dict) for it in ends), ends.count("no_such_hold")) == (6, 6)
    shipped = sum(isinstance(it, dict) for it in ends[::2])
    assert site.balances("member:cy:EUR", "member:di:EUR") == [-150 * shipped, 95 * shipped]


def test_a_frozen_member_cannot_order_and_a_late_retry_does_not_freeze_again(site):
    site.put("/members/ed")
    site.put("/members/ed/EUR/credit/1", limit=500)
    assert site.put_through_a_kill(1, "/members/ed/reviews/1", frozen=True)["EUR"]["frozen"]
    assert site.put("/members/ed/EUR/orders/e1", seller="bo", price=100) == "frozen"
    site.put("/members/ed/reviews/2", frozen=False)
    assert not site.put("/members/ed/reviews/1", frozen=True)["EUR"]["frozen"]
    assert site.put("/members/ed/EUR/orders/e2", seller="bo", price=100) == {"status": "held"}
    for mistake in [{"price": 1.5}, {"seller": "nobody"}, {"pay_in": "GBP"}, {"colour": "red"}]:
        said = site.put("/members/ed/EUR/orders/e3", **{"seller": "bo", "price": 100} | mistake)
        assert isinstance(said, str)
    assert httpx.get(f"{site.urls[1]}/members/ed", timeout=PATIENCE).json()["EUR"]["held"] == 150


def test_a_late_retry_of_half_a_freeze_undoes_no_part_of_a_thaw(site):
    site.put("/members/late")
    with site.replica(killed_at=1) as doomed, pytest.raises(httpx.TransportError):
        site.put("/members/late/reviews/1", doomed.url, frozen=True)
    site.put("/members/late/reviews/2", frozen=False)
    wallets = site.put("/members/late/reviews/1", frozen=True)
    assert [it["frozen"] for it in wallets.values()] == [False, False]


def test_an_order_that_was_refused_is_never_placed_and_a_deposit_is_no_sale(site):
    site.put("/members/rich")
    deposit = site.ledger.kedge("transfer", "pay", 1, "@member:rich:USD", 90_000, "--json")
    path, order = "/members/rich/EUR/orders/1", {"seller": "bo", "price": 50_000, "pay_in": "USD"}
    assert [site.put(path, **order) for _ in range(2)] == ["cannot_fund", "cancelled"]
    assert "there is no sale" in site.put(f"/sales/{json.loads(deposit)['id']}/return")
    assert site.balances("member:rich:USD") == [90_000]


def test_a_shipment_or_a_credit_line_that_was_refused_is_not_made_by_a_late_copy(site):
    for member in ("gil", "hal"):
        site.put(f"/members/{member}")
    site.ledger.kedge("transfer", "pay", 1, "@member:gil:USD", 2000)
    site.put("/members/gil/USD/orders/1", seller="hal", price=1000)
    site.ledger.kedge("account", "close", "@member:hal:USD")
    (funds,) = site.balances("float:USD")
    requests = {"/members/gil/USD/orders/1/shipment": {}, "/members/gil/USD/credit/1": {"limit": funds + 1}}

    def statuses():
        return [httpx.put(site.urls[0] + it, json=body, timeout=PATIENCE).status_code for it, body in requests.items()]

    assert statuses() == [409, 409]
    site.ledger.kedge("account", "reopen", "@member:hal:USD")
    site.ledger.kedge("transfer", "pay", 1, "@float:USD", 1)
    assert statuses() == [409, 409]
    assert site.balances("member:hal:USD", "float:USD") == [0, funds + 1]
