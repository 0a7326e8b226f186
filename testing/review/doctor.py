"""Shows that the checker can fail: a sound record is falsified in one way at a time.

Each way needs only what every run has, however few calls a busy machine managed.
"""

import gc
import json
import multiprocessing
import os
from collections import Counter
from contextlib import suppress
from functools import partial

from .books import order_of
from .checker import Checker
from .clients import BANK, FUNDS

CASES = []


class Caught(Exception):
    """Ends a check at the first breach of the rule that was meant to catch it."""


def breaks(rule):
    return lambda falsify: CASES.append((rule, falsify))


def answers(entries, call):
    return [it for it in entries if it["call"] == call and it.get("outcome") == "answered"]


def first(entries, kind):
    """The first record of a kind in the final feeds, and its feed."""
    feeds = [it["records"] for it in entries if it["call"] == "copy" and "records" in it]
    return next((it, feed) for feed in feeds for it in feed if it["kind"] == kind)


def funding(entries):
    """The bank's first batch, as it was last answered."""
    calls = [it for it in answers(entries, "pay") if it["orders"][0]["payer"] == BANK]
    return [it for it in calls if len(it["orders"]) == len(FUNDS)][-1]


def last_read(entries):
    return [it for it in answers(entries, "account") if it["account"] == BANK][-1]


@breaks("P1")
def an_acknowledgement_with_no_majority(entries):
    shard = funding(entries)["reply"]["payments"][0]["record"]["shard"]
    ended = funding(entries)["ended"] + 1
    entries.append({"call": "outage", "committee": shard, "began": 0, "ended": ended})


@breaks("P2")
def finality_with_no_main_shard(entries):
    ended = answers(entries, "evidence")[-1]["ended"] + 1
    entries.append({"call": "outage", "committee": "main", "began": 0, "ended": ended})


@breaks("P2")
def finality_at_another_height(entries):
    answers(entries, "evidence")[-1]["reply"]["record"]["anchored_height"] += 1


@breaks("P3")
def an_acknowledgement_is_moved(entries):
    funding(entries)["reply"]["payments"][0]["record"]["place"] = "999999.0"


@breaks("P4")
def money_from_nowhere(entries):
    first(entries, "paid")[0]["transfer"]["amount"] = str(10**15)


@breaks("P5")
def a_credit_comes_twice(entries):
    record, feed = first(entries, "received")
    feed.append(record | {"place": "999999.0", "anchored_height": 999999})


@breaks("P5")
def a_credit_comes_before_its_debit_is_final(entries):
    first(entries, "received")[0]["anchored_height"] = 1


@breaks("P6")
def a_nonce_is_skipped(entries):
    first(entries, "declined")[0]["transfer"]["nonce"] += 1


@breaks("P6")
def a_paid_order_is_called_a_conflict(entries):
    funding(entries)["reply"]["payments"][0]["state"] = "conflict"


@breaks("P7")
def a_stale_account(entries):
    last_read(entries)["reply"] |= {"balance": str(sum(FUNDS.values())), "nonce": 0}


@breaks("P7")
def a_used_nonce_is_called_unused(entries):
    fields = {"call": "payment", "payer": BANK, "nonce": 0, "reply": {"state": "unused"}}
    entries.append(last_read(entries) | fields)


@breaks("P8")
def a_cut_is_off_by_one(entries):
    standing = answers(entries, "balances")[-1]["reply"]["standings"][0]
    standing["balance"] = str(int(standing["balance"]) - 1)


@breaks("P10")
def a_credit_is_lost(entries):
    record, feed = first(entries, "received")
    feed.remove(record)


@breaks("P11")
def one_member_tells_another_history(entries):
    next(it for it in entries if it["call"] == "copy")["digest"] = ""


@breaks("refusal")
def a_refused_order_takes_effect(entries):
    order = funding(entries)["orders"][0]
    for it in entries:
        if order in it.get("orders", []):
            it |= {"outcome": "refused", "reply": None}


@breaks("spendable")
def credited_money_cannot_be_spent(entries):
    for it in answers(entries, "pay"):
        it["affordable"] = True


@breaks("decline")
def a_false_decline(entries):
    record = first(entries, "paid")[0]
    record |= {"kind": "declined", "reason": "insufficient_funds"}


@breaks("statement")
def a_statement_misses_a_line(entries):
    del answers(entries, "statement")[-1]["reply"]["lines"][1]


@breaks("feed")
def a_stream_repeats_a_record(entries):
    records = next(it for it in answers(entries, "events") if it["reply"]["records"])["reply"][
        "records"
    ]
    records.append(records[0])


@breaks("evidence")
def evidence_does_not_verify(entries):
    for it in answers(entries, "evidence"):
        it["reply"]["evidence"] = "00"


@breaks("bytes")
def evidence_is_true_of_something_else(entries):
    other = answers(entries, "balance evidence")[-1]["reply"]["evidence"]
    answers(entries, "evidence")[-1]["reply"]["evidence"] = other


@breaks("token")
def a_revoked_token_works(entries):
    last_read(entries)["token_id"] = 0
    entries.append({"call": "revoked", "id": 0, "ended": 0, "unconfirmed": []})


