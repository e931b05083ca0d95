# K31: the documents contradicted each other

**Found by:** An independent model tester, who listed the promises and found 16 contradictions.

**Cause:** A summary or a help text stated a rule, and a detailed page its exception. No test can show this; the fixes are edits.

| | Subject | Resolution |
|---|---|---|
| C1 | A cold start's quorum | The guarantees and the runbook give both quorums. |
| C2 | Held payments without `list_url` | [The archive now decides](old_disks_pay_twice.md). **Gap:** a loss of unarchived entries. |
| C3 | A send after a restore | It runs once in the remaining history, with the same keys. |
| C4 | What needs an operator | Four more rows |
| C5 | Commands without the control group | **Gap:** they stop after 30 s if most nodes are dead too. |
| C6 | `sends discard` | It [waits for a retry in flight](discard_misses_retry_in_flight.md). |
| C7 | `token revoke` | It waits for a majority, and `cluster recover` needs the secret. **Gap:** nodes that are cut off. |
| C8 | `check` | The help points to what it does not cover. |
| C9 | A looping handler | One second is for the default fuel limit, a minute for the highest. |
| C10 | A handler's error | The rule is for clients' commands; the page now gives that for sends. |
| C11 | Placement and results | A transaction of over 16 x 10^9 fuel [now commits](heavy_transaction_never_commits.md). |
| C12 | `too_old` | A recorded ID gets its receipt. |
| C13 | The loss of a zone | A small zone is no mass outage. |
| C14 | A minority of disks | Restore, and force a recovery only without a backup. |
| C15 | One half of a lost transaction | **Gap:** [K14](K14.md), on a partition without a cold start. |
| C16 | A gateway's outage | **Gap:** without a look-up, a long one needs a review. |

Where there is a gap, the promise stands, and its page names the exception.

## Where the documents promise less than the requirements

The tester listed 20 such places. A limit is one that the design has, and the README or the guarantees state it; it was not removed.

| | Subject | State |
|---|---|---|
| W1 | Old disks, memory snapshots | An old disk has lost what it confirmed, so it counts as failed. Snapshots: [K6](K6.md). |
| W2 | A restore loses what was not archived | Limit. The promise covers a minority of failures; the report names the range. |
| W3 | A majority does not suffice for a cold start | Limit: a rebooted majority cannot tell its disks from old copies. One partition blocks others: [K21](K21.md). |
| W4 | Dedup by home, clocks, early `too_old` | Clocks: [K4](K4.md). Clients renew refused IDs: [K9](K9.md), [K10](K10.md). Limit: an ID is checked at its home, so a retry must have the same request. |
| W5 | What at most once needs from the gateway | Limit: no caller can tell a lost request from a lost answer, or verify an operator's resolution. |
| W6 | An intent may wait for review | Limit, for the same reason: the alternative is a second payment. |
| W7 | Payments after a loss | Fixed: [old disks](old_disks_pay_twice.md), [the old cluster's payments](K1.md). See also [K2](K2.md). Limit: 2 million lost or pending payments. |
| W8 | Key scopes, protocol 1 | [A second restore keeps the scope](second_restore_forgets_scope.md). Old protocols: [K8](K8.md). |
| W9 | Sends run again after a restore | Limit: once in the remaining history, with the same keys. The key of a lost payment [stays under reconciliation](end_reconciliation_with_backlog.md). |
| W10 | Half of a lost transaction | [K14](K14.md) |
| W11 | A query on one replica; sessions and feeds | Fixed: [K13](K13.md). Limits: `session_lost` after a restore, and a feed's order within a partition only. |
| W12 | Old proofs need the archive | Limit |
| W13 | A proof does not show correct computation | Limit: a replay does. Former keys: [K16](K16.md). |
| W14 | Idle partitions are not scrubbed | Fixed: [K13](K13.md) compares each one every 6 hours. Limit: a majority signs, so that a minority may fail. |
| W15 | `outcome_unknown` in a minority | Limit: a leader cannot know whether its last entries arrived. Starved cores: [K26](K26.md). |
| W16 | Clients wait under overload | Limit: nodes refuse, and the clients retry. No receipt is given meanwhile. |
| W17 | Locks of stranded transactions | Limit: a timeout would break atomicity. [Their number is bounded](dead_partition_blocks_home.md). |
| W18 | A long outage without a look-up | [Fixed for calls that never left](long_outage_reviews_backlog.md). Limit: a call that may have arrived needs review after the key's retention. |
| W19 | Modules are restricted Go | Limit |
| W20 | Fixed counts, hot partitions, a lost zone | Limit |
