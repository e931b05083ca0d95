# backup/new_archive_sends_held_intents

**Found by** a model tester, on real processes. A backup was created during a payment hold, and one of its payouts was later resolved as `declined`.
After `backup restore --new-archive`, it was paid without review: 10,000 cents for 0.

**Cause.** The fix of [K2](K2.md) marked the intents from before the hold's start. A hold that spans two cold starts begins at the first loss, so intents from between them had no mark.

**Fix.** The mark for unknown resolutions extends to the partition's last cold start. `archive accept-gap` uses the same mark.

**Test.** `TestUnknownResolutionsCoverAnIntentCreatedDuringAnEarlierHold` in `internal/protocol/partition`.
