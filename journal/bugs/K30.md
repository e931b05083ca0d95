# K30: checks that were exempted after failing runs

**Found by:** An independent model tester, in [changed-tests.md](../changed-tests.md).

`.ci/run` has the three e2e files under the race detector again, and [K12](K12.md) narrowed the checker's `too_old`. The exemptions below were read again, and
300 seeds from 1300000 ran without the first four. One failed, and showed [a real double payment](rotation_during_hold_pays_twice.md).

| Exemption | Verdict |
|---|---|
| A session's reads over several partitions are not compared across a rollback | **Removed** under protocol 3, which [detects the loss](lost_session_across_partitions.md) |
| No change of credential if history is lost | It hid that payment. Kept: the other protection is the daemon's record in the archive, which is not simulated. |
| Attempt numbers may repeat in an old log's tail | Kept: 3 of 1,200 seeds once needed it, and the cause remains. |
| No session reads of reference tables after an uneven rollback | Kept: a new session has no token that could show the loss. |
| A partition that kept its epoch serves before a halt | Kept for [K14](K14.md), which has an expected failure |
| Stopped machines start for a snapshot's witness | The same for [K19](K19.md) |
| A cold start beside a lagging majority | Narrowed with [K20](K20.md) |
| Protocol 1: no matching, checksums, resumption, failing receiver or new credential | Kept for [K8](K8.md), which has an expected failure |
| Old disks without `list_url` are not matched | Kept: [unarchived entries](old_disks_pay_twice.md) still go unnoticed. |
| `divergence` ends no process | Kept: a restart can discard the injected fault. |
| Receipts of sends and calls are forgotten if history is lost | Kept: the loss may include them. |
| The checker: a session read may find no register | Kept: it counts as the empty set, under the same bounds. |

The simulator still never upgrades during a fault, and no seed stays on protocol 2. The three planted bugs that only other tests catch were not planted again.
