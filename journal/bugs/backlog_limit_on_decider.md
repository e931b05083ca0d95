# backup/backlog_limit_on_decider

**Found by** an independent model tester. A partition at `max_backlog_bytes` kept committing the commands whose home was another partition: 5.3 MB at a limit of 1 MiB.

**Cause.** Only requests were checked against the limit, not prepares.

**Fix.** From protocol 3 the leader marks each entry while the backlog is full. Such an entry refuses prepares and restarts, and delivers no sends. A refused prepare is still logged, so at twice the limit the leader
logs no channel message at all, under any protocol.

**Cost.** At twice the limit, the partition strands its peers' undecided attempts as a dead one does, until the archive recovers.

**Test.** `TestFullArchiveBacklogOfADeciderRefusesCommandsAndStaysBounded` in `internal/protocol/partition` failed before the fix. The script passes with 1,223,893 bytes.
