# 662. Small questions about history travel together

## The problem

After [decision 661](661-a-block-has-an-annex.md), finding a request was cheap but asking for it was not. A read by id asked two members, and a refund asked several times, each in a call of its own.

## The decision

A teller gathers such questions, which it calls probes, and sends up to 128 in one call. The rule of belief is unchanged: two members must agree, and three that a key is unused. A probe that gets no answer is asked again in the ordinary way. That covers old members, and history that is not yet archived.

The stream of events also fetches its next section while the claims of the last are being checked.

## What it gave

These are CPU times of teller and nodes together, from `scripts/calls.py history events`. The machine was heavily loaded, and the runs did not alternate: one of 1858dafc, two of the new build. Each cell has small, middling and large blocks.

| Call | Goal | 1858dafc | Now | Second run |
|---|---|---|---|---|
| Read a transfer, in balance reads | 3 | 12, 28, 89 | 2.7, 4.3, 3.5 | 3.2, 3.5, 5.9 |
| Read an ended hold, in balance reads | 3 | 36, 383, 3,791 | 7.0, 9.9, 8.4 | 11, 14, 10 |
| Refund, in plain payments | 5 | 22, 64, 255 | 3.1, 3.5, 3.3 | 2.6, 2.6, not run |
| Events with 1% refunds, share of the rate | 0.67 | 0.20 | 1.03 | not run |

Refunds and events meet their goals. Reads miss theirs, though a balance read itself fell from 66 to about 25 µs meanwhile. An ended hold needs two requests, its state and its arrival.

## A mistake

Probes were merged before the simulator's oracle knew of them, which broke some seeds for twenty minutes. The tests' proxy did not apply its faults to them either. A new kind of question needs both at once.
