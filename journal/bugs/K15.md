# K15: one module's `deploy` token reached the others

**Found by:** The documents, which stated it (K15).

**How it showed:** On a real process, a token for the module `other` deployed code that sent 15 commands to the module `counters`, and all ran.

**Cause:** A deployment checked only the manifest's own module.

**Fix:** A deployment or rollback with such a token may declare a send or call to another module only if the active version already does. A handler
can use only what its manifest declares. The same run now gets `forbidden`. Keeping the active version's dependencies lets existing pipelines work,
and so also keeps any that were added before this check. Effects are not limited: gateways belong to no module.

**Test:** `TestScopedTokenAddsNoSendOrCallToAnotherModule` in `internal/process/server`.
