# Checking that no output lies beyond the restorable cut

Output commit decides what is stable from position vectors. A restore decides what it keeps from channel sequences. No test compared the two,
and the simulator accepted any lost payment that was reported to the operator.

## The check

| Option | Result |
|---|---|
| Compare each send with the published positions | Rejected: it tests the frontier against itself. |
| Check only at real restores | A quarter of the seeds restore, once or twice. It misses rollbacks altogether. |
| Run `backup.BuildCut` before 15% of the archive's writes that follow an output, and 2% of the others | 19 of the first 48 CPU-seconds of one long seed. |
| The same, at most three times between two losses of history, and at the end of two aimed scenarios | Chosen. 302 probes in 61 seeds. |

A probe starts from a backup that precedes all intents, and looks for each sent key in the restored rows. It runs before a write, when the most has been sent on the archive's content.
One rule covers restores, rollbacks and old protocols: a cut that lacks an output must have a cause for a manual hold.

Seeds 3000001 to 3000061 passed. They compared 33,886 sends and 9,460 decisions with a cut, counting each once for every probe, and found 1,231 beyond cuts that were held.
Their 28 restores included 10 during a write of the original and 7 preparations with `--until`. 5 stale and 13 racing restores were refused, and replicas without a leader read 147 segments to archive.

Changes of the gateway's credential were then enabled in the modes that lose history. Of 213 seeds from 3000004, with 92 restores, one failed:
in 3000184 the simulated operator chose an `--until` before a snapshot of the backup, which the restore rightly refuses. It now chooses a time after the backup's end.

## Mutations

Each was built with `go build -overlay`, and run from seed 3000004 until its first failure. The last two ran only restoring seeds.

| Safeguard removed | First failing seed | Beyond the cut |
|---|---|---|
| The gate | 3000004 | A sent intent |
| The wait for other partitions | 3000004 | A decision |
| Positions on batches without a message | 3000004 | A decision |
| The wait before a decision's answer | 3000004 | A decision |
| The listing after a segment's write | 3000004 | A sent intent |
| The first start's comparison of segments | 3000024 | A sent intent |

Without the gate, `quorate check --faults restore-latest` also failed in its first round.

Two of the mutations have aimed scenarios. Under load, the next message soon repeats an acknowledgement's dependency, so `decideAfterAcknowledgements` uses an idle cluster.
The listing matters only if a whole restore fits between a writer's checks and its write, so `restoreDuringWrite` runs one inside that write.

## Real processes

`go test -tags long ./e2e -run LatestCutOnS3 -restore-count 20` ran five nodes, eight partitions and one SeaweedFS server on three busy cores, at 200 claims a second.
Each restored cluster was the next one destroyed, and one in three took a backup.

| | In 20 restores |
|---|---|
| Claims | 15,822 |
| Received by the gateway before their cluster was destroyed | 6,208, from 50 to 605 a round |
| Of those, missing from the cut | 0 |
| Receipts lost | 5,218, from 50 to 403 a round |
| Claims not paid exactly once after resubmission, with the gateway's keys expired | 0 |
| Operator's steps after the nodes' start | 0 |

A round took 28 to 41 s, including its load and its checks. Output commit does not protect receipts: up to about one segment interval of them is lost.

A second run at `63e020c3`, with the rewritten state store and archive, also passed every check: 16,422 claims in 20 restores, of which 5,792 had reached the gateway.

## The models and the code

`models/README.md` names the code of each safeguard; none is missing. The fence model counts a pause as acknowledged only after the predecessors' leases have ended.
The code at first accepted a pause up to 5 s earlier, and now [holds the answer](stable-decisions.md) until then.
