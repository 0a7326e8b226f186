"""Shows that the judge can fail: each lie is put into a copy of the record, and must be caught."""

import multiprocessing

from ..api import payments, states
from .cast import SAVER, TREASURY
from .judge import AT_A_LIMIT, Judge

LIES = {}
entries = []


def lie(ids, story=None):
    """With `story`, it is told only of a record that has that one."""

    def register(tell):
        LIES[tell.__name__] = tell, ids.split(), story
        return tell

    return register


def found(call, test=lambda _: True):
    return [it for it in entries if it["call"] == call and it.get("outcome", "answered") == "answered"
            and test(it)]  # fmt: skip


def middle(items):
    return items[len(items) // 2]


def credit():
    """A page of the books, and a credit in it."""
    return middle([(page["records"], it) for page in found("feed") for it in page["records"]
                   if it.get("delivery") == "credited" and not it["is_return"]])  # fmt: skip


def payment():
    """An answer that made one cross-shard payment."""
    return middle(found("pay", lambda it: [(each["state"], each["replayed"]) for each in payments(it)]
                        == [("in_flight", False)]))  # fmt: skip


@lie("B2 B8")
def a_credit_twice():
    page, record = credit()
    page.insert(page.index(record), record)


@lie("B1 B15")
def a_credit_lost():
    page, record = credit()
    page.remove(record)


@lie("B9")
def a_credit_before_its_debit_is_final():
    _, record = credit()
    [debit] = [it for page in found("feed") for it in page["records"]
               if it["kind"] == "sent" and it["transfer"] == record["transfer"]]  # fmt: skip
    debit["anchored_height"] = record["anchored_height"] = debit["anchored_height"]
    entries.sort(key=lambda it: it["call"] == "feed" and it["shard"] == record["shard"])


@lie("B5 B19")
def an_acknowledgement_taken_back():
    payments(payment())[0]["record"]["transfer"]["reference"] = "00" * 16


@lie("D96")
def a_success_before_the_credit():
    entry = middle(found("pay", lambda it: it.get("code") == 200 and "in_flight" in states(it)))
    entry["wait_for"] = "credited"


@lie("D1")
def a_refused_order_applied():
    orders = payment()["orders"]
    for it in entries:
        if it.get("orders") == orders:
            it |= {"outcome": "refused", "reply": {"reason": "no_majority"}}


@lie("B11 D7")
def a_stale_read():
    entry = middle(found("account", lambda it: it["reply"].get("nonce", 0) > 20))
    entry["reply"] = found("account", lambda it: it["account"] == entry["account"])[0]["reply"]


@lie("D6")
def money_kept_from_its_payee():
    records = [it for page in found("feed") for it in page["records"]]
    middle([it for it in records if it.get("delivery") == "credited" and not it["is_return"]])[
        "delivery"
    ] = "refunded"


@lie("D6")
def money_sent_back_from_a_payee_that_exists():
    """The payer gets it in the end, so only the record that turns it round is at fault."""
    records = [it for page in found("feed") for it in page["records"]]
    order = middle([it["transfer"] for it in records if it.get("delivery") == "returned"])
    for it in records:
        if it.get("transfer") == order:
            it["transfer"] = order | {"payee": TREASURY}


@lie("D56")
def another_owner():
    middle(found("account", lambda it: "command" not in it))["reply"]["owner"] = "00" * 32


@lie("B7 B12")
def money_from_nowhere():
    standing = middle(found("balances"))["reply"]["standings"][2]
    standing["balance"] = str(int(standing["balance"]) + 1)


@lie("B3 B14")
def acknowledged_without_a_majority():
    entry = payment()
    entries.append({"call": "outage", "committee": payments(entry)[0]["record"]["shard"],
                    "began": entry["began"] - 9, "ended": entry["ended"] + 1})  # fmt: skip


@lie("B4 B6")
def final_too_soon():
    last = found("pay", lambda it: "record" in payments(it)[0])[-1]
    entries.append(last | {"began": 0, "ended": 0, "reply": {"payments": [
        it | {"is_final": True, "replayed": True} for it in payments(last)]}})  # fmt: skip


@lie("B10")
def a_nonce_skipped():
    orders = [it for page in found("feed") for it in page["records"] if it["kind"] == "paid"]
    middle(orders)["transfer"]["nonce"] += 10**6


@lie("D16")
def a_line_missing():
    middle(found("statement", lambda it: it["reply"]["lines"]))["reply"]["lines"].pop()


@lie("D9 D10 D11 D13")
def clients_that_mislead():
    for client in ("pay", "stdin", "file", "python"):
        found("belief", lambda it: it["client"] == client and it["paid"])[0]["paid"] = False


@lie("D89", "silent_payees")
def success_for_a_payment_that_came_back():
    found("belief", lambda it: it["client"] == "early pay" and it["paid"] is False)[0]["paid"] = True


@lie("D60", "through_followers")
def a_payment_through_a_follower_denied():
    found("belief", lambda it: it["client"] == "through a follower" and it["paid"])[0]["paid"] = False


@lie("D57", "saved_transfers")
def a_saved_transfer_paid_twice():
    reference = found("belief", lambda it: it["client"] == "saved transfer")[0]["reference"]
    own = [it for page in found("feed") for it in page["records"] if it["kind"] == "paid"
           and it["transfer"]["payer"] == SAVER]  # fmt: skip
    own[-1]["transfer"]["reference"] = reference


@lie("D67", "main_shard_stops_and_members_restart")
def a_refusal_with_no_time():
    entry = next(it for it in entries if (it.get("reply") or {}).get("reason") in AT_A_LIMIT)
    entry["reply"] = {"reason": entry["reply"]["reason"]}


@lie("D93", "main_shard_prunes")
def a_false_height_beside_pruning():
    began = found("story", lambda it: it["name"] == "main_shard_prunes")[0]
    entry = found("balances", lambda it: it["ended"] < began["ended"])[-1]
    entry["reply"]["standings"][2]["nonce"] += 1


@lie("D18 D56", "commands_read_in_a_storm")
def commands_that_mislead():
    middle(found("balance_evidence"))["reply"]["claim"]["nonce"] += 1
    middle(found("opening"))["is_open"] ^= True


@lie("D18", "commands_read_in_a_storm")
def evidence_of_another_arrival():
    middle(found("arrival"))["reply"]["index"] += 1


def broken_by(name):
    LIES[name][0]()
    return {key: len(it) for key, it in Judge(entries).run().broken.items()}


def all_are_caught(record, judge):
    entries[:], is_sharp = record, True
    told = {None, *(it["name"] for it in judge.stories)}
    names = [name for name, it in LIES.items() if it[2] in told]
    with multiprocessing.get_context("fork").Pool(4, maxtasksperchild=1) as pool:
        for name, broken in zip(names, pool.map(broken_by, names, 1)):
            missed = [
                it for it in LIES[name][1] if broken.get(it, 0) <= len(judge.broken.get(it, ()))
            ]
            verdict = f"MISSED by {missed}" if missed else f"caught by {' '.join(LIES[name][1])}"
            print(f"falsified: {name.replace('_', ' ')}: {verdict}")
            is_sharp &= not missed
    return is_sharp
