# A node adopted a certificate that clients refuse

**Found by:** An independent model tester (`access/unusable_certificate_reload`).

**How it showed:** A renewed certificate without the node's host, or without `serverAuth`, was adopted with no error, and new clients could not
connect.

**Cause:** The reload checked only what peers check.

**Fix:** It also checks what clients check, and keeps the previous certificate if that one passed. A start is not refused for it, because clients may
use another name for the node.

**Test:** `TestReloadKeepsACertificateThatClientsAccept` in `internal/process/certificate`.
