# Review of committed reads, transfers and point reads

> Not in the product. This entry describes commit 9f5161b, which was reverted. A bug fix that was ported from it has its own entry.

## Problem

The commits from `fc25118` to `c438c75` gave reads, snapshot transfers, the sandbox's entry and the store's point reads a second path each.
Such a path is wrong if it differs from the first, or if replicas can choose differently. A model that wrote none of them read each commit.
Moves, renames and wrapped lines were compared as Go tokens, and had no slip.

## Faults found

None gave a wrong answer or lost data. Both were found by reading, and not reproduced before their fix.

| Fault | Fix |
|---|---|
| Only a snapshot's sender bounded the retained log, by its own node's writes. A blocked upload of a quiet group kept the whole log of a follower that also hosts a busy one, until its disk was full. | `2801e3d`, with `TestFollowerBoundsItsOwnRetainedLog`. |
| Pebble and the point reader could open 8,192 tables or more, whatever the limit of file descriptors. | `189e8e3`: each gets an eighth of that limit. |

## Planted faults in reads below the overlay

One at a time, in a copy of `f957910`. The simulator ran from seed 0.

| Planted fault | Simulator | Package test that fails |
|---|---|---|
| The read uses the overlay's rows | 9 of 12 seeds fail | `TestReadsReturnNoUncommittedWrite` |
| An uncommitted unlock counts | 13 of 50 | `TestCommittedRowsAreNotReadUnderACommittedLock` |
| A held read outlives the rollback | None of 50, since few reads are held now. `TestNothingFromATruncatedEntryLeaves` fails. | `TestReadsUseNoUncommittedVersion` |
| No ReadIndex round | Not run | `TestEntryInFlightConfirmsNoStrongRead` |
| The session is checked at the executed index | Not run | `TestSessionPastTheFollowersCommitIndexSeesItsWrite` |
| The leader answers before a majority's digests | Not run | `TestStrongReadWaitsForTheDigestsOfACommittedEntry` |
| An uncommitted change of the reference version is ignored | Not run | None did. Now `TestEarlierStateServesNoQueryAcrossAChangeOfReferenceVersion`. |
| The uncommitted end of a cold start's comparison counts | Not run | None did. Now `TestUncommittedEndOfAComparisonPermitsNoRead`. |

## Runs without a failure

| Commit | Run |
|---|---|
| `f1fd470` | `models/check`, 59 searches |
| `2801e3d`; `c438c75` | 286 simulator seeds from 7100000; 125 from 7200000 |
| `291414d` | `quorate check` with the race detector, and kills, wipes, pauses and snapshots |
| `c438c75` | `quorate check` with nine kinds of fault, among them corruption, power loss and a full disk |
| `c438c75` | The released fixtures, and `TestUpgradeFromReleasedBuildUnderLoad` with one more step: the new SDK's claims module was deployed while three nodes ran the release. The committed test deploys it only under protocol 2. |

## Left as it is

- A node's 32 feed streams can queue about 2,000 requests for the object store's 512 slots. Archive writes and proofs wait behind them, in order.
- A quiet group's slow transfer is abandoned for the log bytes of the sender's other groups, since retained entries are not relocated.
- After a call of another module, the caller keeps the rest of its fuel slice. It can pass its limit by up to 1,000,000, equally on every replica.
- Gossip is on a shared loop, so a new catalog is compiled, and a new replica opened, on the thread of the Raft loops.

## Wrong guesses

- The point reader would miss a table that is ingested behind a memtable. `DisableIngestAsFlushable` was already set, for durability; its comment now gives both reasons.
- A module loaded from the cache would lack its input area, and so use other fuel than a compiled one. The image is captured at every load.
- `GetMany` would misplace a row with 4-byte alignment. Every row embeds `UnknownFields`, which holds a string.
