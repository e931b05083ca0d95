# A lost response to a rotation left no valid token

**Found by:** An independent model tester (`access/self_rotation_loses_token`).

**How it showed:** After `token rotate OWN_ID --grace 1s` and a lost response, the old token had expired and the new one was never printed.

**Cause:** The client dropped the generated secret on every error.

**Fix:** With an unknown outcome `CreateToken` returns the secret too, and the command line prints it before it fails.

**Test:** `TestRotationWithUnknownOutcomeReturnsTheSecret` in `client`.
