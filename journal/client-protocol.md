# Client protocol

## Problem

A claim may cost 160 µs of CPU over all five replicas. An earlier prototype put one `net/http` request at 82 µs for
both ends, so a request per claim would take half of that. Clients also have to find leaders, survive dead and paused
nodes, and never call a command "not executed" when it may have run.

## Choice

- JSON is converted once, at the edge, to a canonical binary form. Node and client share that code
  (`internal/library/catalog`), so they accept the same requests and produce the same dedup hash.
- One Connect stream per node carries batches in both directions. A batch is whatever is waiting, at the pace described below.
- A call is a small state machine advanced by responses and timers, not a goroutine.
- The node sends a heartbeat every 200 ms. Request timeouts cannot tell a paused node from a slow commit; silence can.
  The client counts silence in its own ticks and in bytes, so neither its own pause nor a large batch looks like a dead node.
- The client sends nothing before the node's first batch. A failure to connect is then known to be "not executed".
- IDs follow the median of the nodes' clocks. Following the last response would let one node with a wrong clock
  spoil IDs, which can never be stamped again.

## Measurements

All on a shared 32-core AMD EPYC VM with a load average of 11 to 15, so differences under about 25% are noise.
`go test ./client -bench SubmitAsync -cpu 4 -benchtime 400000x` runs client and server in one process over loopback,
with a backend that answers at once and a 64-partition session token that changes every 16 commands. Four goroutines
submit. Variants ran alternately.

| Variant | Commands/s, three runs | Bytes allocated per command |
|---|---|---|
| As committed | 137,854; 163,792; 127,431 | 3,010 |
| Repeated session tokens sent in full | 141,663; 179,342; 128,897 | 4,060 |
| Connect's default codec | 145,484; 161,262; 126,611 | 2,990 |
| Generated codec without `MarshalAppend` | 152,554; 125,432; 123,650 | 3,540 |

One synchronous `Submit` at a time took 225 to 252 µs a round trip.

`go test ./internal/library/schema -bench .`, for a claim of two lines:

| Step | Time | Allocations |
|---|---|---|
| JSON to binary | 1.5 µs | 1 |
| `Resolve`, which every replica runs | 0.64 to 0.81 µs | 3 |
| Binary to JSON | 1.1 µs | 1 |

With the node killed while it held a response, the receipt came from another node after 14 ms; with it paused,
after 0.90 s; with it running but not answering, after 6.0 s (one run each, under the race detector).

## The cost of a batch

The client spaced its batches only while 32 requests were unanswered at a node. At 5,000/s for each node and a latency of 4 ms there are
20, so nearly every command had its own packet, and the node sent each response by itself. HTTP/2 passed each batch through further goroutines.

`go test ./client -bench PacedSubmit -cpu 4 -benchtime 2s` counts both ends of one stream, for each command. Each row adds one change
to the row above. Three runs each, alternately, with a load average of 24 to 42; a write is about one packet.

| At 5,000/s | Writes | Reads | Goroutine hand-offs | Allocations | Added latency, ms |
|---|---|---|---|---|---|
| Before | 1.06 to 1.55 | 2.6 to 3.8 | 9.8 to 14.3 | 36 to 40 | 0.7 to 1.1 |
| Both ends wait for a quarter of the unanswered requests, at most 1 ms | 0.44 to 0.48 | 1.1 to 1.2 | 3.8 to 4.2 | 31 to 32 | 1.3 to 1.7 |
| Full-duplex HTTP/1.1 instead of HTTP/2 | 0.35 to 0.39 | 0.7 to 0.8 | 0.9 to 1.0 | 30 | 1.2 to 1.6 |
| A pooled resolver, the request inside its call, one copy for a small response batch | 0.37 to 0.39 | 0.7 to 0.8 | 0.9 | 21 | 1.2 to 1.3 |

| Before, and after all three | Writes | Hand-offs | Allocations | Added latency, ms |
|---|---|---|---|---|
| 100/s, where nothing waits | 2.2; 2.1 | 22; 5.3 | 46; 29 | 1.6 to 1.7; 1.3 |
| 25,000/s on one stream | 0.14; 0.08 | 1.0; 0.2 to 0.4 | 28; 19 | 1.9 to 2.4; 1.7 to 2.5 |

