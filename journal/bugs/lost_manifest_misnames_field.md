# A Go client that outlived a restore sent a field under another name

`clients/lost_manifest_misnames_field`. **Found by** an independent model tester.

**How it showed:** A restore with `--until` discarded a module version, and the corrected version gave one of its field numbers another name. A client
that had kept running submitted `{"credit": 500}`, and `{"debit": 500}` committed.

**Cause:** A streamed request has only field numbers, and the client reloaded its catalog only after a refusal.

**Fix:** The request names the version that encoded it, and a node refuses one that its refreshed catalog lacks. The client then reloads its catalog. If that has the
version, the node is behind, and the call is retried. Otherwise the call ends as `unavailable`, and its caller's retry is encoded again. A client also drops its
catalog when the cluster's ID changes.

**Cost:** 34 bytes in each streamed request. A client of an earlier release names no version, so it must be restarted after a restore.

**Test:** `TestRequestOfALostVersionIsNotExecuted` in `client`.
