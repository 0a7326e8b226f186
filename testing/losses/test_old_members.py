"""The members that a rebuild has replaced, if they still run."""

from testing.open_bugs.cut_off_shard import CutOffShard
from testing.open_bugs.site import Site
from testing.open_bugs.waiting import eventually


def test_old_members_that_reach_only_the_store_stop_answering_after_a_rebuild(site: Site) -> None:
    shard = CutOffShard(site)
    assert shard.shows_old_balance()
    shard.rebuild()
    shard.spend()
    eventually("no old member shows the money", lambda: not shard.shows_old_balance())
