# Every fault on real processes

## Problem

`quorate check` had 13 faults. Disk faults, power loss, snapshots, dedup expiry, restarts during recovery and rollbacks
of a majority ran only in the simulator, which has no daemon, transport, Pebble or client. One wrong answer was known: a
partition that had lost history served reads until its peer answered the channel comparison.

## The half transaction

| Option | Verdict |
|---|---|
| Wait only for the peers that the partition has channels with | Wrong: the record of the channel may be what was lost. |
| The leader waits in memory for one answer from each peer | Wrong three ways. Followers serve session reads. Each new leader would need every peer. And a peer can answer "equal" with a message of the lost history proposed but not yet applied. |
| Replicated: wait until each peer has logged the new epoch and agrees | Built first. Still wrong: if the home and the next partition of a route both lose an attempt that the decider keeps, all the home's channels agree. |
| The same, and then each peer confirms that all its channels agree | Chosen. |

I found the last hole by asking whether the planted bug "reuse attempt numbers" could still do harm. Channel messages wait
too: a decider that had lost its decision answered a resent attempt with `too_old`, which unlocked a participant without its writes.

The price is availability: after a cold start a partition needs every other one to have a leader once, and stays down
while any is halted. The two stages take a few resend periods of 200 ms, which normally fit in the fence of 1.5 s.

## Injecting disk faults

A full tmpfs or a device-mapper target needs root, and a build tag would keep these faults out of `quorate check`, which
runs its own binary. So a wrapper around the disk follows a file that only the node's config can name, as the clock offset
does. It does not reach Pebble's own file handling.

My first power loss passed with receipts sent before the sync. The wrapper's sync released every held write, later ones
too, so almost nothing was ever lost. My first "state older than the log" was merely replayed: the log had not been
compacted. The fault now waits until the whole log has turned over.

## What else was wrong

- A leader with a blocked apply loop kept its term. Lag behind the commit index cannot show that, because proposals come
  from the same loop, so the raft loop sends it a task twice a second. The node's routing also learned of new leaders only through that loop.
- A full disk ended the process. It now waits for space and rejoins.
- Two leaders that kept their quorums but could not reach each other left their transactions undecided until the network
  healed. Moving leadership would need a rule that settles for every pair of partitions; relaying through a follower needs none.
- `core.discard_duplicate_effect_result` was reached by 1 seed in 100, and only because a failed read looked like a missing
  intent. A correct executor never repeats a result, so the simulator now repeats them for it.
- `replica.leave_obsolete_epoch` needs a cold start without a running member. With a fault for that, 600 seeds reached it 193 times.

Two failures were the checks' own:

- A 4-minute run reported `unknown_member` for three session reads. They reached cut-off replicas, in a session that had
  never seen the member, so they were right. Such a read now counts as one of the empty set, and has the same bounds as any other.
- Four of 1,611 seeds gave one attempt number to two commands. I had assumed that a rollback leaves a prefix of the
  history. It can also commit an old leader's tail that the lost history had replaced. The channels' hashes cover that, so the
  check now applies to attempts that begin after the rollback. [A second reading](changed-tests.md) confirmed both, and narrowed this one.

## Planted bugs

Each was enabled alone.

| Bug | Simulator, failed seeds | Also caught by |
|---|---|---|
| Reuse attempt numbers after a cold start | 15 of 50: one number names two commands | |
| Serve before the comparison | 10 of 200: a read between the rollback and the halt | Five tests in `partition` |
| Skip the second stage | 3 of 200 | `TestHomeDoesNotServeIfTheNextPartitionLostTheAttemptToo` |
| Accept an answer before the peer has logged the epoch | **0 of 200** | `TestPeerWithAnUnappliedMessageOfLostHistoryDoesNotSettleTheComparison` |
| Stay in an obsolete epoch | 1 of 50: liveness | |
| Acknowledge before the sync | [See there](simulator.md) | `power-loss`, 3 of 3 runs. `kill-all` passed. |
| Keep leading with a stalled apply loop | Not run | `stuck-state`: no command commits for 2 minutes |

With the comparison in place I know of no wrong answer that a reused attempt number could cause. The simulator therefore checks the
invariant itself, on every channel message.

## Runs

At commit `e88bf14`, on a shared 32-core VM under other load:

- Seeds 20,000 to 22,437 passed, 27 simulated hours. The run was stopped after 13 minutes, short of its 10,000 seeds.
- `quorate check --duration 120s --rate 2000 --seed 6` passed with every fault: 269,323 receipts and 243,044 gateway calls.

## Housekeeping proposed a request that had to be refused

Simulator seed 203029 at `455800f` executed a claim on a partition that had not yet compared its channels after a cold start. The
leader refuses queued requests just before it proposes, but the idle tick proposed its entry for dedup collection by another path,
and took a request that had arrived in the task before. Every proposal now refuses first.

## Each fault and its tests

