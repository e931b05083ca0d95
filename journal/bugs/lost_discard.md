# A loss of history undoes `sends discard`

`lost_discard`. **Found by** a model, from reading the code, and reproduced in a test of one partition.

**How it showed.** A blocked send was discarded, as the runbook advises once its business is settled by other means. The discard was lost, and the hold ended unaided.
When the receiver was deployed, the send ran and its intent was paid.

**Cause.** Only the log had the discard.

**First fix, in part.** A leader recorded each discard in the archive before it proposed it, and matching reported a lost one. The send could still run. Two complete fixes were rejected then:

| Option | Result |
|---|---|
| Apply the recorded discard again | Not built. It would also drop the sends whose retries committed in lost history before the discard, and those must run. It also comes after the first retries. |
| Stop all retries from a cold start until the archive is compared | Not built, for lack of time. It needs a replicated hold for sends, and a discarded send that had not failed by the cut would need it too. |

**Fix.** A discard is [acknowledged only once a restore would keep it](../stable-decisions.md). After a restore that deliberately omits it, the send can run, but the manual hold keeps its intent.

**Test.** `TestAcknowledgedDecisionSurvivesTheLossOfUnarchivedEntries` in `internal/protocol/partition` fails without the fix.
