#!/usr/bin/env bash
# The yardstick: starts a fresh local ledger, loads it, checks every balance, and prints one line.
#
#     scripts/peak.sh [SHARDS [ACCOUNTS [RATE [SECONDS [WORKLOAD [more flags for kedge dev]]]]]]
#
# It uses only commands that the baseline commit has, so any later version can be timed against it.
set -euo pipefail
shards=${1:-4} accounts=${2:-1000000} rate=${3:-5000} seconds=${4:-30} workload=${5:-peak}
shift $(($# < 5 ? $# : 5))
kedge=${KEDGE:-target/release/kedge}
dir=$(mktemp -d)
trap 'kill "$dev"; wait "$dev" || true; rm -rf "$dir"' EXIT

"$kedge" dev --dir "$dir/ledger" --shards "$shards" --accounts "$accounts" "$@" >"$dir/out" &
dev=$!
until grep -q '^ready' "$dir/out"; do kill -0 "$dev"; sleep 0.1; done

"$kedge" bench --cluster "$dir/ledger/cluster.toml" --workload "$workload" --rate "$rate" \
    --seconds "$seconds" --seed "$RANDOM" --check --json >"$dir/report.json"
python3 - "$dir/report.json" <<'PYTHON'
import json, sys
report = json.load(open(sys.argv[1]))
counts = ("offered", "credited", "declined", "busy", "refused", "unknown", "refusals")
print(*(f"{name}={report[name]}" for name in counts), f"final_per_s={report['final_per_s']:.0f}")
for wait in ("ack_ms", "final_ms", "credit_ms"):
    print(*(f"{wait}_{name}={value}" for name, value in report[wait].items()))
PYTHON
