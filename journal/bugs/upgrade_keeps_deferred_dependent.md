# An upgrade keeps the dependents that protocol 4 has deferred

`upgrade_keeps_deferred_dependent`. **Found by** a model tester, on real processes that were upgraded under load.

**How it shows.** The fourth release expired 300 claims while other claims locked their member. After the upgrade and three more passes, `get_claim` still returned 64 of them, their IDs were
`duplicate_claim`, and `expiry status` showed no kept row. Without the upgrade, the next pass deleted all.

**Cause.** Protocol 4 defers the dependent of a locked entity with a record that has only its key. [Protocol 5](../checked-expiry.md) drops that record unless it has `NeedsCheck`.

**Why the runtime cannot decide.** Two histories leave the same record and the same row: the row was there at the deferral, or a command has written it since. The first must delete it, and the second must not. No row has a
write time, and the old build has already stored the record. In a comparison of the two stores, only the ledger, the dedup records, a channel and the partition's metadata differed.
The module's expiry state was equal, and none of the others lists the rows that a command has written.

**Attempt.** A build that turns every record into a mark was run on three real nodes, after an upgrade from the fourth release:

| Case | This build | The attempt |
|---|---|---|
| Expired claims that remain, of 300 | 64 | 0 |
| New, acknowledged appeals under reused IDs that are deleted, of 32 | 0 | 16 and 24, in two runs |

It was not kept, since it replaces a refusal with a loss.

| Option | Why not |
|---|---|
| Ask the handler of its table | Without `NeedsCheck` that is never called, so a module may permit everything there. |
| Let the member's row of `claims` expire by its own date | It would go before a provider's row with an open payout, and a reused ID would overwrite that. |
| Delete it if it has a field with the name of a time field, below the floor | It would suffice for `claims`, but for no module without such a field. A new row whose owner is kept can be below the floor too. |
| Look for a live owner that names the row | A kept owner names none, and a cluster under load always has some. |
| Replay the archive, to see whether the row was written | The only exact way. Entries hold commands and not their writes, and the record has no time, so a leader would execute its partition's history since the first `expiry set`. |

**Fix.** From protocol 6 no deletion is deferred. A remaining record counts its row as kept, and [a job of the module](../expiry-transactions.md#what-earlier-releases-have-left) deletes the rows whose owner is gone, with or without a record.

**Tests.** `TestRecordOfProtocol4DeletesNoRow` in `internal/core`, and `TestJobDeletesOnlyTheOrphanedClaimsBelowTheFloor` in `examples/claims`.
