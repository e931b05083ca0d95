# A loss of history undoes `sends discard` (reported and held; the send can still run)

`lost_discard`. **Found by** a model, from reading the code, and reproduced in a test of one partition.

**How it showed.** A blocked send was discarded, as the runbook advises once its business is settled by other means. The discard was lost, and the hold ended unaided.
When the receiver was deployed, the send ran and its intent was paid.

**Cause.** Only the log had the discard.

**Fix, in part.** [Under every protocol](unfinalized_discard_is_unrecorded.md), a leader records a discard in the archive before it proposes it, with the time of the target's previous discard.
If the partition has no later one, or only [a repeat from after the loss](repeated_discard_hides_loss.md), matching opens the record `discard:TARGET@EPOCH`, so nothing is paid until an operator acknowledges it.

**Cost.** A discard fails during an archive outage. One that was recorded but never committed needs a needless acknowledgement if a cold start follows.

**Open.** The send still commits its writes if its receiver works before the operator repeats the discard. A cluster without a gateway gets no report.

| Option | Result |
|---|---|
| Apply the recorded discard again | Not built. It would also drop the sends whose retries committed in lost history before the discard, and those must run. It also comes after the first retries. |
| Stop all retries from a cold start until the archive is compared | Not built, for lack of time. It needs a replicated hold for sends, and a discarded send that had not failed by the cut would need it too. |

**Test.** `TestLostDiscardKeepsPaymentsHeld` in `internal/protocol/partition` pays without the fix, and ends with the expected failure. `TestRestoreReportsALostDiscard` runs on real processes.
