# Every TCP health check of a node with TLS wrote a warning

**Found by** a model tester, who imitated a deployment in containers.

**How it showed.** 100 connections that closed without a byte gave 100 warnings.

**Cause.** The error log of `http.Server` went to the logger unfiltered.

**Fix.** A connection that the client has closed is logged at the level `debug`, and other connection errors give one warning a minute.

**Test.** `TestFailedHandshakesDoNotFloodTheLog` in `internal/process/daemon`.
