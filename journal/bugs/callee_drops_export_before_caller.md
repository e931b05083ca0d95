# modules/callee_drops_export_before_caller

**Found by** reading the code, and reproduced in a Go test. After a restore, a lagging partition activates callees first. If one had dropped an export, its old caller committed `handler_error` for valid commands.

**Cause.** A restore skips to each module's newest version, one module at a time. No order is right if a callee has both added and dropped an export.

**Fix.** From protocol 3, which every restored cluster has, the home refuses a request as `unavailable` while an active callee does not serve an import that its module can reach. Sends and callbacks were already retried.

**Tests.** `TestCommandIsRefusedWhileItsCalleeLacksAnImportedExport` in `internal/core`.
