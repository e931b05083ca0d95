# Several stubs, and several generators

## Stubs

One stub cannot take 250,000 payouts a second, and independent stubs would not notice a key that is sent to two of them.

| Option | Verdict |
|---|---|
| A stub for each node or partition | A repeat from a successor or a follower could reach another stub. |
| Nodes choose the stub by the key | It splits each bulk call, so it changes the measured cost, and adds a case to the key scope of real payments. |
| **Any stub forwards a key to its owner** | The nodes are unchanged. Three local stubs took 61 µs of CPU time a payout together, at about 8,000/s in bulk calls, downloads included. |

Only the last was built. The stubs also filter the call log, so a generator downloads only its run.

## Merged timelines

Percentiles cannot be combined, and one generator's gap on a quiet partition is mostly the time between its own requests. Histograms would
fix the first, but not the gaps, nor a choice of failed partitions after the run. So a generator records every operation: 2.4 bytes each, in
columns at 0.1 ms.

A partition counts as failed when the node that answers for it changes. A threshold on its latency would define the unaffected commands as the fast
ones, and polling the status from every generator would load the leaders.
