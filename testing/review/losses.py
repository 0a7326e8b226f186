"""The third ledger's faults: stalled disks, lost provers, power cuts and replaced machines."""

import random
from concurrent.futures import ThreadPoolExecutor

from . import generations, power, provers, stalls


def in_every_committee(faults, story):
    """At the same time, while an operator moves buckets and leads."""
    committees = list(faults.ledger.status())
    with faults.operating(), ThreadPoolExecutor(len(committees)) as threads:
        list(threads.map(lambda it: story(faults, it), committees))
    faults.heal()


def in_turn(faults, story):
    """In a shard and then in the main shard, while the other committees go on."""
    for committee in (random.randrange(2), "main"):
        with faults.operating():
            story(faults, committee)
        faults.heal()


def torment(faults, rounds):
    for _ in range(rounds):
        for story in (stalls.one_holder_left, stalls.all_lose_power, stalls.one_holder_left):
            in_every_committee(faults, story)
        in_turn(faults, stalls.two_disks_are_too_few)
        provers.lose_zones(faults, 6)
        provers.lose_followers(faults, 1, 6)
        for story in power.STORIES:
            with faults.operating():
                story(faults)
            faults.heal()
        in_every_committee(faults, generations.wakes)
        in_turn(faults, generations.split_in_the_change)
        in_turn(faults, generations.old_majority)
        in_turn(faults, generations.leader_lost_meanwhile)
    # The seats now have later generations, and must come through the other faults as before.
    with faults.operating():
        power.some_stay_dead(faults)
    faults.heal()
    for _ in range(4):
        faults.round()
