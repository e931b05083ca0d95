# A decline during a hold hid a lost `applied` resolution

`backup/decline_during_hold_ignores_lost_resolution`. **Found by** a model tester, on real processes.

**How it showed.** A payout needed review in the backup, and was paid by cheque and resolved as `applied` in the lost history. During the hold it had only its old detail, and an operator declined it. Its reissue paid 10,000 cents again.

**Cause.** The marks are written at the end of a pass, and only `resend` waited for them.

**Fix.** A leader with a hold refuses `declined` too. A decline after the hold [can rest on an earlier list](decline_from_stale_list.md).

**Cost.** No intent can be resolved as declined during a hold.

**Test.** `TestDeclineWaitsForTheEndOfAHold` in `internal/protocol/partition` fails without the fix.
`TestRetryOfACommittedDeclineSucceedsDuringAHold` shows that the refusal spares the retry of a committed decline.
`TestReleasedClusterOpensAndContinues` declined an intent during a hold; it now expects the refusal, and declines it afterwards.
