"""A stopped ledger from below level 4 is migrated, serves reads, and pays once it has switched."""

import shutil
from collections.abc import Callable
from functools import partial

import pytest

from .conftest import BELOW_LEVEL_4, Thawed
from .ledger import eventually
from .machines import machines_of, unswitched
from .questions import settle
from .test_frozen import TOPICS, changes

Thaw = Callable[[str], Thawed]


@pytest.mark.parametrize("name", BELOW_LEVEL_4)
def test_a_migrated_ledger_finishes_its_work_and_pays_only_after_the_switch(
    thaw: Thaw, name: str
) -> None:
    ledger = thaw(name)
    with machines_of(ledger) as machines:
        machines.migrate()
        machines.start(*machines.nodes)
        if ledger.has_hole:
            ledger.ask("accept-loss shard-0 17 32")
        if name.endswith("pruned"):
            ledger.ask("retention 64")
        machines.wait()
        settle(ledger)
        before = ledger.balance(2)
        assert "until `kedge upgrade`" in ledger.refusal("status")
        assert "must run `kedge upgrade`" in ledger.refusal("pay 1 2 5 --timeout 5")
        assert changes(ledger, *TOPICS) == []

        switch = ledger.ask("upgrade")
        assert switch["level_before"] < 4 < switch["level"]
        ledger.ask("pay 1 2 5")
        assert ledger.balance(2) == before + 5
        assert ledger.ask("audit")["ok"]


def test_a_run_that_began_at_level_4_is_known_after_the_switch(thaw: Thaw) -> None:
    """There its batches have no room for their label."""
    ledger = thaw("1858dafc/used")

    def pay(references: list[str], flags: str) -> str:
        lines = [f"9;{10 + nth};7;{it}\n" for nth, it in enumerate(references)]
        (ledger.folder / "run.csv").write_text("payer;payee;amount;reference\n" + "".join(lines))
        return f"pay --file run.csv {flags}"

    with unswitched(ledger):
        assert ledger.ask(pay(["a", "b"], "--run jan"))["paid"] == 2
        assert ledger.ask(pay(["A", "B"], "--run jan"))["paid"] == 0
        ledger.ask("upgrade")
        assert ledger.ask(pay(["A", "B", "C"], "--run jan"))["paid"] == 1
        assert "add --after=jan" in ledger.refusal(pay(["x", "y"], "--run feb"))


def test_the_level_does_not_rise_while_the_store_lacks_a_final_block(thaw: Thaw) -> None:
    ledger = thaw("1858dafc/used")
    store, away = ledger.folder / "ledger/objects", ledger.folder / "away"
    with machines_of(ledger) as machines:
        store.rename(away)
        store.touch()
        machines.start(*machines.nodes)
        ledger.ask("pay 1 2 5")
        lacking = "nothing was switched: the object store lacks the final block"
        assert lacking in ledger.refusal("upgrade --timeout 3")

        shards = [it for it in machines.nodes if it.startswith("shard")]
        machines.stop(*shards)
        without = " ".join(f"--without {it}" for it in shards)
        assert "nothing was switched" in ledger.refusal(f"upgrade --timeout 3 {without}")
        assert {machines.folder_version(it) for it in machines.nodes} == {9}

        store.unlink()
        shutil.move(away, store)
        machines.start(*shards)
        machines.wait()
        assert ledger.ask("upgrade")["level_before"] == 4


def test_the_level_does_not_rise_while_members_disagree_about_the_store(thaw: Thaw) -> None:
    ledger = thaw("1858dafc/used")
    (ledger.folder / "other").mkdir()

    def is_refused_for(cause: str) -> bool:
        return cause in ledger.refusal("upgrade --timeout 3")

    with machines_of(ledger) as machines:
        file = machines.home / "nodes/shard-1-4/node.toml"
        settings = file.read_text()
        machines.start(*machines.nodes)
        machines.wait()
        for url, cause in [("", "is not set at shard-1-4"), ("../../../other", "shard-1-4 cannot")]:
            machines.stop("shard-1-4")
            file.write_text(settings.replace("../../objects", url))
            machines.start("shard-1-4")
            eventually(cause, partial(is_refused_for, cause))
        assert {machines.folder_version(it) for it in machines.nodes} == {9}

        file.write_text(settings)
        machines.restart("shard-1-4")
        ledger.ask("upgrade")
        store = ledger.ask("policy")["store"]
        assert list(machines.home.glob(f"objects/*/store/{store}"))


def test_a_ledger_switches_while_two_members_of_each_committee_are_dead_and_replaces_them(
    thaw: Thaw,
) -> None:
    ledger = thaw("1858dafc/used")
    with machines_of(ledger) as machines:
        machines.start(*machines.nodes)
        machines.wait()
        dead = [it for it in machines.nodes if it[-1] in "01"]
        machines.kill(*dead)
        assert "--without main-0" in ledger.refusal("upgrade")
        ledger.ask("pay 1 2 5")
        assert "kedge upgrade --without" in ledger.refusal("replace --node shard-0-0")
        switch = ledger.ask("upgrade " + " ".join(f"--without {it}" for it in dead))
        assert switch["level_before"] < switch["level"]
        ledger.ask("pay 1 2 5")

        ledger.kedge("replace --node shard-0-0")
        shutil.rmtree(machines.home / "data/shard-0-0")
        machines.start("shard-0-0")
        ledger.kedge("wait shard-0-0 --generation 1")
