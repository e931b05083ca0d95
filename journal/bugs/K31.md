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

Where there is a gap, the promise stands, and its page names the exception. The tester also listed 20 places in which the documents promise less than the requirements; this change does not address those.
