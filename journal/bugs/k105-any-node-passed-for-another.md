# K105. One node could pose as another to the samples

## How it showed

**Found by** an earlier review of security.

The certificate of any node passed for that of `main-0` with the sample Prometheus settings, and with the `curl` line of the manual.

## Cause

They asked for the name `kedge.internal`, which every node has.

## Fix

Each asks for its node's own name.

## Cost

Prometheus needs a job for each node. The shared name is documented, and still works for a caller that chooses it.

## Tests

`test_one_node_cannot_pose_as_another_to_the_sample_prometheus`
