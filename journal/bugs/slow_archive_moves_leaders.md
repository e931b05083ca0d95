# An archive that is slow for all nodes kept moving the leaders

**Found by** a model tester, while a backlog drained after an outage. `3cee434d` has it too.

**How it showed.** Three nodes with 6 partitions used an S3 mock that answered each request after 700 ms. Under 110 small commands a second, leaders gave way 48 times in 60 s, 46 times with `3cee434d`, and never at 300 ms.
Every command had its receipt. With 48 partitions, the replay and the proofs matched after such moves.

**Cause.** A segment's write takes several requests in sequence, and counts as stalled after 5 s. A node without a running write reports access to the archive for as long as it renews the lease.
So each leader hands over to such a node. Its own write succeeds later, but only a leader can log the mark, and the successor writes the entries again.

| Option | Verdict |
|---|---|
| Lengthen the timeout by the node's last successful write | Not built. A node that alone is slow would then keep its leaders, and delay the effects of all partitions. |
| Report no access after a slow write | Not built. A leader that loses a slow archive altogether would find no successor. |
| Report the duration of a node's requests to the archive, and hand over from a running write only to a much faster node | Chosen. |

**Fix.** A heartbeat has the duration of its sender's last check of the lease, which is three requests on S3. A leader hands over only once its write, or its comparison, has also lasted ten times as long as a peer's check.
With the same mock and load, no leader gave way in 60 s.

**Cost.** A leader that loses a slow archive hands over later: after 21 s at 700 ms a request, and after 5 s, as before, up to 160 ms. An earlier release reports no duration, so a leader still hands over to it after 5 s.
An archive whose bandwidth is too low for a segment on every node, while it answers small requests quickly, is not covered.

**Tests.** `TestArchiveThatIsEquallySlowForAllNodesMovesNoLeader` fails without the fix. `TestLeaderThatLosesASlowArchiveHandsOver` covers the other side.
