# One mistyped `request_timeout` could hold payments for hours

**Found by** a model, by reading. It has no script.

**How it showed.** A node started with `10h` instead of `10s`. A [hold waits for the longest timeout](lost_request_timeout.md) that the archive records, also after the config is corrected.

**Not a bug.** That node's calls really had such a `Not-After`, so a hold that outlasts the configured timeout is correct.

**Failed attempt.** 1f3e32a limited the field to 10 minutes. That [allowed a second payment](timeout_limit_shortens_hold.md), and was undone.

**Test.** `TestRequestTimeoutOfHoursIsAccepted` in `internal/process/daemon`.
