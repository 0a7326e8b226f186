"""What a last backup and a restore find of a ledger whose nodes have all stopped."""

import shutil
import socket

import pytest

from testing.open_bugs.deployed import Deployed
from testing.open_bugs.ledger import members
from testing.open_bugs.memory import SPARE_BYTES, backed_up, bytes_for_data_folders


def bring_disks(old, *names):
    """Puts the nodes' data folders where the operator's commands look for them."""
    for name in names:
        (old.folder / "nodes" / name).mkdir(parents=True, exist_ok=True)
        (old.folder / "nodes" / name / "data").symlink_to(old.data(name))


def restore(old, backup, name, *flags):
    """Gives the new ledger, which is not started, and what the command said."""
    new = Deployed(old.site, name, has_store=False)
    flags += ("--dir", new.folder, "--force", "--genesis", old.folder / "operator/genesis.bin")
    done = new.run("restore", backup, new.topology, *flags)
    assert done.returncode == 0, done
    return new, done.stderr


def rows(new, name):
    return [line.split(",") for line in (new.folder / name).read_text().splitlines()[1:]]


def restrictions(new):
    return sorted((int(account), change) for account, change, _ in rows(new, "restricted.csv"))


@pytest.mark.parametrize("disks", [members("main"), members(0)], ids=["deposits", "logs"])
def test_final_blocks_that_the_store_missed_outlast_a_restore_and_a_last_backup(site, disks):
    old = Deployed(site).init().boot()
    frozen, rekeyed, payee = old.open(3)
    teller = old.custodian()
    old.ask("backup", "before")
    old.await_store()
    old.take_store_down(site.root / "away")
    teller.update(frozen, frozen=True, wait_for="final").ok()
    old.ask("account", "rekey", rekeyed, "--owner", old.new_key("new.key"), "--key", "owner.key")
    old.pay(0, payee, 700)
    # The anchor of that payment reaches the main members' disks before a later block does.
    for _ in range(2):
        old.pay(0, rekeyed, 1)
    old.kill_all()
    old.store.unlink()
    (site.root / "away").rename(old.store)
    bring_disks(old, *disks)

    new, _ = restore(old, "before", "older")
    assert restrictions(new) == [(frozen, "frozen"), (rekeyed, "rekeyed")]
    assert [it[5] for it in rows(new, "lost.csv") if it[3] == "700"] == ["paid"]

    old.attempt("backup", "last", seconds=1)
    new, _ = restore(old, "last.partial", "new", "--partial", "--backup-only")
    assert new.boot().node().balance(payee) == 700


def test_logs_give_what_was_only_acknowledged_and_a_last_backup_with_no_store(site):
    settings = ["disk.checkpoint_log_bytes=8192"]
    old = Deployed(site, settings=settings, has_store=False).init().boot()
    frozen, payee = old.open(2)
    teller = old.custodian()
    old.ask("backup", "before")
    old.kill("shard-0-0")
    for _ in range(7):
        old.pay(0, payee, 100)
    teller.update(payee, frozen=False, wait_for="final").ok()
    old.kill(*members("main"))
    teller.update(frozen, frozen=True, wait_for="acknowledged").ok()
    old.ask("pay", 0, payee, 30, "--wait", "acknowledged")
    old.kill_all()
    bring_disks(old, *members(0)[:3])

    new, _ = restore(old, "before", "older")
    assert restrictions(new) == [(frozen, "frozen")]
    assert [it[5] for it in rows(new, "lost.csv")] == [*["paid"] * 7, "unanchored"]

    old.attempt("backup", "last", seconds=1)
    new, _ = restore(old, "last.partial", "new", "--partial")
    assert restrictions(new) == [(frozen, "frozen")]
    assert [it[3] for it in rows(new, "lost.csv")] == ["30"]
    assert new.boot().node().balance(payee) == 700


