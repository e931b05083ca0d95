# A stall of all disks can end in a cold start (open)

**Found by:** An independent model tester (`recovery/disk_stall_cold_start`).

**How it showed:** With all five disks blocked for 10 s and no process stopped, three of five stalls cold-started one or two of 32 partitions.
Commands that never ran got `too_old`; nothing was lost. `fc25118` has it too.

**Cause:** By reading: a poll's reply needs no disk, but a vote does. The time for an election is used up during the stall, and the cold start then
races the election.

**Fix:** None has been tried. The proposal is to count no election tick, and to begin no cold start, while the replica's own log sync is stalled.

**Test:** `e2e/knownbugs/recovery/disk_stall_cold_start.py` is an expected failure.
