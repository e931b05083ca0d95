# A revoked token's job kept paying

`revoked_caller_keeps_running`. **Found by** a model tester.

**How it showed.** A recurring job paid after `token revoke`, which did not mention it.

**Cause.** A job stores its caller, and nothing connected a revocation to it.

**Fix.** `token revoke` pauses and lists the jobs with the token's name and tenant, unless `--keep-jobs` is given. A pause can be undone, and a restore keeps it. The node does not do it, since a revocation must work without any partition, and a caller names no token.
It reads the whole list of jobs, but only if some module version has one. Timers, and a start that is still in flight, are not stopped.

Protocol 6 [holds all such work](revoked_token_keeps_timers.md) instead.