def test_a_last_backup_from_a_stale_store_says_that_it_may_be_short(site):
    old = Deployed(site).init().boot()
    (payee,) = old.open(1)
    old.await_store()
    with old.paused(*old.pids):
        shutil.copytree(old.store, site.root / "stale")
    old.pay(0, payee, 700)
    old.kill_all()
    shutil.rmtree(old.store)
    (site.root / "stale").rename(old.store)
    said = old.attempt("backup", "last", seconds=1).stderr
    assert "a PARTIAL backup" in said
    assert "may lack final payments" in said


def test_a_restore_holds_no_shard_in_memory_for_logs_that_add_nothing_to_its_backup(site):
    assert bytes_for_data_folders(backed_up(site)) < SPARE_BYTES


def test_a_last_backup_follows_a_move_that_only_logs_have(site):
    old = Deployed(site, shards=2, has_store=False).init().boot()
    (payee,) = old.open(1, shard=1)
    old.ask("move", payee, "--to", 0)
    old.pay(0, payee, 700)
    old.ask("open", 2000, "--owner", old.new_key("other.key"))
    old.pay(0, 2000, 1)
    old.kill_all()
    bring_disks(old, *members(0), *members(1))
    old.attempt("backup", "last", seconds=1)
    new, _ = restore(old, "last.partial", "new", "--partial", "--backup-only")
    assert new.boot().node().balance(payee) == 700


