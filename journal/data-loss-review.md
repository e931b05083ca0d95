# Review of the fixes for lost data and wrong payments

A model that wrote none of the fixes copied each test into the source of `10794c2` and ran it there. "Adapted" means that lines
which need a new API were removed first. All of these tests pass today. Cases 1, 2, 5, 6, 9 and 11, and the commands of 12, were also repeated with the command line alone.

| Case | Test | Its failure on `10794c2` |
|---|---|---|
| 1. Dropped mount | `TestDroppedArchiveMountLeavesNoGap` | The nodes wrote into the mount point |
| 2. Incomplete archive | `TestNoCommandSucceedsOnAnIncompleteArchive` | `audit replay` exited with 0 |
| 3. New credential | `TestPayoutIsNotRepeatedAfterThePasswordInTheURLChanges` | 2 payments |
| 4. Unclear answer | `TestOnlyAnswersThatSaySoAreSettled` | 2 applied and 0 declined, expected 1 and 1 |
| 5. Lost transfer | `TestRestoreDoesNotRepeatALostTransfer`, adapted | 16,000 cents paid for 8,000 |
| 6. Claims | Seven tests of `examples/claims/rules_test.go`, one helper adapted | Each fails |
| 7. Panicking receiver | `TestSendsToAPanickingReceiverRunOnceAfterARollback`, adapted | 0 of 200 sends ran |
| 8. Renamed table | `TestModulesLoseNothingSilently/renamed_table` | It deployed |
| 9. Package state, time zones | `TestBuildRefusesImportedStateUnlessItIsAllowed`; `…/time_zone` | It built; the query was rejected |
| 10. Binary cursor | `…/binary_cursor` | It was accepted |
| 11. Config files | `TestAmbiguousSettingsCreateNoCluster`, `TestEditedFilesAreRefusedWithTheLine` | An error had no line; a repeated key was accepted |
| 12. Console | `TestConsole`: pasted results, the last error, the address, a node that is down | Each of the four fails |
| 13. Corrupt row, revoked token | `TestQueryOnProcessesReturnsNoCorruptRow`, `TestCutOffNodeStopsAcceptingARevokedToken` | Balance 21 for 20; the token still worked after 3 minutes |

## Found and fixed

- An upgrade needed a marker file, and could still [pay twice](key-scope.md#sends-under-protocol-1) with mixed binaries.
- A stored `"X1 "` did not block `X1`.
- `OnRejection` deployed under protocol 1, and never ran.
- No project of the first release could be built before `update-sdk`. A test that builds its own module would have started itself without end.

`module build` on a busy machine, one or two runs each: a new project 0.9 s before, and 1.8 to 2.8 s now; one with an old SDK 1.0 and 4.0 s;
the claims example 1.0 and 6.1 s. A failing test does not fail it.

The lineage's `last_index` needs no gate: after an upgrade and a rollback, both binaries replayed the same 22,052 leaves.

## What remains

| Gap | Why |
|---|---|
| A claim stored during a rollback to the first release's module escapes the check of letter case, unless `ClaimIDCasesGeneration` is raised | That module leaves no trace on the member's row. A sum of spending, or a count on the provider, would each miss some claims. A handler cannot see deployments. |
| A padded ID beyond a member's first 10,000 claims does not block its plain form | The limit on a handler's reads |
| A counter in a module's main package is refused only if a test calls the handler twice | The reset is documented, and the fault catalogue deploys such a handler. |
| A node whose mount is missing at the cluster's first start archives into the mount point | It cannot be told from a new archive. By the code, nothing is deleted there, and a leader with the real mount refuses to continue. |
| Failed sends take locks at each retry | The report was not reproduced: 60 seeds with only faulty receivers made 24,459 retries, and released every lock. One stalled for a known reason: one of three replicas was down while another needed a snapshot. |
