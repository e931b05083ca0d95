# A stall of all disks could end in a cold start

**Found by:** An independent model tester (`recovery/disk_stall_cold_start`).

**How it showed:** With all five disks blocked for 10 s and no process stopped, three of five stalls cold-started one or two of 32 partitions.
Commands that never ran got `too_old`; nothing was lost. `fc25118` has it too.

**Cause:** A poll's reply needs no disk, but a vote waits for every earlier log write. The time for an election was used up during the stall.
The same happened when the disks stalled just after a genesis, which then was followed by an ordinary cold start.

**Fix:** A reply says whether a log write is pending. The time for an election counts only while the other voters could win one. A leaderless replica
writes nothing new, so no threshold is needed, and one stuck disk does not postpone a necessary cold start.

**Cost:** One field in a poll's reply. An older build does not set it, so a mixed cluster can still have the needless cold start.

**Tests:** `TestStallOfAllDisksEndsInAnElection` and `TestDiskStallDuringTheGenesisCausesNoSecondEpoch` fail without the fix. The script had no cold start in eight
stalls; without the fix, its third stall caused three.
