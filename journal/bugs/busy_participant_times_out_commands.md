# Overload of a remote entity ended in timeouts

`busy_participant_times_out_commands`. **Found by** a model tester, on real processes.

**How it showed.** Transfers with one common first payee, at four times its capacity, ended as `outcome_unknown`. With that account as their home, the excess is refused.

**Cause.** `Table.RetryAfterConflict` proposed a command again after each remote conflict, however long it had waited, so an attempt was in flight at its timeout. Only the home's lock had admission control.

**Fix.** Between two tries a command has certainly not run, so the leader [refuses it there](../lock-waits.md) if the next try might outlast its timeout. Of 800 answers, 0 and 23 were then unknown in two runs on a busy machine, instead of about 520.

**Cost.** A command that waits for a lock is refused after 0.7 to 1.15 s instead of 1.4 s. Its retry keeps its age.

**Test.** `TestExcessCommandsOfABusyEntityAreRefused` in `internal/protocol/partition` fails without the fix.
