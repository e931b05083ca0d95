# A quick rotation without previous keys still ended proofs

`operations/key_rotation_during_upgrade`. Found by an independent model tester, on real processes.

## How it showed

New keys that took effect in an upgrade's `cluster restart`, or with empty disks, left 8 of 8 partitions without proofs.

## Cause

The [first fix](key_rotation_idle_partition.md) was incomplete. Such a node has no previous key, and was ready before its new one was certified.

## Fix

A replica that holds no certified key is not ready. After 30 s it logs an error and is ready anyway, so that a partition that has already lost its keys
does not take its nodes out of service. One whose key is another node's stays unready.

## Cost

Such a restart takes about a second longer.

## Tests

`TestReplicaWithoutACertifiedKeyIsNotReadyUntilATimeout` failed before the fix.
