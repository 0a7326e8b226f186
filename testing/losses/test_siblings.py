"""Of the ledgers that are restored from one backup, only one may run."""

import shutil

from testing.open_bugs.deployed import Deployed
from testing.open_bugs.site import Site


def restore_twice(site: Site) -> tuple[Deployed, Deployed, Deployed]:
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


def test_a_second_ledger_from_one_backup_starts_only_once_the_first_is_stopped_for_good(
    site: Site,
) -> None:
    old, first, second = restore_twice(site)

    def refusal() -> str:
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


def test_a_ledger_whose_folder_has_moved_still_holds_up_a_second(site: Site) -> None:
    old, first, second = restore_twice(site)
    moved = first.folder.rename(site.root / "moved")
    (note,) = (old.folder / "operator/successors").iterdir()
    done = second.attempt("bootstrap", "--dir", second.folder)
    assert done.returncode != 0 and f"its folder in {note}" in done.stderr, done

    note.write_text(note.read_text().replace(str(first.folder), str(moved)))
    done = second.attempt("bootstrap", "--dir", second.folder)
    assert done.returncode != 0 and f"{moved} still runs on" in done.stderr, done


def test_the_bootstrap_of_a_replaced_ledger_stops_no_other(site: Site) -> None:
    old, first, second = restore_twice(site)
    first.kill_all()
    second.ask("bootstrap", "--dir", second.folder)
    second.pay(0, 0, 1)
    second.await_store()
    second.kill_all()

    marks = {it: it.read_bytes() for it in old.store.glob("*/successor")}
    assert len(marks) == 2
    done = first.attempt("bootstrap", "--dir", first.folder, seconds=1)
    assert {it: it.read_bytes() for it in old.store.glob("*/successor")} == marks
    assert done.returncode != 0 and f"{second.folder} has replaced this one" in done.stderr, done
