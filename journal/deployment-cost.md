# The cost of a deployment

## Problem

On 300 two-core machines a deployment took 21 s, with a p99 of 18 s. Compiling costs about 1.5 s of CPU time, which the hot leader
took from its commands. The rollout staged eight partitions at a time and waited for their compilers, and sent the artifact
again after each timeout of 1.4 s.

## Where to compile

20 two-core nodes, 4 partitions, 10,000/s. One binary rotated through the options, three rounds. Cells are the worst 2 s
interval; between deployments, p99 was mostly 40 to 70 ms, and up to 124 ms.

| Option | p99 single, ms | Longest gap, ms | Duration |
|---|---|---|---|
| In the node's process | 323, 256, 892 | 132, 106, 162 | 3 s |
| A child process under `SCHED_IDLE` | 125, 166, 104 | 102, 185, 83 | 7 s |
| **The same, stopped for 40 of every 60 ms while the machine is busy** | 104, 89, 171 | 89, 60, 101 | 19 to 23 s |

I expected `SCHED_IDLE` to be free. In an earlier run it still gave a p99 of 1,451 ms, against 2,041 ms in the node's process.
The probable cause is that a virtual machine's idle time is also what its host needs for it. The target is the gap and not the
duration, so the pauses stayed.

A load from the cache took 310 ms, of which about 200 ms was instrumentation. The child therefore returns the instrumented module too.

## The rollout

Transfers and the wait for compilers are now separate requests, so all partitions compile at once. A node decompresses and hashes an
artifact once for all its replicas. Neither was measured by itself. With both and the unpaused child, five nodes with 64 partitions on a
saturated 8-core machine had a gap of 375 ms, against 471, 890 and 1,447 ms; the arrivals alone left about 220 ms. Five more
runs with 8 or 64 partitions gave no figure, because the deployment took 9 to 11 s and outlasted their load.

## During faults

Deployments of 20 to 46 s were reported during faults. In the simulated cluster of three regions, where compiling takes no time, 35 deployments met the loss or interruption of a region,
a killed control leader or a restarted partition leader at different steps. Each was answered within 2.2 s, seven of them as `outcome_unknown` by a node that was cut off.
The rollout therefore does not explain those times. The compiler's pauses on a busy machine, above, can; no such run was traced.

## Not tried

- Sending native code from a follower to its leader. It depends on the CPU's features, and a node would execute a peer's bytes.
- Logging the artifact in chunks, which needs a new protocol version.
