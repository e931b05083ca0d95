# modules/hints_exceed_attempt_limit

**Found by** reading the code, and reproduced in a Go test. A handler that exceeded the read limit with two remote scans, beside 8 MiB of declared rows, got conflicts without end instead of `handler_error`.

**Cause.** A partition adds declared rows without knowing the size of later partitions' reads, and an attempt above 16 MiB ends as a conflict.

**Fix.** From protocol 3 such an attempt drops the large declared rows that no run has missed.

**Tests.** `TestScansBeyondTheReadLimitAreRejectedBesideLargeDeclaredRows` in `internal/core`.
