# Replica recovery

## Problem

Raft trusts its disk. A replica that returns with an old copy, and meets two lagging peers, helps elect a leader that
overwrites committed entries. A node cannot detect an old copy, so every start has to be treated as one.
[docs/internals/recovery.md](../docs/internals/recovery.md) describes the result. The protocol is simulated, and [model-checked](model-checking.md).

## Where the starting design was wrong

The first four were found by reasoning, before the code was written; the last three by review and tests.

1. **A replica with a snapshot is not yet present.** The design counted an empty replica as absent "until it has a
   snapshot". Counter-example: machines 1 to 3 hold entry e. Machines 2 and 3 are wiped, which is a minority. Both install
   a snapshot from before e, and everything restarts with machine 1 late. Machines 2 to 5 form a quorum of four, and e is
   lost. A replica now stays absent, on disk, until its log reaches the entry that admitted its current ID. Its log may
   still win a cold start; it only does not count toward the quorum.
2. **Epoch lineage does not prove a prefix.** The design compared the (epoch, index) of a replica's committed prefix with
   the leader's list of epochs. After a rollback, the winner can hold an uncommitted entry of term t at an index where a
   late replica applied one of term t+1, in the same epoch. The check passes and the states differ. Since ballots make
   (index, term) unique, the follower now checks one position from the leader's first append against its own log. That
   also removed the lineage from the messages and the state.
3. **Rebuild must not delete at once.** One bug that makes every replica ask for a rebuild would delete every copy. The
   replica now marks itself absent, and deletes only after it has been admitted again.
4. **Terms, votes and the commit index need no disk.** An ID never survives its process, so it cannot vote twice. The
   promised ballot is the only protocol state that is stored, and an election needs no sync. The design also had the epoch
   ID as large as the ballot; it is now 53 bits, so JavaScript clients read it exactly.
5. **"Busy" blocked the whole group.** A replica that was replacing its state told pollers to back off. With its disk
   stuck, the other four never began a cold start. It now does not answer polls. The randomized test missed this because
   it repairs every fault before it checks for progress; review found it and a scenario test confirmed it.
6. **A fixed threshold for a slow disk flaps.** The first rule was a write older than 50 ms that a quorum had already
   committed. With all five disks at 150 to 300 ms, two are always behind the quorum: 5 elections in 2 minutes. Requiring
   50 ms more than twice the quorum's time gave 0, and a stuck disk still moves leadership in 0.43 s.
7. **A leader that cannot receive took 1.49 s to replace**: its quorum check, and then the followers' timeout. Announcing
   the step-down made it 0.99 s.

Snapshots never pass through the Raft library. It refuses one whose configuration lacks the receiver, which is the
normal case for a new ID and before the epoch entry commits. The replica installs the snapshot and starts a new
`RawNode` with the same ID, term and vote, and with the later of its own and the sender's configuration.

## What the tests can detect

The randomized tests passed on their first run, which proved little. So each safety rule was removed in turn, with 200
seeds each. The first fault mix drew independent faults. The second adds a compound one: commit on a bare majority,
damage it, restart everything at different times, and cut off the winner.

| Rule removed | Failing seeds, first mix | Second mix | Scenario test fails |
|---|---|---|---|
| Quorum above a bare majority | 1 | 23 | yes |
| No campaign without the epoch entry | 1 | 67 (run cut short) | yes |
| Phase 2 | 0 | 0 | yes, but only on the missing confirmation, not on a lost entry |
| Absent until caught up | 0 | 0 | yes |
| Prefix check | 0 | 0 | yes |

The last three rules therefore rest on their arguments and scenario tests. With all rules in place, 3,200 seeds of the
first mix and 3,000 of the second passed, each both within the fault model and with most disks rolled back.

## Cost

| Change | Messages per entry and follower |
|---|---|
| Follower acknowledges every append | 4.04 |
| Repeated acknowledgements dropped until the next heartbeat | 3.04 |

The remaining three are the append, its acknowledgement and the commit notice, which the next append carries under load.

A throwaway program ran 5 nodes of 65 groups in one process on 2 cores of an AMD EPYC VM, with real disks, an in-memory
network and a trivial application. The machine was shared and busy (load average 18 to 28 on 32 cores). Four runs:

| Measurement | Range |
|---|---|
| Idle CPU, all 325 replicas | 0.10 to 0.12 cores |
| Elections during 8 s of closed-loop load on every group | 0 |
| CPU per 300-byte entry, five replicas, storage included, one entry in flight per group | 176 to 272 µs |
| One node stopped without a hint, until every group has a leader | 0.55 to 0.57 s |
| That node's start, until 65 replicas have rejoined | 0.15 to 0.30 s |
| Start of all nodes, until all replicas are caught up | 0.42 to 0.53 s |

A fifth run, at a load average near 4, cost 148 µs per entry. Its profile is flat: 20% allocation, 17% `RawNode.Step`,
12% `fdatasync`, 10% `RawNode.Ready` and 8% encoding and sending, partly overlapping. The cost is paid per batch, not per
command, so larger batches are the remedy; it matters most when many groups each carry little load.
