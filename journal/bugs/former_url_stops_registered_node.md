# A former URL made the registered process exit as a clone

**Found by:** An independent model tester (`operations/former_url_stops_registered_node`).

**How it showed:** A machine that `set-url` had replaced resumed during a split. When that ended, its successor was told to exit.

**Cause:** A node without a token lease also dials its config's URLs (set_url_stale_topology.md), and took the process there for the registered one.

**Fix:** Such a node still refuses a second process, but does not tell it to exit.

**Test:** `TestProcessAtAnUnconfirmedAddressMakesNoOtherExit` in `internal/process/transport`.
