"""A shop that pays by nonce is killed before each line that it runs."""

import copy
import itertools
import signal
import sqlite3
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from conftest import Bank
from ledger import KEDGE, PATIENCE, ROOT, Ledger, eventually

import kedge

SHOP = ROOT / "clients/python/tests/shop.py"
# Runs the shop, with SIGKILL once its functions have begun the given number of lines.
KILLER = """
import os, runpy, signal, sys
lines, sys.argv = int(sys.argv[1]), sys.argv[2:]
def trace(frame, event, _):
    global lines
    if frame.f_code.co_filename == sys.argv[0] and frame.f_code.co_name != "<module>":
        lines -= event == "line"
        return trace if lines else os.kill(os.getpid(), signal.SIGKILL)
import kedge
sys.settrace(trace)
runpy.run_path(sys.argv[0], run_name="__main__")
"""


class Shop:
    def __init__(self, bank, folder):
        self.bank, self.folder = bank, folder
        self.customer, self.till = bank.open(0, funds=1000), bank.open(1)
        bank.key.save(folder / "key")

    def start(self, order, price=1, killed_at=-1, cwd=None):
        key = self.folder / "key"
        words = [killed_at, SHOP, self.bank.cluster, key, order, self.customer, self.till, price]
        command = [sys.executable, "-c", KILLER, *map(str, words)]
        return subprocess.Popen(command, cwd=cwd or self.folder)

    def sell(self, *words, **options):
        return self.start(*words, **options).wait(PATIENCE)

    def shipped(self):
        return sorted(parcel.name for parcel in self.folder.glob("parcels/*"))

    def credited(self):
        lines = [line for page in self.bank.client.statement(self.till) for line in page.lines]
        transfers = [line.record.transfer for line in lines if line.record.credits_payee]
        return sorted(transfer.reference.rstrip(b"\0").decode() for transfer in transfers)


@pytest.fixture
def shop(bank, tmp_path):
    return Shop(bank, tmp_path)


def test_killed_at_any_line_it_charges_once_and_ships_only_what_is_paid(shop):
    orders = []
    for line in itertools.count(1):
        orders.append(f"order-{line:02}")
        ending = shop.sell(orders[-1], killed_at=line)
        assert set(shop.shipped()) <= set(shop.credited())
        if ending != -signal.SIGKILL:
            break
    assert ending == 0 and len(orders) > 15
    # Some of these were never begun, some have lost their nonce to a later one, and some are paid.
    # They are run again side by side, so they race for nonces as well.
    with ThreadPoolExecutor(4) as pool:
        assert set(pool.map(shop.sell, orders)) == {0}
    assert shop.shipped() == shop.credited() == orders
    assert shop.bank.balances(shop.customer) == [1000 - len(orders)]


def test_killed_with_the_money_in_flight_it_has_not_shipped(shop, bank):
    with bank.ledger.paused(*bank.members(1)[:3]):
        with shop.start("tea", 5) as process:
            eventually(lambda: bank.balances(shop.customer) == [995])
            process.kill()
        assert shop.shipped() == []
    assert shop.sell("tea", 5) == 0
    assert shop.shipped() == shop.credited() == ["tea"]
    assert bank.balances(shop.customer) == [995]


def test_it_does_not_ship_what_was_declined_until_the_customer_can_pay(shop, bank):
    assert shop.sell("yacht", 1001) == 1
    assert shop.shipped() == []
    bank.ledger.kedge("pay", 0, shop.customer, 1, "--timeout", PATIENCE)
    assert shop.sell("yacht", 1001) == 0
    assert shop.shipped() == shop.credited() == ["yacht"]


def test_an_order_that_was_paid_at_one_price_is_not_called_paid_at_another(shop, bank):
    assert [shop.sell("tea", 450), shop.sell("tea", 900), shop.sell("tea", 450)] == [0, 1, 0]
    assert bank.balances(shop.customer) == [550]


def test_the_same_command_charges_once_from_whichever_folder(shop, bank, tmp_path_factory):
    assert [shop.sell("tea", 5, cwd=tmp_path_factory.mktemp("elsewhere")) for _ in "ab"] == [0, 0]
    assert bank.balances(shop.till) == [5]


def test_an_order_that_could_not_be_shipped_under_its_name_is_not_charged(shop, bank):
    assert [shop.sell(name, 5) for name in ["2027/17", ".."]] == [1, 1]
    assert bank.balances(shop.customer) == [1000]


def test_an_order_whose_nonce_was_cancelled_is_never_charged(shop, bank):
    write_down(shop, "tea", 5)
    assert bank.client.cancel(bank.key, shop.customer, 0).state == "cancelled"

    assert [shop.sell("tea", 5), shop.sell("tea", 5)] == [1, 1]
    assert (shop.shipped(), bank.balances(shop.customer)) == ([], [1000])


def test_a_copy_of_the_key_in_another_folder_does_not_charge_again(shop, bank, tmp_path_factory):
    if shop.sell("tea", 5) != 0:
        pytest.fail("the first sale did not go through")
    shop.folder = tmp_path_factory.mktemp("copy")
    bank.key.save(shop.folder / "key")
    shop.sell("tea", 5)
    assert bank.balances(shop.till) == [5]