@breaks("clients")
def a_client_calls_a_payment_refused(entries):
    order = order_of(funding(entries)["reply"]["payments"][0]["record"])
    entries.append(
        {"call": "claim", "payer": BANK, "reference": order["reference"], "reply": "refused"}
    )


@breaks("commands")
def two_commands_claim_one_payment(entries):
    reference = funding(entries)["orders"][0]["reference"]
    entries.append({"call": "commands", "payer": BANK, "reference": reference, "reply": [0, 0]})


@breaks("replay")
def two_answers_are_the_first(entries):
    funding(entries)["reply"]["payments"][0]["replayed"] = False
    entries.append(funding(entries))


@breaks("salt")
def two_salted_batches_win(entries):
    order, *salts = (entry := funding(entries))["orders"][:3]
    entries += [entry | {"call": "salted", "orders": [order, it]} for it in salts]


@breaks("P4")
def another_supply_is_described(entries):
    answers(entries, "ledger")[0]["reply"]["supply"] = "1"


@breaks("owner")
def an_account_changes_hands(entries):
    last_read(entries)["reply"]["owner"] = "00" * 32


@breaks("P8")
def a_large_move_loses_an_account(entries):
    census = [it for it in answers(entries, "balances") if len(it["accounts"]) == 4096][-1]
    census["reply"]["standings"][1] = {"exists": False, "balance": "0", "nonce": 0}


@breaks("P3")
def grpc_tells_another_story(entries):
    calls = [it for it in answers(entries, "events") if "over" in it and it["reply"]["records"]]
    calls[0]["reply"]["records"][0]["time_us"] += 1


@breaks("P6")
def an_old_nonce_is_applied_again(entries):
    record, feed = first(entries, "paid")
    feed.append(record | {"place": "999999.0", "anchored_height": 999999})


def forget(entries, blocks, call, reply, **about):
    """Just after the bank has paid, a ledger with that retention says that something is gone."""
    outcome = "answered" if "state" in reply else "refused"
    entries.append({"call": "retention", "blocks": blocks, "ended": 0})
    entries.append(funding(entries) | {"call": call, "outcome": outcome, "reply": reply, **about})


@breaks("retention")
def an_unused_nonce_is_called_used(entries):
    forget(entries, 0, "payment", {"state": "not_kept"}, payer=BANK, nonce=10**6)


@breaks("retention")
def an_outcome_is_pruned_too_soon(entries):
    forget(entries, 10**4, "record", {"reason": "not_kept"}, payer=BANK, nonce=0)


@breaks("retention")
def an_outcome_is_pruned_with_no_retention(entries):
    funding(entries)["reply"]["payments"][0] = {"state": "not_kept"}


@breaks("retention")
def a_height_is_pruned_too_soon(entries):
    forget(entries, 10**4, "balances", {"reason": "pruned"}, anchored_height=1, accounts=[BANK])


@breaks("retention")
def a_cursor_passes_over_what_is_kept(entries):
    forget(entries, 0, "feed", {"reason": "pruned", "from": "9999.0"}, shard=0, cursor="0.0")


@breaks("retention")
def a_feed_is_pruned_within_its_first_block(entries):
    forget(entries, 0, "feed", {"reason": "pruned", "from": "1.7"}, shard=0, cursor="0.0")


@breaks("retention")
def a_new_account_has_no_whole_statement(entries):
    reply = {"reason": "pruned", "from": "0.1"}
    forget(entries, 10**4, "statement", reply, account=BANK, cursor="0.0")


@breaks("statement")
def a_statement_begins_late_in_silence(entries):
    del answers(entries, "statement")[-1]["reply"]["lines"][0]


def abridged(lines):
    """As if most answers had been lost on the way, which is as sound and quicker to judge."""
    pages = Counter()
    for number, line in enumerate(lines):
        entry = json.loads(line)
        is_banks = BANK in (entry.get("account"), entry.get("orders", [{}])[0].get("payer"))
        if entry["call"] == "events" and entry["reply"]["records"]:
            pages[entry.get("over")] += 1
            if pages[entry.get("over")] > 3:
                continue
        if entry["call"] in ("pay", "account") and not is_banks and number % 10:
            entry |= {"outcome": "unknown", "reply": None}
        yield json.dumps(entry)


def is_caught(lines, verify, case):
    gc.collect()
    gc.disable()  # A record is millions of small objects.
    rule, falsify = CASES[case]
    falsify(entries := [json.loads(it) for it in lines])

    class Impatient(Checker):
        def require(self, holds, broken, *_):
            if not holds and broken == rule:
                raise Caught
            self.counts[broken] += 1
            return holds

    with suppress(Caught):
        Impatient(entries, verify).run()
        return False
    return True


def all_are_caught(lines, verify):
    lines = list(abridged(lines))
    if Checker([json.loads(it) for it in lines], verify).run().violations:
        raise AssertionError("the abridged record must be sound to begin with")
    with multiprocessing.get_context("spawn").Pool(min(8, len(os.sched_getaffinity(0)))) as pool:
        caught = pool.map(partial(is_caught, lines, verify), range(len(CASES)))
    missed = [falsify.__name__ for (_, falsify), it in zip(CASES, caught) if not it]
    print(f"doctored: {len(CASES) - len(missed)} of {len(CASES)} were caught", *missed)
    return not missed
