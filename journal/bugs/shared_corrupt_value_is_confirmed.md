# Replicas that share a corrupt value confirm each other

**Open.** Found by a model that read [the exemption for seed 9000002](../changed-tests.md#job-visits-after-a-corrupt-read).

**How it showed.** The same bit of a row was flipped on two of two, two of three and three of three replicas. Adding 1 to its value of 1 returned 4, with a receipt.

**Cause.** `DigestCorruptReads` mixes only the count of failed checksums into the output digest, so those replicas agree. `checkSoleVoter` acts only with one voter.
The entry also drops every send that it dequeues after the read, in `dispatchSend`.

**One fault can suffice.** A backup of a sole replica succeeded with an unread row whose checksum was wrong. By the code, neither a restore nor a snapshot verifies those checksums,
so `backup restore --replicas 3` gives the row to every replica. That restore was not run.

**A likely fix.** A replica with `HasReadCorruptValue` confirms nothing and releases nothing, with any number of voters. If they all rebuild at once, none has a state to send, so they must stop with their data kept.
A backup should also verify the checksums of its values.
