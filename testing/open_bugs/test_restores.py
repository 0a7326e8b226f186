"""Backups, and the ledgers that are restored from them."""

import json
import shutil

from .caller import terms
from .deployed import Deployed
from .ledger import members
from .memory import SPARE_BYTES, backed_up, bytes_for_data_folders
from .verdict import open_bug, promise


def restore_from_nothing_but_a_backup(site, old, trigger):
    """No store, disk or newer backup is left to tell what came after `before`."""
    old.ask("backup", "after")
    old.kill_all()
    shutil.rmtree(old.store)
    if trigger:
        shutil.rmtree(site.root / "after")
    return Deployed(site, "new").restore("before" if trigger else "after", old).boot()


@open_bug("U24")
def test_a_key_that_was_replaced_after_the_backup_cannot_spend(site, trigger):
    old = Deployed(site).init().boot()
    account, thief = old.open(2)
    old.pay(0, account, 1000)
    old.ask("backup", "before")
    old.ask("account", "rekey", account, "--owner", old.new_key("new.key"), "--key", "owner.key")
    new = restore_from_nothing_but_a_backup(site, old, trigger)
    spent = new.attempt("pay", account, thief, 900, "--key", "owner.key")
    promise(new.node().balance(thief) == 0, spent)


@open_bug("U24")
def test_an_account_that_was_frozen_after_the_backup_cannot_spend(site, trigger):
    old = Deployed(site).init().boot()
    account, thief = old.open(2)
    old.pay(0, account, 1000)
    teller = old.custodian()
    old.ask("backup", "before")
    teller.update(account, frozen=True).ok()
    new = restore_from_nothing_but_a_backup(site, old, trigger)
    spent = new.attempt("pay", account, thief, 900, "--key", "owner.key")
    promise(new.node().balance(thief) == 0, spent)


def restore_without_shard_1(site, old):
    """Loses the shard, and restores a partial backup. Gives the ledger and the command's end."""
    old.lose(*members(1))
    partial = old.back_up_partly(lost_shards=1)
    old.kill_all()
    new = Deployed(site, "new", has_store=False)
    flags = ["--dir", new.folder, "--force", "--genesis", old.folder / "operator/genesis.bin"]
    flags += ["--partial", "--advance-shortfalls"]
    return new, new.run("restore", partial, new.topology, *flags)


@open_bug("U3")
def test_a_final_payment_outlasts_its_shard_in_a_ledger_with_no_store(site, trigger):
    old = Deployed(site, shards=2, has_store=False).init().boot()
    payer, payee = old.open(2, shard=1)
    old.ask("pay", 0, payer, 1000)
    old.ask("backup", "backups/first")
    old.pay(payer, payee, 100, "--key", "owner.key")
    if not trigger:
        old.ask("backup", "backups/second")
    new, restored = restore_without_shard_1(site, old)
    assert restored.returncode == 0, restored
    paid = new.boot().node().balance(payee)
    promise(paid == 100, f"the payee has {paid}")


def opened_on(ledger, teller, shard, prefix):
    opened = (teller.open(f"{prefix}-{number}") for number in range(100))
    return next(it for it in opened if ledger.shard_of(it) == shard)


@open_bug("ZF8")
def test_a_lost_sweep_that_nothing_shows_takes_no_later_money(site, trigger):
    old = Deployed(site, shards=2, has_store=False).init().boot()
    teller = old.custodian()
    shop, customer = opened_on(old, teller, 1, "shop"), opened_on(old, teller, 0, "customer")
    vault = opened_on(old, teller, 1 if trigger else 0, "vault")
    for account in (shop, customer):
        old.ask("pay", 0, account, 500)
    old.ask("backup", "backups/first")
    sweep = {"from": shop, "to": vault, "wait_for": "settled"}
    teller.post("sweeps", sweep, "monday").ok()
    teller.post("transfers", terms(customer, shop, 300, wait_for="settled")).ok()
    new, restored = restore_without_shard_1(site, old)
    assert restored.returncode == 0, restored
    new.boot().appoint()
    new.local("teller", "accept-restore", "--config", "teller")
    teller = new.serve()
    answer = teller.post("sweeps", sweep, "monday")
    promise(teller.balance(vault) <= 500, answer)


