# SE19. A node's certificate cannot be revoked

**A new machine has since been given [a new key](../decisions/187-new-keys.md).** The two tests that were expected to fail pass. A reader who has only the genesis can still be fooled.

## How it showed

**Found by** whom is not recorded. It was a known limit at 38db579.

A machine was replaced. A program with its old certificate listened at its address, and the operator's client believed its status.

## Cause

Clients, and nodes of other committees, checked only that the authority issued the certificate to that name, and that it had not expired.

## Fix

`kedge replace` gives the new machine a certificate of a later generation than any before, also for a verifier or a stand-in, and revokes the earlier ones in two places:

- **The roster,** with a new clause. Every node then refuses them, on its links and for the calls that it forwards, and so does a Rust client that has read the roster.
- **The operator's `cluster.toml`,** under `[retired]`. That needs no main shard. If that is down, `replace` goes on and warns, and `kedge revoke NODE` makes the amendment later.
  That command also names the nodes that have not heard.

Open connections are cut, and sessions of TLS are not resumed, since that would skip the check.

Clients with plain TLS know nothing of generations, so they are told in TLS's own terms. Each certificate has a third name, which spells its generation in bits,
and `replace` writes `operator/authority.pem` again with name constraints that exclude the node's earlier generations. OpenSSL, Go and rustls all enforce those in the handshake,
so `curl`, Prometheus and the Python client need only that file. A list of revoked serial numbers would not do: Prometheus reads none, and no copy of the folder knows all that were issued.
The Python client also reads `[retired]`, as the Rust client does.

**Some of this is open.**

- A client that has been given neither file believes the old machine, unless it is a Rust client that has read the roster. So does a node [that has not heard](se18-revoked-token-at-a-lone-node.md).
  Nothing can tell a client that hears only from the thief.
- A certificate that was issued before the third name existed cannot be excluded, so `curl` and Prometheus believe it until it expires.
- The seat keeps its signing key. The thief has no link to send a signature on, but it counts as one of the three if a member that lies carries it.
  So one liar and the keys of two machines that its committee has ever had can do what three members can. A restore makes every key new.

## What a retired key can do

Keys count by seat, so two old machines of one seat are one key. The first row is shown by a test, and the others are by reading.

| somebody who has the keys of | and controls | can |
|---|---|---|
| three main seats | no running node | forge evidence of any payment or balance, and a roster, for whoever he can hand them to |
| three main seats | any running node | give the nodes that it has links to a false roster. A roster is believed on the main shard's signatures, without the operator's |
| three main seats | a shard's leader | have that shard credit receipts that nobody sent |
| two main seats | a third main member | sign the same forgeries, and send them to the shards |
| two seats of a shard | a third member | anchor a valid block that the shard never committed, and so lose acknowledged payments. A leader that lies in Raft can lose those anyway |
| those, and two verifiers, which main members are too | the same | anchor any state for that shard, and send receipts that nobody paid for |

## What was tried

**New keys for shards' members and for verifiers were built, run and taken out.** A new clause put a node's new key in the roster, and `kedge replace` derived that key from the generation.
Proofs carried the committee's enrolment, and the main shard and the provers dropped the candidates that an old key had signed. Evidence did not change, since it has only the main shard's signatures.
On real processes the old key left the roster. Payments became final after each of three members had been given a new key, and so did a block that was being proved during such a change. These stopped it:

- It leaves the first four rows above, which are the worst and need the fewest keys. It closes the fifth, which adds little to what one liar can do, and the sixth, which needs four retired keys and a liar.
- A machine that was replaced while the main shard was down kept the old key, and `kedge revoke NODE` then succeeded without changing it. A running node cannot take a new key, so that needs a second replacement.
- By reading, a leader forgets a block once it has a candidate, so one that a change of keys voids is not proved again until the next election. Runs that aimed at this did not show it.
- By reading, a main member trusts the candidates that it has checked before. Each way in which its roster can change must empty that store, or members make different main blocks. The attempt missed a fetched checkpoint.
- A node could no longer refuse a wrong key at its start, and the clause changes the messages, the logs and the main shard's records.

The main shard's keys were not attempted:

- **Evidence.** It is checked against the genesis alone, and never expires. So a main block that three of the first keys have signed must pass for ever. Whoever holds those keys can sign
  one at any height from before the replacement, and the checker's input is then just what it would be in a ledger where that block is true. No format can tell the two apart.
  Keys that are erased as they age do not help, because the theft comes first. Only a checker that is given something newer than the genesis can refuse.
  One key for the whole committee, whose shares are dealt afresh at each replacement, would keep disks that were retired at different times from adding up. That is another scheme of signatures, and another format of evidence.
- **The running ledger** could refuse an old key: an amendment would name the new one, and hold from a given height. But a shard checks main blocks while it executes, and verifiers do so again, with the
  genesis alone. The keys would have to become part of each shard's state, witness and checkpoint, and every anchor would need the enrolment of its time.

## Cost

Each replacement is an amendment, which counts against [the revocations' limit](se14-revocations-use-up-amendments.md). A machine that was replaced by mistake
is shut out at once, and needs `kedge renew` to return. Calls to a node that are under way when its replacement is heard of end as unknown.
`authority.pem` grows by about 4 KB for each node that has ever been replaced, up to [a limit](se44-an-authority-too-long-to-read.md), and a node of an earlier build refuses a certificate with three names.

## Tests

- `the_certificate_of_a_replaced_machine_is_good_for_nothing`
- `a_front_door_shows_no_token_to_a_replaced_member_or_verifier`
- `a_machine_is_replaced_while_the_main_shard_is_down_and_revoked_once_that_is_back`
- `a_replaced_machine_that_wakes_is_not_heard_by_other_committees`
- `a_revoked_certificate_loses_its_links_to_another_committee_and_gets_no_new_ones`
- `a_client_with_plain_tls_does_not_believe_a_replaced_machine`
- `an_authority_rules_out_just_the_earlier_generations_of_a_retired_node`
- `test_a_replaced_machine_is_shown_no_token` and `test_curl_believes_the_other_nodes_and_not_a_replaced_machine`, beside the Python client
- `the_signing_key_of_a_replaced_machine_is_good_for_nothing` and `the_keys_of_three_replaced_main_members_forge_no_evidence` are expected to fail.

## Review

An independent review read `replace` against two copies of the folder, a repeated or interrupted command, a stand-in, `renew`, `restore` and the limit on amendments.
It found [SE32](se32-a-renewal-from-the-future.md) and [SE33](se33-prepared-with-a-revoked-certificate.md). Only the operator's key can sign a retirement, and a write
that one cuts ends as unknown.

Another read the name constraints against an interrupted or repeated command, a stand-in and `restore`, and found [SE44](se44-an-authority-too-long-to-read.md).
A thief gains nothing by another of his names, because one excluded name condemns the certificate. A client that keeps the old `authority.pem` beside the new can still believe him.
The argument about evidence holds. That about the running ledger shows only that a change of keys is large, so that half is open. The attempt above came later.

A third ran the forgery, read how nodes take rosters and anchors, and added the second row of the table. It did not run the attempt again.