def rot_a_log(old):
    segment = old.data("shard-0-0") / "log-000001"
    content = bytearray(segment.read_bytes())
    content[len(content.rstrip(b"\0")) // 2] ^= 4
    segment.write_bytes(content)


def lose_the_nodes_folders(old):
    shutil.rmtree(old.folder / "nodes")


@pytest.mark.parametrize(("mishap", "first"), [(rot_a_log, 0), (lose_the_nodes_folders, 2)])
def test_a_last_backup_reads_the_sound_disks_that_are_brought(site, mishap, first):
    old = Deployed(site, has_store=False).init().boot()
    (payee,) = old.open(1)
    # The leader's log is read first, and the lanes fill more than one segment of it.
    old.ask("lead", "shard-0-0")
    old.new_key("teller.key")
    old.ask("teller", "init", "teller", "--key", "teller.key", "--rows", 8)
    for amount in [700, 1, 1]:
        old.pay(0, payee, amount)
    old.kill_all()
    mishap(old)
    bring_disks(old, *members(0)[first:])
    old.attempt("backup", "last", seconds=1)
    new, _ = restore(old, "last.partial", "new", "--partial", "--backup-only")
    assert new.boot().node().balance(payee) >= 700


def test_a_repeated_last_backup_has_no_less_than_the_first(site):
    old = Deployed(site, shards=2, has_store=False).init().boot()
    (payee,) = old.open(1)
    old.ask("backup", "nightly/one")
    old.pay(0, payee, 700)
    for lost in [members(1), members(0)]:
        old.lose(*lost)
        old.attempt("backup", "last", "--older", "nightly/one", seconds=5)
    old.kill_all()
    new, _ = restore(old, "last.partial", "new", "--partial", "--backup-only")
    assert new.boot().node().balance(payee) == 700


def test_a_restore_lists_the_thaw_of_an_account_that_the_backup_has_as_frozen(site):
    old = Deployed(site).init().boot()
    (account,), teller = old.open(1), old.custodian()
    teller.update(account, frozen=True, closed=True).ok()
    old.ask("backup", "before")
    teller.update(account, frozen=False, closed=False, wait_for="final").ok()
    old.await_store()
    old.kill_all()
    new, _ = restore(old, "before", "new")
    assert restrictions(new) == [(account, "reopened"), (account, "thawed")]


def test_found_keys_are_whole_though_nothing_else_names_their_short_window(site):
    old = Deployed(site, settings=["block.key_window_hours=24"]).init().boot()
    old.custodian().update(old.open(1)[0], frozen=True, wait_for="final").ok()
    old.ask("backup", "before", "--without-keys")
    old.await_store()
    old.kill_all()
    first, _ = restore(old, "before", "first")
    (old.folder / "operator/topology.toml").unlink()
    second, _ = restore(old, "before", "second")
    assert len({(it.folder / "operator/old-keys.bin").read_bytes() for it in (first, second)}) == 1


def frozen_after_a_backup(site):
    """Gives a ledger of which only the store is left, and the account."""
    old = Deployed(site).init().boot()
    teller = old.custodian()
    account = teller.open("alice")
    teller.update(teller.open("bob"), closed=True, wait_for="final").ok()
    old.ask("backup", "before", "--without-keys")
    teller.update(account, frozen=True, wait_for="final").ok()
    old.await_store()
    old.kill_all()
    return old, int(account)


def test_a_restore_keeps_a_freeze_whose_anchor_never_reached_the_store(site):
    old, account = frozen_after_a_backup(site)
    for anchor in old.store.glob("*/shard-0/blocks/*/" + "?" * 12):
        anchor.unlink()
    assert restrictions(restore(old, "before", "new")[0]) == [(account, "frozen")]


def test_a_relative_path_to_the_store_starts_at_the_working_folder(site):
    old, account = frozen_after_a_backup(site)
    old.store.rename(site.root / "copy")
    new, _ = restore(old, "before", "new", "--set", "objects.url=copy")
    assert restrictions(new) == [(account, "frozen")]
    said = old.attempt("backup", "last", "--set", "objects.url=copy", seconds=1).stderr
    assert "The store gives shard 0" in said


def test_a_last_backup_that_is_repeated_takes_the_name_and_keeps_the_earlier_one(site):
    old, account = frozen_after_a_backup(site)
    old.store.rename(site.root / "away")
    old.attempt("backup", "last", seconds=1)
    (site.root / "away").rename(old.store)
    old.attempt("backup", "last", seconds=1)
    new, _ = restore(old, "last.partial", "new", "--partial", "--backup-only")
    assert new.boot().custodian().account(account)["frozen"]
    assert (site.root / "last.1.partial").exists()


def test_a_damaged_newest_backup_does_not_hide_the_freeze_in_the_one_before(site):
    old = Deployed(site, has_store=False).init().boot()
    (account,) = old.open(1)
    old.ask("backup", "monday")
    old.custodian().update(account, frozen=True).ok()
    old.ask("backup", "tuesday")
    old.pay(0, account, 1)
    old.ask("backup", "wednesday")
    old.kill_all()
    (site.root / "wednesday/accounts-0.bin").unlink()
    assert restrictions(restore(old, "monday", "new")[0]) == [(account, "frozen")]


def test_a_backup_after_a_thaw_does_not_hide_the_freeze_in_the_one_before(site):
    old = Deployed(site, has_store=False).init().boot()
    (account,), teller = old.open(1), old.custodian()
    old.ask("backup", "monday")
    for day, frozen in [("tuesday", True), ("wednesday", False)]:
        teller.update(account, frozen=frozen).ok()
        old.ask("backup", day)
    old.kill_all()
    assert restrictions(restore(old, "monday", "new")[0]) == [(account, "thawed")]


def test_a_second_restore_makes_the_same_old_keys_though_the_store_is_gone(site):
    old, _ = frozen_after_a_backup(site)
    first, _ = restore(old, "before", "first")
    shutil.rmtree(old.store)
    second, said = restore(old, "before", "second")
    assert "Tellers will refuse the" in said
    assert len({(it.folder / "operator/old-keys.bin").read_bytes() for it in (first, second)}) == 1


def test_a_store_that_never_answers_is_waited_for_once_and_not_for_each_shard(site):
    old = Deployed(site, shards=2, has_store=False).init().boot()
    old.ask("backup", "before")
    old.kill_all()
    credentials = site.root / "credentials.toml"
    credentials.write_text('access_key_id = "test-id"\nsecret_access_key = "test-secret"\n')
    with socket.create_server(("127.0.0.1", 0)) as silent:
        settings = {
            "url": "s3://history/ledger",
            "endpoint": f"http://127.0.0.1:{silent.getsockname()[1]}",
            "credentials": credentials,
        }
        flags = [f"--set=objects.{key}={value}" for key, value in settings.items()]
        _, said = restore(old, "before", "new", *flags)
    assert said.count("did not answer") == 1, said
