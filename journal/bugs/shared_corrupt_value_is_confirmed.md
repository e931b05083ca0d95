# Replicas that share a corrupt value confirm each other

**Found by** a model that read [the exemption for seed 9000002](../changed-tests.md#job-visits-after-a-corrupt-read).

**How it showed.** The same bit of a row was flipped on two of two, two of three and three of three replicas. Adding 1 to its value of 1 returned 4, with a receipt.

**Cause.** `DigestCorruptReads` mixes only the count of failed checksums into the output digest, so those replicas agree. `checkSoleVoter` acts only with one voter.
The entry also drops every send that it dequeues after the read, in `dispatchSend`.

**One fault can suffice.** A backup of a sole replica succeeded with an unread row whose checksum was wrong. By the code, neither a restore nor a snapshot verifies those checksums,
so `backup restore --replicas 3` gives the row to every replica. That restore was not run.

**Fix.** A replica with `HasReadCorruptValue` adds its node's ID to the digest that it reports, so it agrees with no other. An intact majority still outvotes it. Otherwise the partition stops, and no replica discards its state.
Nothing stored changes. A partition whose replicas confirmed such a read under an earlier release stops too, as a sole replica always has.

A backup still does not verify the checksums of its values, so it can hold one that stops the restored partition when it is read.

**Tests.** `TestVotersReleaseNothingThatAMajorityComputedFromACorruptRow` in `internal/protocol/partition`.
