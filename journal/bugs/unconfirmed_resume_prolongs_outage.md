# A resumed snapshot without a witness prolonged an outage

`unconfirmed_resume_prolongs_outage`. **Found by** a model tester, by reading, and then on real processes. It came with [resumed transfers](../resumed-transfers.md), and was not released.

**How it showed.** One of three voters was getting a snapshot of about 25 MB at 0.7 MB/s. It restarted, and the other follower stayed down. The group's next receipt came after 64 s, and after 41 s on `81e2eb93`. Each was run once.

**Cause.** The leader sent all remaining rows while it waited for a witness. Only then did it discard them, and send its confirmed checkpoint from the first row.

**Fix.** It waits 10 s, after which the same case took 49 s. Giving up at once would discard the progress whenever a witness restarts together with either end.
A mark that remembers its confirmation would need no witness, and so no second transfer. That was not tried.

**Cost.** Such an outage is still up to 10 s longer than without resumption. A transfer whose witness returns later than that begins at the first row.

**Test.** `TestResumedTransferWithoutAWitnessIsAbandonedBeforeItsEnd` in `internal/protocol/replica`.
