# Workers ran commands ahead of a reference writer that declares a call

**Found by** a model tester, by reading. A model auditor confirmed it in the state machine, and another model tester on real processes, where it leaves [a history that does not replay](old_speculation_does_not_replay.md).

**How it showed.** An entry had the cluster's first change of a reference table, by a handler that declares a call to an entity of another partition, and then two other commands.
A replica with workers ran those with `ReferenceAccessEmpty`, and one without with `ReferenceAccessFull`. They read the same rows either way, since the change is only staged, but a read then uses other fuel, which the entry's budget and the module's debt count.

**Cause.** `planChains` skipped a command that is not all local before it asked whether that writes reference tables. `runCall` asks in the other order.

**Fix.** Any reference writer ends the speculation. No entry changes its serial result, so the fix needs no protocol.

**Cost.** A refused writer now also ends it, for the rest of those consecutive commands.

**Test.** `TestReferenceWriterThatDeclaresARemoteCallEndsTheSpeculation` in `internal/core`, whose program adds that input to its result, fails without the fix.
