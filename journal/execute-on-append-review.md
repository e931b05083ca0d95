# Review of execution on append

## Problem

The machine may now be at an entry that never commits. Any output that reads it directly is a leak, and the simulator had not been
shown to see one. The review read every such output, modelled the protocol, and planted each known counter-example.

## Faults found

Each test fails with its fix reverted.

| Fault | Fix | Test |
|---|---|---|
| A strong read ran on arrival. Followers can commit the leader's entry, and show it to a session read, before the leader has executed it: under protocol 1 while its own sync is slow, and under 2 behind a late apply loop. The later strong read then missed it. | The read waits for the execution of what the leader had proposed. A ReadIndex round first would also work, but costs a round whenever a proposal is between the two loops. | `TestStrongReadSeesWhatAFollowerHasShown` |
| For the same reason, that follower's token was refused as `session_lost`. | The session is judged after a ReadIndex round. | `TestLeaderBehindAFollowerLosesNoSession` |
| A deposed leader takes a peer's acknowledgement of its successor's messages for a mismatch, and executes it. It logged "partition halted", and told clients to restore all partitions. | A halt is reported at its commit. | `TestUncommittedMismatchIsNotReportedAsAHalt` |
| A trace's `not_found` counted uncommitted leaves. | It counts committed ones. | `TestEffectTraceCountsCommittedLeavesOnly` |
| A leader that executes at commit, as it does until it learns of protocol 2, got digests before their entry and dropped them. Each such entry waited for a poll. | The digests follow the entries. | `TestLeaderThatExecutesAtCommitGetsDigestsAfterTheirEntry` |

## Left as it is

- A batch's `AcknowledgedSequence` and `Start` come from the executed state. They repeat a cursor that the peer has committed. With
  the released value, a peer that had lost those messages would see only a gap, confirm the channel and serve, before it halted.
- A refusal for a stalled route, a throttled module or a full archive backlog can rest on an uncommitted entry. It says only that
  this attempt did not run, which is true. The archive's backlog gauge can count such an entry too.
- A follower's first digest in a term can miss its acknowledgement unnoticed. The leader's poll repairs that.
- A TLS alert, which answers a corrupt record, is written without the sender's mutex. That was a data race on the
  spilled bytes, and an alert that blocked on a full socket would have blocked the next inline write. The connection
  below TLS now has its own mutex, which an inline write only tries to lock.

## Planted counter-examples

One at a time, in a copy of commit `2090163`. The seed is the first that failed in `explore --first-seed 0 --seed-count 50`.

| Planted fault | Seed | The simulator's check | Package test that fails |
|---|---|---|---|
| A batch carries the live `Received` cursor | 2 | Batch against the committed channel | `TestChannelBatchCarriesNoUncommittedCursor` |
| The executor sees the live reservation | 3 | Outbox against the committed one | `TestUncommittedReservationPermitsNoCall` |
| A rollback refuses its proposals | 5 | P7: executed, but every attempt was refused | `TestRolledBackProposalIsNotRefusedWhileItMayCommit` |
| An entry in flight confirms a later read | 29 | P5: a stale strong read | `TestStrongReadSharesTheRoundOfALaterEntryOnly` |
| A held session read outlives the rollback | 16 | The read against the log at its token | `TestReadsReturnNoUncommittedWrite` |
| Agreement on a digest outlives the rollback | Not run | It needs a re-elected leader that diverges at that index. The model has it. | `TestAgreementOnATruncatedEntryDoesNotConfirmItsReplacement` |
| The archive's gate compares tree sizes | 2 | Segment against the commit index | None |
| A token names the newest position | 2 | Token against the commit index | `TestSessionTokenNamesTheEntryOfItsCommand` |
| A repeated stage request is answered at once | 5 | Answer against the committed modules | `TestStatusRootAndStageRequestsSeeCommittedStateOnly` |
| Status reads the live machine | 0 | Status against the commit index | The same |
| `/root` reads the live tree | 0 | Root against the committed tree | The same |

Two survived the first version of the fault for 50 seeds. The false refusal was hidden by the router, which asks the successor and
gets the receipt, so the fault now forwards its requests itself, once. The surviving read then still passed 60 seeds: P5's upper
bound counts every claim that had begun, which leaves room for one that was truncated. Comparing a read with the log at its token has no such slack.

## Tests that changed with this work

| Test | Change | Verdict |
|---|---|---|
| `TestStalledLeaderRefusesOnlyWhatItHasNotProposed` | `unavailable` at the timeout of 1.4 s, where it was `overloaded` after 100 ms | P7 holds: the answer is explicit, within 2 s, and the command never runs. The delay follows from always admitting one entry. But nothing showed any more that a stalled leader refuses promptly, so `TestStalledLeaderQueuesOneEntryAndExecutesNoRefusedCommand` now counts each answer. |
| Three tests of `concurrencyLimits`, and one assertion on it | Deleted with the type | As strict. `flow_test.go` checks goodput, latency and priorities, and `TestSlowerCommitsCauseNoLimitBelowThePipelineCapacity` stayed. |
| `requireIdle` | No longer checked the admitted bytes | Weaker. Commit `1faafba` restored it. |
| `TestBusyPartitionGathersRequestsWhileAnEntryIsInFlight`, `TestDeposedLeaderAnswersByTheFateOfItsProposals` | The new window's counts | As strict: still exact. |
| `TestIntentWaitsForAMajorityOfRoots`, `startWithSelection`, `TestLeaderCertifiesVotersAndKeysThatHaveChanged` | Set-up only | As strict: the assertions are the same. |
| `TestTransactionsContinueWhenTwoLeadersCannotReachEachOther` | Counts relayed batches from one command later | As strict as the released test, which looked at the path at that same moment. |
| Tests of the digest window and the pacer | Moved to their packages | As strict. |

## Wrong guesses

- `MayChangeVoters` could use a membership of a truncated entry in a later term. It cannot: a leader changes voters only after its
  apply loop has reached that term, which is after the rollback.
- Three terms and three entries would fit the model's reads. The search passed 6 million states without ending, so reads have two smaller ones.