A lower-case name under "Real processes" is a fault of `quorate check --faults`.

| # | Fault | Must hold | Real processes | Simulator | Scripted case |
|---|---|---|---|---|---|
| 1 | A node is killed during apply or a flush | Rows, dedup, outbox and root move together | `kill`, `kill-all` | `kill`, `power_loss` | `TestUnfinishedEntryNeverReachesDisk` |
| 2 | A leader is paused, and resumes with reads pending | No stale strong read | `pause` | `pause` | `TestPausedLeaderConfirmsNoStaleRead` |
| 3 | All nodes lose power | No receipt is lost; service resumes | `power-loss` | `power_loss_of_all` | `TestPowerLossOfAllMachinesBeginsNewEpoch` |
| 4 | A minority's files are damaged | Detected and rebuilt | `corrupt`, `kill-all-damaged` | `corruption_at_rest`, `corruption_at_run_time` | `TestDamageToEachRealFileIsDetected` |
| 5 | An old or empty disk reaches only lagging peers | No vote or answer | `rollback-lagging`, `rollback`, `wipe` | `old_disk_with_lagging_peers`, `wipe` | `TestOldOrEmptyDiskWithLaggingPeersElectsNobody` |
| 6 | A leader dies before its reply; retries go to several nodes | One run, one receipt | `kill` | `kill` | `TestCommandIsResentWhenLeaderFallsSilent` |
| 7 | Retries after dedup expiry, with stepped clocks | `too_old`, never a second run | `clock`, `clock-all` with `--dedup-retention 4s` | `clock_step`; every seed expires IDs | `TestClockJumpDoesNotExpireIDs` |
| 8 | Leaders change during transactions | All or nothing; no lock is left | `kill`, `pause`, `partition` | `kill`, `shutdown`, `pause` | `TestTransactionsUnderLeaderChanges` |
| 9 | Transaction messages are delayed, repeated or reordered | They change nothing | `partition`, `one-way`: stalled links deliver late | `message_reordered`, `message_duplicated` | `TestOldBatchesChangeNothingInALaterAttempt` |
| 10 | A decider loses its majority | Other keys are served; locks are bounded | `TestDeciderWithoutMajorityStrandsOnlyWhatWasInFlight`; latency is a [benchmark](../docs/performance.md#scenarios) | `partition`, `kill` | `TestStalledDeciderStrandsBoundedLocks` |
| 11 | One-way and partial partitions; a slow, stuck or full disk | Leadership moves; a minority refuses | `one-way`, `partition`, `slow-disk`, `stuck-disk`, `stuck-state`, `full-disk` | `one_way_partition`, `partial_partition`, `slow_disk`, `stuck_disk`, `full_disk`, `stalled_apply_loop` | `TestLeadershipMovesAndSettles`, `TestTransactionsContinueWhenTwoLeadersCannotReachEachOther` |
| 12 | A snapshot is interrupted; the state is older than the log | No partial state, no gap | `snapshot`, `rollback-state` | `power_loss_during_recovery` | `TestInterruptedSnapshotLeavesNoPartialState`, `TestStateBehindLogIsCorrupt` |
| 13 | A position and its root are read during commits | They match | `roots`, in every run of `quorate check` | Each receipt's root against its proof | |
| 14 | The gateway drops replies, caches a 500, returns 409 or 429, or forgets keys while a former leader is paused | Paid once; never failed while unknown | `gateway-drop`, `gateway-errors`, `gateway-limit`, `gateway-down`, `gateway-forget` | `gateway_*` with `pause`; every seed expires keys | `TestPausedFormerLeaderPaysNothingAgain` |
| 15 | A handler is nondeterministic, loops, exhausts memory, or opens a file | Equal results; the node stays up | `TestNondeterministicHandlersUnderLoad` | `nondeterministic_handler` | `TestReusedInstancesMatchFreshOnes` |
| 16 | One clock, or all, is days ahead | Log time and the floor are unharmed | `clock`, `clock-all` | `clock_step`, `clock_step_of_all`, `wrong_clock_at_boot` | `TestCommonClockStepStampsNothingUntilCorrected` |
| 17 | All disks, or one partition's, are replaced by old copies | No second run or payment; no half transaction | `TestRollbackOfAllNodesToOneMoment`, `TestRollbackOfAllNodesToDifferentMoments`, `TestRollbackOfOnePartitionWhileItsPeerIsPaused` | Modes `rollback` and `uneven_rollback` | `TestHomeDoesNotServeIfTheNextPartitionLostTheAttemptToo` |
| 18 | A backup is restored after its outbox was paid; claims are retried, and resubmitted after the gateway forgot the keys | No second run or payment; the loss is reported | `restore`; `TestBackupAndRestore`, on a directory and on S3; `TestSendsAndTimersSurviveARestoreAndReplay` | Mode `restore`, without resubmissions | `TestSealRefusesAnExportThatCannotBeTrusted` |
| 19 | A retry crosses a deployment; a leader dies during one | Same receipt, same effect key, equal roots | `TestDeploymentAndRollbackWhileALeaderDies`; `deploy` with `kill`, `pause`, `kill-all` | `deployment`; every seed has sends and timers | `TestActiveVersionDecidesOnRequestsFromAStaleCatalog` |
| 20 | An admin operation is repeated after a lost reply | It runs once | `TestAdminOperationsRunOnceAfterALostReply`, `TestNodeChangesUpgradeAndResolutionRunOnceAfterALostReply` | `deployment`, `backup_reply_lost` | `TestRepeatedOperationRunsOnce` |
| 21 | One replica's state differs, the leader's too | It is [found](../docs/internals/divergence.md), named with the log index, and rebuilt; it gives no receipt and pays nobody | `TestDivergedReplicasAreRebuiltAndProofsFollowReceipts` | `divergence` | `TestDivergedLeaderGivesNoReceiptAndPaysNobody`, `TestScrubFindsStateThatNoCommandReads`, `TestSnapshotOfADivergedLeaderIsNeverReleased`, `TestBackupOfACorruptRowFailsAndRebuildsItsReplica` |
| 22 | Restarts during a rejoin or a cold start; competing cold starts | No receipt is lost; service resumes | `restart-rejoin`, `restart-cold-start` | `power_loss_during_recovery`, `cold_start_without_node` | `TestCompetingProposersBeginOneEpoch`, `TestHealthyGroupIsNeverFrozen` |
| 24 | The gateway's credential or URL changes after a lost reply; it answers 200 with a page or a refusal | Paid once; not settled unless it said so | `TestPayoutIsNotRepeatedAfter*`, `TestOnlyAnswersThatSaySoAreSettled` | `gateway_credential_change`, `gateway_unclear_answer` | `TestIntentSentUnderAnotherCredentialNeedsReview`, `TestOnlyAnAnswerThatStatesTheOutcomeSettles` |
| 25 | A restore or old disks lose a payment whose key is never emitted again | No second payment; the operator sees it. Old disks need a `list_url`. | `TestRestoreDoesNotRepeatALostTransfer`, `TestOldDataDirectoriesDoNotRepeatALostTransfer` | The nightly module, in the restore and rollback modes |
| 26 | A send's receiver panics, and is then corrected | The send runs once | `TestSendsToAPanickingReceiverRunOnceAfterARollback` | Faulty versions of `statements` | `TestFailedSendRunsOnceAfterARollback` |
| 27 | A handler repeats a scan over deleted rows; one module floods commands, queries, sends or callbacks | It ends alike on every replica; other modules are served, and delayed only by the few [admitted runs](../docs/internals/sandbox.md#a-modules-share) | `TestRepeatedScanOfDeletedRowsEndsAlikeOnEveryReplica`, `TestLoopingRequestsLeaveOtherModulesTheirLatency`, `TestLoopingAndMultiplyingSendsLeaveOtherModulesServed` | Commands with long runs; sends that exhaust their fuel | `TestRepeatedScansPassDeletedRowsOnce`, `TestEntryOfLoopingCommandsRunsOneOfThem`, `TestLoopingSendsRunOneAtATimeAndDelayNoOtherModule`, `TestLoopingCallbacksRunOneAtATime` |
| 28 | Two replicas need snapshots and a third is dead | Service resumes unaided | `TestTwoLaggingNodesCatchUpWhileAThirdIsDead` | `dead_voter_with_lagging_peers` | `TestSnapshotWithADeadVoterNeedsTwoEqualDigests` |
| 29 | Processes restart while two nodes are down, or all at once, also with an old disk or a stale marker | Service resumes without `too_old`; an old disk never votes | `restart-processes`, `TestRestartsWithinOneBootKeepTheVotes` | `restart_of_bare_majority`, `restart_of_all`, `kill_with_marker` | `TestReplicaWithoutProofOfItsDiskDoesNotVote`, `TestRestartRecordNeedsTheSameHistory` |
| 30 | Some payouts always fail | The others are not delayed ([limits](../docs/concepts/effects.md#failures)) | `TestFailingPayoutsDelayNoOther` | `gateway_failing_intents` | `TestFailingIntentsDelayNoOtherAndReachReview` |
| 31 | An executed entry is truncated, with channel messages, reservations, reads and tokens in flight | Nothing computed from it has left | `truncate` | `truncation`, `pause_before_acknowledgements` | `TestTruncatedEntryLeavesNoTrace`, `TestReadsReturnNoUncommittedWrite`, `TestChannelBatchCarriesNoUncommittedCursor` |

`TestThirtyNodes` (long) runs 30 processes in three zones with TLS, under load. It kills, replaces, adds and removes nodes and a whole zone, requires five
replicas of every group after each step, and checks every receipt, ledger and payout.
