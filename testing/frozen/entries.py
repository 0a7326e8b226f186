"""What a custodian's callers do to a ledger of level 5, besides all that is in `used.py`."""

from .record import Record
from .teller import call
from .used import LONGEST_HOLD_S, terms

SUB_ACCOUNTS = ["@alice~promo", "@alice~savings", "@shop~fees"]
#: So many transfers of one shard are signed together, and later builds sign so many by their hash.
LONG_BATCH = 200


def make_entries(record: Record) -> None:
    """Opens the sub-accounts, and has entries do every kind of step and be declined."""
    for parent, label in (it.split("~") for it in SUB_ACCOUNTS):
        record.send("POST accounts", {"parent": parent, "name": label})
    top_up = terms("@alice", "@alice~savings", 500) | {"less": [1]}
    entries = {
        "top-up": [terms("@alice", "@alice~promo", 300), {"check": "@alice~savings"}, top_up],
        "promo-first": [
            {"from": "@alice~promo", "to": "@shop", "up_to": "1000"},
            terms("@alice", "@shop", 1000) | {"less": [0]},
        ],
        "pays-nothing": [
            {"from": "@alice~promo", "to": "@shop", "up_to": "all"},
            terms("@alice", "11", 5),
            terms("@alice", "12", 6),
        ],
        "check-fails": [terms("@alice", "@shop", 1), {"check": "@alice~savings", "at_most": "1"}],
        "freezes": [terms("@shop", "@shop~fees", 40), {"update": "@shop~fees", "frozen": True}],
    }
    made = {key: record.send("POST entries", {"steps": it}, key) for key, it in entries.items()}
    leg = made["promo-first"]["legs"][1]["leg_id"]
    record.send(f"POST transfers/{leg}/refunds", {"amount": "70"}, "refund-of-a-leg")


def change_holds(record: Record) -> None:
    """One hold grows, pays twice and ends. Another is changed too, and stays."""
    tab = record.send("POST holds", terms("@alice", "@shop", 1000), "tab")["id"]
    record.send(f"POST holds/{tab}/adjust", {"amount": "1500"}, "tab-more")
    record.send(f"POST holds/{tab}/capture", {"amount": "400", "keep": True}, "tab-first")
    steps = [{"capture": tab, "to": "11", "amount": "30", "keep": True}, {"capture": tab}]
    record.send("POST entries", {"steps": steps}, "tab-rest")

    # As of the live hold in `used.py`, nothing is recorded that its expiry would change.
    live = terms("@diner", "@dealer", 200) | {"expires_in_s": LONGEST_HOLD_S}
    hold = call(record.ledger, "POST holds", live, "changed-hold")
    call(record.ledger, f"POST holds/{hold['id']}/adjust", {"amount": "250"}, "changed-hold-more")
    capture = {"amount": "60", "keep": True}
    call(record.ledger, f"POST holds/{hold['id']}/capture", capture, "changed-hold-first")
    record.saved["changed_hold"] = hold | {"amount": "190"}


def pay_a_long_batch(record: Record, name: str) -> None:
    """All its payers are on shard 1."""
    keyed = [
        terms(str(7 + 2 * (it % 2)), "23", 1) | {"key": f"{name}-{it}"} for it in range(LONG_BATCH)
    ]
    results = call(record.ledger, "POST transfers/batch", {"transfers": keyed})["transfers"]
    assert {it["status"] for it in results} == {"credited"}
    record.send("POST transfers", terms("7", "23", 1), f"{name}-0")


def record_sub_accounts(record: Record) -> None:
    for name in SUB_ACCOUNTS:
        record.ask("teller", "teller_get", f"accounts/{name}")
        record.ask("teller", "teller_statement", name, "")
