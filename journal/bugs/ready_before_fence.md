# `/readyz` succeeded before a fence had passed

An independent model tester found it at `fc25118`, with `recovery/ready_before_fence`. Commands stamped after `/readyz` of a node without the partition
ended as `too_old`, 6 of 6 times.

## Cause

For a group that it does not host, a node required only a known leader, which exists about 1.5 s before the fence passes.

## Fix

A leader's gossiped claim says whether its clock is before the fence, and readiness requires a claim that is not. The claim does not carry the leader's whole
readiness, or one halted partition would take every node out of a load balancer.

The reverted commit `9f5161b` had a related fix, which is ported too: a restarted replica is ready only once it has applied its backlog
(`TestRestartedReplicaReportsItsBacklogUntilItIsApplied`).

## Cost

After a cold start, those nodes are ready about 1.5 s later. A leader of an earlier release does not report its fence.

## Test

`TestNodeWithoutPartitionsIsReadyOnlyAfterTheirFences` fails without the fix. The script now gets 200 three times.
