# Clients' commands starve a send or timer (open)

`busy_payees_starve_timers`. **Found by** a model tester, on real processes.

**How it showed.** Timers that paid two accounts, each with six clients, had not run after 60 s, and `status` showed nothing. The same command from a client took about 1 s.

**Cause.** `makePriority` limits the age of a send to 250 ms at each attempt. Once clients queue for longer, every holder of a lock is older, and wait-die ends each attempt.

**Fix, not tried.** Let a send gain priority with its conflicts, without letting a backlog outrank clients.

**Test.** `TestSendRunsAmongCommandsOfItsBusyEntities` in `internal/protocol/partition` is the expected failure.
