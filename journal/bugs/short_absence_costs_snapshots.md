# A short absence cost a copy of the whole state

`short_absence_costs_snapshots`, and `recovery_near_capacity_has_no_verdict`. **Found by** a model tester, on 15 machines.

**How it showed.** At 50,000 commands a second, a region's absence of 70 s cost 79 whole snapshots, and the p99 was 0.6 to 2 s for 70 s. At 80% of capacity, a restarted node took 62 s.

**Cause.** A node kept `log_bytes` for all its groups, whoever was absent. Snapshots then went one at a time, and the returning node took back leadership while it still received others.

**Fix.** Every replica [retains the log](../retained-log.md) for an absent member while replaying it is cheaper and the disk has room, and the leader streams it beside new entries.
The run with all faults at 80% of capacity was not repeated.

**Cost.** During a long absence, one more write of each entry, and up to half of the free disk space.

**Test.** `catch_up_test.go` in `internal/protocol/replica`, and `log_retention_test.go` in `internal/protocol/storage`.
