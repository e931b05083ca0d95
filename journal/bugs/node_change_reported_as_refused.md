# A change of nodes was reported as not executed, and then committed

**Found by** a model tester, on real processes, with the control group's followers paused for 2 s.

**Cause.** The server and the router each had a list of the operations that are writes. The server's lacked `ChangeNode`, so it turned `outcome_unknown` into `unavailable`.

**Fix.** Both use `Request.IsWrite`, which lists the reads, so a new operation is a write until someone says otherwise.

**Test.** `TestUnansweredNodeChangeHasAnUnknownOutcome` in `internal/process/server`.