def test_copies_of_the_key_that_sell_the_same_orders_at_once_charge_each_once(shop, bank, tmp_path):
    copies = [copy.copy(shop) for _ in range(3)]
    for number, it in enumerate(copies):
        it.folder = tmp_path / str(number)
        it.folder.mkdir()
        bank.key.save(it.folder / "key")
    orders = ["jam", "tea"]
    with ThreadPoolExecutor(6) as pool:
        sales = [pool.submit(it.sell, order, 5) for it in copies for order in orders]
    assert {it.result() for it in sales} == {0}
    assert shop.credited() == orders
    assert shop.sell("tea", 9) == 1 and bank.balances(shop.till) == [10]


def test_an_order_that_came_back_or_was_declined_is_not_taken_for_paid(shop, bank):
    wallet = bank.wallet(shop.customer)
    for payee, amount in (999_998, 5), (999_999, 5), (shop.till, 1001):
        with pytest.raises(kedge.NotPaid):
            wallet.pay(payee, amount, "tea")
    bank.client.cancel(bank.key, shop.customer, 3)
    assert shop.sell("tea", 5) == 0
    assert bank.balances(shop.till) == [5]


def test_books_from_before_a_restore_do_not_charge_what_has_been_signed_again(tmp_path):
    old, new = tmp_path / "old", tmp_path / "new"
    with Ledger.run(old) as ledger, (bank := Bank(ledger)).client:
        shop = Shop(bank, tmp_path)
        bank.wallet(shop.customer).pay(shop.customer, 1, wait_for="final")
        eventually(lambda: bank.client.balances(shop.till).standings[0].exists)
        ledger.kedge("backup", tmp_path / "backup")
        assert [shop.sell("yacht", 1001), shop.sell("tea", 5)] == [1, 0]
    operator = old / "operator"
    restore = [KEDGE, "restore", tmp_path / "backup", operator / "topology.toml", "--dir", new]
    keys = ["--genesis", operator / "genesis.bin", "--accounts-seed", operator / "accounts.seed"]
    subprocess.run([*restore, *keys], check=True)
    (new / "dev.pid").touch()

    with Ledger.run(new) as ledger, (restored := Bank(ledger)).client:
        shop.bank, restored.key = restored, bank.key
        # The runbook leaves out what was declined, so the tea gets an earlier nonce than it had.
        restored.wallet(shop.customer).pay(shop.till, 5, "tea")
        shop.sell("tea", 5)
        assert restored.balances(shop.till) == [5]


def other_copy(shop):
    """The shop in another folder, with the key and no books."""
    other = copy.copy(shop)
    other.folder = shop.folder / "copy"
    other.folder.mkdir()
    shop.bank.key.save(other.folder / "key")
    return other


def write_down(shop, order, price):
    """A run is killed just after it has written its nonce down."""
    for line in itertools.count(1):
        assert shop.sell(order, price, killed_at=line) == -signal.SIGKILL
        with closing(sqlite3.connect(shop.folder / "shop.db")) as books:
            if any(f"'{order}'" in it for it in books.iterdump()):
                return


def test_an_order_that_was_called_cancelled_is_not_charged_by_a_copy(shop, bank):
    write_down(shop, "tea", 5)
    bank.client.cancel(bank.key, shop.customer, 0)
    assert [shop.sell("tea", 5), shop.sell("tea-again", 5)] == [1, 0]
    assert other_copy(shop).sell("tea", 5) == 1
    assert bank.balances(shop.till) == [5]


def test_an_order_that_a_copy_has_charged_is_not_called_cancelled(shop, bank):
    write_down(shop, "tea", 5)
    bank.client.cancel(bank.key, shop.customer, 0)
    assert [other_copy(shop).sell("tea", 5), shop.sell("tea", 5)] == [0, 0]
    assert bank.balances(shop.till) == [5]


def test_an_order_that_a_copy_has_charged_since_its_decline_is_not_called_unpaid(shop, bank):
    write_down(shop, "yacht", 1001)
    other = other_copy(shop)
    assert other.sell("yacht", 1001) == 1
    bank.ledger.kedge("pay", 0, shop.customer, 1, "--timeout", PATIENCE)
    assert [other.sell("yacht", 1001), shop.sell("yacht", 1001)] == [0, 0]
    assert bank.balances(shop.till) == [1001]


def test_a_bill_with_no_reference_is_not_taken_for_an_earlier_payment_with_none(shop, bank):
    bank.wallet(shop.customer).pay(shop.till, 5)
    bill = kedge.Transfer(payer=shop.customer, nonce=0, payee=shop.till, amount=5)
    with pytest.raises(kedge.InvalidArgument):
        bank.client.transfer_for(bill)


def test_a_price_of_nothing_does_not_use_up_the_orders_name(shop, bank):
    assert [shop.sell("tea", 0), shop.sell("tea", 5)] == [1, 0]
    assert bank.balances(shop.till) == [5]


def test_a_customer_whose_key_it_lacks_does_not_use_up_the_orders_name(shop, bank):
    customer, shop.customer = shop.customer, 0
    if shop.sell("tea", 5) != 1:
        pytest.fail("it charged an account that is not its own")
    shop.customer = customer
    assert shop.sell("tea", 5) == 0
    assert bank.balances(shop.till) == [5]
