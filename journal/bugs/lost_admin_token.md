# A lost initial token could not be revoked

**Found by:** An independent model tester (`access/lost_admin_token`).

**How it showed:** After the procedure for lost admin tokens on n3, that node neither listed nor revoked the lost token, while n1 and n2 accepted it.

**Cause:** The token of a node's config never entered the replicated set.

**Fix:** Each node gives its config's token to the control group. Such a token therefore stays valid after the config has changed, until it is
revoked; the procedure now says so. A restore drops it, as before, also with the other tokens kept.

**Test:** `TestEveryNodeListsAndRevokesTheTokensOfAllConfigs` in `internal/process/daemon`.
