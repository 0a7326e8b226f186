#!/usr/bin/env bash
# The yardstick: starts a fresh local ledger, loads it, checks every balance, and prints the figures.
#
#     scripts/peak.sh [SHARDS [ACCOUNTS [RATE [SECONDS [WORKLOAD [more flags for kedge dev]]]]]]
#
# The whole record, with its audit, is added to $RESULTS, or else to target/results/peak.jsonl.
# With $KILL_LEADER_AFTER, the first shard's leader is killed after so many seconds.
# It uses only commands that the baseline commit has, so any later version can be timed against it.
set -euo pipefail
command="scripts/peak.sh $*"
shards=${1:-4} accounts=${2:-1000000} rate=${3:-5000} seconds=${4:-30} workload=${5:-peak}
shift $(($# < 5 ? $# : 5))
kedge=${KEDGE:-target/release/kedge}
results=${RESULTS:-target/results/peak.jsonl}
mkdir -p "$(dirname "$results")"
dir=$(mktemp -d)
trap 'kill "$dev"; wait "$dev" || true; rm -rf "$dir"' EXIT

"$kedge" dev --dir "$dir/ledger" --shards "$shards" --accounts "$accounts" "$@" >"$dir/out" &
dev=$!
until grep -q '^ready' "$dir/out"; do kill -0 "$dev"; sleep 0.1; done

# A run whose check fails is recorded too.
status=0
"$kedge" bench --cluster "$dir/ledger/cluster.toml" --workload "$workload" --rate "$rate" \
    --seconds "$seconds" --seed "$RANDOM" --check --json >"$dir/report.json" &
bench=$!
"$(dirname "$0")/cpu.py" "$kedge" "$dir/ledger/cluster.toml" "$bench" "$dir/report.json" >"$dir/cpu.json" &
sampler=$!
if [ -n "${KILL_LEADER_AFTER:-}" ]; then
    sleep "$KILL_LEADER_AFTER"
    "$kedge" status --cluster "$dir/ledger/cluster.toml" --json | python3 -c '
import json, os, signal, sys
pids = {node["name"]: node["pid"] for node in json.load(open(sys.argv[1]))}
os.kill(pids[json.load(sys.stdin)["shards"][0]["leader"]], signal.SIGKILL)' "$dir/ledger/nodes.json"
fi
wait "$bench" || status=$?
wait "$sampler" || echo null >"$dir/cpu.json"
[ -s "$dir/report.json" ] || exit "$status"
python3 - "$dir" "$results" "$command" "$("$kedge" --version)" <<'PYTHON'
import json, os, pathlib, sys
folder, results, command, version = pathlib.Path(sys.argv[1]), *sys.argv[2:]
report = json.loads((folder / "report.json").read_text())
about = {"command": command, "version": version, "cores": os.cpu_count()}
about["node_toml"] = (folder / "ledger/nodes/shard-0-0/node.toml").read_text()
about["cpu_us_per_payment"] = cpu = json.loads((folder / "cpu.json").read_text())
with open(results, "a") as file:
    print(json.dumps(report | about), file=file)
counts = ("offered", "credited", "declined", "busy", "refused", "unknown", "refusals")
print(*(f"{name}={report[name]}" for name in counts), f"final_per_s={report['final_per_s']:.0f}")
for wait in ("ack_ms", "final_ms", "credit_ms"):
    print(*(f"{wait}_{name}={value}" for name, value in report[wait].items()))
if cpu:
    print(*(f"cpu_us_{name}={cpu[name]}" for name in ("nodes", "generator", "proofs")))
    busiest = sorted((name for name in cpu if "." in name), key=cpu.get, reverse=True)[:16]
    print(*(f"{name}={cpu.get(name)}" for name in [*busiest, "faults", "peak_mb", "budget_mb"]))
PYTHON
exit "$status"
