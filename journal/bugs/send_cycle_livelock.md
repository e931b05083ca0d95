# modules/send_cycle_livelock

**Found by** an independent model tester. Of 9,000 timers over a cycle of three accounts, 15 ran in 32 s, and clients of those accounts got 429.

**Cause.** Attempts had no order, and with a backlog the entry that released a lock took it again for the next send.

**Fix** (protocol 3). Sends take part in the [order of attempts](opposite_transfers_livelock.md). A send counts as at most 250 ms old, or a backlog
would outrank every client of another home. For clients of the same home, the leader lists in each entry the entities that a send holds while they wait, and no new send locks those.

**Cost.** While clients wait, an entity alternates between them and the sends.

**Test.** `TestCycleOfSendsDrainsAndAdmitsClients` in `internal/protocol/partition` failed before the fix. The script passes.
