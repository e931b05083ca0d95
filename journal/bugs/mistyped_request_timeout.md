# One mistyped `request_timeout` could hold payments for hours

**Found by** a model, by reading. It has no script.

**How it showed.** A node started with `10h` instead of `10s`. A [hold waits for the longest timeout](lost_request_timeout.md) that the archive records, also after the config is corrected.

**Cause.** The field had no limit.

**Fix.** A node does not start, and `cluster restart` does not stop it, with more than 10 minutes. Shortening the hold instead was rejected: that node's calls really had such a `Not-After`.

**Cost.** A longer timeout must be lowered before the upgrade, or after the restore of a backup that has it. `10m` instead of `10s` still holds payments for 10 minutes.

**Test.** `TestRequestTimeoutOfHoursIsRefusedBeforeItIsRecorded` in `internal/daemon` fails without the fix.
