# Overload of a remote entity ends in timeouts (open)

`busy_participant_times_out_commands`. **Found by** a model tester, on real processes.

**How it showed.** Transfers with one common first payee, at four times its capacity, ended as `outcome_unknown`. With that account as their home, the excess is refused.

**Cause.** `Table.RetryAfterConflict` proposes a command again after each remote conflict, however long it has waited, so an attempt is in flight at its timeout. Only the home's lock has admission control.

**Fix, not tried.** Refuse a command whose next attempt cannot finish in time.

**Test.** `TestExcessCommandsOfABusyEntityAreRefused` in `internal/protocol/partition` is the expected failure.
