# An edited placement hid rows, and a retry ran twice

`modules/edited_placement_runs_retry_twice`. **Found by** an independent model tester.

**How it showed:** One named group got another partition in every node's config, and the cluster was restarted. A strong read of that group then missed an
acknowledged write, and its retry got a second receipt.

**Cause:** The table is fixed at creation, but only a comment said so.

**Fix:** The store keeps the table's digest from its first start, and a node with another table exits; `cluster restart` is refused before that. A node with an empty data directory has no digest, so
peers compare theirs in the handshake too. Earlier releases stored none, so an edit that precedes the first start of this build on all nodes is not found.

**Test:** `TestRefusesAnEditedPlacement` in `internal/process/daemon`, and a row of `TestRefusesWrongIdentity` in `internal/process/transport`.
