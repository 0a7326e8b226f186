"""Backups, and the ledgers that are restored from them."""

from .caller import terms
from .deployed import Deployed
from .ledger import members
from .test_history import SMALL_FILES, lose_a_file_of_blocks
from .verdict import open_bug, promise
from .waiting import eventually


@open_bug("U24")
def test_a_key_that_was_replaced_after_the_backup_cannot_spend(site, trigger):
    old = Deployed(site).init().boot()
    account, thief = old.open(2)
    old.pay(0, account, 1000)
    old.ask("backup", "before")
    old.ask("account", "rekey", account, "--owner", old.new_key("new.key"), "--key", "owner.key")
    old.ask("backup", "after")
    old.kill_all()

    new = Deployed(site, "new").restore("before" if trigger else "after", old).boot()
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
    old.ask("backup", "after")
    old.kill_all()

    new = Deployed(site, "new").restore("before" if trigger else "after", old).boot()
    spent = new.attempt("pay", account, thief, 900, "--key", "owner.key")
    promise(new.node().balance(thief) == 0, spent)


def restore_without_shard_1(site, old):
    """Loses the shard, and restores a partial backup. Gives the ledger and the command's end."""
    old.lose(*members(1))
    return restore_what_is_left(site, old)


def restore_what_is_left(site, old):
    partial = site.root / "backups/last.partial"

    def is_made():
        old.attempt("backup", "backups/last", seconds=8)
        return partial.exists()

    eventually("a partial backup is made", is_made)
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


@open_bug("TI5")
def test_a_backup_is_made_while_the_store_is_down(site, trigger):
    evicting = [*SMALL_FILES, "objects.local_blocks=4", "objects.sync_ms=300"]
    ledger = Deployed(site, settings=evicting).init().boot()
    teller = ledger.custodian()
    payment = terms(teller.open("payer"), teller.open("payee"), 1)
    ledger.pay(0, payment["from"], 100_000)

    def all_have_evicted():
        teller.post("transfers", payment).ok()
        status = ledger.status()
        counters = [status.get(it, {}).get("counters", {}) for it in members(0)]
        return all(it.get("blocks_evicted", 0) > 20 for it in counters)

    eventually("blocks of the key window are evicted", all_have_evicted)
    if trigger:
        ledger.store.rename(site.root / "away")
    made = ledger.attempt("backup", "backup", seconds=10)
    promise(made.returncode == 0, made.stderr)


@open_bug("TO2")
def test_a_last_backup_has_a_final_payment_though_the_main_shard_has_restarted(site, trigger):
    old = Deployed(site).init().boot()
    (payee,) = old.open(1)
    old.pay(0, payee, 1)
    old.ask("backup", "backups/first")
    old.await_store()
    anchors = "*/shard-0/blocks/*/" + "[0-9]" * 12
    earlier = set(old.store.glob(anchors))
    old.pay(0, payee, 7)
    eventually("the store has the anchor", lambda: set(old.store.glob(anchors)) - earlier)
    old.await_store()
    old.lose(*members(0))
    # A block is stored before it is final, and its anchor afterwards. The shard died in between.
    for anchor in set(old.store.glob(anchors)) - earlier:
        anchor.unlink()
    if trigger:
        old.kill(*members("main"))
        old.start(*members("main"))
        eventually("the main members answer", lambda: set(members("main")) <= set(old.status()))
    new, restored = restore_what_is_left(site, old)
    assert restored.returncode == 0, restored
    paid = new.boot().node().balance(payee)
    promise(paid == 8, f"the payee has {paid} of 8")


@open_bug("TM1")
def test_a_key_that_outlasted_a_signed_loss_does_not_pay_again_after_a_restore(site, trigger):
    old = Deployed(site, settings=SMALL_FILES, has_store=False).init().boot()
    teller = old.custodian()
    payment = terms(teller.open("payer"), teller.open("payee"), 1)
    old.pay(0, payment["from"], 1000)
    keys = [f"order-{it}" for it in range(60)]
    for key in keys:
        teller.post("transfers", payment, key).ok()
    old.ask("wait")
    if trigger:
        lose_a_file_of_blocks(old)
    for key in keys:
        teller.trying_for(0).post("transfers", payment, key)
    assert teller.balance(payment["to"]) == len(keys)
    old.ask("backup", "backup")
    old.kill_all()

    new = Deployed(site, "new", has_store=False).restore("backup", old).boot()
    new.appoint()
    new.local("teller", "accept-restore", "--config", "teller")
    teller = new.serve()
    again = [key for key in keys if teller.post("transfers", payment, key).code == 200]
    promise(teller.balance(payment["to"]) == len(keys), f"{again} paid again")