Pacing costs about 0.6 ms under load. The pause ends by a count because Go's timers round to 1 ms. One synchronous `Submit` took 147 to
653 µs of CPU before, and 88 to 173 µs with HTTP/1.1; it was lower in each of the three pairs.

HTTP/1.1 is used only with a node's own URL, which its peers reach with an Upgrade, so no proxy buffers it. Hijacking the connection
was rejected: `http.Server.Shutdown` would no longer wait for the stream, and Connect's handler could not be reused.

**The CPU gain on a cluster is not shown.** On five local nodes at 10,000/s, the streams took 3.4% of the nodes' CPU before and 3.1% after
(one run each; 24 and 25 µs a claim, on a saturated machine where a claim took 711 and 808 µs). Latency was 24 to 38 ms there, so the old rule
already formed batches. The remaining profile is flat: a quarter is the kernel, and no step of ours has more than a fifth.
The budget of 15 µs is therefore not known to be met. Decoding requests into a slab would save two of a node's allocations, and was not built.

## One batch for each tick

Once a node proposed only at its tick, it still got about 3.5 request batches in each, with two or three wake-ups for each batch. The client now sends its commands 1.5 ms before the
tick. Each batch carries its send time, and the node echoes that time, moved to where the batch would have arrived exactly at a tick. This replaced the pause that a busy node requested.

A temporary build switched variants every second, since whole runs drift by more than the difference. Three nodes on three cores of a shared machine; medians of 12 intervals for the
counts, which cover all nodes. One run for each load.

| | CPU, ms/s | Context switches/s | Reads and writes/s | Single p50; p99, ms |
|---|---|---|---|---|
| 5 partitions, 8,000/s: the 1 ms pacer alone | 1,898 | 27,000 | 14,200 | 8.2; 30 |
| **Requests timed for the tick** | 1,833 | 24,400 | 11,500 | 9.3; 35 |
| Also responses gathered | 1,785 | 25,300 | 11,700 | 9.1; 31 |
| 36 partitions, 5,000/s: the 1 ms pacer alone | 1,925 | 20,300 | 10,700 | 14.5; 50 |
| **Requests timed for the tick** | 1,874 | 17,700 | 8,100 | 16.3; 54 |
| Also responses gathered | 1,888 | 18,700 | 8,400 | 16.7; 53 |

That is 8 and 10 µs a claim, for 1 to 2 ms at the median. On a quiet machine with five nodes, together with the uptime below, a claim went from 352, 319 and 314 µs to 308, 308 and 309
with 8 partitions, and from 661, 561 and 554 to 523, 514 and 519 with 64. The first runs were disturbed. The p99 did not move beyond its spread.

Gathering made a stream wait for three quarters of the last request batch's answers, or 1 ms. It saved no system call, and was not kept.

Uptime was a system call, twice for each request and several times for each entry: 3.1 µs a claim in a profile. It is now the monotonic clock plus a cached offset.
With only the clock guard converted, 1.2 µs remained; the rest was not profiled again.

**The budget of 8 µs is missed.** On five saturated nodes on three cores, where guest code took 31 µs, a stream's two goroutines went from 19.7 to 15.9 µs a claim. A quarter of that is the kernel.
No function of ours has more than 0.5 µs, and the nine allocations of a request have about 1.5 µs together, so they were left.

## Wrong guesses

- **Generated marshalling would be faster than Connect's default.** The first version was slower: with one submitting
  goroutine it reached 79,000 to 101,000 commands/s against the default's 93,000 to 104,000. It lacked `MarshalAppend`,
  so Connect could not reuse buffers. With that method, two later runs gave 117,000 and 121,000, and in the table
  above the two codecs are level. It stays for another reason: the default codec refuses invalid UTF-8 in a string,
  so one handler's rejection message would end the stream at every retry.
- **Eliding repeated session tokens would raise throughput.** On loopback it does not, and each run was slightly
  slower. It saves a quarter of the allocation and the token's bytes on the wire, which matter on a real network.
  That gain is not measured, and it shrinks when a log entry holds only one or two commands.

## Rejected without measuring

- Waiving "no newly required field" for a rollback. A command that the active version refuses is encoded with another
  version so that it can reach its dedup record, and the binary form cannot tell zero from absent. The waiver would
  have let a request without a required field run with a zero.
- Eliding tokens across batches. Both ends would keep state per partition, also for responses that the client has
  stopped waiting for.
