# Client protocol

## Problem

A claim may cost 160 µs of CPU over all five replicas. An earlier prototype put one `net/http` request at 82 µs for
both ends, so a request per claim would take half of that. Clients also have to find leaders, survive dead and paused
nodes, and never call a command "not executed" when it may have run.

## Choice

- JSON is converted once, at the edge, to a canonical binary form. Node and client share that code
  (`internal/catalog`), so they accept the same requests and produce the same dedup hash.
- One Connect stream per node carries batches in both directions. A batch is whatever is waiting; there is no timer.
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

`go test ./internal/schema -bench .`, for a claim of two lines:

| Step | Time | Allocations |
|---|---|---|
| JSON to binary | 1.5 µs | 1 |
| `Resolve`, which every replica runs | 0.64 to 0.81 µs | 3 |
| Binary to JSON | 1.1 µs | 1 |

With the node killed while it held a response, the receipt came from another node after 14 ms; with it paused,
after 0.90 s; with it running but not answering, after 6.0 s (one run each, under the race detector).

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
