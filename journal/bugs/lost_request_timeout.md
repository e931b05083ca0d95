# A listing preceded a call with a longer timeout

**Found by** a model, by reading. It was shown in a Go test, and not on real processes, so it has no script.

**How it showed.** The lost history had a `request_timeout` of 50 s. Its last call reached the gateway after the listing, so the hold ended and the payment was never reported.

**Cause.** The hold's period used the `request_timeout` of the current config, which is the backup's or an edited one.

**Fix.** Nodes record their timeouts beside their key scopes in the archive. A leader extends the period by the difference to the longest one, and no pass begins until it has read them.

**Cost.** The hold is longer by that difference, and each leader of a held partition reads those records once. `ledger/scopes/` has a new format; no release wrote the earlier one, which now counts as an unknown scope.

**Test.** `TestListingWaitsForTheLongerRequestTimeoutOfLostHistory` fails without the fix.
