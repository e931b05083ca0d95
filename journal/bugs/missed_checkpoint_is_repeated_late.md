# A checkpoint that a replica had missed was repeated only after 10 s

**Found by** the simulator, in seed 4000011.

**How it showed.** One replica of three was behind the log, and the leader died 7 s later. The survivor had no confirmed checkpoint, so its snapshot waited for a witness for ever.

**Cause.** The group's one checkpoint in that time had ended without a majority, as happens when a follower learns of its position after it has passed it. `updateCheckpoint` began the next at the usual interval.

**Fix.** A checkpoint that ends without a majority is repeated 1 s after its start, unless the states differ. That costs one more checkpoint for each miss.

**Test.** `TestCheckpointThatAReplicaHasMissedIsRepeatedSoon` in `internal/protocol/replica`.
