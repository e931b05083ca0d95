# Lowering `request_timeout` after a restore shortened the hold

`backup/timeout_limit_shortens_hold`. **Found by** a model tester, as a regression of 1f3e32a.

**How it showed.** The nodes restored from an fc25118 backup refused its `15m`, so the operator lowered it. The hold ended, the bank applied a lost call before its `Not-After`, and the claim was paid twice.

**Cause.** The [limit of 10 minutes](mistyped_request_timeout.md) forced the edit. Only the archive's records extended a hold, and fc25118 wrote none.

**Fix.** The limit is gone. A leader [logs its timeout](../stable-decisions.md#gateways) before it sends, and a hold covers every call that the logged timeouts allow.
A restore also writes the timeout of its cut into the configs as `predecessor_request_timeout`, which covers a backup of an earlier release.

**Limit.** Below protocol 4 nothing is logged, so a timeout that is lowered before a cold start, or a longer one that the backup lacks, is unknown. Those losses get the manual hold: release it only after that timeout.

**Test.** `TestLoweringTheRequestTimeoutDoesNotShortenAHold` in `internal/protocol/partition`.
