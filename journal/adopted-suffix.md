# Positions in a suffix that a cold start adopts

> This entry describes commit 9f5161b, which was reverted. Its fix is in the product again, from protocol 3: [bugs/lost_position_is_accepted.md](bugs/lost_position_is_accepted.md).

## Problem

At `b7f1793`, simulator seed 990058 failed with "leaf 135 of partition 1 has had two records". Leader n2 was partitioned with uncommitted entries up to
index 99. n3 committed other entries in the next term, and the consumer read the one at 99. All disks were then rolled back to before n3's election. The cold
start adopted n2's log and began its epoch at 100. The cursor was below 100, so it counted as kept.

An epoch and an index do not identify an entry in that suffix. Session tokens had the same check, also in the first release: a session read could miss
what its session had seen, where it should get `session_lost`.

## Options

| Option | Verdict |
|---|---|
| Refuse every position above the winner's known commit index | A lossless cold start would end sessions. |
| A cursor holds a checksum of its record | The check may need the archive, and tokens could not be merged. |
| The epoch record holds the adopted log's last term, and a position is kept if its term is no greater | With the entry's term, it is wrong: an entry of term 2 can commit in term 4, while the adopted log has one of term 3 there. With the issuer's term, it refuses cursors that are in the history. |
| The epoch record lists the suffix's terms | Exact, but a feed block needs its entry's term, and a replay has none. |
| **The leader writes its term into each entry, and the state keeps each term's last index** | Chosen. It is exact by Raft's log matching, and a function of the log, so recovery, backups and the archive keep their formats. |

Only the last was built. A position names the last entry that has a term, not the empty entries after it: otherwise a log that has an empty entry in place of
that one would pass. The term is in the high bits of a token's index. A second token format would break released clients, which decode and merge tokens.

## Cost

An entry grows by 2 bytes, the metadata by about 8, and each partition in a token by 4. Each election adds one row, which is never deleted.

| Partitions in a token | Bytes | Decode, merge and encode, ns (three alternating runs on a loaded machine) |
|---|---|---|
| 8 | 62, now 94 | 505 to 564, now 657 to 694 |
| 64 | 454, now 710 | 3,597 to 3,858, now 4,289 to 4,509 |

A review found that the limit of a token had not grown with it. With 1,024 partitions, four month-long epochs and 32 elections in each, a merged token had
65,537 bytes, so its session could never be used again. The longest varints give 77,825 bytes, and the limit is now 80 KiB, which fits in a request's headers.

## Evidence

The added bytes change the seed's schedule, so its passing shows nothing. A scratch build of `b7f1793` with the same check, but with the terms outside the stored
bytes, kept the schedule: the epoch began at 100, the cursor at 99 got `cursor_lost`, and the seed passed. `partition/adopted_suffix_test.go` and
`core/term_history_test.go` build the scenario directly, and three of their tests fail without the check of the term.

The first version made an export fail after an election, because it compared the snapshot's index with the cursor's. The new tests cover that.

## What remains

- A token that was issued under protocol 1 has no term, and is checked by its index alone.
- Opening a machine reads every term's row, so a rollback of uncommitted entries and a status of the committed state grow with the elections. This is not measured.
- The simulator compares an export with the feed whenever their epochs are equal. In this scenario that could report a difference between two histories.

## Other users of positions

| User | Finding |
|---|---|
| Channels | Their cursors hold a running hash of the messages. |
| The archive | A new epoch archives again from its own `archived_index`, and readers ignore what the parent wrote beyond it. |
| Roll-forward | It selects a backup's entries by epoch and index, so it keeps those of the lost term. Tree sizes or the root at a segment's end then refused the restore, unless the sizes were equal and it stopped before that end. The first archived entry now has a root too. It still refuses such a backup, instead of dropping those entries. |
