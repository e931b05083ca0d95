# Clients' commands starved a send or timer

`busy_payees_starve_timers`. **Found by** a model tester, on real processes.

**How it showed.** Timers that paid two accounts, each with six clients, had not run after 60 s, and `status` showed nothing. The same command from a client took about 1 s.

**Cause.** `makePriority` limited the age of a send to 250 ms at each attempt. Once clients queued for longer, every holder of a lock was older, and wait-die ended each attempt.

A send, timer or visit that met a lock on its own partition only backed off, for up to 1 s, and ran if it happened to be due in the one entry between two locks.
A command was as old as its ID, so clients with a slow clock got twice the receipts of others, and those with a fast one a quarter.

**Fix** (protocol 5). [The longest wait wins](../lock-waits.md). The oldest send of each entity or route gains age like a client, and runs in the entry that unlocks its entity. An ID adds at most 250 ms.

**Cost.** Up to 32 short records in a partition's metadata while sends wait. A backlog takes one client's share of an entity for each such record.

**Tests.** `TestSendRunsAmongCommandsOfItsBusyEntities`, `TestTimersOfABusyEntityRun`, `TestJobVisitsTheRowsOfABusyEntity` and `TestClockOfAClientDecidesNoConflict` in `internal/protocol/partition` fail without the fix.
