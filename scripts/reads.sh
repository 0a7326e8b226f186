#!/usr/bin/env bash
# Reads random balances over HTTP at one member of a fresh ledger, and prints what a read costs
# the shard's committee in CPU time, without the proofs of the ledger's first blocks. It needs Linux and wrk.
#
#     scripts/reads.sh [CONNECTIONS...]
set -euo pipefail
kedge=${KEDGE:-target/release/kedge} accounts=100000
[ $# -gt 0 ] || set -- 1 16 256
dir=$(mktemp -d)
trap 'kill "$dev"; wait "$dev" || true; rm -rf "$dir"' EXIT

"$kedge" dev --dir "$dir/ledger" --shards 1 --accounts $accounts >"$dir/out" &
dev=$!
until grep -q '^ready' "$dir/out"; do kill -0 "$dev"; sleep 0.1; done
token=$("$kedge" token read --cluster "$dir/ledger/cluster.toml")
address=$(sed -n 's/^shard-0-1 = "\(.*\)"/\1/p' "$dir/ledger/cluster.toml")
echo "request = function() return wrk.format(nil, '/v1/accounts/' .. math.random($accounts)) end" >"$dir/read.lua"

cpu_us() {
    "$kedge" status --cluster "$dir/ledger/cluster.toml" --json | python3 -c '
import json, sys
counters = [it["status"]["counters"] for it in json.load(sys.stdin)["shards"][0]["members"]]
print(sum(it["process_cpu_us"] - it["proof_cpu_us"] for it in counters))'
}
for connections in "$@"; do
    before=$(cpu_us)
    wrk --threads 1 --connections "$connections" --duration 3 --latency --script "$dir/read.lua" \
        --header "Authorization: Bearer $token" "http://$address" >"$dir/wrk"
    awk -v connections="$connections" -v used=$(($(cpu_us) - before)) '
        $1 == "99%" { p99 = $2 } /requests in/ { reads = $1 } /^Requests/ { rate = $2 } /Non-2xx/ { failed = $NF }
        END { printf "connections=%d per_s=%d p99=%s failed=%d cpu_us=%.1f\n", connections, rate, p99, failed, used / reads }
    ' "$dir/wrk"
done
