"""Of the ledgers that are restored from one backup, only one may run."""

import shutil

from testing.open_bugs.deployed import Deployed


def restore_twice(site):
    """Gives the old ledger, one that runs, and one whose nodes wait for their bootstrap."""
    old = Deployed(site).init().boot()
    old.ask("backup", "backup")
    old.kill_all()
    first = Deployed(site, "first").restore("backup", old).boot()
    first.pay(0, first.open(1)[0], 1)
    first.await_store()
    second = Deployed(site, "second").restore("backup", old)
    names = sorted(it.name for it in (second.folder / "nodes").iterdir())
    second.install(*names)
    second.start(*names)
    return old, first, second


def test_a_second_ledger_from_one_backup_starts_only_once_the_first_is_stopped_for_good(site):
    old, first, second = restore_twice(site)

    def refusal():
        done = second.attempt("bootstrap", "--dir", second.folder)
        assert done.returncode != 0, done
        return done.stderr

    assert f"{first.folder} still runs on" in refusal()
    first.kill_all()

    # Another operator's copy of the old folder has no note of the first.
    notes, aside = old.folder / "operator/successors", site.root / "aside"
    shutil.move(notes, aside)
    assert "has also been restored from the old ledger" in refusal()
    shutil.copytree(aside, notes, dirs_exist_ok=True)

    second.ask("bootstrap", "--dir", second.folder)
    member = first.run(*first.arguments["shard-0-0"])
    assert "this ledger has been restored as ledger" in member.stderr
