# An interrupted write to S3 left its multipart upload open

**Found by** a model tester, who imitated a deployment in containers.

**How it showed.** After SIGTERM to `archive pack`, S3 kept 11 to 26 MB of parts that no listing of objects shows.

**Cause.** The SDK aborted with the cancelled context, and the command would not have waited for the abort.

**Fix.** The abort has its own timeout of 5 s, and closing a store waits for it.

**Test.** `TestCancelledMultipartUploadIsAbortedBeforeCloseReturns` in `internal/process/blobstore`.
