# An unused certificate invalidated an OIDC key

`oidc_certificate_drops_key`. **Found by** a model tester.

**How it showed.** Every tenant was refused, without a log line, if the key's `x5c` had a negative serial number.

**Cause.** go-jose parses every member of a key, and the node skipped a key silently on any error.

**Fix.** The library gets only the members that a signature needs, without base64 padding. A key that still fails is logged, and a set with only such keys counts as a failed fetch.

**Test.** `TestUnusedMembersDoNotInvalidateAKey` in `internal/process/issuer`.
