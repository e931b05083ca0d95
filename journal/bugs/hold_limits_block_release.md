# A hold could not end after the loss of over 2 million payments

**Found by** a model, by reading.

**How it showed.** The comparison stopped with "payments are lost or pending, limit is 2000000", and began again.

**Cause.** One node kept every lost payment in memory, with its body, from the comparison to the delivery.

**Fix.** No step has all records any more, and the limit is gone.

- The reader pauses once it has 500,000 candidates. The pass records and marks those, and the reader keeps only their keys, so that a later repeat still shows.
- An ordinary hold needs no mark for a pending intent. If a later part reveals a loss, the comparison therefore begins again, and marks the earlier parts.
- Each step reads only the records of its own keys. Marks and deliveries take 65,536 records at a time, and the marks continue at their chunk after an error.

**Wrong guess.** Deliveries seemed to need only open records. They also read the closed record of a lost deployment, which `TestLostDeploymentMarksTheEffectsOfEarlierVersions` showed.

**Cost.** Partition 0's records are scanned once for each part, and all intents once for each chunk of deliveries. Each lost payment still takes a mark on every partition, and a statement is still kept in one node's memory.
A new leader repeats the comparison beyond the stored 128 MiB of the listing, and all marks. Records and deliveries are kept.

**Tests.** `TestHoldEndsAfterTheLossOfOverTwoMillionPayments`, which replaces the expected failure, and `TestLossInALaterPartMarksThePaidIntentsOfTheEarlierOnes`, in `internal/protocol/matching` with the tag `long`.
Their partition is scripted. No loss of that size was run on real processes.
