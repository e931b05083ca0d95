# No token covered a deployment

`session_query_uses_previous_version`. **Found by** a model tester, from the manual.

**How it showed.** After an acknowledged rollback, the previous version answered a session query from its own index. The test that showed it had been changed to make a strong scan first.

**Cause.** A deployment returned no session token.

**Fix.** The node asks each partition's leader for its position once the deployment has completed, and returns the merged token. That also serves a repeated request, for which the control group has no positions. It costs one request for each partition.

**Test.** `TestIndexEqualsItsTableThroughABuildARollbackAndARestore` in `e2e` uses only that token, and then only those of writes. `TestTokenOfAStatusCoversTheActivation` is in `internal/protocol/partition`.
