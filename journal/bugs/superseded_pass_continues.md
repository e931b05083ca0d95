# A superseded pass ran to its end

**Found by** a model tester.

**How it showed.** A node that had lost partition 0 read the whole listing after payments had resumed.

**Cause.** Responsibility was checked only at the start of a pass.

**Fix.** It is checked before each page of the listing and of a scan, and a comparison reads the holds again every 10 s.

**Test.** `TestDeposedNodeRequestsNoFurtherPage` in `internal/protocol/partition`. The fix defeats the set-up of `limits/superseded_pass_continues`, which waits for a second node to request the first page: that node now continues with the next one.
