# A stalled log reader stopped payouts

**Found by:** An independent model tester (`contracts/blocked_log_stops_payouts`).

**How it showed:** With one node's log pipe full, 3 of 120 payouts stayed unsent after a gateway outage, while every node was ready.

**Cause:** The logger wrote synchronously, on whichever loop logged.

**Fix:** `internal/process/logqueue` writes on its own goroutine. A caller waits up to 100 ms for its line, so a crash loses none while the reader works.
After that, lines are queued without a wait, up to 4,096; further ones are dropped, and their count is logged once the reader returns. A failing node exits
after 2 s even if its last line is unwritten. The opt-in `--handler-log` file is still written directly.

**Test:** `TestNodeServesWithoutALogReader/stalled` in `e2e`, and the test of `internal/process/logqueue`.
