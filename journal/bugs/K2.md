# An intent that an operator declined in lost history is sent (partly open)

`K2`. Found by: the project's journal.

**How it showed.** On real processes, a payout was pending in a backup, then resolved as declined and reissued. After the restore, `fc25118` paid 20,000 cents for 10,000.

**Cause.** The gateway does not know an operator's decision, so no look-up or listing shows it.

**Fix.** If a lost payment may have replaced the intent, it [needs review](lost_reissue.md). The same run now has 10,000 cents paid and 1 review.

**Cost.** That of the linked fix.

**Test.** That of the linked fix. `TestIntentDeclinedInLostHistoryWithoutAReplacementIsNotSent` is the expected failure of the open part.

**Open.** If nothing replaced the intent through the gateway, it is still sent. The kept history and the gateway's records are then the same as for an intent that had not been tried yet,
so no rule can tell them apart. Reviewing every intent that is pending at a restore would break the promise that payments resume unaided.
