# A blocked credential file stopped the payouts of every gateway

`effects/blocked_credential_stops_payouts`. Found by: an independent model tester.

**How it showed.** While the read of a token file blocked, a partition whose leader changed sent nothing, and no log line said why.

**Cause.** A regression of [the reading at the start of each term](resume_precedes_credential_reload.md). It had no timeout, and all gateways shared its mutex.

**Fix.** Each gateway has its own semaphore. After 3 s a reading counts as failed: the node logs that, and keeps the last content. A blocked reading no longer delays the client's `Close` either.

**Cost.** A term starts its calls 3 s late while the file blocks. If that file holds a new credential, calls leave under the old one until it is read.

**Test.** `TestBlockedCredentialFileTimesOutAndDelaysNoOtherGateway` fails without the fix. The script now has 0 of 6 claims unpaid.
