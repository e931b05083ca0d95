# Rotating the signing keys ended the proofs of an idle partition

`operations/key_rotation_idle_partition`. Found by an independent model tester, on real processes.

## How it showed

Five nodes got new keys in turn, as documented. A partition without commands meanwhile never gave a proof or moved a replica again.

## Cause

A leader learned a key only from the reply to a signature request, and an idle partition sends none. After three rotations, the last
certified membership had no majority of keys left. Groups of one or two replicas could survive no rotation at all.

## Fix

A follower whose key differs from the newest membership's tells its leader on each idle tick. That alone would still depend on the operator's
pace, so a node also keeps its last eight keys and signs with whichever a membership lists. They are in its store, encrypted under `cluster_secret`,
so that a copy of a data directory forges nothing. A `previous_signing_key` setting was rejected, since the documented procedure would have stayed unsafe.

By reading, a partition that an earlier release has left without a majority signs again once its nodes have each been started with their old key.

## Cost

The data directory holds encrypted private keys. A certified key causes no further message.

## Tests

`TestIdlePartitionCertifiesRotatedKeys` failed before the fix. `TestPreviousKeysCertifyARotationOfAllNodesAtOnce` and `TestPreviousSigningKeysAreKeptEncrypted` cover the kept keys.
