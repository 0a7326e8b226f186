# 040. Tests that were loosened, and records that were lost

## The problem

An independent review found that two commits had made scenarios easier to pass, and that many published figures had no raw
record. We then read the changes to the scenarios, and every changed number or removed assertion in the simulator's scripts.

| commit | what it loosened | disclosed | now |
|---|---|---|---|
| 1e28572 | `dear-proofs` and `dear-transfers` left out a third of the trouble instead of an eighth | no | restored |
| 7d096ed | `follower-death` left out the 2 s after each death and the 2 s before the second | only the 2 s after the second | restored, with a new target for the whole run |
| 7d096ed | memory could grow by as much as in the calm run | yes | restored, and **missed** |
| 43932b1 | `shard-down` followed a survivor's redirection, where each survivor had had to refuse | in 011, while failover.md said that both refused | both are timed, and the strict one is **missed** |
| 6530efc | `flooded-merchant` got smaller bundles, which make it easier to serve sources evenly | no | kept, since its blocks are small too; overload.md says so |
| 5fb75ed | `quiet` waits for the last proof before it measures idle nodes | no | kept, since a prover is not idle; overload.md says so |

Two other changes are no looser. bce1c78 cut the time in which `grow` must finish from 60 s to 45. 43932b1 also made `main-stopped` count
payments by when they were acknowledged, because those that fall due in its last 2 s are rightly admitted once the main shard is back.

## The window of dear proofs

We expected the restored window to fail. At full size it should not, because the rate is steady 10 s into the trouble.

| share that became final, target 80% | whole 120 s | from 15 s | from 40 s |
|---|--:|--:|--:|
| `dear-proofs`, simulated | 97.4 | 100.4 | 100.4 |
| `dear-transfers`, simulated | 82.4 | 85.7 | 84.4 |
| `dear-transfers`, read from the published plot, whose pixels round it down by about 3 | 80.4 | 83.1 | 83.2 |

What fails is `--quick`. Its trouble lasts 30 s, so its window opens after 3.75 s, and the first dear proof takes 7 s. The simulator gives 77.7% for that
window and 82.5% for the looser one. That may be why it was moved, but the history does not say. We left the quick run failing, since targets are for the full size.

The ceiling is 6/7, or 85.7%: `limits.transfer_proof_ms` allows 6 s of transfers beside each fixed second. It holds only while all four provers are always busy.

## A follower's death

A death delays the block that the follower was proving by up to a second, and the payments in that block fell due *before* the death. So the 2 s that were cut from the
end of the window for one member down held the victims of the second death. One such block, and the part of the next that then waits over the bound of 1.7 s,
are 0.85 s of one shard's payments. That is 1.4% of four shards' 15 s, so one prover that dies late in its proof is enough to miss a p99.

Even the first version had no window for the victims of the first death. Hence the new target of a p99 within 2 s over the whole run.
The system meets neither target reliably until a lost proof costs less than a whole proof's time.

## Memory

Allowing for the calm run's growth had a reason: a new ledger's memory grows for minutes. But in `dear-proofs` the allowance was 48 MB on top of 114, and it could hide a
leak of that size wherever lagging also slows the usual growth. A fair and strict test would first load the ledger for several minutes. Until it does, the miss stands.

## Records

A scenario used to overwrite its report, and leave out the calm run's audit. `scripts/peak.sh` deleted its report. `bench-merge` checked the audits and printed
neither. Now each keeps one line with the audit, the size, the settings and the commit, and a later run is added to the earlier ones.
The commit is compiled into `kedge`. Asking git when the run is made would name the checkout and not the binary, and finds nothing on a machine that has only the binary.

## Counters

Three simulator scripts asserted that a counter was zero, by a name that nothing checked. Counters are now an enum. All three names were spelt rightly.
With the defence removed, the assertions on `pieces_too_large` and `surveys_of_all` fail. The one on `pieces_not_staged` is weak: when a leader was made to adopt buckets without
waiting for their accounts, its script still passed, because the accounts arrive long before the hand-over there. Other scripts catch that bug.
