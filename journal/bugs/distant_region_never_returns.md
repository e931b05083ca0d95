# Peers refuse the new process of a distant node (open)

`distant_region_never_returns`. **Found by** a model tester, on real processes.

**How it showed.** Of twelve nodes with TLS, those of a region at 200 ms were restarted. The zone stayed lost, and its ready nodes answered most commands with 504.

**Cause.** A peer accepts a new process only after a probe of its URL, which takes three round trips and has `probeTimeout`, 500 ms. Only a peer that dials the node for its own messages learns the process otherwise.

**Fix, not tried.** Let the timeout allow for the documented 300 ms.

**Test.** `TestNewProcessOfADistantPeerIsAccepted` in `internal/process/transport` is the expected failure.
