#!/usr/bin/env bash
# Plants each bug in a scratch copy of a commit, and says which tests catch it.
#
#     testing/lab/planted/run.sh [BUG...]
#
# A patch begins with what the bug is, and with the faults that could show it among real processes,
# if any could. The bug `none` plants nothing, and shows that the same tests pass without one.
# It fails if a patch no longer applies or builds, if a bug is missed, or if `none` is "caught".
#
#     COMMIT   what to plant them in; HEAD by default
#     STEPS    which of "sim tests chaos" to run
#     SEEDS    the simulator's seeds
#     CRATES   build and run only the tests of these, such as "sim shard". It implies STEPS=tests
#     TESTS    run only the tests that have one of these words in their names
#     THREADS  how many seeds or tests to run at once
#     SCRATCH  a folder in which to keep the copy, its build and the logs; without it, none is kept
set -euo pipefail

# journal/decisions/016-planted-bugs.md has the results at this commit, which is older than keys.
# Those for the bugs about keys are in journal/decisions/155-checking-keys.md.
recorded=269cfff

here=$(cd "$(dirname "$0")" && pwd)
: "${STEPS:=sim tests chaos}" "${SEEDS:=0..400}" "${THREADS:=$(getconf _NPROCESSORS_ONLN)}"
commit=$(git -C "$here" rev-parse --short "${COMMIT:-HEAD}")
if [ -z "${SCRATCH:-}" ]; then
    SCRATCH=$(mktemp -d)
    trap 'rm -rf "$SCRATCH"' EXIT
fi
mkdir -p "$SCRATCH/logs"
SCRATCH=$(cd "$SCRATCH" && pwd)
export CARGO_TARGET_DIR=$SCRATCH/target CARGO_PROFILE_DEV_DEBUG=false
lab=$CARGO_TARGET_DIR/debug/kedge-lab
targets=(--package=kedge-{cli,committee,host,lab,ledger,proof,shard,sim,store,teller})
targets+=(--lib --test={committee,ledger,checks,model,requests})
build=(cargo build "${targets[@]}" --bins)
if [ -n "${CRATES:-}" ]; then
    STEPS=tests targets=(--tests)
    for crate in $CRATES; do targets+=(--package="kedge-$crate"); done
    build=(cargo test --no-run "${targets[@]}")
fi

# Each step prints what it found. A line that starts with "caught" is a test's own verdict, and a
# step that breaks down in any other way catches nothing.
sim() {
    "$lab" sim --seeds "$SEEDS" --threads "$THREADS" >"$log" 2>&1 || true
    grep 'seeds failed$' "$log" || tail -n 3 "$log"
    sed -n 's/^seed /caught first by seed /p' "$log" | sed -n 1p | cut -c -200
}

tests() {
    cargo test --no-fail-fast "${targets[@]}" -- --test-threads "$THREADS" ${TESTS:-} \
        >"$log" 2>&1 && echo "all pass" && return
    sed -n 's/^test \(.*\) \.\.\. FAILED$/caught by \1/p' "$log" | sort | grep . || tail -n 3 "$log"
}

chaos() {
    [ "$bug" = none ] || faults=$(sed -n 's/^Faults: //p' "$patch")
    [ "$bug" != none ] || faults=$(sed -n 's/^Faults: //p' "$here"/*.patch | paste -s -d , -)
    [ -n "$faults" ] || { echo "has no fault that could show it"; return; }
    TMPDIR=$SCRATCH "$lab" chaos --seconds 20 --seed 1 --rate 500 --shards 2 \
        --patience-seconds 30 --faults "$faults" >"$log" 2>&1 || true
    # A run that finds something keeps a gigabyte of disks.
    rm -rf "$SCRATCH"/kedge-chaos-*
    sed -n 's/^BROKEN/caught/p; /violations$/p' "$log" | sort -u | grep . || tail -n 3 "$log"
}

problem() {
    echo "    PROBLEM: $*"
    problems+=" $bug"
}

try() {
    git checkout --quiet --force --detach "$commit"
    local mend="Bring it up to date, or run with COMMIT=$recorded."
    if [ "$bug" != none ] && ! git apply "$patch"; then
        problem "the patch no longer applies, so nothing was tested. $mend"
        return
    fi
    if ! "${build[@]}" 2>"$SCRATCH/logs/$bug.build"; then
        tail -n 30 "$SCRATCH/logs/$bug.build"
        problem "it does not build, so nothing was tested. $mend"
        return
    fi
    local caught=false
    for step in $STEPS; do
        log=$SCRATCH/logs/$bug.$step
        found=$($step)
        sed "s/^/    $step: /" <<<"$found"
        if grep -q '^caught' <<<"$found"; then caught=true; fi
    done
    case $bug,$caught in
        none,true) problem "tests fail with no bug planted" ;;
        none,false | *,true) ;;
        *) problem "nothing caught it" ;;
    esac
}

[ -d "$SCRATCH/tree" ] || git clone --quiet --shared "$here/../../.." "$SCRATCH/tree"
cd "$SCRATCH/tree"
problems=
[ $# -gt 0 ] || set -- none "$here"/*.patch
for bug; do
    bug=$(basename "$bug" .patch)
    patch=$here/$bug.patch
    [ "$bug" = none ] || [ -f "$patch" ] || { echo "there is no $patch" >&2; exit 2; }
    echo "$bug, in $commit"
    try
done
[ -z "$problems" ] || { echo "problems with:$problems"; exit 1; }
