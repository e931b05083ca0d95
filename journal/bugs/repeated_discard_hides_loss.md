# A repeated `sends discard` hid the loss of the first (fixed)

**Found by** two model testers on real processes, with the scripts `repeated_discard_hides_loss` and `later_discard_hides_lost_discard`.

**How it showed.** A restore [lost a discard](lost_discard.md), the send ran, and its intent was held. The operator repeated the discard before matching had read the archive.
Nothing was reported, the hold ended, and 10,000 cents that had been paid by other means were paid again.

**Cause.** Matching took any later discard of the target as proof that the recorded one was kept.

**Fix.** Each record has its epoch. Two from different epochs that name the same previous discard show that one was lost, without any clock.
Matching reads the records again after the partitions' discards, so that it misses no repeat.

**Failed attempt.** Counting only a discard whose time precedes the loss also reported a first discard during a hold, which the simulator's seed 3000002 caught.

**Cost.** A second reading of the records if the period has a discard. A cold start within a minute of a lost discard can report it again.

**Test.** `TestDiscardBeforeMatchingDoesNotHideALostOne` in `internal/protocol/partition` pays without the fix. `TestOnlyARepeatInAnotherEpochShowsALostDiscard` in `internal/protocol/matching` has the boundaries.
