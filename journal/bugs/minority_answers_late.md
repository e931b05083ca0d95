# A starved node in a minority answered after 2.03 s

**Found by** a model tester, once in [23 writes beyond capacity](../promise-check.md), with no idle processor.

**Cause,** by reading. The router's timeout is 1.8 s, but it looks only at each heartbeat, so an answer leaves after up to 1.9 s. That left 100 ms for every wait for a processor, the client's included.

**Fix.** A node that knows that it is in a minority answers after 1.5 to 1.6 s, which is still beyond a leader's own timeout. No timer can help a process that gets no processor for the remaining 400 ms, and P7 requires CPU time.

**Test.** `TestNodeInAMinorityAnswersWithSlackForAStarvedProcessor`. The run beyond capacity was not repeated.
