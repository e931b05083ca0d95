# modules/concurrent_payrolls_livelock

**Found by** an independent model tester. Concurrent transfers to the same 15 payees almost never committed.

**Cause.** Each payee costs a restart, and a conflict in any of them discarded all discovered reads.

**Fix** (protocol 3). Restarts keep their [priority](opposite_transfers_livelock.md), so the oldest request keeps its reads. A restart may wait for a lock on its own home, and ignores a stalled route.

That alone passed the script, but gave only 11 receipts in 20 simulated seconds: a younger request kept its home locked through all its
restarts, while the oldest waited. A request for whose home an older one waits now ends instead of restarting, which gave 50.

**Cost.** Younger requests still lose their discovered reads.

**Tests.** `TestEveryClientProgressesUnderContention/payrolls` (0 receipts before) and `TestRestartWaitsForAYoungerLockOnItsHome` failed before the fix. The script passes with 16 of 16.
