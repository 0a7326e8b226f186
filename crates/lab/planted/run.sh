#!/usr/bin/env bash
# Plants each bug in a scratch copy of HEAD, and says which tests catch it.
#
#     crates/lab/planted/run.sh [BUG...]
#
# A patch begins with what the bug is, and with the faults that could show it among real processes,
# if any could. These variables adjust a run:
#
#     STEPS    which of "sim tests chaos" to run
#     SEEDS    the simulator's seeds
#     THREADS  how many of them to run at once
#     SCRATCH  where the copy, its build and the logs go; it is kept, to save building again
set -euo pipefail

here=$(cd "$(dirname "$0")" && pwd)
: "${STEPS:=sim tests chaos}" "${SEEDS:=0..300}" "${THREADS:=$(nproc)}"
: "${SCRATCH:=${TMPDIR:-/tmp}/kedge-planted}"
export CARGO_TARGET_DIR=$SCRATCH/target CARGO_PROFILE_DEV_DEBUG=false
lab=$CARGO_TARGET_DIR/debug/kedge-lab
packages=(--package=kedge-{cli,committee,lab,ledger,proof,store})
suites=(--lib --test={committee,ledger,checks,model})

sim() {
    "$lab" sim --seeds "$SEEDS" --threads "$THREADS" >"$log" 2>&1 || true
    grep 'seeds failed$' "$log"
    grep -m 1 '^seed ' "$log" | cut -c -200 || true
}

tests() {
    cargo test --no-fail-fast "${packages[@]}" "${suites[@]}" -- --test-threads "$THREADS" \
        >"$log" 2>&1 && echo "all pass" && return
    sed -n 's/^test \(.*\) \.\.\. FAILED$/\1/p' "$log" | sort | grep .
}

chaos() {
    faults=$(sed -n 's/^Faults: //p' "$patch")
    [ -n "$faults" ] || { echo "cannot show it"; return; }
    TMPDIR=$SCRATCH "$lab" chaos --seconds 20 --seed 1 --rate 500 --shards 2 \
        --patience-seconds 30 --faults "$faults" >"$log" 2>&1 || true
    # A run that finds something keeps a gigabyte of disks.
    rm -rf "$SCRATCH"/kedge-chaos-*
    grep -E '^BROKEN|violations$' "$log" | sort -u
}

mkdir -p "$SCRATCH/logs"
[ -d "$SCRATCH/tree" ] || git clone --quiet --shared "$here/../../.." "$SCRATCH/tree"
commit=$(git -C "$here" rev-parse HEAD)
cd "$SCRATCH/tree"

[ $# -gt 0 ] || set -- "$here"/*.patch
for bug; do
    bug=$(basename "$bug" .patch)
    patch=$here/$bug.patch
    git checkout --quiet --force --detach "$commit"
    git apply "$patch"
    echo "$bug"
    cargo build "${packages[@]}" "${suites[@]}" --bins 2>"$SCRATCH/logs/$bug.build" ||
        { cat "$SCRATCH/logs/$bug.build"; exit 1; }
    for step in $STEPS; do
        log=$SCRATCH/logs/$bug.$step
        $step | sed "s/^/    $step: /"
    done
done
