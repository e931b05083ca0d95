# Silently dropped connections cost one timeout each

**Found by** a model tester.

**How it showed.** After a NAT had dropped the open connections to S3, payouts waited for 35 s instead of one timeout of 15 s.

**Cause.** A timeout closed only its own connection, and the next call took another dead one from the pool.

**Fix.** `dialer.Pool` closes the idle connections after a request has failed without a prompt answer. S3, the Go client and the requests between nodes use it. A gateway's connections are closed after 4 s of idleness anyway.

**Tests.** `TestOneTimeoutClosesAllSilentConnections` in `internal/library/dialer`.
