# A URL that changed before a restored cluster's first start was trusted

**Found by** a model, by reading. It was shown on real processes by the test below, as far as the end of the hold.

**How it showed.** A backup that preceded the first payment was restored with `--new-archive`, and the gateway's URL was edited before the first start. The hold ended on the new URL's empty listing.

**Cause.** `lost_scopes` came only from the archive and the discarded entries. Without them, only an outbox that had already paid showed the earlier scope, and only to its own partition's executor.

**Fix.** A restore also adds the scopes of the outboxes at the cut. If nothing records one, it computes that of the backup's config, or records an unknown scope if that needs a credential file.

**Cost.** In the last case the hold needs a statement, and intents that a look-up does not find need review until `end-reconciliation`.

**Test.** `TestRestoreOntoANewArchiveNoticesAScopeThatChangesBeforeTheFirstStart` fails without the fix.
