# A group without a leader stopped the compaction of the shared log

`leaderless_group_stops_log_compaction`. **Found by** a model tester, on real processes.

**How it showed.** A node restarted while one of its groups had no majority. Its log then grew without limit with another group's entries.

**Cause.** A log that cannot be compacted is copied to the end, but only in one record of at most 128 MiB. The logs of a halted replica and of a lone survivor can exceed that too.

**Fix.** From protocol 5 the copy takes steps of 4 MiB, one for each sync, and a last record adopts them. A crash before it leaves the originals. A replica that halts also ends its retention for an upload.

| Other option | Verdict |
|---|---|
| Compact the applied entries | A returning voter may need them, if no snapshot can be confirmed. A halted replica's entries are not durable in its state. |
| Store the compaction limit | It helps only after a restart, and only if the rest is below 128 MiB. |
| One record of any size | It needs twice that memory, and again at each start. |
| Steps in the existing format | Replay takes an earlier index for a truncation, so a crash between two steps would lose acknowledged entries. |

**Cost.** Storage format 3, from `finalize-upgrade` on; until then the limit of 128 MiB remains. The log can reach `log_bytes` plus three times the stalled entries.

**Test.** `TestStalledGroupOfAnySizeStopsNoCompaction` and `TestRelocationInStepsKeepsEverySyncedEntry` in `internal/protocol/storage`.
