# K13: a replica's lost row, and idle partitions

**Found by:** Reasoning in the journal, listed by an independent model tester.

## A query returned a row that its replica had lost or reverted

**How it showed:** On three real processes, `row_fault_directory` dropped the leader's write of a balance. A strong read then missed the acknowledged deposit.

**Cause:** A query runs on one replica, and a checksum finds only a changed value. Receipt look-ups, payment matching and the lists of intents and failed sends
had the same fault: a lost dedup record read as "never committed".

**Fix:** From protocol 3, a majority repeats the reads before the answer leaves (`internal/protocol/partition/read_check.go`). A replica that it contradicts rebuilds at once.

| Option | Verdict |
|---|---|
| Log each query | It grows the ledger and the archive, ends reads on followers, and refuses reads whenever commands are refused. |
| Ask one other replica | Two of five may diverge alike within the fault model. |
| Verify against a Merkle tree of the state | It keeps reads local, but adds reads and writes to each write, and a migration. |
| Run the query on a majority | It repeats the handler too, and needs a machine at the committed entry. |

A voter reads committed state, at the query's entry unless it has passed that one. A later state that differs proves nothing, so the query then goes to the leader, or
through the log. In 50 simulator seeds with 17,468 session reads, 105 requests were repeated for that reason.

**Cost:** Each voter repeats each query's reads, with two messages. A session read takes a round trip between nodes, and is refused in a minority. It therefore no longer
shows an operator one replica's rows when two disagree. Protocols 1 and 2 keep the fault, because their builds would not reply.

**Tests:** `TestQueryReturnsNoLostOrRevertedRow`, `TestReceiptLookupDeniesNoRecordThatItsReplicaHasLost` and, on real processes, `TestQueryOnProcessesMissesNoLostRow` fail without the fix.

## An export could omit such a row

Found by reading. An export waited for a comparison of the whole state only after protocol 1. It now always does, and so costs as much as a backup's comparison, however
small its tables are. `TestExportWaitsForAComparison` fails without the fix.

## An idle partition was never scrubbed

**How it showed:** On three real processes of `fc25118`, one of 20,001 rows was changed on a follower of an idle partition. Nothing found it in 340 s.

**Cause:** The scrub advances only while a partition has commands.

**Fix:** Each leader compares the whole state every 6 hours, with the comparison that snapshots use. Scrubbing an idle partition would instead grow its log and archive for ever.
In the same run, the follower was now rebuilt after 293 s, at partition 0's first turn. `TestIdleGroupRebuildsAReplicaThatDiffers` fails without the fix.

**Cost:** Every replica reads its whole state once in 6 hours, throttled and on at most one core of its node. That was not measured on a large state.
