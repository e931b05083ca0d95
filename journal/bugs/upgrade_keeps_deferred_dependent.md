# An upgrade keeps the dependents that protocol 4 has deferred

`upgrade_keeps_deferred_dependent`, open. **Found by** a model tester, on real processes that were upgraded under load.

**How it shows.** The fourth release expired 300 claims while other claims locked their member. After the upgrade and three more passes, `get_claim` still returned 64 of them, their IDs were
`duplicate_claim`, and `expiry status` showed no kept row. Without the upgrade, the next pass deleted all.

**Cause.** Protocol 4 defers the dependent of a locked entity with a record that has only its key. [Protocol 5](../checked-expiry.md) drops that record unless it has `NeedsCheck`.

**Why it is open.** Two histories leave the same record and the same row: the row was there at the deferral, or a command has written it since. The first must delete it, and the second must not. No row has a
write time, and the old build has already stored the record.

| Option | Why not |
|---|---|
| Delete it, as protocol 4 does | That is the loss of a new row that protocol 5 ends. |
| Ask the handler of its table | Without `NeedsCheck` that is never called, so a module may permit everything there. |
| Let the member's row of `claims` expire by its own date | It would go before a provider's row with an open payout, and a reused ID would overwrite that. |

**Workaround.** The old build deletes these rows in its later passes. A longer retention keeps it from deferring others meanwhile.

**Test.** `TestUpgradeDeletesAnUnchangedDependentOfProtocol4` in `internal/core` expects the failure.
