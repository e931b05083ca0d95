# A distant region sends every session read to the leader too

`distant_session_read_is_sent_twice`. **Found by** a review of the speed work, by a model.

**How it showed.** With round trips of 245 ms, a node without a replica sent each session read to a follower in its region, and then to the leader.

**Cause.** It asked the leader after 100 ms, although the follower's check of the rows takes one or two round trips to its quorum.

**Fix.** The timeout includes those two round trips, up to 700 ms in all.

**Cost.** A read that reaches a stalled follower waits that much longer.

**Test.** `TestDistanceAloneSendsNoSessionReadToTheLeader` in `internal/protocol/node`.
