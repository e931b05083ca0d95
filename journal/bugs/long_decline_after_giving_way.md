# A replica declines leadership for ten minutes

`long_decline_after_giving_way`. **Found by** a review of the speed work, by a model. No release had it.

**How it showed.** After seven overdue commits, each within 21 minutes of the last, a replica declined leadership for 640 s, even if the fault had long ended. Its partition was led from another region meanwhile.

**Cause.** The mark shared its limit with that of a slow disk. The interim leader doubles its own wait too, and bursts on sound links [also counted](burst_moves_sound_leader.md).

**Fix.** The mark lasts for at most 80 s. With the interim leader's wait, a return is tried after at most 210 s instead of 770.

**Cost.** While a fault lasts, a failed return recurs that much more often.

**Test.** `TestReplicaDeclinesLeadershipForAtMost80Seconds` in `internal/protocol/replica/health`.
