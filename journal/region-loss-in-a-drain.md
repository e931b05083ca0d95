# The loss of a region during a drain

## Problem

On 15 machines at 50,000 commands a second, the leaders' region was cut off while 2.5 million payouts drained. The longest gap between one partition's receipts was 5.3 s, and p99 stayed at 2 to 7 s for 55 s. The targets are 1 s and 10 s.

After that loss, two thirds of the groups have no spare voter. Every receipt then needs the log and the digest of every survivor.

## It is not the election

**Wrong guess:** split votes, or a trailing follower that must win. In the simulation of `internal/protocol/node`, with 25, 45 and 65 ms between regions and 20 seeds a row, survivors were paused at random:

| Paused survivors | Mean pause; interval, ms | Gap: p50; p90; longest, ms | Terms in 20 runs |
|---|---|---|---|
| None | | 523; 526; 527 | 20 |
| The first successor | 40; 40 | 549; 760; 870 | 20 |
| The most distant | 40; 40 | 595; 786; 937 | 20 |
| All three | 40; 40 | 832; 1,084; 1,127 | 23 |
| The first successor | 100; 200 | 695; 1,065; 1,221 | 20 |
| All three | 100; 400 | 648; 1,301; 1,552 | 22 |

So the first round nearly always succeeds, and the gap is 250 ms and four round trips, each prolonged by the pauses that it meets. A second run on 15 machines agreed: 31 partitions had gaps of 450 to 610 ms at the cut, and the gaps of 1 to 2 s came after it.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| All groups become degraded in the same second, and each writes a checkpoint. They queue for one commit loop, and a group that needs its next one writes on its apply loop. | In that second run: 3 s of CPU time in a survivor's profile, six blocked apply loops in one dump, and an apply delay of 1.6 s | The first checkpoint is delayed by 100 ms for each partition number, modulo 100. Later ones keep that phase. |
| A leader whose apply loop has stalled hands over, although its successor needs its digest. | The hottest partition lost a leader that had survived the cut, and had the longest gap, 2 s. | No handover for a slow disk or apply loop without a spare voter |
| A drain runs as fast as the leader applies results, so each slower follower falls behind without a bound. The first receipt after the loss waits for that backlog. | By reading. On one overloaded machine, paused followers in region c logged stalled apply loops before the cut and for 14 s after it. | A backlog yields while the majority that would survive the leader's zone trails by over 500 ms. |
| Results precede commands in the log, so a drain keeps its rate when the partition's capacity falls. | By reading | A backlog also yields while commands wait over 50 ms. |
| A busy follower uses the short timeout only if two leading nodes fall silent. With 15 nodes, one can lead all of its groups. | By reading | Any other distant node that falls silent at that time counts. |

A backlog that yields still drains at 1.25 times the rate of new intents, and by 16 intents a commit without any. A follower that trails by over 5 s is ignored, so a stuck one holds no payouts.

| Option for the drain | Verdict |
|---|---|
| Let commands wait for trailing followers | Rejected: it puts the slowest machine into every receipt. |
| A fixed share of the apply loop | Rejected: it slows every drain, and a follower may have any speed. |
| **Pace reservations by the followers' digests** | Chosen. The leader already has them, and the lag is the quantity that the gap depends on. |

## Measured

Six nodes with four partitions at 5,000 commands a second, on four cores of a busy machine, so these are leads. Both nodes of region c were paused for half of the time, 40 ms at a time on average.
A backlog of 17 s began to drain 3 s before region a fell silent. The builds alternated, and all checks passed. One run with the pacing had a later build.

| ms, for each run | Without the pacing of a backlog | With it |
|---|---|---|
| The worst second's p99: single | 1,450; 2,461; 1,856 | 995; 1,489; 1,495; 1,197 |
| Cross | 4,284; 3,190; 2,908 | 1,481; 2,281; 1,809; 1,843 |
| Longest gap | 890; 1,330; 893 | 923; 1,093; 924; 889 |

So the pacing lowers the tail. Its effect on the gap is within the spread: that backlog was too small to leave a follower seconds behind. The other changes have tests, but their own gains were not timed.

## Costs

A lone survivor has a confirmed checkpoint up to 10 s later than before, and 6.4 s with 64 partitions. Until then a lagging voter needs the log. A drain is slower while the rule applies.

## What remains

A follower whose own process is paused at the end of the 250 ms waits for the lease of 600 ms, so the gap beside such machines is near 1 s.

A survivor that took the entries at once has the longest log, and wins every election of its groups. One node so led all 21 partitions of its five, until the handovers 2 to 4 s later, each of which costs four round trips.
