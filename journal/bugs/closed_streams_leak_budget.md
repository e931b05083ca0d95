# Closed streams stayed charged to the node

**Found by:** An independent model tester (`clients/closed_streams_leak_budget`).

**How it showed:** After nine runs of `query --file` whose output was closed early, an idle node refused a command of 100 KB as `overloaded`.

**Cause:** The fix of stream_batch_memory.md released a stream's charge at its next request or response, and a closed stream may have none.

**Fix:** Closing releases the charge.

**Test:** `TestEndedStreamKeepsNoCharge` in `internal/process/server`.
