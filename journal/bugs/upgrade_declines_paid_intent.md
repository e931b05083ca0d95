# A hold that began with an upgrade declined a paid intent

**Found by** a model, by reading. It was shown in Go tests, and not on real processes, so it has no script.

**How it showed.** A released build keeps paying after a cold start without `list_url`, and the upgrade begins the hold. An intent that the gateway paid just before that was still pending, and was declined for a lost payment, so that its module could pay again.

**Cause.** A statement had to reach only the old cold start. A listing reached the first pass, but was kept while released leaders still paid.

**Fix.** A partition records when it reached protocol 3, and the period extends to that time. A comparison of a shorter period is repeated. Declines follow the marks, which need protocol 3, so a pass checks the period again between the two.

**Cost.** A hold that is in force at `finalize-upgrade` needs a new listing or statement, and its closed lost payments open again.

**Test.** `TestLossBeforeAnUpgradeIsMatchedUntilTheUpgrade` and `TestIntentThatWasPaidBeforeTheUpgradeIsNotDeclined` fail without the fix.
