# The Go client did not retry during a module's first deployment

`first_deployment_is_not_retried`. **Found by** a full CI run on a loaded machine, and never released.

**How it showed.** `TestReleasedBackupRestores` failed once: its first command after the restore ended as `unavailable`, since no version of its module was active yet.

**Cause.** The fix of [lost_version_makes_retry_invalid](lost_version_makes_retry_invalid.md) made every refusal by a confirmed catalog final, also this temporary one.

**Fix.** `buildWithRefresh` retries a refusal with the code `unavailable`.

**Test.** `TestCommandIsRetriedDuringTheFirstDeployment` fails without the fix.
