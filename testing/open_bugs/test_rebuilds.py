"""Shards that lose all five disks, and are rebuilt from the object store."""

from .cut_off_shard import CutOffShard
from .site import Site
from .verdict import open_bug, promise


@open_bug("K22")
def test_the_old_members_of_a_rebuilt_shard_give_no_stale_balance(
    site: Site, trigger: bool
) -> None:
    shard = CutOffShard(site)
    if trigger:
        shard.mount.unlink()
        shard.rebuild()
    shard.spend()
    promise(not shard.shows_old_balance(), "an old member shows money that is spent")
