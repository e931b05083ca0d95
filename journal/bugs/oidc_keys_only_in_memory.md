# A restart during an outage of the issuer refused every tenant

`oidc_keys_only_in_memory`. **Found by** a model reviewer, from reading the manual.

**How it showed.** The node answered each OIDC token with `unavailable` until the issuer returned.

**Cause.** The keys were only in memory.

**Fix.** Each fetch is stored beside the config, with its expiry. A node reads that file only if its first fetch fails, so a key that was withdrawn while it was down is not accepted for a moment. It costs one small write in 5 minutes.

**Test.** `TestStoredKeysServeOnlyWhileTheIssuerIsUnreachable` in `internal/process/issuer`.
