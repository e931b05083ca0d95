# storage/lowered_retention_has_no_effect

**Found by** an independent model tester. After `dedup_retention` was lowered from 20 s to 3 s, IDs still expired after 20 s.

**Cause.** The floor rose by at most the elapsed time, so its distance from log time never shrank.

**Fix.** From protocol 3 a partition stores the last logged retention, and a decrease raises the floor by the difference, never beyond the leader's clock less the new retention. Letting the floor always catch up would have
weakened the guard against a clock that jumps ahead. A decrease that was made before the upgrade is not seen: raise the setting, and lower it again.

**Test.** `TestFloorFollowsALoweredRetention` in `internal/core` failed before the fix. The script passes with 3.1 s.
