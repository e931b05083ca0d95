# modules/fallback_ignores_required

**Found by** reading the code, and reproduced in a Go test. A timer and a callback ran under a version that `Module.Required` bars from a rollback.

**Cause.** Only the control group checked required names, but a send or callback that the active version cannot run falls back on its original version.

**Fix.** From protocol 3 the partition makes the same check against its staged versions. The send is blocked, and the callback fails and is retried, until a deployment can run it.

**Tests.** `TestSendAndCallbackDoNotFallBackOnAVersionThatLacksARequiredName` in `internal/core`.