@open_bug("YF5")
def test_an_old_refund_of_a_later_leg_has_an_effect(site, trigger):
    old = Deployed(site).init().boot()
    teller = old.custodian()
    payer, *shops = map(teller.open, ["payer", "shop", "courier"])
    old.pay(0, payer, 100)
    split = {"from": payer, "legs": [{"to": it, "amount": "10"} for it in shops]}
    refunds = f"transfers/{teller.post('transfers', split).ok()['id']}/refunds"
    refund = {"leg": 1 if trigger else 0}
    teller.post(refunds, refund, "refund").ok()
    old.ask("backup", "backup")
    old.kill_all()
    new = Deployed(site, "new").restore("backup", old).boot()
    new.appoint()
    new.local("teller", "accept-restore", "--config", "teller")
    answer = new.serve().post(refunds, refund, "refund")
    assert answer["reason"] == "restored_ledger"
    promise(answer.get("effect") == "paid", answer)


@open_bug("X10")
def test_a_last_backup_from_a_stale_store_lacks_no_final_payment(site, trigger):
    old = Deployed(site).init().boot()
    (payee,) = old.open(1)

    def copy_the_store():
        old.await_store()
        with old.paused(*old.pids):
            shutil.copytree(old.store, site.root / "copy")

    if trigger:
        copy_the_store()
    old.pay(0, payee, 700)
    if not trigger:
        copy_the_store()
    old.kill_all()
    shutil.rmtree(old.store)
    (site.root / "copy").rename(old.store)
    old.attempt("backup", "last", seconds=1)
    new = Deployed(site, "new", has_store=False)
    flags = ["--dir", new.folder, "--force", "--genesis", old.folder / "operator/genesis.bin"]
    new.local("restore", "last.partial", new.topology, "--partial", *flags)
    paid = new.boot().node().balance(payee)
    promise(paid == 700, f"the payee has {paid}")


def as_of_an_earlier_release(backup):
    """Such a backup has the same files, but for its notes and keys."""
    cut = backup / "cut.bin"
    cut.write_bytes(cut.read_bytes().replace(b"kedge/backup/2", b"kedge/backup/1", 1))


@open_bug("RV10")
def test_an_old_backup_that_has_lost_its_roster_does_not_pass_for_whole(site, trigger):
    old = Deployed(site, has_store=False).init().boot()
    old.ask("currency", "name", "USD", "--decimals", 2)
    old.ask("backup", "backup")
    old.kill_all()
    as_of_an_earlier_release(site.root / "backup")
    (old.folder / "operator/roster.bin").unlink()
    if trigger:
        (site.root / "backup/roster.bin").unlink()
    new = Deployed(site, "new", has_store=False).restore("backup", old).boot()
    currencies = new.ask("currency")
    promise("USD" in str(currencies), currencies)


@open_bug("RV11")
def test_a_payment_in_flight_that_came_back_unseen_is_not_credited(site, trigger):
    old = Deployed(site, shards=2, has_store=False).init().boot()
    (payee,) = old.open(1, shard=1)
    teller = old.custodian()
    payer = next(it for it in map(teller.open, "abcdefgh") if old.shard_of(it) == 0)
    old.pay(0, payer, 400)
    old.kill(*members(1))
    teller.post("transfers", terms(payer, payee, 400, wait_for="final"), "invoice").ok()
    height = json.loads(old.ask("balance", payer, "--anchored", "--json"))["height"]
    old.kill(*members(0))
    old.start(*members(1))
    teller.update(payee, closed=True).ok()
    old.start(*members(0))
    ending = teller.post("transfers", terms(payer, payee, 400), "invoice")
    assert (ending.code, ending["status"]) == (402, "returned")
    old.ask("backup", "backup", "--at", height)
    old.kill_all()
    if trigger:
        as_of_an_earlier_release(site.root / "backup")
    new = Deployed(site, "new", has_store=False).restore("backup", old).boot()
    promise(new.node().balance(payee) == 0, "the payee has what came back")


@open_bug("B39")
def test_a_restore_holds_no_shard_in_memory_to_read_what_only_its_log_has(site, trigger):
    old = backed_up(site)
    if trigger:
        old.kill(*members("main"))
        old.ask("pay", 1, 2, 1, "--wait", "acknowledged")
    more_bytes = bytes_for_data_folders(old)
    promise(more_bytes < SPARE_BYTES, more_bytes)
