# Timing the other interfaces

The later figures are in [Earlier measurements](earlier-measurements.md#time-of-each-interface). The earlier ones came from a machine at a load average of 60 to 140, and were two to
three times too slow: 49 ms for a CLI request, and 9,000 claims/s for `submit --file`. So most of the apparent gaps were the machine.
Four remained, and each was profiled.

| Gap | Profile | Decision |
|---|---|---|
| Loading a module from the cache took 0.3 s, most of an empty node's start | 55% was the rewriter, on one core | Functions are rewritten on up to 8 cores, with identical output. Alternately on a loaded machine: 301, 308 and 349 ms before; 218, 207 and 206 ms after. |
| The CLI's process start is over half of a request | Package initializers 38%, none above 1.2 ms; the rest is the runtime and page faults | Unchanged. Only a second binary without the node's dependencies would remove it. |
| A page of 1,000 claims holds the apply loop for 1 ms | Of all queries' time, 40% is the scan in Pebble; the rest is copies, decoding and the guest | Unchanged. Queries on other cores would need a readable snapshot of the write buffer. |
| `submit --file` uses 56 µs of CPU a line | System calls 27%, formatting answers 13%, garbage collection 13%, encoding requests 7% | Unchanged. It is under two cores at 30,000 claims/s. |

The portable memory reset needed no work: the card table is the only path. With a copy of the whole memory instead, a claim of five
lines takes 180 to 195 µs, against 5.7 to 7.0 µs.

Strong reads miss their target under load. Session reads, which need no round trip, miss it too, so the cause is the wait for the
apply loop and not ReadIndex. Starting the ReadIndex round on arrival would remove one of a strong read's two waits. It was not tried.

Proofs were also measured once at 10 million leaves, on the loaded machine (`f4e9663`). Their p50 was 0.35 ms from the state store,
1.4 ms from a directory and 18 ms from SeaweedFS, much like those at 1 million.
