# One partition's future log time kept every partition down

`recovery/future_log_time_blocks_cluster`, found by an independent model tester. It was a regression of the first fix of [K4](K4.md), and was never released.

**How it showed:** One fast clock was confirmed by mistake and then corrected. After a reboot of all machines, all three partitions refused commands and reads.
On `fc25118`, two gave receipts and all served reads.

**Cause:** The cold start waited for a clock past the log time, so that partition had no leader, and the others waited for it to compare their channels.

**Fix:** The cold start no longer waits. Only the fence needs the right time, so under protocol 3 it stays provisional, and the partition takes no command, until
the leader logs an entry stamped past the log time. That entry sets the fence and the end of the possible loss of payments. Whether a fence is provisional follows
from the stored epoch, fence and log time, so no format changes.

**Cost:** Until `finalize-upgrade`, a slow clock sets the fence as on `fc25118`. A provisional fence delays commands by up to 0.5 s more.

**Tests:** `TestFutureLogTimeOfOnePartitionDoesNotBlockAColdStart` fails with the wait. `TestColdStartBeforeTheLogTimeRefusesALostCommand` and
`TestFirstEntryPastTheLogTimeFinalizesTheFenceAndThePossibleLoss` fail without the provisional fence. The script passes.
