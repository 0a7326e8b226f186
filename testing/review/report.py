"""What a run did, in numbers, and whether that was enough to mean anything."""

from collections import Counter

from .clients import CROWD

#: What a whole run must have had at least once. Without it, some rule has judged nothing.
FLOORS = {
    "records": ["adopted", "received forwarded", "received returned", "declined destination_busy"],
    "comparisons": [
        "P1",
        "bytes",
        "clients",
        "commands",
        "evidence",
        "feed",
        "replay",
        "salt",
        "spendable",
        "statement",
        "token",
    ],
    "over_grpc": ["account", "balances", "cancel", "events", "open", "pay", "payment"],
    "operator": ["audit", "revoked", "large bucket adopted"],
    "counters": ["blocks_cut", "provers_silent", "seatings", "leads_passed_for_placement"],
    "faults": [
        f"{who} {what} in a segment"
        for who in ("gatherer", "prover")
        for what in ("killed", "paused")
    ],
    "forged": [
        *(f"{it}, altered" for it in ("endorsement", "prove", "full pulse", "segment", "receipts")),
        *(f"{it}, altered" for it in ("main", "verifier", "newest anchor", "probe")),
        "committee, from outside",
    ],
}
PRUNED_FLOORS = {
    "records": ["adopted"],
    "reasons": ["not_kept", "pruned"],
    "faults": ["prover killed in a whole proof", "prover paused in a whole proof"],
}
LOSSES_FLOORS = {
    "comparisons": ["P1", "signature", "switched-off"],
    "counters": ["blocks_cut", "proofs_hedged"],
    "faults": ["a leader's disk stalled while it led"],
    "forged": ["answers in a run"],
}


def summary(checker):
    calls = [it for it in checker.entries if "outcome" in it]
    feeds = [it.get("records", []) for it in checker.calls["copy"]]
    kinds = ((it["kind"], it.get("reason") or it.get("delivery")) for feed in feeds for it in feed)
    failures = (
        it["reply"].get("reason") for it in calls if it["outcome"] != "answered" and it["reply"]
    )
    adoptions = (it for feed in feeds for it in feed if it["kind"] == "adopted")
    last_counts = {it["process"]: it["counts"] for it in checker.calls["counters"]}
    return {
        "calls": len(calls),
        "by_kind": Counter(it["call"] for it in calls),
        "over_grpc": Counter(
            it["call"] for it in calls if "over" in it and it["outcome"] == "answered"
        ),
        "outcomes": Counter(it["outcome"] for it in calls),
        "reasons": Counter(failures),
        "records": Counter(" ".join(filter(None, it)) for it in kinds),
        "claims": Counter(it["reply"] for it in checker.calls["claim"]),
        "faults": Counter(it["kind"] for it in checker.calls["fault"]),
        "operator": Counter(
            {it: len(checker.calls[it]) for it in ("audit", "revoked")}
            | {"large bucket adopted": sum(it.get("bucket") == CROWD for it in adoptions)}
        ),
        "counters": sum(map(Counter, last_counts.values()), Counter()),
        "exit_codes": Counter(str(it) for run in checker.calls["commands"] for it in run["reply"]),
        "forged": sum((Counter(it["counts"]) for it in checker.calls["forged"]), Counter()),
        "comparisons": checker.counts,
        "violations": Counter(f"{it[0]}: {it[1][:60]}" for it in checker.violations),
    }


def missing(counts, floors):
    return [f"{table}: {it}" for table in floors for it in floors[table] if not counts[table][it]]
