# No token covered a deployment

`session_query_uses_previous_version`. **Found by** a model tester, from the manual.

**How it showed.** After an acknowledged rollback, the previous version answered a session query from its own index. The test that showed it had been changed to make a strong scan first.

**Cause.** A deployment returned no session token.

**Fix.** The control leader merges the tokens of the activations, and the deployment returns that. For a request that is repeated afterwards, the node asks each partition's leader for its position.
Asking them always was simpler, but made a completed deployment wait for a leader whose heartbeats were stalled.

**Test.** `TestIndexEqualsItsTableThroughABuildARollbackAndARestore` in `e2e` uses only that token, and then only those of writes. `TestTokenOfADeploymentCoversEveryActivation` and `TestTokenOfAStatusCoversTheActivation` are in `internal/protocol/control` and `partition`.
