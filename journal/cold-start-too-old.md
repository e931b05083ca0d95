# Why a power loss ended 475,000 commands as too_old

## Cause

After all 15 machines had lost power at 50,000 commands a second, 475,000 ended as `too_old`. That is 9.5 s of the load: the 5 s of the outage, the start and the fence's 1.5 s.
**`quorate bench` chose its own IDs and gave the client no `IDStore`**, so the client could [renew](command-id-renewal.md) none, and every ID from before the fence was lost.

Six processes in three emulated regions, on a busy machine, had 1,000 commands a second. All were killed, and started 5 s later without their restart markers. One run each:

| IDs | The nodes die | `too_old` | Of those, with an attempt in doubt |
|---|---|---|---|
| The caller's, without `IDStore` | At once, with a reset | 6,667 | 28 |
| The client's | The same | 23 | 23 |
| The client's | Silently | 808 | 808 |
| The client's | One in each 0.7 s | 189 | 189 |

I first suspected the silence of a dead machine, since a run on one machine had shown no `too_old`. It explains only the client's silence timeout of 0.8 s, or 40,000 of the 475,000.

## Change

The generator now lets the client renew an ID until it has repeated that command itself. The run on 15 machines was not repeated.
`TestCommandThatNeverRanGetsANewIDAfterAFence` in `internal/verify/workload` fails without the change.

## Why the cluster cannot end them another way

"No node has logged it" is a statement about the disks that have returned. They may be old copies, whose successors ran the command, acknowledged it and were lost. Nothing on a disk shows when
its successor stopped. A replica that ran such an ID would break P2 in just the case for which the fence exists.

| Option | Verdict |
|---|---|
| Fence at the last kept entry, if all replicas return with equal logs | Unsafe: so do five snapshots of one moment. |
| Fence at the end of the archive | Unsafe: receipts precede their segment, and by any time during an outage of the archive. |
| Fence at the machines' boot | Not built. It saves only the start, and not the outage. A boot time is no evidence after a machine's memory was reverted. |
| The client renews any ID from its own `NewCommandID` | Unsafe: the caller may have stored it, and would send it again after a crash. `IDStore` is the caller's consent. |
| The client sends nothing after 300 ms of silence | Not built. It would cut the last 0.8 s to about 0.3 s. |

A command that was written to a connection before its node was known to be dead is in doubt for good. Only its sender can know that a command never left.

## Is the sentence about 0.8 s a weaker promise?

No. `3cee434d` promised `too_old` for the commands "in flight that had not committed, and any other whose ID is older" than the fence, and a renewal only "while every attempt was definitely refused".
A command that is written to a silent connection is in flight, has not committed, and is never refused, so that text already ended it as `too_old`. That release has the same silence timeout, and the same
rule for `IDStore`. The two added clauses only name cases of the earlier sentence.
