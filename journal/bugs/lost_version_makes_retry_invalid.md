# The retry of a command that had run was refused as invalid

**Found by** a model, as the remainder of [lost_version_makes_line_invalid](lost_version_makes_line_invalid.md). It has no script.

**How it showed.** After a restore or old disks had lost a module version, a retry that only this version accepts got `invalid_request` or `not_found`, over HTTP and in the clients. Both say that the command did not run, so a caller may correct it and send it under a new ID.

**Cause.** The catalog refuses such a request before any partition sees its ID.

**Fix.** An ID from before a restore gets `too_old`, which every partition's fence makes true. An ID from before the control group's cold start gets `outcome_unknown`: its partition may have had no cold start, and then still runs it, or returns its receipt, once the version is deployed again.
An ID that the client may renew has never run, and keeps the plain refusal.

From protocol 3, the catalog says whether its group has had a cold start. Inferring that from the times of deployments was rejected: an epoch's time can be ahead of the clock, so a new cluster could look like a restarted one.

**Cost.** A request that was never valid gets the same answers if its ID is that old, and its `outcome_unknown` does not end with retries. The message names the invalid field.

**Test.** `TestRetryThatALostVersionMayHaveRunIsNotRefusedAsInvalid`, on real processes, fails without the fix.
