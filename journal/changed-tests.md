# Tests that were changed after they failed

> Partly not in the product. The passages that `git diff fc25118 9f5161b -- journal/changed-tests.md` shows describe commit 9f5161b, which was reverted.

## Problem

Several checks were relaxed or replaced by the author of the code that had failed them. This is a second reading, by a
model that wrote none of that code, of the commits from `d662eb5` to `bebdce4` that removed a line from a test, the simulator or
the checker. It covers the edits of existing assertions; a test that was weakened before its first commit cannot be seen.

## Verdicts

| Change | Verdict | Action |
|---|---|---|
| `divergence` waits for equal applied indexes, and skips seeds with moves | It hid [a real bug](divergence.md#a-snapshot-spread-the-fault). | System fixed; both conditions removed |
| `divergence` pauses other faults | Too wide. Only the end of a process can discard the corruption undetected. | Pauses, partitions, slow disks and stalls now run with it |
| `divergence` skips read checks | The reason is true, and is a documented limit. But it skipped every read. | Only queries that one replica of that partition answers are skipped |
| Attempt numbers may repeat before a rollback | The cause is confirmed, below. The exception also covered restores, and attempts stamped after the copies. | Narrowed to rollbacks, and to stamps before the last copy |
| A session read may get `unknown_member` | Right. It counts as the empty set under the same bounds, fails once the session has seen the row, and does not apply to strong reads. | |
| `TestDivergedLeaderPaysNobody` replaced | Stricter: the old test accepted the wrong result 42. | |
| A proof test asks the leader | Right: only a leader collects signatures, and `proof_test.go` requires the follower's refusal. | |
| Field presence replaces `Restriction` | As strict: the new test has the old one's retry and refusal, and adds missing fields and queries. | |
| Two compatibility rules compare with the active version only | Sound. Types, numbers and homes still compare with every version, and a dropped effect falls back on the version that emitted it. | |
| Replica moves exempt from the step counts | The exemptions were already gone. | Their mechanism is removed |
| "An intact replica was wiped" is off for any machine with a target (`ba81d70`) | Weaker: that was every machine of the replacement tests. | Only machines that a target has omitted |
| Node counts 2 and 3 became 1 and 3 (`ab630ea`) | A case was lost. | All three run |
| The uniqueness of operator actions' leaves was dropped (`1ac9af9`) | Restored by `11b7a19`, with the fix. | |
| The batch limit's test has 100 ms instead of 20 ms (`ca7a6df`) | The controller's target changed in that commit; the expected value is still exact. | |
| The simulator rolls forward only from an archive that is not empty (`f1a6178`) | Right: the restore now refuses one, and `TestBackupAndRestore` requires that. | |
| Pinned roots and state digests changed three times | Each came with a change of format; the roots changed once. | |

## The attempt numbers

The first failing seeds no longer reproduced. With the strict check and only uneven rollbacks, 3 of 1,200 seeds failed. A trace
of each attempt showed the same in all three: the second command's entry had the same epoch and an earlier term than the first's,
and was stamped before the copies. So it was an old leader's tail, as had been inferred.

## A stall that the same run found

One seed never finished the comparison of channels. A partition had two cold starts within one second, with the rollback between
them, and the second epoch drew the smaller ID. Its peers had logged the lost one, and ignored it for good.

| Option | Verdict |
|---|---|
| Put milliseconds into the ballot | Takes random bits from simultaneous proposers, and a round can be ahead of the clock anyway. |
| Wait a second before each cold start | Every power loss pays, and it has the same gap. |
| Halt | Permanent, although no transaction need be lost. |
| **A leader that confirms its leadership after hearing of a later epoch forces another cold start** | Chosen. It equals a restart, which is always safe. That seed resumes after 0.26 s. |

My first version relied on the clock to pass the lost ID. In another seed a wrong clock had put it two days ahead, and the
partition began cold starts without end. The replicas now promise the lost ballot, so one cold start exceeds it.

## Fuzzing

The new fuzz tests found one fault: a leaf with a zero decision had a second, longer encoding. The parser now refuses it.

## Two later changes

| Change | Verdict |
|---|---|
| `restart-cold-start` waits for any restarted node to freeze, not for the first (`0f30b40`) | As strict: the interruptions still begin only once a cold start has frozen a replica. |
| The simulator stops waiting for a divergence that a snapshot has discarded (`0e128a6`) | Seeds 204402 and 206477 at `ad6ed38` waited for a detection after a snapshot had replaced the corrupt rows. An independent review found the first replacement weaker, since it watched one row. It now requires that every corrupt row is gone, and a later divergence of that machine fails the run. A second review found a narrower gap: after a discard, a faulty installation that kept rows derived from the corrupt ones would be caught only by the scrub or a query. The fault now compares all rows with another current replica, after a discard and after a rebuild, and its injector also sees range deletions. |

## The snapshot gate's tests

The [comparison of states](divergence.md#a-comparison-outside-the-log) replaced the gate, and its three tests moved from `partition` to
`replica`, where they run real transfers. This section is by the author of that change.

| Old test | Replacement |
|---|---|
| `TestSnapshotOfADivergedLeaderIsNeverReleased` | The same name and steps |
| `TestSnapshotIsReleasedAfterAConfirmedFullScrub` | `TestComparisonRebuildsTheReplicaThatDiffers`; `TestCompareStateConfirmsOnlyTheStateOfAMajority`, in which an earlier success does not cover a later corruption |
| `TestSnapshotWithoutAWitnessIsReleasedAfterTheTimeout` | Reversed: `TestSnapshotWaitsForASilentWitnessOrAnOperator` |

## The changes after `4da200c`

A model that wrote none of this code read every edit to an existing test, the simulator and the checker.

| Change | Verdict | Action |
|---|---|---|
| The snapshot gate's three tests moved to `replica` | Stricter for snapshots: they run real transfers, and the corrupt row is in the ledger, which the gate skipped. But they were the only tests of the full scrub's log item, which stored logs still contain. | `TestStoredFullScrubStepsKeepTheirDigests` pins the digests that `4da200c` computes |
| A snapshot without a witness is no longer released after 10 s | Safer, and less available: one absent replica of three now stops a group whose third replica needs a snapshot, until it returns or an operator acts. The new test requires both ways out. | |
| The fault `divergence` compares all rows, and its injector sees range deletions | Stricter | |
| The checker reads its sampled roots concurrently | The same comparisons | |
| `TestStateLargerThanItsBudgets` bounds the cache's bytes instead of its rows | As strict: the same budget. | |
| Three storage tests use the new write buffer | The same inputs and assertions | |
| `copyState` builds the key filter during an installation if its chunk size is odd | Both paths run. | |
| `TestOnlyHotPartitionGetsWorkers` passes apply times | The same 200 entries and assertions; both partitions are above the new utilization limit. | |
| The partitions' test network recognizes digests by content instead of by lane | The same delays for the same messages | |
| The control tests' partitions answer a request without an artifact | They model the new request; no assertion changed. | |
| The executor's commit delay is a field | Still 5 ms in the old tests | |
| Two tests of held commit notices were deleted | Their feature was removed in the same commit. | |
| `TestGarbageStaysConstantAsHeapGrows` allowed twice the changes, and an error of 0.30 instead of 0.26 | The count follows from its wider range of heaps. The error needed no change. | 0.26 restored |
| After seed 311902 failed, `divergence` cancels a corruption that is still armed when its wait ends (`857a4fa`) | As strict. A move had taken the replica before any row was corrupted, and the injection then hit a later replica while the fault compared rows. A corruption that has happened has already disarmed the injector, and no assertion or timeout changed. | |
| After seed 400563 failed, a rollback of all disks counts a machine as absent if a replica has moved to it since its copy (`8abb1b4`) | Accepted, but narrower: no assertion or timeout changed, and further damage now waits until that machine has caught up. The failure was of liveness only. The group used its later members although every disk predated the move, and two of those three were empty. The former member still had complete data, so the older members could have resumed. Probably a delayed poll carried the later configuration; that was not traced. | Traced, fixed and restored: [stale-configuration.md](stale-configuration.md) |

Two comparisons with a build of `4da200c` were run once, and are not in the repository:

- The tests of `core`, with one seed, gave the same output digest on both builds after each of about 94,500 entries. Cases that iterate over a Go map were left out.
- Five nodes under load went from that build to `98eb8e1` and back by rolling restarts, with one node wiped between the two. No command failed.
  No snapshot was needed while the builds were mixed. By the code, an old leader's snapshot is refused then, since it has no digest, and a new leader's waits for a majority of new replicas.

The review found one bug: the Go client kept every cancelled call of a partition's backlog while a refused call was at its front.

## The privacy test and the circuit breaker

This section is by the author of the change. `TestNoPatientDataOrTokenReachesLogsOrMetrics` opened the breaker with 20 failing
payouts of one provider. Since [one entity's failures delay no other](failing-intents.md), that takes 128 entities, so the test now
pays 160 providers, each with the marker in its ID and account. It waits for the same log line and keeps every assertion.
Its last check then found that the `sends_*` series, which an alert reads, were absent before a partition's first send. They now always exist.

## Service with a single witness of a snapshot

Five of 2,800 seeds at `9bb71a9` (500010, 501330, 501606, 501895, 502350) timed out in `restart_of_bare_majority`, a fault that is new since
`10794c2`. In each, the stopped machines had been the leader's only current followers. The others trailed by 3 to 25 entries, which the
simulator's log of a few KiB had already dropped, so only the leader could confirm their snapshots. The design refuses that on purpose
([silent-voters.md](silent-voters.md)), and the README lists it as a limit. The test required what the system must not do.

The faults, their timing and the timeout are unchanged. If a claim fails, the simulator now looks for exactly that state in the replicas'
log indexes. Only then does it start the stopped machines, and it still requires service. Any other stall fails as before.

## The changes after `10794c2`

A model that wrote none of this code read every removed or replaced line of an existing test, the simulator and the checker, up to `1faafba`.
Of the benchmarks it read only the assertions. Renames and new helpers with the same assertions are not listed.

| Change | Verdict | Action |
|---|---|---|
| `requireIdle` no longer required that the unanswered bytes are 0 | Weaker: a leak there would end in refusals. | Restored |
| Three tests of the concurrency limit were deleted; a stalled leader answers `unavailable`; a busy partition has one more entry in flight | The limit was replaced. `flow_test.go` has the same three properties, and every expected value is exact. | |
| The tests of `core` and `partition`, and the simulator's faults, run protocol 2 | **Narrower.** A simulated upgrade ends before the faults, so protocol 1 meets faults only in the upgrade tests and a few package tests. The pinned formats still run protocol 1. | [Restored](#faults-under-protocol-1) |
| The simulator no longer skips the reads of a diverged replica, nor counts moved replicas as absent | Stricter | |
| The simulator accepts archive errors while the mount is dropped, and leaves nightly transfers out of the claims' check | Both belong to new faults. The archive is still replayed whole, and `verifyMatching` checks those transfers. | |
| Some kills keep the restart marker; `check` uses bulk calls for even seeds | The old paths still run, less often. | |
| Retry tests, in Go and TypeScript, use the caller's ID; `job_test.go` ignores IDs that were definitely refused | Follows ID renewal, which has its own tests. Every ID that may have run is still counted. | |
| Claims: the largest amount and the overflow of a ledger left `claims_test.go` | Fees now bound both. They moved to `adjudication_test.go` and `rules_test.go`. | |
| Tests use valid claim IDs, codes with fees, and each flag once | The same assertions. The console's test of escaping lost its space, which no ID can now have. | |
| A rollback in `TestCheckCompatibility` and in the control tests declares its dropped names | Follows the refusal of orphaned data, and both outcomes are asserted. | |
| `TestHostFailureIsAnError` allows consumed fuel; replies of the gateway have a body | As strict: all other fields are compared. | |
| The relay test counts relayed batches instead of reading the route | As strict | |
| `TestLargestClaimsFitDefaultLimits` names each rejection; the retry budget's test has three codes | Stricter | |
| The rolling upgrade's versions are one higher | The same steps | |
| The rate search may take more trials | Its steps are now 10%, and the bound follows from them. | |
| The upgrade tests lost the marker file; the test of another credential under protocol 1 now finalizes the upgrade | By this review, with the [new rule](key-scope.md#sends-under-protocol-1). The outcomes are the same. | |

## An old disk while a follower needs a snapshot

This section is by the author of the change. The fault `restart_of_all` required that no epoch ends, also with one old disk. In
seed 600271, on a build shortly before `6f8cd2a`, n2 had just left a network partition, at index 46 of 163, and n3 then lost its disk. Only n1
was current, so n2's snapshot needed n3, whose admission needed n2. The leader began a cold start after 3 s, which is the specified remedy; nothing was lost.

The fault now omits the comparison of epochs if, without the old disk's machine, a minority of some group can catch up from
a log. It still injects both faults and requires service, and every other check applies. A recovering replica could report that it needs a
snapshot too, which would spare that cold start. That changes when one digest suffices, and was not built.

## The changes after `1faafba`

A model that wrote none of these changes read every replaced line of a test, the simulator and the checker, up to `16f41ff`, and the
tests of `345335c`. Of `98eefef` it compared only the 104 lines that call `require` or `waitUntil`, which are equal but for their receivers.

| Change | Verdict | Planted fault | Action |
|---|---|---|---|
| `80a6a63`: stopped machines start for a single witness | The test was wrong, but the exception was **too wide**. In 40 seeds of `restart_of_bare_majority` alone, its condition held 8 times after a restart in which the group recovered unaided. | Three digests required: 10 of 30 seeds of `dead_voter_with_lagging_peers` time out. | The condition must now hold for 20 s. The machines start once in those 40 seeds. |
| `47c6ef5`: a cold start for an old disk | The test was wrong, but the exception was **too wide**. It covered every group, and applied also when there was no copy to roll back to. | No replica resumes: 11 of 20 seeds of `restart_of_all` fail. | Only the affected groups are exempt, and only after a rollback. That applied to none of 62 old disks, and still to seed 600271. |
| `3d6ad6a`: the privacy test pays 160 providers | As strict. The breaker's new threshold is specified, and the missing series were fixed in the system. | An intent's entity in a debug line: fails. | |
| `345335c`: `scope_test.go` | As strict. "Still under protocol 1" expects the same outcomes after the upgrade, and a new test forbids any call before it. | Calls in another scope under protocol 1; an unrecorded scope taken as unchanged: each fails. | |
| `345335c`: the two upgrade tests | The test under load is stricter, with no marker. The fixture's test calls `RecordFirstScopes` itself, so only `TestUpgradeAfterALostReplyPaysOnce` shows that a node does so after a lost reply. | None | |
| The state's model test hints up to 80 keys, across entries | Stricter | None | |
| `BenchmarkClaim` has another workload | It asserts nothing new; its figures are not comparable with earlier ones. | None | |
| Tests pass `--allow-fault-injection`; `upload_limit_test.go` uses accessors; half of `stragglerTicks` is written as 500 ms | The same values | None | |

The two exceptions remain limits of the system: it waits, or begins a cold start, where one digest would have to suffice.
Neither loses data. The five seeds of `80a6a63` no longer reach that state, since any change alters what a seed does.

## Faults under protocol 1

Seeds of 13 modulo 14 now never upgrade. With nothing omitted they failed in three ways, each a
documented difference:

| Failure | Omitted under protocol 1 |
|---|---|
| The restart of a majority changed the epochs | That comparison, and `restart_of_bare_majority`. `restart_of_all` still requires service. |
| A payment that a rollback lost was not recorded | The nightly module and `verifyMatching` in the two rollback modes. Both still run in `minority`. |
| Payments waited for the upgrade after a new credential | `gateway_credential_change`, which `scope_test.go` and `released_scope_test.go` cover |

The first 60 such seeds then passed. All nodes run today's build, and no upgrade happens during a fault.

## When the lagging majority is counted

This section is by the author of the change. With the restart faults made more frequent, 1 of 712 seeds at `128bd2d` still saw a
cold start. Before the restart n2 was only 3 entries behind. By 2 s after it, the leader had compacted them (first index 578, against n2's
last index 574), and n3 had an old disk: the same specified deadlock. The simulator's log of 32 KiB makes that likely; the default is 512 MiB.

The exempt groups are now determined 2 s after the restart, among the members of an epoch. A group that is deadlocked is still so
then, since its leader waits 3 s. If service resumes earlier, no group is exempt.

## The healing test and the node list

`TestThirtyNodesHealAfterLosingNodesAndAZone` compares the node list before and during the loss of a zone. The list gained the field
`liveness` (`c618c20`), which must change then, so the test failed in each of six runs. It now compares the fields that it compared at `10794c2`.

## Independent review of those two changes

| Change | Verdict |
|---|---|
| `8bf0037`: the healing test | The test was wrong, and the replacement is as strict. `liveness` is the only field that `NodePlacement` gained since `10794c2`; ID, address, zone, state and replica count are still compared. Reviewed by reading; the test was not run. |
| `9f70bcb`: the exempt groups | The test was wrong, since a leader can compact after its restart; the author's seed was not replayed. The replacement is **less strict**. It omits replicas outside an epoch from the count, so it also exempts a group in which only a minority has resumed after 2 s, although none lags. |

The same 36 seeds of mode `minority` ran with `restart_of_all` alone. The planted fault imitates intact replicas that fail to resume:
whenever one machine has an old disk, half of the others lose power. The narrower condition also requires that a majority of the group's replicas are
members of an epoch, as they are in the specified deadlock.

| Planted fault | Condition of `9f70bcb` | Narrower condition |
|---|---|---|
| None | No failure; none of 23 old disks is exempt | The same |
| They start with the rest | 8 seeds fail | Not run |
| They start 3.5 s later | **No seed fails; all 12 cold starts are exempt** | 8 seeds fail |

The condition before `9f70bcb` would have exempted none of those 12. Restarts without an old disk have no exemption, so only a fault that
needs an old disk can be hidden. The narrower condition was an experiment, and is not part of this review's commit.

## The upgrade step for `outcome`

Three nodes of `10794c2` paid a gateway that answers `{"data": {"state": "sent"}}`. The steps of the changelog, a rollback, a second upgrade and
`finalize-upgrade` followed, with claims in each phase. Nine claims made nine calls with nine keys, none during a pause. All settled, and `audit replay` matched.

The text omitted the rollback. With `outcome` still in its config, the first node executed the old binary and exited, and `cluster restart` stopped there.
After a pause and the removal of the field, the rollback succeeded. The changelog and the manual now say so.

## Three changes after seeds 700000 to 709999

| Change | Failure | Why the test was wrong |
|---|---|---|
| The narrower condition above is now the test's. | None | It is stricter. |
| Seeds that stay on protocol 1 do not record a local read of the partition whose replica is being corrupted. | 700181, 704605, 707825 | Protocol 1 has no checksums. `10794c2` skipped these reads in every seed; the exemption was removed with the checksums, before seeds of protocol 1 existed. |
| Before a halt, a partition that has kept its epoch may serve. Its reads must contain every acknowledged claim, those that the rollback discarded elsewhere too. | 704614 | The check assumed that every partition cold-starts after a rollback. Here two of partition 0's three replicas had intact disks and resumed by their markers. It answered three strong reads with all 21 acknowledged claims, and halted 0.2 s later. A partition that never stopped does the same while another loses its disks, at `10794c2` too. Partitions with a cold start must still show nothing. |

## Independent review of the three changes of `224ac84`

All runs used that commit, with switches for the old conditions and the planted faults. The four named seeds fail under the old checks, and pass under the new ones.
Without a planted fault, none of the seeds below fails.

| Change | Was the test wrong? | Is the replacement as strict? |
|---|---|---|
| The exempt groups | Yes: too lenient | Stricter. It only adds a condition to the exemption. |
| Reads beside a corrupt replica | Yes: protocol 1 has no checksums | **Less strict, as it must be.** The condition equals `10794c2`'s, and now needs protocol 1 too. It drops that partition's local reads on healthy replicas as well, from the corruption until a client timeout after the rebuild. |
| Service before a halt | Yes: a partition with an intact majority has lost nothing | Equal for a partition with a cold start. For another, reads have a new lower bound. Its commands have only the general checks. |

| Planted fault | Seeds, from 800000 | Failures, new check | Old check |
|---|---|---|---|
| Beside an old disk, half of the machines lose power and start 3.5 s late | 24 with `restart_of_all` alone | 7 | 0 |
| A follower answers strong reads | 16 of protocol 1 with `divergence` alone | 14 | Not run |
| Checksum errors are ignored | 24 of protocol 2 with `divergence` alone | 2 | Not run |
| A partition answers reads before its peers confirm its cold start | 60 of `uneven_rollback` or `restore` | 16, of which 3 in this check | The same seeds |
| A restart marker is accepted with an old disk, so the epoch is kept | Those 60 | 42, all in other checks | The same seeds |

The last row is the fault that the new condition could have hidden. All three changes stand.

## The checker's fault `deploy`

Since `743974c` it ends with one more deployment, of a module of `internal/testmodules/calls`. The test was not wrong; this extends it, and **no assertion is weaker**.
The earlier steps and their random draws are unchanged, an error of the new step fails the run, and no check exempts the time of this fault. This verdict rests on
reading and on passing runs; no fault was planted.

It does change the timing. Background faults run one at a time, so a longer `deploy` leaves fewer gateway faults in a given duration; each still runs at least once.
The checker now also enables the feed, so only `--no-feed` checks a default cluster.

## Reads of a partition that kept its epoch, again

Seed 804639 at `94aa0f0` has the shape of 704614. Two of partition 2's three replicas resumed with intact disks, and it answered one read 0.16 s before
it halted. The provider's total included claims whose home had lost them, and the upper bound of a read counted only claims with a leaf at their home.
`224ac84` had corrected the lower bound alone. In an execution that halts, such a read now gets both bounds of a read before the rollback, and is also
compared with all earlier reads. Reads of partitions with a cold start are judged as before.

A second reader, a model that wrote none of the product, agrees that the check was wrong, and `941d42f` stands. At `94aa0f0` the seed fails with the old check and passes with the new one.
The upper bound of these reads is **less strict, as it must be**: it counts every claim with an unrefused attempt. The lower bound is the same expression, moved into `verifyRead`, and the comparison with earlier reads is stricter.

| Planted fault | Result |
|---|---|
| In that seed, those reads show 1,000 more claims of the provider; one more; only the acknowledged claims that survived | Each fails the new check. |
| A partition answers reads before its peers confirm its cold start; 150 seeds from 804600 at `941d42f` | The same 7 seeds fail with both checks. |

At `941d42f` the seed has another execution, which passes both checks, so it is no regression test.

## The proof of a feed record beyond the final tree size

Seed 904839 failed with `leaf has 0 bytes`. The simulator read the tree size 266, the partition then committed an activation as leaf 266, and the last page of the feed held its record.
The check asked for that leaf's proof in the tree of size 266, which has none. Since `e90463e` it asks for a tree that contains the leaf.

The same second reader agrees that the check was wrong, and **no assertion is weaker**. The seed fails with the old check and passes with the new one. Earlier records use the same tree size as before, and a
later one is still compared with its leaf: given the preceding leaf instead, the seed fails.

## Tests that moved behind the `long` tag

`go test ./...` took 17 minutes on two cores, ten of them beside a hung test; the simulator's fixed seeds alone took 7.5. Those seeds and three files of `e2e`
now need the tag, unchanged, and CI runs them. The three files lost the race detector with that; CI has since got a step that runs them with it. The default tests then took 6 min 53 s on two cores.

A second reader, a model that did not write the change, read the diff and finds it **as strict in CI**: `.ci/run` runs the same seeds, and all five tests of those files with the race detector.

## Reads of the committed state

Two tests asserted the mechanism that [strong-reads.md](strong-reads.md) replaced. Their author changed them.

| Test | Change |
|---|---|
| `TestReadsReturnNoUncommittedWrite` | Its three queries must return the committed value, where they had to be redirected. `TestReadsUseNoUncommittedVersion` has the old assertion, for reads that still run on an uncommitted entry. |
| `TestStrongReadSharesTheRoundOfALaterEntryOnly`, now `TestEntryInFlightConfirmsNoStrongRead` | The first read takes one ReadIndex round instead of none. The paused leader's half is unchanged. |

A second reader, a model that wrote none of the product, finds both **as strict**: they or `TestReadsUseNoUncommittedVersion` fail under the
[planted faults](reads-and-storage-review.md#planted-faults-in-reads-below-the-overlay). `speculation.pml` keeps both assertions on reads, and its lower bound.
Each of its five mutations of reads still violates one; `WITHOUT_LATER_ROUND` is the paused leader of `WITHOUT_LATER_ENTRY`.

## A mutex in `switchingBackend`

`ReadEntries` now reads segments concurrently, so the race detector reported the call counter of the backend in `TestNoIntervalWithoutTheMountLeavesAGap`.
It has a mutex. The writer's calls, which the test numbers, are still sequential, and no assertion has changed.

## The upload limit and the throttle's floor

[large-state.md](large-state.md#a-node-dies-and-is-rebuilt) replaced the limit's counter with permits. Their author adapted three tests.

| Test | Change |
|---|---|
| `TestUploadWaitsForThoseOfOtherGroups` | It holds a permit instead of adding to the counter. The limit must be free one tick after the receiver has caught up, where it had to be free at once. |
| `TestUploadWithoutProgressBecomesInactive` | After the same wait, an upload to another receiver must be admitted. One to the same receiver must now be refused for 30 s. |
| `TestSnapshotOfABusyNodeIsSentAtTheFloorRate` | Only a constant's name and a signature. |

The same second reader finds them **as strict**. The added tick is needed, because a permit now ends at a tick; a permit that is never released still fails the test.
Another model agrees, after four planted faults. Both upload tests fail without the release, and without the limit. The second fails with twice the idle time, and the third with twice the rate.

## Other tests that changed from `fc25118` to `c438c75`

That reader also compared every other test, check and model. It agrees with the mutex in `switchingBackend`.

| Test | Change | Verdict |
|---|---|---|
| `TestNodesThatShareNoGroupRestartConcurrently` | 8 nodes at once instead of 37, within 43 restart times instead of 15 | Weaker: nothing tested more nodes, or the divisor. `32394d0` restored the old limits in a test of a configured concurrency, and tests the divisor. |
| `TestAppendListedStrings`, and half of `TestLargeReferenceIndexFindsEveryRowAndPrefetchesAnyRequest` | Deleted with the parser of requests | Weaker: the prefetch, which remains, lost its count of allocations. `32394d0` restored it. |
| The wait behind a blocked loop, in `systemloop/pooled_test.go` | Its text is the same, but its bound, `delayCheckInterval`, rose from 10 to 25 ms | **Less strict, as the product is.** Not restored. A new test requires the exact delays. |
| The simulator's `hasKeptEpoch` | Reads each final epoch once | As strict. |
| The checker's payouts | Calls that pay a recorded refund have their own check | Stricter. Every other call gets the old check. |
| Two tests of the read cache | Sum two indexes | As strict: the same bounds. |
| The floor's test of receipts | Has reads too | As strict. |
| Tests of dials, the answer margin, representable output and the node's cluster; renamed fields and wrapped lines | Set-up, names or layout only | As strict. |

## Terms in session tokens

Since [adopted-suffix.md](adopted-suffix.md), a token's index holds a term too. `TestReadsWaitForNoUncommittedEntry`, `TestSessionTokenNamesTheEntryOfItsCommand` and the
simulator's `verifyCommittedPositions` and `verifyReadPosition` unpack the log index before the same comparison.

A second reader, a model that did not write the change, finds that the tests assumed the old format, and are **as strict**. With a token's index one too high or
one too low, both tests fail. `verifyCommittedPositions` detects the first fault, and `verifyReadPosition` the second. One input differs: a token no longer names an
election's empty entry, so a read just after an election gets the tolerance of one entry that every other read has.

## A delayed message made an even rollback uneven

At `c438c75`, seed 1006173 failed with "a partition halted in mode rollback". That mode restores all disks to one moment, and so permits no halt. One node's disk had been
stuck since before its copy, so the copy equalled the disk, and the node rightly resumed. Two appends that the simulated network had delayed by over a second then reached it from a
process that no longer existed. Its log of partition 2 grew from index 248 to 262, which no copy held, while partition 1 stayed at the copies' moment. The cold start adopted both logs, and
the two partitions halted, as they must when their histories differ.

The check is unchanged. In that mode alone, a message of the discarded period is now dropped if its receiver has resumed in an old epoch. Rejoining nodes still get such
messages, and so do all nodes in the uneven mode. With that change on `c438c75`, the node's log stays at 248 and the seed passes.

The same second reader finds that **the test was wrong, and the product right**. In the failing run, n3 takes n2 for its leader at 6.67 s and 7.52 s, although n2
is down from 5.70 s to 8.69 s. The new epoch begins at 263. No cold start may drop those entries, since they may have been acknowledged. The reader repeated
the passing run, in which one message is dropped. The check is **as strict, and the faults are slightly fewer**: such a receiver loses the period's messages of every kind and
group, not only appends. In 43 other seeds, 6 of them even rollbacks, none was dropped. The uneven mode keeps that fault, with every check that applies to a halt.

## A partition that kept its epoch had a cold start later

At `dedcba0`, seed 1102159 failed with "a claim was executed between the rollback and the halt". Two of partition 1's three replicas had intact disks, resumed, and
executed one claim in their old epoch, which the check means to permit. A restart of all nodes then caused a cold start, and the check looked only at each partition's final epoch.
It now takes the epoch from the claim's leaves or the read's token, and the final one only for a partition that they do not name. The seed passes with the same digest.

A second reader, a model that did not write the change, finds that **the test was wrong, and the product right**. n1 resumed at 8.01 s and n3 at 11.63 s, claim 125 got
its receipt at 11.64 s, and partition 1's cold start came at 13.72 s. But **the replacement was weaker**, because it trusted the token. A replica that answers from a
restored disk before its cold start names the old epoch too.

The reader tightened it. An operation's own epoch now counts only if the simulator saw a majority of the partition's replicas resume in the old epoch, and the operation
began before it saw one in a later epoch. Otherwise the final epoch decides, as at first. A first version read `Details.Epoch`, and failed seed 1102159: that field is up to a
tick old, and n3 ran for 12 ms. The epoch now comes from the replica's term.

All three checks judged the same executions: the 45 seeds of `uneven_rollback` from 1102159 to 1102454, of which 13 halt. Each fault began at the rollback. The table counts
the seeds that a check rejects, and in parentheses the operations.

| Planted fault | Final epoch | Own epoch (`6e2ad47`) | Tightened |
|---|---|---|---|
| None | 1 (3), wrongly | 0 | 0 |
| Claims are served before the comparison of channels ends | 4 (31) | 4 (31) | 4 (31) |
| Reads are served before it ends | 12 (151) | 12 (141) | 12 (141) |
| The same, and a session read returns its request's token | 12 (151) | 12 (105) | 12 (141) |
| A replica serves session reads before it has caught up | 6 (14) | **0**, and no other check fails | 5 (6) |

The first and last columns differ only in seed 1102159, where a majority did resume. There the check also accepts a resumed replica's reads before it has caught up, as it always
has for a partition without a later cold start. Without a fault, that seed keeps its digest, and the fixed seeds pass.

## The exemptions of the simulator and the checker

A model that had written none of them read each exemption at `19a0720`. Seven were wider than their reason, and were narrowed. The narrower checks have found no product bug.
No existing seed's faults or workload changed. The corrections for seeds 1006173 and 1102159, described above, were reverted in `01c6cad`, so those two false alarms can recur.

| Simulator | Verdict |
|---|---|
| A claim may always get `too_old` | **Narrowed.** Within the retention it needs a cold start at that time, and no earlier receipt. A lost dedup record would have passed. |
| Any read may get `session_lost` after any rollback | **Narrowed** to session reads with a token from the discarded period. |
| Every rollback voids all receipts of transfers and orders, and the orders' proofs | **Narrowed** to that period. Losses before and after it had passed. |
| An unsent intent counts as resolved once any intent was | **Narrowed** to that claim's own intent. |
| The gateway may get an uncommitted intent at any time before a rollback | **Narrowed** to calls after the first copy. |
| A machine that was corrupted once may diverge in every group | **Narrowed** to the corrupted partition. |
| A feed may lose any cursor, or be disabled, at any time after one `feed disable` | **Narrowed** later, by another model, to cursors and enablings that began before that operation returned. |
| A restore's report is compared by log index alone | **Narrowed** to its kept epochs. |
| A transaction may get a second receipt after a rollback | Kept: open bug `retry_returns_second_receipt`. A second leaf still fails. |
| Partitions that kept their epoch serve before a halt; no session reads reference tables after an uneven rollback | Kept: the first is K14. The second leaves those reads untested. |
| The operator starts a snapshot's missing witness; a lagging majority may have a cold start | Kept: K19 and K20. The second also covers the reboot of a witness, which has since been fixed. |
| The operator wipes a replica whose divergence is undecided | Kept: K29. |
| Protocol 1: corrupt rows are read, restarts end epochs, credentials stay, losses are not matched. Below 3, some sessions miss a loss. | Kept: K8. |
| Without `list_url`, rollbacks run no nightly transfers | It hid `old_disks_pay_twice`, and went with that fix. |
| After a halt, the final state and delivery are unchecked; the operator forces a recovery after an uneven rollback | Kept: both are specified. Second payments are still checked. |
| Attempt numbers and pinned versions may repeat after a rollback; read positions are checked only without one | Kept. The last two are wider than needed, since they name no epoch. |
| Credentials change, and refunds run, only without a loss | Kept, as gaps: the daemon records lost scopes, and those modules have no lost-payment handler. |
| Archive calls may fail without the mount; a deployment may exceed 2 s; signatures are sampled | Right. |

| Checker | Verdict |
|---|---|
| `too_old` for any ID before the run's last fence; always for transfers, orders and reference tables | Kept. It accepts a needless cold start, but a history has only the last fence. A receipt followed by `too_old` fails. |
| `too_old` from 500 ms before the end of the retention | Right: that is the permitted lead of a clock. |
| A session may find its register missing | Right: it counts as an empty read, and fails after a write or a read. |
| An incomplete run skips the final checks | Right: `recovery` fails it. |
| A lost claim's retry may get a receipt of the new epoch | Kept: `retry_returns_second_receipt`. It must be marked as replayed. |
| A rejection's proof binds only its request; a failed poll of divergences is ignored | Kept, as gaps. The final poll must succeed. |

The same reader finds **no weaker check** from `fc25118` to `19a0720` in these files. `internal/protocol/node/cluster_test.go` only extracts helpers and adds a query. `.ci/run` runs the models and the
fixed seeds in the background, and still fails with their exit codes. `models/README.md` adds an invariant and three planted faults, narrows who may show half a transaction, and names three more cases as not modelled.

## Planted faults for the new steps

Each fault was planted with a build overlay. A seed's execution changes with the code, so these are no regression tests.

| Step | Fault | Simulator's seed | `quorate check` |
|---|---|---|---|
| Pause of effects | No end of the send lease | 3000006 | `effects-pause`: 22 payments |
| Resolution | The same, without the pause's check | 3000017 | |
| End of a reconciliation | It forgets its backlog | 3000004 | `restore-backlog`: paid twice |
| Resubmission in reverse order | `AcceptLostPayout` books nothing | The simulated claims commute | `restore-backlog`: paid twice |
| Second restore | The first one's cut is ignored | 3000028 | |
| Second restore | Closed records are not reopened | **Not found** in 30 seeds | |
| Return of the original | Histories are ordered by epoch, and writers ignore markers | 3000024 | |
| Disabled feed | An empty record is not decoded | 3000005 | |
| Key rotation | Previous keys do not sign | 3000001 | |
| Discard of sends | A discarded send also runs (not a former bug) | 3000006 | |
| Protocol 2, and its upgrade | A restarted replica applies protocol 3 early (not a former bug) | 3000001, as a stall | |

Seeds 3000000 to 3000699 had four kinds of failure. All but that of 3000432 were errors of the new steps:

- 3000120 dropped the first protocol's scope in a restore, and 3000328 and eight more lacked the record that a restored cluster serves. The daemon writes both.
- In 3000233 and 3000009 a hold under protocol 2 waited for `finalize-upgrade`, as documented. The operator now finalizes if a node logs that.
- In 3000299 a late answer gave a new session its predecessor's lost token. The check now follows that.
- 3000432 required the end of a hold during message loss. One lost message failed a whole pass of the matching, which was safe but slow. The loss was made to end after 30 s of that wait.
  A second reader rejected that, because it hides a stall of the product: [lost_message_repeats_matching](bugs/lost_message_repeats_matching.md) has since been fixed, and that limit removed.

## Tests that had not been seen to fail

The tests of `K11`, `K6` and `dropped_field_lost_in_copy`, and `TestRestartedReplicaReportsItsBacklogUntilItIsApplied`, were each run without their change. All failed but
`TestRetainedLogIsBounded`: without the sender's bound, each replica's own bound still satisfied it. It now also requires that the snapshot is abandoned, and fails.

## The tests of `81f1aa0` and `12f780f`

A model that wrote neither commit read their edits, and finds **no weaker check**. It did not run them without their fixes.

| Change | Verdict |
|---|---|
| `TestRefusesAnEditedPlacement`, the only existing test that changed | Stricter: it keeps its assertion, and also requires the second remedy in the message. |
| `TestRestoredNodeRefusesAPlacementThatWasEditedBeforeItsFirstStart` | Right, but it ignores the exit code: a node that printed the error and served would pass after a minute. |
| `TestUnknownResolutionsCoverAnIntentCreatedDuringAnEarlierHold` | Right. It requires one payment and one review, but not which intent gets which. |
| `TestAppliedResolutionOfALostCommandKeepsPaymentsHeld` | Right: its set-up was asserted outside the expected failure. |

## The console's `followReceipt`

`TestConsole` timed out once beside other load. The helper clicked the link to the page and filled the form at once, but the browser delivers `hashchange` later, which replaced the filled form.
With that event delayed by 200 ms, the same test failed, and no other. The helper now waits until the previous page is gone, and the suite passes with that delay. No assertion or limit changed.

## The edits from `9a8c705` to `0f41240`

A model that wrote none of them read every edit of an existing test, simulator step and model, and of the documents. **One simulator step is weaker, and one promise of availability.**
It found no edit that hides a bug. It ran only what the table says.

| Change | Verdict |
|---|---|
| The simulated operator resumes a leftover pause after a rollback too (`b6292ed`) | **Weaker.** A resume that the archive had not recorded can now be lost, but the step excuses any pause in those modes. It never acted in 9 seeds. With every resume recorded as a pause, `TestResumeEndsALostPause` fails, so that test is the guard. |
| `wasDisabled` (`1381ec0`); the exemption from `requireSameEpochs` and the end of message loss in `releaseHolds`, both removed | Stricter. |
| The counter `replica.append_without_membership` is removed (`21934c9`) | No earlier check is lost, since `fb5cf72` had added it. But its removal satisfies the rule that seeds reach every step: **the simulator does not cover K20's fix**. Unit tests and the model do. |
| `sim/known_bugs_test.go` is deleted | Right. Seed 5000818 passes at `0f41240`, with 50 resends attempted. CI no longer runs it; five direct tests replace it, and the checker is unchanged. |
| Two tests gain an acknowledgement (`c4d7329`) | Stricter: they require the new open record, and keep their counts of payments. |
| `AreAddressesCurrent` is false in the clone and TLS tests (`4dbb62d`) | Necessary: otherwise the original is refused too. The refusals of certificates are unchanged, and K17's README line is narrowed to match. **No test has a heard original with current addresses** any longer; run once, that clone was refused. |
| `TestWitnessWhoseAdmissionCannotCommitConfirmsAfterAColdStart` drops `CommittedEntries` | As strict for the fallback. Without the drop, `TestOldDiskOfTheOnlyWitnessCausesNoColdStart` requires one epoch. |
| `TestFollowerReportsTheCorrectionThatItsLeaderHasNotSeen` is replaced | Stricter: the same two assertions, without the wait in which the lost command could run, and with a second case. |
| `TestExportWaitsForAComparison` expects `unavailable` | As strict: still no row. A new test requires the cause, the release of the snapshot and the retry. |
| `TestDiscardDoesNotSucceedForARetryThatCommits` lists two sends | As strict: the second is the retry in flight. The results of the discards are unchanged. |
| `followReceipt` | As strict: it adds a wait for an event. |
| The repeated `sends discard` exits with 1 (`dcc186c`) | Right, since the discard is still submitted. The test would not notice if it were not: any error gives that code. |
| `TestOneLeaderWithALowerRetentionExpiresNoID` is replaced (`9690d08`) | Right: the fix precedes the entry, which the old test forged. Its successor requires success of each retry, but no longer that it is a replay. |
| The expected failures `K20`, `lost_applied_resolution`, `lost_message_repeats_matching` and `scheduled_query_never_answers` | Each became an assertion. The last now requires the right answer within 20 requests, instead of fewer restarts. |
| `recovery.pml`; all other edits | Stricter: a new step with its failing variant. The others add cases, or follow a change of a helper or field. |
| "Down **or paused** for over 2 minutes" in the guarantees | **Weaker availability**, as the cost of K6's fix: such a majority used to resume, and now needs a cold start's quorum. The changelog lacked that wait, and seven lesser costs; they are added. |
| A pause "outlasts a loss of history" | A new promise. Its exception, an archive outage that lasts until the loss, was only among the limits of matching. It is now the known issue `unrecorded_pause`. |
| Later: two damage tests skip `markers/` (`818878b`); a test's set-up is shared (`8fcfaf7`) | As strict: they still damage a segment, and require the same errors. |
| Later: the model's new variant expects `hasTwoEpochs` (`cd08f8c`) | Right: the first expectation had never been run. No passing search changed. |
| Later: `declined` is refused during a hold (`7bea9f4`) | No existing test changed up to `2225726`, and the changelog has the cost. The simulated operator counts a claim as resolved even if that request is refused, which can now happen in any hold. |

## The decline in `TestReleasedClusterOpensAndContinues`

It declined an intent during a hold, which [is now refused](bugs/decline_during_hold_ignores_lost_resolution.md). A model that did not write the edit finds it as strict: it requires
the refusal, declines after the statement, and keeps every assertion on ledgers and payments. Its loop would also pass over an unrelated error of one attempt.

## The edits from `cc073af` to `91a9eb8`

A model that wrote none of them read every edit of an existing test and simulator check, and two earlier ones. **One check of the simulator and one test of the build are weaker**, each for a known issue.
A counter of the simulator and a lost case are restored. It ran only what the table says.

| Change | Verdict |
|---|---|
| `session_lost` is accepted for a token that names an uneven rollback's lost history (`c1354c7`) | **Weaker**, for [K14](bugs/K14.md); the answer in seed 7000459 is right. It also excused positions of a partition that had kept its epoch, and is narrowed to epochs that have ended. At `0f41240` the seed fails with the old check, and passes with the narrowed one. A position between the first copy and the epoch's kept end is still excused. |
| `verifyTransfers` waits for the answers to all deployments (`c1354c7`) | As strict: the wait is bounded, and the manual says that a deployment goes on after its timeout. |
| The simulated operator ignores the new error of `SupplyStatement` (`2e98617`) | As strict: the hold must still end. The partition tests require success. |
| The expected failure `statement_payment_is_sent_again` is replaced (`2e98617`) | Stricter: its case is one of six, which also require the review and one payment after `resend`. |
| `TestPauseIsAcceptedWhileTheArchiveBacklogIsFull` and `TestPauseIsRecordedOnceTheArchiveReturns` no longer require success (`4b54284`) | Right: that answer changed, and the changelog has the cost. The first now checks the outbox, the second still counts payments, and a new test requires the code. |
| The expected failure `unrecorded_pause` has an old archive instead of an outage (`4b54284`) | Right. A pause in an outage that lasts until the loss **is still undone**, but is no longer confirmed. |
| The tests of `K1` and `K5` make the original unreachable (`35071ff`) | Necessary, and the README is narrowed to match. Their assertions are unchanged, and `restore_predecessor_test.go` has the reachable original. |
| The fixtures' restores pass `--old-node-url` (`35071ff`) | As strict. These restores do not try the addresses in a released backup. |
| `TestLostLineageOfASingleSegmentOfAnOlderRelease` downgrades its segment, and asserts (`54cd0e4`) | Stricter, but it had lost the case of a new segment with a lineage and no marker. That is restored. The loss of both objects of a new segment still looks like a crash. |
| The simulated operator acknowledges lost discards (`0e7ad9c`) | Necessary, since the hold now waits for that. It counted them as overridden payments, so they could satisfy the rule that seeds reach that step; it no longer does. Nothing there checks that the discard was really lost. |
| The hazard tests use `assert`; the names of scope records; the ports of the S3 server; functions extracted in three tests; added assertions | As strict or stricter: every case and expectation is kept. |
| The simulated operator asks for no statement while the bank is down (`d86bafa`) | As strict: the step had parsed an error response, and the hold must still end. |
| `TestCommandsWaitForATrustedClockAndTheFence` and `TestReadCheckSurvivesLostMessagesAndLogsNothing` run their query with a trusted clock (`d3afe46`) | As strict for results; the second now also counts entries. They had shown that queries are answered without a trusted clock. That **availability is given up**, as the changelog and the guarantees say. |
| `TestFindDistinguishesFieldsAndConditionalAssignments` loses its write to the result of an `append` (`f7b7255`) | **Weaker.** With spare capacity that changes package state, and the build accepts it again, as the second release does. A needless refusal was exchanged for a possible wrong answer. A like case is now an expected failure of [indirect_write_passes_build](bugs/indirect_write_passes_build.md). |
| The attempts at K19, K26, K29 and the second receipt | Each revert restores the code and tests exactly. |
| Earlier: the decline in `TestReleasedClusterOpensAndContinues` (`3683f52`) | As strict, as the previous section says. |
| Earlier: the variant that expects `hasTwoEpochs` (`cd08f8c`) | Right. With the same bounds, the model passes with the safeguard (99,766 states) and breaks that assertion without it. The search for a lost entry alone passes (115,521 states), so the first expectation was false. |

## The simulated operator waits for the matching of a statement (`18db88b`)

A model that did not write the edit finds it **as strict**: every check and the limit of 3 minutes are kept, and the product gets fewer statements.

Seed 8000340 timed out at `87753b3`. One statement arrived between the releases of two partitions. The released ones paid again, so each later statement, one every 2 s, had another digest
and invalidated the pass for partition 3. That refusal is required, since a later statement may add a payment.

The seed passes with the edit, but that proves little: its schedule changes before the race. So it was also replayed at `87753b3`, with the wait enabled only after the first releases.

| The operator | Partition 3, refused at 101 s, resumes at | Result |
|---|---|---|
| Never waits | Never | The same timeout and digest |
| Waits 20 s, from 97 s on | 130 s | Passes |
| Waits 60 s, from 97 s on | 147 s | Passes |
| Stops repeating at 130 s | 183 s | Not run to its end |

So the hold ends once the statement stops changing. A real operator whose script supplies a growing statement faster than it is matched prolongs the hold in the same way; the log names the cause, and the manual states the restart.
The wait of 20 s is below the matcher's longest rest, 30 s, so another seed may still time out. The simulator now replaces statements during a pass less often; `TestHoldEndsOnlyWithTheLastAcceptedStatement` covers that refusal.

## The other edits after `35bf2b7`, up to `255bb92`

A model that wrote none of them read them, and ran only the hazard tests.

| Change | Verdict |
|---|---|
| Seven expected failures of the hazard tests are replaced (`9e33b70`) | Stricter: each is now an ordinary assertion. |
| The simulated operator resumes only if the paused partition serves (`82e5998`, seed 8001254) | As strict: a partition that does not serve is not idle, and a halt still fails outside uneven rollbacks. Incomplete: `resumeEffects` addresses all partitions, so a paused one that serves still sends the resume to a halted one. |
| `TestRequestTimeoutOfHoursIsRefusedBeforeItIsRecorded` now requires acceptance (`001d8aa`) | Right, since the limit is removed. **That guard is given up**: a mistyped timeout of hours is recorded again, and lengthens a later hold. |
| Daemon, transport and S3 tests reserve their ports (`0b4fe16`) | As strict: no assertion changes. |
| Functions extracted in `TestVersionThatALostDeploymentBarsGetsNoLostPayment` (`4bae979`) and `newArchivedCluster` (`42856a6`) | As strict: the payment must still be open, and be paid once. |
| Added tests and assertions (`7433ecc`, `a17215b`, `001d8aa`, `42856a6`) | Stricter. |

## The corruption in `TestBenchAndCheckUseAnExistingCluster`

The test failed once, because its one corruption caused no divergence within 3 s and `quorate check` passed. Probably no later entry read those rows; the log cannot show that.
The fault now repeats until the replica diverges, and the test passed 12 of 12 runs. A model that did not write the edit finds the old test wrong, since detection is promised only
on a read, a scrub or a comparison, and the new one as strict for the checker. All of about 12 faults could still stay unread. It also finds the edit of `TestFindReportsIndirectWrites` in `aec9144` stricter.

## Output commit

A second reader compared the tests, checks and models from 4d2887ea with their successors, by reading and without mutations.

| Change | Verdict |
|---|---|
| Tests of automatic declines were deleted | Hid a double payment. Without `SendsHeld`, held intents of other entities had only the reason `manual_hold`, which the manual says to resend. They are `possibly_replaced` now: `TestLostPaymentMayHaveReplacedTheHeldIntentsOfItsEffect`. |
| The `--new-archive` URL test took its backup after a payment | Hid a regression: with an earlier backup, the listing of an edited URL was trusted. The restore records the scope again, and the test has both cases. |
| The checker accepted as many unpaid claims as were declined | Weaker. It now compares by provider and key, and requires that reissues pay exactly those amounts. |
| Home sequences replaced leaf indexes in the workload's order | Lost the check that they are distinct. Restored for each member. |
| Tests of a lost discard, a kept resolution, a slow archive and a second hold were deleted | Their properties still apply. Restored in `partition/lost_decision_test.go`. |
| A lost gateway, pause or `resolve applied` is only listed | Hid double payments. They [keep the hold](manual-hold.md#lost-decisions-that-keep-the-hold) again. |
| The simulated operator continues after an unacknowledged decision | Accepted: only in the outage that ends with the cluster's loss, and the pause is still checked. |
| The lease tests queue a payout by a gateway outage | Accepted: a resume would wait for the archive, and hide a broken lease. |
| One benchmark test is tagged `!race`; CI discovers its jobs | Accepted: its race run used an uninstrumented binary. No test is dropped. |
| Receipts name the decider; rollbacks halt first; `bench` allows 5 s of pending payouts | Deliberate. The workload accepts the home too, for protocol 3. |
| A request timeout of hours, and a key resolved at another gateway | Their tests were deleted, and are restored under their old names. |

## The engine's rewrite

A second reader, a model that wrote none of the changes, compared the tests and checks of `fd612a87` with those of `6d62b082`, by reading. A script left out the hunks that
only add lines or rename identifiers, and listed the 22 test names that are gone.

| Change | Verdict |
|---|---|
| `upgradeAfterLostReply` restarted into this build once instead of twice | Weaker: a start that destroyed the record of the first scope would pass. The second restart is restored. |
| `TestArchivedLedgerEntriesNeverReachEngine` became `TestRowsThatAreDeletedBeforeTheirCheckpointNeverReachEngine`, with the default `DirtyBytes` | Weaker: its 9 MB no longer reached the limit, so "no batch was written" held whatever was counted. The limit of 1 MiB is restored. |
| The test of an entry's results uses batch items | Weaker: single items, which protocols 1 to 3 replay, lost their duplicates, wrong key and failed callback, and no duplicate followed its result directly. Both are restored. |
| The server no longer refuses the feed's reads under protocol 1 | Weaker: nothing tested the refusal of an export. The partition's test now does. The role is allowed deliberately. |
| The tests of the read cache and the write buffer were deleted | As strict. The row table has a successor for collisions, sorting, the shared budget, growth, the end of eviction, scans and Pebble's batches. Growth has 24 MiB instead of 18, and permits no miss instead of 5%. The test of capacity classes went with its code. |
| Three filter tests set `ReadCacheBytes: 1`; one uses keys with `q`; `openStateWithRows` reopens the store | As strict: each keeps its reads from being answered from memory, or by the streams. |
| `TestManyKeysMatchModelConcurrently` has 250 plain entries instead of 500 | Stricter: 500 steps with uncommitted entries, committed reads and snapshots replace them. |
| The entry decoder, the reference index and the throttle have tests in their own packages; core's helpers use accessors | As strict. `awaitScheduledRun` advances to the earliest schedule, which skips none. |
| The idle collection of several entries runs at protocol 3 | Accepted: protocol 4 needs one entry, and has its own test. |
| Slots and both pacers became ticks; trailing followers get batches of 8 | Deliberate. The tick's tests assert exact times, and a single entry still has a test. |
| A new command succeeds after three quarters of the backlog's timeout, not after half | Deliberately weaker: the backlog is now first in, first out. The refusal of the old calls is a new assertion. |
| Upgrades from the first two releases pass through the third; four tests of older peers were deleted | Accepted: the handshake refuses those peers, which a test shows. "Stays at protocol version" is checked only from protocol 3. |
| The privacy test has three locations | As strict for the series. The logs of a single location are no longer searched. |
| Lost decisions are `open` | Stricter in four tests. The simulated operator acknowledges every one, so only the partition's tests and `e2e` cover their remedies. |
| The simulator names rules instead of versions, has another archive backend, and delegates segments | As strict: each rule has the version that it replaces, and no timeout or check has changed. |
| `restoreBackup` stops the node of an earlier restore | Accepted: the refusal was right, and a running predecessor has its own test. |
| The expected failure `restart_forgets_frontier`; the later format is 3 | Right. |
| The partition's harness still executes at commit under protocol 1, although nodes no longer do | Accepted: the package also passes with execution on append, and large entries still execute at commit. |
| After `6d62b082`: the client's fairness test has two of its four cases, and its overload lasts 8 s instead of 12 | Fewer cases, with the same bounds. Each round trip and each set of weights still runs once. |
| After `6d62b082`: the row table's test of scan order follows its new rule; the simulator isolates a replica until it needs a snapshot | Deliberate, and a harder fault. Each scan's rows are still checked. |
| `TestNewestFirstOrderSkipsFinishedCalls` became `TestBacklogSkipsFinishedCalls`; `TestReleasedCallsPrecedeProbesAndNewCalls` calls `runProbe` | As strict for the remaining order: both queues have finished calls before and after the expected one. The second test's assertions are unchanged. |
| `TestPacerObservesThePauseOfABusyNode` was deleted | Accepted: nodes no longer request a pause. The tick pacer's tests assert exact waits for an idle node, a full entry and a query, and bound a node's excessive value. |
| `TestTableDamageAfterOpenIsFault` evicts its rows before the read | As strict: the read must reach the damaged table, and the assertions are unchanged. |
| `TestStateLargerThanItsBudgets` waits 1 s after its flush, and bounds all row memory instead of the cache's chunks | Stricter in what it counts. The wait is accepted: written rows leave at the next eviction, and the old bound omitted them. |
| The limit of methods is 55, for a goal of about 50 | The counts meet the goal: `Machine` and `Node` have 52, `Partition` 45. The test omits other directories, where `ledger.Archive` has over 90, `replica.Replica` 89, `client.Client` 88, `recovery.Recovery` 79, `server.Server` 77 and `storage.State` 59. |

## Row expiry and packs

| Change | Verdict |
|---|---|
| The frontier's lag that must not alert is 16 s instead of 9 s | Deliberate: the alert's threshold rose from 15 s to 20 s. The values that must fire are the same. |
| `requireEqualLocations` expands packs to their segments | As strict: each location alone must list every segment. It no longer requires the same packs, which no reader needs. |
| The simulator renames a rebate's `bank_account`, and omits claims' payouts from the check of rebates | As strict: no rebate has that field now, and the payouts have their own check. |
| The simulated operator acknowledged `ambiguous_claim` | It hid unbooked payments from the ledger's check. The tester removed that rejection, and its unit test now asserts the ledger. |
| The simulator lets a claim with a lost payout remain after the last pass | Deliberately weaker, by the tester: such a claim must now stay. `TestResubmittedClaimStaysWhileALostRequestIsAboveTheFloor` checks when it expires. |

## The wait for the archive before a restore (`12dccbe4`)

A second reader, a model that did not write the change, found `backupTest.waitUntilArchived` stricter. It keeps the condition on the tree size, and adds one on `last_archivable_index`. Both come from one status,
and that index is of an entry that the archive must receive, so the wait ends. No assertion or timeout has changed.
Both versions waited for nothing if a stalled partition missed the status's 0.5 s, since its counts are then zero. The helper now repeats that status.

## Incremental backups and the parallel restore

| Change | Verdict |
|---|---|
| `FuzzLoadPart` no longer checks entry indexes; `FuzzCheckEntryIndexes` does | Stricter: it also checks their number, and that no part faults the store. |
| The seed of `FuzzParseManifest` has a valid name | As strict. The comparison with the object's name moved to `ReadManifest`, outside the fuzzed function. |
| The checker's fault `restore` uses the nodes, kills a worker, and names its backup | As strict: no assertion has changed, and that backup was the newest one before. Two other faults keep the path on one machine. |
| Half of the simulator's restores use a chain that the nodes wrote | Accepted: those seeds omit the check that a failed attempt leaves no parts, because nodes delete nothing. The other seeds keep it. |

## Zones, callers, checkpoints and the tick

A model that wrote none of these changes read them.

| Change | Verdict | Action |
|---|---|---|
| The test of 30 nodes expects a lost zone to heal to four voters | Deliberate, and stricter about voters in a zone. **Weaker:** it stopped checking the survivors' balance. It does not compare the non-voter's root. | `TestEachLostZoneHealsAfterItsDelayAndSpreadsAgain` checks the balance. |
| The simulator requires no service beside a slow or lossy region below protocol 4 | Right: only protocol 4 moves leaders, and the checks after the region's return still apply. | |
| The simulated operator skips a comparison that a region's loss blocks | **Too wide.** From protocol 4 a confirmed checkpoint must suffice, and the skip would hide its absence. | Only below protocol 4. Seeds 7000000 to 7000035 pass. |
| The fixed seeds need not reach each variant of a region's loss | Accepted for its cost. Every earlier counter is still required. | |
| The privacy test has zones; the model's quorum has a new name | As strict. For 3 and 5 machines the values are equal. | |
| The TypeScript proof has a caller; the simulator has callers | Stricter | |
| The tick has no level of 1.25 ms | Deliberate. Each expected value is exact. | |
| The comparison's tests run twice, without checkpoints; K19 is a normal test; dead witnesses start only below protocol 4 | As strict, and the last two stricter. | |
| Two lagging nodes may catch up by a confirmed checkpoint | Accepted. The test of the replica still requires the rule for an absent witness. | |
| Six tests of loaded filters were replaced | Filters are no longer loaded. The bound on memory is 3/2 of the budget instead of 4/3, and that on reads 2% instead of 5%. | |

## A read before a later cold start

Seed 6000014 failed at `2ddac3ea` with "a read succeeded between the rollback and the halt". The check was wrong. Partition 2 had resumed with two intact disks, and
answered four reads at 19.9 s, as [K14](bugs/K14.md) allows. Later faults caused its cold start at 26.3 s, and the check compared only the final epoch.

A read is now also exempt if, when it ends, each of its partitions has an elected leader in the kept epoch and no replica in a later one. A replica that answers from an old disk
before its cold start has no such leader. An exempt read must still contain every acknowledged claim. The check of commands is unchanged. With this change, that seed passes at that commit.
A second reader, a model, accepts this: it is weaker only for reads that K14 already allows, and it uses the state at the read's end, which the final epoch only approximated.

## Nine tests of `9722a29` that lost their names

| Test | Successor |
|---|---|
| `TestPauseIsConfirmedOnlyOnceTheArchiveHasRecordedIt` | `TestDecisionActsInAnArchiveOutageAndIsAcknowledgedAfterIt`, for four decisions |
| `TestHoldOfARestoreOutlastsTheRequestTimeoutOfItsBackup` | `TestConfigWithLostScopesGetsAManualHold` and `TestLoweringTheRequestTimeoutDoesNotShortenAHold` |
| `TestLostDiscardKeepsPaymentsHeld` | `TestLostDiscardIsReportedAndItsPayoutIsHeld` |
| `TestRepeatedDiscardReplacesALostOne`, `TestKeptOrRefusedDiscardIsNotReported` | **None.** Both are restored, and pass. |
| `TestFirstDeclineIsRefusedIfMatchingHasAddedAReason` | `TestDeclineNeedsTheRevisionIfMatchingHasAddedAReason`, which is stricter |
| `TestResolutionThatHidesNoPaymentIsNotReported` | `TestKeptResolutionIsNotReported` had one case of two. The other now has a manual hold, which `TestLostDeclineOfALostCommandNeedsNoAcknowledgement` releases. |
| `TestBuffersReachPebbleAsTablesOrBatches` | `TestCheckpointsReachPebbleAsTablesOrBatches` was **weaker**: it read through the rows in memory. It now also reads Pebble. |
| `TestFindAcceptsWritesThatValuesKeepLocal` | It was an expected failure. `TestBuildAcceptsWritesThatValuesKeepLocal` requires all three cases. |

## Segments that follow the last command

An idle partition logs a signed checkpoint about 2 s after its last command, and archives it up to 2 s later. A restore is stale if that segment arrives between its read of the archive and
its first start. `TestOriginalWithoutItsArchivePaysNothingAfterTheMatchedPeriod` failed so once on starved cores, and in 10 of 10 runs with a delay of 4 s inserted after the restore. The product was right.

| Test | Change | Strictness |
|---|---|---|
| That test | The original loses its mount just before the restore instead of just after it, and the test waits for running writes. | The assertions are the same. The lease is older at the first start by the duration of the restore, and by up to 2 s if a segment is pending. |
| `TestRestoredNodeWaitsForAnOriginalWithoutItsArchive`, `TestSecondRestoreWaitsForTheFirstRestoredCluster` | They wait for running writes too. | The same. |
| `TestBackupAndRestore` | It waits for the last payout and checkpoints before it leaves one old node running. | Stricter: it also replays the archive. |
| `TestArchiveKeepsProofsAndReplays` | It submits claims until the first is compacted, since a full log keeps its last seconds. | Stricter. |
| `TestNoPatientDataOrTokenReachesLogsOrMetrics` | It waits for a reading of the metrics with every series of the alerts, since only leaders have some. | The reading that it searches must still have all of them. |

Only the first of these was seen to fail. The others were found by reading.

## Lost payouts under expiry, and the restored issuer

| Change | Verdict of a second reader, a model |
|---|---|
| `TestLostPayoutOfAReusedIDIsNotTakenForTheEarlierClaim` expects acceptance instead of `ambiguous_claim`, which the simulated operator no longer acknowledges | Stricter. The test asserts the subject and the whole ledger, and the simulator's check of the ledger now covers those payments. |
| The simulator lets a claim with a lost payout remain | **Too wide.** Any record excused the claim, also a `resubmitted` or `overridden` one, for which no handler has run. Now only an `accepted` one does. The ledger's check still refuses a pending payout, and the unit test checks the time of expiry. |

`TestSettingsForTenantsOutlastARestore` required that a restore keeps the OIDC issuer. Its successor requires none by default, and the same one with `--keep-tokens`. That reader made this change. A third finds it stricter: both outcomes are asserted, and the tenants' limit still is.

## The last edits before `96d24372`

A model that wrote none of these changes read them, and planted the faults that are named.

| Change | Verdict | Action |
|---|---|---|
| `TestOriginalWithoutItsArchivePaysNothingAfterTheMatchedPeriod` removes the mount before the restore | Right, and the assertions are the same. **Weaker in its margin:** the lease is seconds older at the first start, so a matched period that is too short by that much passes. With 2 s taken off the period, every test of the partition passed too. | `TestMatchedPeriodOfARestoreOutlastsTheArchiveLeaseOfTheOriginal` checks the period in simulated time, and fails with 1 s taken off. |
| The other five waits of "Segments that follow the last command" | As strict or stricter. Each waits for the condition that the test needs, and no assertion is gone. The wait for running writes first matched a wrong log attribute, which `1f480ca3` corrected. | |
| Only an `accepted` lost payout lets the simulator keep a claim | Stricter | |
| `requireApprover` lost a parameter; the reference index's test names the fields of a literal; a discard's set-up moved into a helper | As strict | |
| Two lagging nodes wait for `quorate_replica_first_index` instead of six removed segments | Stricter: it is the condition that makes a snapshot necessary. | |

### A command that ran, and was answered `too_old`

An independent recorder, with a dedup retention of 4 s, reported a command whose only HTTP request ran and was answered `too_old`. **The checker was wrong.** The request lasted from 8.84 s to 9.46 s, and the command ran at 8.97 s.
The node that had received it lost all its connections at 8.93 s, so it could not learn the outcome, and the ID passed the floor before the answer. A node delivers a request again in that case, and the home answers a repeat below the floor with `too_old`.
That is the contract: it will never run now, and may have run before. An undecided transaction is found before the floor is compared, so none commits after that answer.

The checker had counted every `too_old` as a refusal. It now excepts one that names the retention, if the ID was within the retention when the request began. It also has a new check, that no command runs after any `too_old`.
With that change the same record passes, the other eleven keep their verdicts, and the planted fault "every attempt of a committed write is refused" is still detected.

### Six tests of `9722a29` that went with its storage

| Test | Property today |
|---|---|
| `TestCachesShareTheirBudgetAndKeepHotRows` | `TestTablesShareTheirBudgetAndKeepHotRows` has the same bounds on the budget, and permits half as many misses. |
| `TestFilterAtItsBudgetIsNotReloadedWithoutDeletions`, `TestFiltersAreReplacedOneAtATime` | Gone with the loading of filters. Their purpose, a bound on reads of old rows, is `TestStartAndNewKeysReadNoOldRow`, which permits none. |
| `TestFilterSizeFollowsLiveKeys` | `TestFiltersStayUsefulWithinTheirBudget` bounds memory and reads. **Nothing tested** that deleted keys cost the filter nothing: `TestShortLivedKeysDoNotFillTheFilter` is new. |
| `TestKeyReadAsAbsentWhileFilterLoadsIsReadableOnceWritten` | `TestKeyReadAsAbsentIsReadableOnceWrittenAndEvicted`, which also replaces the filter twice |
| `TestKeysWrittenWhileFilterLoadsStayReadable` | The same interval now follows the installation of a state. Only the random model covered it, and caught a planted fault after 44 s. `TestKeysWrittenBeforeAnInstalledStateHasItsFilterStayReadable` is new, and catches it at once. |

### Previous values of large rows (`96d24372`)

No fault was found. A row in memory is never flagged as inserted, so its previous value is read from the engine without the filter, and only after the earlier checkpoint is written. The model of the state caught a planted
fault there. The commit had no test of its own: `TestPreviousValueIsCopiedOnlyIfItIsSmall` is new. The copies of small rows stay outside the row budget, but each is smaller than its row in the same write set,
so `NodeDirtyBytes` bounds them: 160 MiB for the dirty sets, and as much for those being written.

## Secondary indexes

| Change | Verdict |
|---|---|
| The third version of the simulator's expiry seeds has indexes | As strict. No check is gone, the second version still expires rows without an index, and deployments draw from all three. |
| `BenchmarkExpiry` logs the item that `FindDueStep` returns | As strict: it is the item that the benchmark built before. |

## Later payments, tracing and the awaited reference version

| Change | Verdict of a second reader, a model |
|---|---|
| The expected failure `reference_version_after_restore` became `TestRestoreServesNoReferenceVersionBeforeAKeptReceipt` | Stricter. It has every cut and a second cold start. It skips a waiting partition, but requires that all serve in the end, and a test of the partition checks that none answers meanwhile. Job visits share the timers' gate. |
| The tests of restored markers also delete `nN.json.founded` | As strict. Without that, the new file would hide the archive's and the peers' evidence. |
| `TestArchiveSurvivesAZoneOnlyWithAMajorityOutsideIt` takes statuses | Stricter. Its eight cases are unchanged, and two are new. |
| The simulated operator has a branch for accepted payments; one route got a role; `makeItem` got an argument | As strict. That branch applies only to a transfer of the ACH module. |

That reader changed three tests, with the behaviour that they assert:

| Test | Before | Now |
|---|---|---|
| `TestAcceptedPaymentLeavesTheOutboxAndEndsAsFinal` | A return after `final` is refused | It reaches the module (`TestReturnAfterFinalReachesTheModuleThroughAReview`). `TestOperatorCanKeepAPaymentFinal` has the refusal. |
| The payer's `TestLostTransferIsNotPaidAgain` | The status is `untracked` | It is `accepted`, and the return restores the balance. |
| The end-to-end test of tracing | Bulk lines have the trace | The same, with `bulk_traceparent`. A unit test has the default. |

## The tests of jobs

| Change | Verdict |
|---|---|
| `authorization_test.go` gives two new routes the role `monitor` | As strict. The failures, which can quote a row, and the actions still need `admin`. |
| The simulator's check of a leaf's caller skipped the subject `payee` | **Weaker than needed.** A leaf of any module or tenant passed with that subject. The exception now needs the billing module's code and the exact caller of a tenant that has started a job, and any other sent command with that subject fails. `verifyJobs` checks the tenant of each completion and of each visited row. |

## The search of the fixed seeds, and the probe of a port

`TestFixedSeedsKeepPromisesAndReachEveryStep` failed after 400 plain seeds and 2,853 CPU-seconds, because none had reached `outcome.undecided_divergence`. A confirmed checkpoint now lets the lagging replica break the tie,
so only a group below protocol 4 is left undecided. The `divergence` fault alone reached it in none of 16 injections, and an aimed fault in none of 12 injections in seeds of any protocol.

| Change | Assertion |
|---|---|
| If a count is still zero, a fault that aims at it runs alone (`rare_steps_test.go`). `divergence_without_witness` reached its outcome in 5 of 10 seeds of protocol 1. `pause_of_delegate` reached `executor.delegation_refused` in at least 2 of 18 seeds. An ordinary fault that no seed has injected also runs alone. | The same: every count must be above zero, and every seed that runs must keep every promise. |
| All ranges share one pool of workers, in rounds. Before, each range waited for its slowest seed. | The same first seeds of each range, now unconditionally. A search adds up to six seeds a round, also counts what the other ranges have reached, and skips the index and job seeds that restore: 11000012 passes, but takes six minutes. |
| `CheckPortsFree` binds without listening. One end-to-end run had found its own reserved port in use: Go's first `exec` clones the process without `ForkLock`, and the clone kept the probe's listener. | No test changed. A program that probes during its first `exec` failed in 129 of 400 runs, and now in none. `TestInheritedProbeSocketBlocksNoListener` is new. |

`TestLargeTimersOfManyPartitionsStayWithinTheMemoryLimit` is unchanged. With 1,792 MiB of the heap on huge pages, its node peaked at 1,510 to 1,683 MiB in eight runs, against a limit of 2,048.

## Second reading of the simulator's search, the floor and point reads

| Change | Verdict |
|---|---|
| The aimed faults and the single pool of `TestFixedSeedsKeepPromisesAndReachEveryStep` | As strict. The first seeds, the final assertion and the check of every seed are unchanged. The two rarest steps may now be reached only under their own fault, not in a combination. |
| `checkIndexes` skips the entries on a machine with planted corruption | Acceptable. The exception is a little wider than the fault: it covers every partition of a machine that has ever diverged, while any replica is corrupt. The other index invariants still run there. |
| The floor's command across two groups takes at least twice the work, instead of three times | Deliberately replaced behaviour: the receipt now leaves before the third entry, and the bound is that of the remaining two. |
| Two tests of `pointread` find their table through the overlap index | As strict. Each damages the same table, and no assertion changed. |

## Second reading of lost payments, the job's caller and the probe

A model that wrote none of these changes read them, and ran nothing.

| Change | Verdict |
|---|---|
| `TestAcceptedPaymentLeavesTheOutboxAndEndsAsFinal` no longer expects `too_old` for a return after `final` | Deliberately replaced behaviour, and as strict. The successor requires that the module gets the return exactly once, after an event, a restore or a lost event. The old assertion stands unchanged in `TestOperatorCanKeepAPaymentFinal`. |
| The payer's `TestLostTransferIsNotPaidAgain` expects `accepted` | Stricter. Both amounts that rule out a second payment are unchanged, and the balance after a return is new. |
| The end-to-end test of tracing sets `bulk_traceparent`; `TestUpdatesNameThePreviousStatus` adds a return after `final` | As strict. No assertion is gone, and a unit test checks both values of the setting. |
| Some simulated events precede the bank's change | As strict. They are additional, and no check changed. |
| The simulator's exception for the subject `payee` | Stricter. Every leaf that it skips was skipped before, and any other command with that subject now reaches a check. |
| `CheckPortsFree` binds without listening | As strict. It still fails on a listener, which the new test asserts. The guards of a reservation still listen, so two reservations cannot overlap. |
| `followPage` reserves one port range for a page instead of one for each block, and takes replacements; the harnesses of the core and the executor have new fields; `backUpAll` is split | As strict. No assertion changed. |

## Protocol 5: versions and the fourth release

| Test | Change | Reason |
|---|---|---|
| `TestRotationWithUnknownOutcomeReturnsTheSecret` | Its mock node sends `Quorate-Direct`. | A real node does, and an indirect 401 is now an unknown outcome. |
| `TestReleasedClusterOpensAndContinues` | The fourth release's case has no intents to resend. | Its loss gets the automatic hold. The ledgers and the gateway's payments are checked alike. |
| `TestRollingUpgradeUnderLoadWithTLS`, `TestNodeChangesUpgradeAndResolutionRunOnceAfterALostReply` | Each version is one higher. | Protocol 5 exists. |

The fourth release stamps the record of an operator's action by the process's clock, so no action finishes under the fixture's clock of 2021. Its fixture was written by
`3cee434d` with one line overlaid, which adds the same offset to that ID. No format depends on it.

A model that wrote none of these changes read those three, and three tests that `75ecb30e` changed.

| Change | Verdict |
|---|---|
| `TestRotationWithUnknownOutcomeReturnsTheSecret` | As strict. Only the mock changed, and it still answers 401 after a lost reply. |
| `TestReleasedClusterOpensAndContinues` | As strict. The three earlier releases still require exactly two reviews. In the fourth, a needless review would leave `UNSENT` or `N2` unpaid, which the unchanged ledgers and the exact list of payments would show. |
| `TestRollingUpgradeUnderLoadWithTLS`, `TestNodeChangesUpgradeAndResolutionRunOnceAfterALostReply` | As strict. Every version in the builds and the assertions moved by one, and no assertion is gone. |
| `TestReturnOfAnUnknownKeyNeedsReview` | Stricter. It requires the refusal without `--revision`, and keeps every other assertion. |
| `TestReturnOfAPaymentThatIsNoLongerListedNeedsReviewOnce` | Stricter. An empty revision must be refused as well as a wrong one. |
| `TestRestoredClusterDoesNotKnowTheGatewaysOfItsLostHistory` | As strict. The function now takes the operation. The end of a reconciliation still gets no names, a release takes the same condition, and the case of a resume is new. |

## Protocol 5: reviews and events

A model that wrote none of these changes read them.

| Change | Verdict |
|---|---|
| `TestIntentThatFailsAWholeBulkCallIsIsolated` waits for the review | As strict. The other four intents must still be applied after 300 ms, the final assertion is unchanged, and it now also forbids an early review. |
| `TestEventIsAcknowledgedOnlyByItsPartition` expects 503 instead of 404 and 410 | **Weaker.** Three rows now have one status, so a denial that hides an unavailable partition would pass, and would escalate the event of a tracked payment. `TestEventIsNotEscalatedWhileAPartitionMayHaveItsPayment` restores that check. |
| The simulated operator no longer waits between the list and the gateway's records; `resolveDuringLeaderPause` waits as long before the list | Stricter. The product must now provide that wait. |
| The simulator's checks of later payments | Stricter. A missing row, an unfinished transfer and a denied event each need a specific cause, and an announced return must reach an overruled transfer. `final returned` is new, and only for such a transfer. It asks only the transfer's partition, and never declines a payment that the bank then applies, so only unit tests cover those paths. |

The end-to-end test of an unmatched event now requires a refusal without `--revision`, and then passes one.

## Protocol 5: the archive and the backups

A model that wrote none of these changes read them.

| Change | Verdict |
|---|---|
| `TestLocationFromBeforeAKeyRotationStaysBehindUntilRepairAll` stores the retired key in the other two locations | As strict. No assertion changed, and each finished rekey stores that key. Without it, the repair now deliberately replaces nothing. |
| `TestReleasedArchivePacksReplaysAndRestores` expects the refusal only below the protocol of packs | As strict. The earlier fixtures keep both assertions, and the fourth must pack without the flag. |
| `TestDamageAnywhereInAChainIsFound` deletes with `mayEndChain` | As strict. The refusal of a parent now holds even with it, and `TestDeleteRefusesTheBackupThatTheNodesContinue` covers the default. |
| The chain test and the simulator deny a listing with `ErrListingDenied` | As strict for a missing permission, which they stood for. Another failure now begins a new chain; a test checks that, but the simulator never injects one. |

That model then changed these.

| Test | Change | Reason |
|---|---|---|
| `TestReleasedArchivePacksReplaysAndRestores`, `TestPackedArchiveServesProofsAndSurvivesAKeyRotation` | They pass `--min-pack-age 0s`. The second first requires that nothing is deleted without it. | `--all` no longer deletes at once. |
| `TestDeleteRemovesTheDirectoriesOfABackup`, and the last step of the end-to-end test of a backup | They require a refusal, and then delete with `--cluster-is-gone`. | One backup may still run, and a restore has used the other. |
| `TestRestoreAndRekeyTakeTheLocationsOfANodeConfig` | It names the backups by the config's URL, and also requires their credentials. | A restore keeps them for that URL. |

A third model, which wrote none of them, read those five. Nobody else has read its two additions.

| Test | Verdict | Action |
|---|---|---|
| `TestReleasedArchivePacksReplaysAndRestores` | As strict. `--min-pack-age 0s` is what `--all` did, and no assertion changed. | |
| `TestPackedArchiveServesProofsAndSurvivesAKeyRotation` | Stricter. It adds the deferral, though only by the printed counts; `TestCopyThatOverlapsThePackerMissesNoSegment` checks the objects. | |
| `TestDeleteRemovesTheDirectoriesOfABackup` | **Weaker.** No test deleted an incomplete backup without `--cluster-is-gone` any more. With a planted refusal of every such deletion, the tests of `Delete` in both packages passed. | `TestAbandonedBackupIsDeletedWithoutEndingTheChain` fails with that fault. |
| The last step of `TestBackupAndRestore` | Stricter. It adds the refusal, and `TestDeleteRefusesARestoredBackupUntilALaterOneIsComplete` keeps the plain deletion. | |
| `TestRestoreAndRekeyTakeTheLocationsOfANodeConfig` | Stricter for credentials, but **narrower:** it had been the only test in which the schedule continues under a URL that differs from the config's. | It restores under both URLs, and the other must get no credentials. |

The changes of `cf73a15f` to `TestUnreadableDirectoryFailsTheListing` and `TestForeignFilesDoNoHarm` only pass `nil` for a new parameter, which keeps the earlier behaviour.

## Second reading of callers' shares, bootstrap markers and the survival verdict

A model that wrote none of these changes read them, and planted the faults that are named.

| Change | Verdict | Action |
|---|---|---|
| `TestUnfinishedBodiesAreChargedTheirBuffer` replaces `TestUnfinishedBodiesAreChargedTheLimitOfTheirRoute` | It fails with a doubled limit. **Weaker:** each case had a new node, so a charge that was never released passed. | Both cases share one node again, which must end without a charge. |
| The new tests of connection shares, paced refusals, plain HTTP and a revoked token's jobs | Each fails with its fix reverted. **The server could omit the first two** and pass its tests of tenants. | `TestRefusedTenantsConnectionCountsAsAuthenticated` and `TestTenantsRefusalsArePacedAndCharged` fail then. |
| The tests of expired markers now copy the marker, and the expected failure `restored_bootstrap_markers` is gone | Stricter. `TestRestoredBootstrapMarkerFoundsNoGroupWithoutTheArchive` is that failure's case. | |
| `TestRestoredBootstrapMarkersFoundNoGroupBesideAnIntactNode` requests the bootstrap | **Too weak:** it passed although the request outweighed a peer's history. | It requires that the marker is unused, and fails with that fault. |
| `TestThirtyNodesHealAfterLosingNodesAndAZone` expects "unknown" for zone z3 | Right, since its archive has no zone, and the line still excludes a failing or silent group. No test printed "would survive" any more. | `TestZoneIsSaidToSurviveOnlyOnEvidence` does. |
| The expected failure `deleted_index_entries_are_uncounted` is gone | Deliberately replaced bound: 100,000 entries instead of `MaxWrittenBytes`, so its 24,000 entries remain allowed. The successor checks both sides of the new bound. | |
| `TestRotationWithUnknownOutcomeReturnsTheSecret` sends `Quorate-Direct` | As strict. The command line still gets definite 401 and 403 from real nodes. | |

## Second reading of index snapshots and the claims' fixes

A model that wrote none of these changes read them, and ran the added checks.

| Change | Verdict | Action |
|---|---|---|
| The reference model rejects a start month that would split totals | Deliberately replaced behaviour, and every total is still compared. But it has the module's rule branch for branch, so it cannot show that the rule is right. | `TestAcceptedUpdatesKeepEachChargeInThePlanYearOfItsDate` judges by each charge's date. It fails with the rule of `3cee434d`. |
| `TestLostPayoutsDoNotSettleALaterClaimWithTheirID` expects 100 cents as payable instead of overpaid | Deliberately replaced, and as strict: the ledger is compared whole, and the issued, settled and reissued amounts are unchanged. | |
| The end-to-end test of indexes reads with the tokens of a rollback and of writes | Stricter for sessions. It had lost the strong scan after the rollback. | Restored |
| `internal/core/index_test.go` omits the cursors' key, and expects the new message for oversized rows | Only that one key is omitted. The old message also proved that both rows were counted. The deleted expected failure has its successors in `index_budget_test.go`. | The count is asserted again |
| The coordinator's fake answers requests for positions, and applies a scan's start | Narrower: a partition could refuse only a page at a cut. | A new test refuses a position, and a page without a cut |

No changed line of `guarantees.md` promises less than that of `3cee434d`. One promised too much: it called every strong read linearizable, although a scan may show only the later of two unrelated commands. It has that condition now.

## Protocol 5: payment matching

A model that did not write this change read it.

| Change | Verdict |
|---|---|
| `TestGatewayThatIsAddedAfterAReconciliationDoesNotInheritIt` runs at protocols 4 and 5, and at 5 expects no inherited hold after the release | As strict. Protocol 4 keeps every assertion, and so still covers `end-reconciliation`. At 5 the inverted one is [the fix](bugs/added_gateway_stops_payouts.md), and is now preceded by a check that the hold existed. A configured gateway that was not released must still keep its hold. The config changes before the release because the release now logs it. Nothing checked that a restored cluster's release names no gateways; `TestRestoredClusterDoesNotKnowTheGatewaysOfItsLostHistory` now does. |

## Protocol 5: expiry and deployments

A model that wrote none of these changes read them.

| Change | Verdict |
|---|---|
| The end-to-end test of indexes takes its session token from the rollback and from writes | **Weaker in one case.** Both sources are new, but the strong walk after the rollback, and the session walk with its token, were gone. They are back. |
| The test of a job's completion expects the fallback | Deliberately replaced behaviour, but **nothing tested** that an entry of protocol 4 still drops the completion. It now runs under both protocols. |
| The tests of expiring keys use dated keys | As strict. The earlier test stands unchanged under protocol 4, and its successor has the same bounds on time. `TestKeyOfATrackedPaymentDoesNotExpire` lost its undated key, which protocol 5 never deletes; both protocols share the check that it tests. |
| `TestHarnessExpiresRowsAndTheirDependents` gives the dependents' table a handler | As strict. No assertion changed. |
| The simulator's feed consumer omits the table `appeals` | As strict. Only the new module has such a table, and the consumer copies its other dependents. No seed compares the deletions of a checked dependent with the feed. |
| The simulator's bound on the speed of a floor covered only `claims` | As strict as before, but the new module's floor was unchecked. Each module now has its own bound. |

## Second reading of the node's memory budget

A model that wrote none of these changes read them, and planted the faults that are named.

| Change | Verdict | Action |
|---|---|---|
| `TestLaterFormatIsRefusedButNotCorrupt` expects format 4 instead of 3 | As strict. It writes `latestFormat+1`, which is now 4, and still requires an error that is not `ErrCorrupt`. | |
| The new tests of a restore's entries, segment writes, the runtime's limit and the overflow's cleanup | Each fails with its fix removed. | |
| `TestRelocationInStepsKeepsEverySyncedEntry` | It fails with each of four faults in the replay and the truncation of copies. **The tests of relocation passed** with copies that survive a reset, and with copies in format 2, which an earlier release would take for a truncation. | `TestResetAbandonsARunningRelocation` and `TestRelocationStagesNothingWhileARollbackIsPossible` fail then. |
| The tests of `memorybudget` | **They pass if the enforcement never calls `LimitRowCache`.** | None |
| The tests of histories | They pass if the checkpoint's batch omits the overflow's last block. The simulated engine makes all batches durable together. | None |

## Shared claim IDs, lost payments' caller and `sync.Once`

A model that wrote none of these changes read them. It planted no faults.

| Change | Verdict |
|---|---|
| The simulator's expiry seeds that begin at protocol 1 deploy `claims` after their upgrade, which precedes their faults | Necessary, since the module needs protocol 4, but **narrower.** No seed now deploys a module with expiry handlers or indexes of claims below protocol 4, and expires its rows after the upgrade. `TestSettingIsRefusedWhereNothingCouldHonorIt` covers only that deployment and the refusal. These seeds, of which CI runs 6000000, also have no claims module, member or provider in their first backup. No claim was submitted before the upgrade in either version. |
| The simulator accepts the caller of lost payments in an operation's leaf | New behaviour, and any other caller there still fails. It does not require that caller, and accepts it in any operation's leaf. `lost_payment_caller_test.go` requires it of the handler's sends and updates. |
| `TestSetFeesOnReleasedDataNeedsTheUpgrade` deploys the fourth release's module before the upgrade, and today's after it | As strict. It keeps each assertion, and adds that today's module is refused before. |
| The end-to-end test of tenants expects a second clinic's claim to be accepted | Deliberately replaced, and as strict. `duplicate_claim` is required of a token without a tenant and of that clinic's repetition, and the first clinic's ledger must be unchanged after the second's reversal. |
| Two tests of `modulebuild` make state unchecked with `var _ = sync.OnceFunc` | As strict. `sync.OnceFunc(main)` no longer makes it unchecked, and no assertion changed. |
| `verifyTodaysClaimsModule` retries its deployment | Necessary, since a node learns of the upgrade later than the control group. **Slightly weaker:** it retries any error, also in a restored cluster, so it hides a transient failure of another kind. A lasting one still fails. |

## Second reading of the spare followers

A model that wrote none of these changes read them.

| Change | Verdict |
|---|---|
| `newDelegatingCluster` reports all voters as current | As strict. A leader now asks only current followers, and a real leader has that list after its first tick. No assertion changed, and each test still names the replica that must write. |

## Second reading of leader placement by delay

A model that wrote none of these changes read them. It planted no faults.

| Change | Verdict |
|---|---|
| The tests of a slow region, a lossy region and the control leader no longer expect a failure | As strict. Each requires the former check, with the same faults and durations. That of the control leader now also requires that there is one. |
| The nodes of `topology/load_test.go` report a delay, of 20 ms at the share from which they count as overloaded | As strict. No assertion changed, and the delay grows so fast that it prevents almost no move that the shares permit. Only `load_latency_test.go` has busy nodes that answer promptly. No test checks that placement settles while the delay is near its threshold. |
| The simulator delays the gossip of the machine with foreign load by up to 13 ms | Necessary, since no leader would move by load without a delay. It changes no invariant and draws no random number, but shifts every seed. Other messages of that machine are as fast as before. |

## Second reading of the clients' overload timeout, and of checkpoints in a drain

A model that wrote none of these changes read them. It then raised the timeout in the TypeScript cluster tests and in the tests of `daemon` too, to the 30 s that they had before.

| Change | Verdict | Action |
|---|---|---|
| `TestPartitionsThatShareABottleneckShareTheWait` and `TestLastingOverloadKeepsGoodput` became one test | Deliberately replaced behaviour. The bounds on goodput and p99 are stricter. No test bounds the busiest partition's share of the refusals, which nothing promises. | None |
| Two tests of the order across partitions are deleted | Their code is deleted too. The bound on a spare partition's delay is stricter. | None |
| The tests of the backlog raise `OverloadTimeout` | As strict. They test its order, and other tests cover the timeout. | None |
| `TestCommandsBegunDuringAColdStartRunOnce` raises `OverloadTimeout` | **Weaker.** It hid that [an outage caused refusals](bugs/outage_becomes_refusals.md). Its load can exceed a busy machine's capacity, where a refusal is right. | `client/outage_test.go` requires no refusal with the default, in virtual time. |
| The clients of `localcluster`, the checker and `startDevBinary` raise `OverloadTimeout` | As strict as before, since 30 s was the limit then. They do not show what the default refuses. The checker's recorded requests are single attempts, and so unchanged. | The same tests |
| The storage and dedup changes | They only add tests. | None |

## Second reading of zones, gateway concurrency and congestion

A model that wrote none of these changes read them, and planted 14 faults.

| Change | Verdict | Action |
|---|---|---|
| `TestAnySingleDeadNodeOfASmallZoneIsReplaced` replaces the expected failure | Stricter: every node, in the same number of rounds, and no lost zone. **It passes without `hasLiveLaggingVoter`.** | `TestDeathOfTheOnlyVoterOfAZoneIsNoFaultOfThatZone` fails then. |
| `TestCallsThatBeginAfterACutKeepTheConcurrency` replaces the expected failure | Stricter: it also requires that all slots return. It fails without each of the three counts of slots. | |
| `TestNewProcessOfADistantPeerIsAccepted` asserts what it had expected to fail | As strict | |
| The new test of joint silence | It fails without each of five conditions. | |
| The new tests of congestion and pacing | They fail without the pacing, either cause of congestion, or the bound on the lag. **They pass if voters in the leader's zone count as survivors,** since no test has distances. Only speed depends on that. | None |

## Retained logs and log streams

A model that wrote none of these changes read them.

| Change | Verdict | Action |
|---|---|---|
| `TestDistantReplicaCatchesUpUnderLoad` has a growing state | Stricter. It fails with the former window of 8 chunks. | The original state, which passes, is a case again. |
| `TestSurvivorThatHasJustInstalledASnapshotResumesItsGroup` leaves the disks no room | As strict. It fails without the checkpoint for a replica that has caught up. | The original disks, which pass, are a case again. |
| `TestRetainedEntriesHoldBackNoOtherGroup` replaces the test that retained entries are not copied | Deliberately replaced, since copying is the design. It is stricter about the entries' content and the log's size. | |
| The end-to-end `waitForCompaction` reports no free space | As strict. It waits for the same first index, and its test still requires the steps of an unwitnessed snapshot. | |
| Four simulator faults leave the disks no room while a replica lags | As strict, with the same durations and conditions. Without that, they would not reach a snapshot. They do not cover a retained log. | |
| Raft's messages have at most 4 KiB in the simulator | Production keeps 256 KiB. No invariant changed, but no seed now has a longer append of several entries. | |
| `TestRetainedLogsAreNotReportedAsData`, the tests of retained files and `startAbsence` (changed by this reader) | The first now writes a real retained file, and expects the same size. The others enable storage format 3, which retention through a restart now needs. No assertion changed. | |

## Lock waits, fenced IDs, the owner check, listings and the console

A model that wrote none of these changes read them. It planted no faults.

| Change | Verdict |
|---|---|
| The four expected failures of `lock_overload_test.go`, and those of a resend's note and of `sdktest`'s jobs, are ordinary tests | As strict, with the same workloads and limits. |
| The test of a fenced ID runs under protocols 4 and 5 | Stricter. |
| `TestKeptDependentStaysWhileThePaymentThatEndsItIsUnfinished` delivers the messages after each pass | As strict. The deletion now needs them, and without the first delivery the row would stay for that reason alone. |
| The expected failure of a reused ID's dependent is an ordinary test | As strict, but **its known issue was wider** than the fix. An owner with another key has [its own](bugs/other_owner_inherits_dependent_mark.md) now. |
| The expected failure of an omitted payment has a return in both readings | As strict. Its earlier case is an ordinary test. |
| `TestDeclineAfterTheSettlementIsAReturn` expects one more count, and the end-to-end test of jobs one more record | Stricter. |

## The hot partition

A model that wrote none of these changes read them.

| Change | Verdict | Action |
|---|---|---|
| `TestEntriesBehindALargeUncommittedOneWaitForTheirCommit` writes 64 MiB instead of 2 MiB, and appends before the first commit | Deliberately replaced, and as strict for the new limit. The dropped case, that an entry behind a skipped one waits too, is the behaviour that was removed. Its opposite and the rollback have new tests. | |
| `TestOnlyHotPartitionGetsWorkers` presets the timings of the hot partition | As strict only by accident. The three assertions that expect no workers had no timings, so their first entry would be serial anyway. Without its limit, each would have failed only through a nil clock. | All of them now prefer workers by timing. |
| `flow`'s model calls `CountQueuedEntries` and `RecordProposal` | As strict. Without a round trip the count is its argument, and no delay is added, so the earlier tests run as before. | |
| `TestUncommittedEntryStaysChargedUntilItEnds`, unchanged | **It failed under the race detector on a busy machine,** where the timer of `releaseTimeout` fired during the test. | It runs in virtual time, with the same assertions. |

The simulator then deferred no entry. With an overlay that reported a quarter of its checks as full, seeds 1 to 40 passed.

## Two simulations outside the race detector

`TestRoundTripOfFullEntriesIsExecutedOnAppend` and `TestLeadershipCrossesALinkThatLosesOnlyEntriesInOneElection` had not finished after several minutes under the race detector, and now build only without it.
A second model found both **as strict**: their bodies are unchanged, each runs on one goroutine, and CI runs the package without the race detector too.
The first takes 13 s even so: its stack shows a checkpoint that undoes all uncommitted entries, apparently after each entry. Whether a real partition with 16 MiB of uncommitted writes does the same was not measured.

## Written dependents, declared updates and cache misses

A model that wrote none of these changes read them.

| Change | Reason | Verdict |
|---|---|---|
| Four tests in `dependent_expiry_test.go`, and `TestKeptDependentStaysWhileThePaymentThatEndsItIsUnfinished`, raise the floor above the dependent's write | The write alone now keeps the row, which would hide the owner check and the awaited payment. | As strict. Without the check of the write count, the lock, the owner's row or the payment, its test still fails. |
| The tests in `result_update_test.go` run at protocol 4 | Only there does an update replace its callback. | **Weaker:** no test bounded the allocations of a result under protocol 5. `TestOrdinaryCommandAllocatesNothing` now does, with the same limit and the real callback. |
| `TestBuildFindsADifferenceThatNeedsAComputedValue` is deleted, and the simulator has no step `core.run_declared_update` | The cluster no longer books such a difference, and no seed runs protocol 4. | Right for protocol 5. The upgrade's table names the fault of protocol 4. |
| The expected failures of work without a caller and of a loop over a large input are ordinary tests | Both are fixed. | As strict. The first [covered no call](bugs/finalization_ends_old_timer.md). |
| The expected failures of a dependent and of package state have narrower cases | Their earlier cases are ordinary tests. | As strict. |
| `CountMarkedCards` and the rewriter's tests read only the card table | The line table follows it. | As strict. |
| `TestOutputIsStable` in `sandbox/rewrite` has a new hash, without a new sandbox version | Loads mark the line table, which changes no fuel and no guest memory. | Right. The reader [changed the mark](bugs/sequential_scan_counts_as_misses.md), and so the hash, again. Another model has read that: only the byte in the line table differs, and it follows from the fuel, so it is as strict. |

## A cold start that waits for the archive

| Change | Reason | Second reading, by a model |
|---|---|---|
| `TestColdStartDuringAnArchiveOutageServesAndHaltsLater` and `TestUnreadableArchiveDelaysNoCommandAndMovesTheFenceLater` are replaced by tests that require refusals | They asserted [the bug](bugs/old_disks_serve_while_archive_unreadable.md). | The first is stricter. **The second passed only for its one timing**, and hid [a bug](bugs/lost_time_is_read_after_comparison.md). It now ends the outage at four times. |
| `losePauseChanges`, `TestRetryOfACommittedDeclineSucceedsDuringAHold`, `TestListingRevealsAnOldCopyOfTheArchive` and `TestLookupFindsAnAcknowledgedEventThatARestoreHasLost` send their first request 3 s after the cold start instead of 2 s | The partition serves after 2.25 s. The requests still fall within the hold. | As strict: each still requires the hold, or the state before the look-up, after its request. |
| `TestColdStartAcrossAnAcceptedGapHasAManualHold` and `TestReturningOriginalDoesNotDisplaceItsSuccessor` no longer wait for service without the archive | There is none. The first now requires `not serving`. | The first is as strict. **The second was weaker:** it waited for one partition's new epoch instead of each. Restored. |
| `TestVersionFromAnEarlierControlLeaderRunsOnlyUnderItsProtocol` requires that no request runs, instead of a refused activation | A leader [cannot refuse that](bugs/old_nodes_accept_later_feature.md). | As strict: the harm was the run, and it also requires service after the finalization. |
| `TestKeptTokensOmitOneRevokedInAnArchiveOutage` is replaced by `TestWithdrawalOfATokenSucceedsOnlyOnceARestoreWouldKeepIt` | No restore can know a revocation that never left the lost cluster. The test requires that it does not succeed. | As strict for a revocation that succeeds, and it adds rotations and `--new-archive`. |
| The checker's `restartOriginal` requires a leader that does not serve in every partition, instead of service | An original that has a cold start without the archive no longer serves. It still begins later epochs, and must still stop once the archive returns. | As strict for the epochs, since a leader after a reboot has begun one. But every cold start has a leader that does not serve at first, so it did not check the wait. It now requires 5 s without service. |
| `TestRestoreCountsExactlyIfItHasServed/forced_recovery` makes only the new epoch's directory unwritable, instead of the partition's ledger unreadable | A forced recovery serves only after its comparison. The restore still issues a receipt with no segment or lineage in the archive, which the test now asserts. | As strict: the same final assertion after a receipt that the archive lacks, and it now checks that premise. |
| `TestCutOffNodeStopsAcceptingARevokedToken` also removes the archive | The isolated node now [reads the revocation there](bugs/revoked_token_after_split.md), and answered 401 instead of 503. Without the archive, only the lease can stop it, as before. | As strict. |

## Memory, admission and narrow links

A model that wrote none of these changes read them.

| Change | Reason | Verdict |
|---|---|---|
| `TestLargeSegmentsWaitForTheMemoryOfEarlierWrites` is deleted | Its semaphore is gone. The queue of unwritten segments has the same 64 MiB for every write, and `TestLeadersOfANodeShareABudgetForUnwrittenSegments` covers it. | **Less strict.** No test had a segment above the budget, or a small one that passes the queue. `TestOnlySmallSegmentsAreWrittenBesideOneAboveTheBudget` has both. |
| That test of the budget is an ordinary one | The bug is fixed. | Stricter: half the bytes, and every leader must get its exact segment written. |
| The models of `flow` and of the client pass the request to `RecordAnswer`, and two tests call `newNodeArchive` | The signatures have changed. All the requests have one caller, as before. | As strict. |
| `countReceipts`, `TestHeldRequestsAreBounded` and `TestUnfinishedQueriesAreBoundedForATenantAndForTheNode` | Each has one more assertion. | Stricter. |
| The two expected failures of `narrow_link_test.go` are ordinary tests | The bugs are fixed. | As strict, with the same loads. The burst is watched for 15 s instead of 5. |

## Payment holds and gateway limits

A second model has read these changes, and found each as strict as before.

| Change | Reason |
|---|---|
| `TestKnownBugHoldRecordsNoLossBeyondItsLimit` is replaced by `TestHoldEndsAfterTheLossOfOverTwoMillionPayments` | The bug is fixed. The new test also requires every record and mark. |
| `TestKnownBugCrashOfAllNodesForgetsTheirCalls` is replaced by `TestCallsCountAfterACrashOfAllNodes` | The bug is fixed. The new test has the same limit of 50, a second one, and more orders of restarts. |
| `TestLockedEntityDelaysOnlyItsOwnLostPayment` and `TestRestoredClusterDoesNotKnowTheGatewaysOfItsLostHistory` call changed signatures | Their assertions are the same. |

`TestListOfPendingIntentsHasThoseOfEveryEarlierReceipt` requires the logged intent and `awaits_outcome` during a stranded lock, [instead of a refusal](bugs/effect_list_trails_receipt.md). A second model found it as strict: it keeps the first assertion, and adds the list's content and its wait.
`TestHoldEndsAfterTheLossOfOverTwoMillionPayments` now gives up at the third reading, which is stricter. On the matcher before the parts it then fails in 46 s, where it had still run after 6 minutes.

## Backups and key rotation

A second model has read these changes. The first had moved the assertion of the halt to the fourth release, so the test now returns to this build before the archive does. The second is as strict.

| Change | Reason |
|---|---|
| `TestRestoreRefusesABackupOfDisksOlderThanTheArchive` starts the old disks with the fourth release | This build neither serves nor completes a backup after a cold start without its archive, so only an earlier one writes such a backup. The assertions are the same. |
| Tests of `backup prune`, `backup delete`, and of `archive rekey` beside backups pass the archive or `--backup-keys` | The commands require them now. The simulator and the node's tests accept every history. |

`startSlowTransfer` counts only the transfers that begin at the first row, since a [resumed one](resumed-transfers.md) has a new ID. A second model found that **less strict**: the four tests of leader changes and outages would have passed with a resumed transfer. They now require that there is none.
`TestTransferContinuesAfterARestart` is an ordinary test with the same faults, and no longer runs under the race detector.

`TestNodeThatMayNotListWritesNoBackupUnderARetiredKey` is an ordinary test, since [the bug](bugs/unlisted_writer_uses_retired_key.md) is fixed. Its first rekey must now be refused, and it reaches the recovery with `--use-retired-keys` through `--cluster-is-gone`.

A second model found the one existing test that the fixes of lost payments' sends and of `SetToken` each changed **as strict**: only their set-up has moved into helpers.

## Combined seeds

The first three apply only to the [new seeds](combined-seeds.md), and each followed a failure. A second model has read the code of the first and the third, and found each limited to its stated case.
Another has read the second, and found it **as strict**: the claim follows all faults and the check of single acceptance, and must pass the ledger's check too. Its key alone can satisfy `keyCount > 0`,
so a combined seed does not show that a key from before a fault expires. The other seeds, which pay no such claim, still do.

| Change | Reason |
|---|---|
| In a seed with an upgrade during a fault, a scan may end with `invalid_cursor` if its cursor has the index key in plain text | Only protocol 4 issues such a cursor, and the manual says that `finalize-upgrade` invalidates it. An encrypted cursor must still be accepted. |
| A combined seed pays one more claim before it requires that an effect key expires | A rollback had discarded the upgrade, so every key was from protocol 4, and those stay. The requirement is unchanged. |
| A lost transfer that was declined may begin a second sequence of statuses, if the operator has resent it | The bank then has a second payment, and `TestResendAfterTheReturnOfALostPaymentIsTracked` requires that. Without a resend, a second sequence fails. |
| A transfer that stays paid must have its row, or an operator's acknowledgement as a lost payment | Stricter, also in seeds 8000000 to 8999999. A loss of history had excused the missing row. |
| The fixed seeds require `outcome.lost_job_payment` again | Stricter. 78bc1642 had dropped it without a record. |
| The checker's `payouts` omits the payments of the modules `billing` and `purchases` | They are new, and `jobs` and `expiry` check them. |

## Slices of a listing

[The fix](bugs/return_excuses_omitted_payment.md) removes the second reading that these tests of `internal/protocol/partition` counted. Their gateway states any requested period and lists all payments for it, which breaks the contract once a period is shorter.

| Change | Reason |
|---|---|
| `TestContinuingReturnsLetAnOrdinaryHoldEnd` replaces `TestReturnsOfUnreadPaymentsCostOneMoreReading` | It required the release after two inexact readings, which was the bug. The new gateway lists by period, and has three returns in each reading instead of one. |
| `TestContinuingReturnsLetAManualHoldEndItsComparison` replaces `TestManualHoldEndsItsComparisonWithTheFirstExactReading` | Stricter: the returns never cease. |
| `TestSuccessiveReturnsNeitherRepeatAPaymentNorRestartTheListing` counts only first pages of the whole period | A slice has a first page too, and is no restart. |

A second model read these, and the expected failures that became `TestReturnsInBothReadingsExcuseNoOmittedPayment`, `TestOverdueLookupFailsAloneOnlyIfAnotherPaymentIsFound` and `TestStoredListingIsDeletedInSteps`.
All are as strict, but no test was left of a hold that no slice can end and whose returns then cease. `TestHoldOfAWidenedListingEndsOnceItsReturnsCease` restores that.

It then changed three tests for the [second call of the first page](bugs/return_inside_first_page_hides_lost_payment.md). Another model has read their diff, and found them **as strict**: only the count of calls changes.
A third one read each user of these helpers, and agrees. The unrecorded call never ends a listing, and no test omits a key of the first page. `TestListingKeepsTheRateLimitAndRetryAfter` does not see the interval after that call, which `startPageCall` sets like any other.
It also read `listsKeysOnce` and `lastReturnCall` of `returningGateway`, and added `margin`. Their zero values leave the earlier tests as they were.

| Change | Reason |
|---|---|
| `pagedListing` answers its first call without recording or altering it | Its tests time their returns and failures by the number of a call, which thus meets the same page as before. |
| `largeLoss` counts a reading at its second page | The first one can now take two calls. The expected counts are unchanged. |
| `TestPagesAreFetchedWhileEarlierOnesAreStored` expects two more calls | The second call of the first page, and the call ahead of the first one. |

`TestSecondRestoreMatchesTheFirstLoss` failed once on a busy machine, since `status` met a partition that had served and was searching the archive for lost deployments again. By the code, the manual hold
gives a partition the earliest start of all, which repeats that search and refuses commands meanwhile. The four calls of `status` that directly follow a restore or a cold start in `e2e` now wait while it gives that reason, and still
require exit code 0 and the same text. A second reader found that **weaker**, since [the system was wrong](bugs/repeated_search_stops_commands.md), and restored the four calls with the fix.

## A write ends the check of a dependent

These follow [the rule](bugs/other_owner_inherits_dependent_mark.md) that a written dependent stays. A second model has read them, and found them as strict as that rule allows.
The written case no longer shows that the payment keeps the row, since the write does; the unwritten case still does. The deleted tests required that the row stays, which `TestWrittenDependentLastsAsLongAsAnyNewOwner`
and `TestVerdictSparesACheckedDependentThatWasWrittenDuringItsRound` still require.

| Change | Reason |
|---|---|
| `TestUpdatedDependentWithoutANewOwnerIsDeleted` is replaced by `TestKeptDependentIsDeletedOnceItsHandlerOrItsOwnTimePermits`, and the written case of `TestKeptDependentStaysWhileThePaymentThatEndsItIsUnfinished` expects the row in the end | **The opposite result for a written row.** That deletion was the bug, since the write can be for a new owner. An unwritten row, and one with its own time, must still go. |
| `TestAnswerAboutAnOwnerDoesNotDeleteADependentThatWasWrittenSince` and `TestLockedOwnerKeepsAWrittenDependent` are deleted | They ordered the message about an owner, which no longer exists. |

## The deletion of a backup of old disks

| Change | Reason |
|---|---|
| `TestRestoreRefusesABackupOfDisksOlderThanTheArchive` requires that `backup delete` refuses that backup, and then adds `--cluster-is-gone` | The deletion only makes the last restore choose the earlier backup. It is [refused now](bugs/delete_trusts_lagging_archive.md), rightly: the old disks have served, and `--no-roll-forward` restores that history. A model that did not write the refusal made this change. The other assertions are the same. |

A second model has read that, and found it as strict: the last restore and its payments are checked as before, and the refusal is new.
It has also read these, which are as strict or stricter:

- `TestNodeThatMayNotListWritesNoBackupUnderARetiredKey` requires the refusal that it expected to fail, and still recovers a backup with `--use-retired-keys`.
- `TestNodesWriteABackupRightAfterAnAcceptedLoss` only gains assertions.

## Markers of deletions

A second model has read this, and found it as strict: the undo is still reached in both orders, with the same three assertions, and the new test requires a usable backup with markers.

| Change | Reason |
|---|---|
| In `TestConcurrentDeletionsKeepABackup`, the other command lists no markers | It would now [give way](bugs/deletion_relies_on_its_undo.md), and the undo would not be reached. The assertions are the same. `TestConcurrentDeletionsKeepABackupWithoutAnUndo` has the same interleavings with markers. |

## Slow archives and lost deployments

| Change | Reason |
|---|---|
| `TestArchiveThatIsEquallySlowForAllNodesMovesNoLeader` requires what it expected to fail. Its nodes report a check of the lease that takes a third of a write | The simulated nodes had no such check. A third is what the S3 mock shows. The latencies and the limit are unchanged. |
| The expected failure `unreadable_deployment_bars_nothing` left `TestBarReturnsOnceItsSegmentIsReadable` | That test's client fails the whole search, so no record could help. Two tests now damage the real segments: one with the record, and the expected failure without it. |
| `archiver_memory_test.go` compares `GetWriteDuration` with `StallTimeout` | That was the body of `IsStalled`. |

A model that did not write these three has read them, and found each as strict as before. It then made this change. A further model has read it: the higher limits are the cost of that fix, and leave no slack.

| Change | Reason |
|---|---|
| `TestReadsOfAColdStartShareTheirRoundTrips` allows 10 round trips in the comparison and 9 in the search, instead of 7 | Those 7 were [too few to be right](bugs/endpoint_change_lifts_halt.md). The new limits are the exact counts, and the reads between the two checks are as concurrent as before. |

## Strong reads of different partitions

A second model has read this, and found it as strict. It restored the check of each run's rejection in `TestOutcomeReportsWhetherTheHandlerHasReadTheTime`, which a later change had dropped.

| Change | Reason |
|---|---|
| `TestStrongReadOfAnotherPartitionHasNoEarlierTime` in `internal/protocol/node` replaces `TestKnownBugStrongReadOfAnotherPartitionCanHaveAnEarlierTime` | [The fix](bugs/strong_read_time_across_partitions.md) is in the node, which the partition harness lacks. The skew of 200 ms and the assertion are the same, and it adds lost messages and a step of the clocks. |

## Two checks of the simulator

Both failed on `4b6160ad` for behavior that the manual states. A second model has read the diff, without running the seeds. The second only adds a wait that must end.
The first excuses one more answer, only for its stated case, and requires the review only after a resend.

| Change | Reason |
|---|---|
| A partition may answer `too_old` to the event `accepted` of a transfer that the operator has declined. Its escalation must not get that answer, and after a resend the operator must get a review for `event_after_resolution`. | In seed 14007017 the operator resent a transfer, the bank accepted and declined it, and the operator declined it 0.2 s before the event of the acceptance arrived. That refusal is how a partition tells the node to [escalate](../docs/modules/later-payments.md#late-returns-and-lost-payments), and the gateway never sees it. The check allowed it only after `resolve applied`, and required no review. The module's last status equalled the bank's. The seed fails again if `RecordStatedOutcome` ignores the resend. |
| `rebootSurvivor` also waits until the rebooted machine's replicas have caught up. `requireSameEpochs` is unchanged. | In seed 14007062 a machine rebooted while the control group had three running voters of four, which causes a [cold start](../docs/operating/regions.md#a-further-failure). Only claims were awaited, and they need no control group. Its epoch began 47 ms before the region returned, but after the epochs were read, so the return was blamed. The wait also requires that this cold start ends without the region. |

## The pauses for a slower follower are undone

The tests were never released. A second model has read the diff, and restored the case of a stuck follower, which the second change had dropped.

| Change | Reason |
|---|---|
| `TestSlowerFollowerCatchesUpInOverload` is the expected failure, and `TestMuchSlowerFollowerCatchesUpInOverload` is deleted | [The bug](bugs/slow_follower_never_catches_up.md) is open for every slower follower. The workload is the same. |
| `TestFollowerThatTheQuorumDoesNotNeedCostsNoThroughput` replaces `TestFollowerCostsAtMostHalfOfTheThroughputAndAStuckOneNothing` | It permits no cost, instead of half. |
| `TestFollowerReportsItsDigestsDuringABacklog` is deleted | Only the pauses needed those reports. |

## A kept dependent of protocol 4, and a reference writer

| Change | Reason |
|---|---|
| `newKeptDependentCluster` calls the new `keepDependent` | The tests of protocol 4 share those steps. A second model has read it: the steps and both assertions are the same. |
| `TestReferenceWriterThatDeclaresARemoteCallEndsTheSpeculation` also runs under protocol 4 | It shares its entry with [the tests of a replay](bugs/old_speculation_does_not_replay.md), and now compares the root after every entry. A second model has read both changes, and found it stricter. |

## Shared set-ups of the last expected failures

A model that wrote none of these has read their diff. Each moves a test's steps into a helper, with the same assertions: `offerReads`, `recordActivationOfPeer`, `acceptLossOfCommand` and `applyNextEntry`.
The restore tests had been changed to wait for a repeated search of lost deployments. [The system was wrong there](bugs/repeated_search_stops_commands.md), and they are as before.

## The bar of a staged version

| Change | Reason |
|---|---|
| `TestRecordBeforeTheEndOfTheKeptHistoryBarsUntilItsLossIsAcknowledged` requires a receipt after the release, and no longer during the hold of the next cold start | That is the [cost of a fix](bugs/cold_start_hides_staged_deployment.md), so the test is weaker. `TestStagedVersionBarsDuringEachLaterHoldUntilADeployment` requires the refusal, and receipts after the hold and after a deployment. A second model has read that: it is weaker by exactly that refusal, which replaces a wrong answer. |

## Atomic expiry, overdue visits, held callers and claim IDs

A model that wrote none of these has read their diffs.

| Change | Verdict |
|---|---|
| The tests of marks and rounds run at protocol 5 | Only their cluster's version differs. `atomic_expiry_test.go` has their cases for protocol 6, and the second judgement runs under both. |
| The three expected failures of dependents are replaced | Their mechanism is gone. What an earlier release has left stays until a job deletes it, which has a test. |
| A kept dependent keeps its owner, in the tests of `sdktest` and of claims from an earlier release | As strict: the counts are exact, and the `filing_limit` case is in the test of orphans. |
| The simulator and the checker close the appeals before they require expiry | Stricter, since they also report a dependent without its owner. |
| Seeds that stay at protocol 5 finalize before the expiry checks, and `TestNoPassRunsUntilTheUpgradeIsFinalized` goes from 5 to 6 | As strict: no pass runs below 6, and both require that. |
| `openapi.test.ts` omits the routes of jobs | As strict for every handler. |
| The test of a dropped visit runs at protocol 5, and `TestFailingVisitOutlivesItsRunAndCommitsOnce` replaces the one in `billing` | The first is unchanged, and the second is stricter. |
| The simulator's `verifyRun` allows visits after a completion | Only for the job `pay`. The permanent rows and the failures of a run that was not cancelled are still exact. |
| The recurring timer's expected failure is a normal test | Stricter. |
| `TestRevocationHoldsOnlyTheJobsOfItsToken` no longer expects a pause | **Weaker:** the command still pauses jobs before `finalize-upgrade`, and nothing tested that. The test of mixed builds does now. |
| `TestSharedClaimIDsFollowTheModelThroughExpiry` has the new duplicate rule | It never changed a date, and [hid a second payment](bugs/tenant_squats_ids.md). It does now. |
| `TestHeldJobsWaitAndTakeNoSlot` counts the blocked timers in the status, and requires that none is listed | That follows [a fix](bugs/revoked_token_keeps_timers.md) by this reader, so it has had no second one. |

## Second reading of the tests that were weakened from `3cee434d` to `0ce8378c`

A model that wrote none of these changes read their diffs.

| Change | Verdict | Action |
|---|---|---|
| `localcluster.NewClient` raised `OverloadTimeout` to 30 s for every test | Weaker. | The tests of `e2e` and `daemon` have the users' default. The checker's auxiliary requests and the demo keep 30 s, and state why. The TypeScript client's cluster tests still have 30 s. A workload sends a refused command again by itself, so a slow machine does not fail it. |
| `client/fairness_test.go` counted refusals in its p99, and dropped the bound of five times the median | Weaker, although [an earlier reading](#second-reading-of-the-clients-overload-timeout-and-of-checkpoints-in-a-drain) called it stricter: at three times the capacity, two thirds of the samples were refusals. | Both old bounds apply again, to the receipts alone, beside the new ones. |
| `TestRecordBeforeTheEndOfTheKeptHistoryBarsUntilItsLossIsAcknowledged` no longer required service during a later hold | Its mechanism is gone: the command gate has replaced the bars and their records. | None |
| `TestReadsOfAColdStartShareTheirRoundTrips` allows 10 round trips instead of 7 | The work grew, and the test did not get looser: `40414f4f` added five round trips that check a sole endpoint, and lowered the allowance for the others from 7 to 5. | None |
| `verifyTodaysClaimsModule` retried every error | It was weaker. Since `72d58d7f` it deploys once, and retries nothing. | None |
| The simulator accepted `invalid_cursor` across an upgrade | Gone, with the service of protocol 4. | None |
| It accepts `too_old` for one event of a declined transfer | As strict: only for the acceptance of a transfer that the operator has declined, and it then requires the review, which it did not before. | None |
| It accepts a second sequence of statuses | As strict: it removes one exact prefix, and only for a lost transfer that the operator has resent, which is a second payment. | None |
| Its `prune` accepted every history | It was weaker. `pruneBackups` now runs the product's check, and only an outage of the archive may fail it. | None |
| The claims model follows the module's rule for moving a plan year's totals | Weaker: a fault of that rule was in both. | `modeltest` also derives the totals from the claims' service dates, after every command. With the refusal of a split removed from both the module and the model, 48 of its 150 seeds fail, all in that check. Which updates are refused is still the same rule in both. |

## Second reading of package state, unstarted nodes and spares

A model that wrote none of these changes read them.

| Change | Verdict | Action |
|---|---|---|
| The tests of the alias analysis are deleted, and cases at run time replace them | Their mechanism is gone, but the replacement had a gap: the analysis had refused a write through a standard iterator. | [Fixed](bugs/standard_iterator_hides_state.md), with five more cases |
| A `sync.Once` that fires in a run, and the first use of a `sync.Map`, are rejections | Stricter | None |
| `TestFounderOfAGrownClusterNeedsPeersToTrustItsClock` lets the added node report once | As strict: the assertion is the same, and a new test has the node that never ran. | None |
| `TestOnlyConfirmedLeadersShowThatNothingIsArchived` accepts a leader that does not serve | As strict. The answer is from committed state once the leadership is confirmed, and the test now fails without that confirmation. No leader serves before the archive exists. | None |
| The seeds with spares have no uneven rollback | Narrower. It hides no broken promise, since a group without any disk needs a restore. But spares never meet an uneven rollback that leaves them a replica. | None; the gap remains |
| `requireSameEpochs`, and the wait for a rebooted machine, omit a spare without a first epoch | As strict for every group that had one. `verifySpares` still requires that each spare serves in the end. | None |
| The simulated processors charge an idle spare nothing | Right, as the model charged by role and not by work. No limit or assertion changed. | None |

## The command gate, deletion of backups, and the end of serving old protocols

A model that wrote none of these changes has read their diffs. Of the unit tests that were deleted with protocols 1 to 4, it has read only the names, and of the simulator's changes about half.

| Change | Verdict |
|---|---|
| The tests of bars became `command_gate_test.go` | The mechanism is gone, but one case had no successor: a deployment whose segments are missing. [That was a bug](bugs/missing_segment_hides_lost_decisions.md), and has a test again. |
| The search left `TestChangeOfEndpointHidesNoLossFromAColdStart` | Weaker, since the gate's listing has taken over that duty. `TestChangeOfEndpointHidesNoLostDeployment` restores it, and fails without the listing's checks. |
| Tests commit the admitting step before a command, or wait longer for it; `TestRestoreCountsExactlyIfItHasServed` waits for a status | As strict. The final assertions are the same, and `requireServiceAfterLoss` also requires the refusal. |
| A release during an open deployment is refused earlier; a replica with a segment may lead | As strict. Both assert the new answer exactly. |
| The tests of `backup delete` were deleted | Two were the only tests of rules that `prune` still has: it keeps the backup that the nodes continue, and a backup whose epoch has archived nothing replaces no other. `TestPruneKeepsTheBackupThatTheNodesContinue` and `TestBackupOfAnEpochThatHasArchivedNothingReplacesNoOther` restore them. |
| The tests of the undo, of a full location and of a rekey | The mechanisms are gone. The replacements interleave at every request of a prune, which is stricter. |
| The rolling upgrades from protocols 1 to 4 became stopped ones | The mechanism is gone, and the payment counts are the same. The tests under load drain the outbox first, so only the fixtures have payments in flight. Runs on real processes with such payments paid each once, for all four releases. |
| The simulator runs no faults below protocol 5, and its operator reads all holds in each round | No leader of those protocols remains. The exemptions went with them, and one timeout for all partitions is stricter. |
| `TestOnlyConfirmedLeadersShowThatNothingIsArchived`, and the fourth release in `TestRestoreRefusesABackupOfDisksOlderThanTheArchive` | As strict. The first now also fails if a deposed leader may answer. |
| `stopped_speculation_does_not_replay` moved to the case with another fuel debt | The earlier case now must pass, so that is stricter. |

## Point reads beside writes, and folded filters

A model that wrote none of these has read their diffs. None is weaker.

| Change | Verdict |
|---|---|
| `TestNoViewIsBuiltDuringWrite` and `TestTablesListedBeforeWriteAreIgnored` are replaced | Their mechanism is gone: the view stays during a write, and tables are listed under the mutex. The replacements cover a write that overlaps a flush. |
| `TestMergedRangesContainEveryUnflushedKey` is replaced | Keys are no longer merged into ranges. The model test still requires that no unflushed key gets an old value, and twice as many decided reads. |
| The tests of paged filters and of the limit of tables became `residency_test.go` and two tests of limits | As strict. A zeroed filter must leave every stored key readable, with an exact count of reads. No test changed the residency during reads; `TestConcurrentReadsFindEveryKeyWhileTheResidencyChanges` now does. |
| `TestCheckpointKeepsItsUndoHistoryOutOfMemory` samples in `FinishRead` | As strict: the limit and the least number of reads are the same. |
| The refused `cache_scale` is 257 | It follows the new maximum. |

## Leaders by work, declared updates, and the end of delegation

A model that wrote none of these has read their diffs.

| Change | Verdict |
|---|---|
| The simulator's weak machine recovers after 45 s, since seeds 7000001, 7000002 and 17000008 did not heal | The test was wrong. That machine was new, and its node used about all that its host left it, so a replica must wait. `TestLostZoneHealsOnlyWhereThereIsRoom` now requires that wait. But the new room check also [waited in two cases where it should not](bugs/healing_waits_on_a_node_with_room.md), which is fixed. |
| `TestOverloadMovesLeadersToTheNextZoneUntilItEnds` has a new load, and `TestLeaderWaitsForTheLoadOfANearerZoneBeforeItMovesFarther` is deleted | Weaker: nothing required that the best zone keeps the most leaders, or that the third gets none while the second has room. The first test now requires both, at a lower load. |
| `load_test.go` and `load_latency_test.go` became `leader_order_test.go` | Cooldowns, marks and the threshold of delay are gone. Idle clusters, brief stalls, weak nodes, hot leaders and lost regions have successors. |
| The room test lets the control group move; a mass outage may move leaders; a lagging zone's test counts targets | As strict. No node reports work for the control group, and moving leaders in an outage is the new design. |
| The status of committed state omits `load` from its comparison | As strict. That field holds rates, and no state. |
| The tests of delegated sends and segments are deleted | The mechanisms are gone. The trace test now counts its calls exactly, and `TestIntentWaitsUntilTheArchiveHasItsCauses` keeps the rule about an unwritten segment. |
| The comparisons of a callback with its update are deleted, and the core's tests of updates run at protocol 6 | One definition remains. The table keeps its six cases of protocol 4, and a module of an earlier SDK has a test of its own. |

## Clients, containers, and the timers of held jobs

A model that wrote none of these changes has read their diffs.

| Change | Verdict |
|---|---|
| `TestHeldJobsWaitAndTakeNoSlot` counts three blocked sends, and expects none in the list | The list no longer has a job's timer, which no discard ends. The test had also stopped checking the second partition and the count of failed sends. Both checks are back. |
| The transcript "excess load ends a command at the overload timeout" has the caller's ID | Narrower, since no transcript then ended a command with a generated ID in that way. A second transcript restores that case, with a timeout of 2 s instead of 100 ms. |
| The TypeScript test of an unknown authority expects `invalid_config` from one call | Stricter. It no longer repeats the call, and also covers a wrong scheme. |
| `TestChecksumSettingAppliesWithStaticCredentials` also writes 6 MiB; `TestUnencryptedOrIncompleteURLIsRefused` passes no proxy | Stricter, and as strict. |

## Job visits after a corrupt read

Seed 9000002 failed on `pending_count of a job's run`, and `a67b7ad0` exempted that state. A model that wrote neither has read the change.

**The test was wrong for that seed.** The entry stores `HasReadCorruptValue` and a changed digest with its other writes, so a restart keeps both. One such replica of three is rebuilt, one of two
stops the partition, and a sole one stops its node. None gives a receipt, and a snapshot or a backup needs a comparison with the other voters.

**The system is wrong in a case that the simulator never makes.** Replicas that hold the same corrupt value [confirm each other](bugs/shared_corrupt_value_is_confirmed.md). By the code, a snapshot also ignores
the flag, so a replica that has it can spread its state after the others have lost their disks. That is outside the fault model.

The exemption needs both the injected fault on that machine and the stored flag. It is slightly wider than its reason: it also skips the checks for duplicate visits and for the kind of run, and allows a count that is too low.
That hides nothing while the fault corrupts one replica, whose state it requires to be replaced.

| Other change from `2562ec49` to `445dd1e4` | Verdict |
|---|---|
| Restores with `--new-archive` acknowledge `unreadable:archive`, and one test then waits a simulated minute | As strict. No assertion changed, and a new test requires the closed gate. |
| The test and the model of shared claim IDs refuse any revision's total | Stricter in what they refuse. The accepted copy with an earlier date is now a duplicate, and one with another total replaces it. |
| The tests of revoked timers share their steps, and gain the HTTP route | Stricter |
| `TestHeldJobsWaitAndTakeNoSlot` checks the sends of both partitions | Stricter |

## A segment that is read again

Without the delegation of segments, no fixed seed reached `partition.read_segment_again`, because the simulator's segments are too small to lose their memory. A rare step now makes every write read its segment again, through an archive outage.
No other seed changes. This addition had no second reader.
