# A token request was parsed leniently

**Found by:** An independent model tester (`access/lenient_token_request`).

**How it showed:** `"roles": ["read"], "ROLES": ["admin"]` created an admin token, and `"modules": null` one for all modules.

**Cause:** This route alone used `encoding/json` without a strict check.

**Fix:** It refuses repeated keys, another letter case and `null`.

**Test:** `TestTokenRequestIsParsedStrictly` in `internal/process/server`.
