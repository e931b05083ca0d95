# `--keep-tokens` kept the old cluster's rotated admin token

`kept_initial_token`. **Found by** a model, as a lead without a script.

**How it showed:** In a test of the control group, the token of the old configs was valid after a restore if the backup fell in the grace period of its rotation.

**Cause:** The restore dropped that token only if it had no expiry.

**Fix:** It is revoked. Its successor is an ordinary token, and is kept.

**Test:** `TestRestoreKeepsNoTokenOfTheOldConfigsValid` in `internal/protocol/control` fails without the fix.
