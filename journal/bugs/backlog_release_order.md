# A call overtook earlier ones as they left the Go client's backlog

**Found by** CI on a loaded machine. It has no script.

**How it showed.** In `TestNewCommandWaitsBehindThoseRefusedForCapacity`, the new command ran before 2 of 1,000 refused ones. Only fairness was affected.

**Cause.** `releaseCalls` took calls under the mutex, and started them after it. In between, a probe's goroutine could start a later call, or a new call could find the backlog inactive.

**Fix.** Released calls enter one queue, which one goroutine at a time drains. The backlog stays active until it is empty.

**Test.** `TestReleasedCallsPrecedeProbesAndNewCalls` fails in both ways without the fix.
