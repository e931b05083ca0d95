# Web console

The console had to be part of the binary, build with Go alone, and show two things that the API could not give: the whole
cluster's latency from one node, and the payout of a given command.

## Latency of the whole cluster

Each node's Prometheus histogram covers only the requests that this node routed.

| Option | Verdict |
|---|---|
| Chart the serving node's `/metrics` | Clients send to leaders, so this shows one node's share as if it were the cluster. |
| The browser polls every node | Needs CORS, a wider content security policy, and a route from the browser to each node. |
| Leaders count, and the status request carries the counters | Chosen. It reuses forwarding. |

The cost is one clock read and one increment for each command, on the leader only: 83, 85 and 131 ns in three runs of a
microbenchmark on a 32-core EPYC VM with a load average of about 80. Under `quorate bench --rate 2000`, which measured 2,002 receipts/s,
the chart stayed near 2,000/s.

## From a command to its payout

The first guess was that the outbox would do, since an intent names the leaf that committed it. But a completed intent is
deleted, and the leaf of its result had a hash of the key as its ID. The key derives from the request, which the console does not have.

| Option | Verdict |
|---|---|
| Keep a row for each completed intent | One more store write for each payout, and another retention to manage. Not built. |
| Put the keys in the dedup record | More bytes for each claim, and gone after the dedup retention. Not built. |
| Replay the archive | A replay begins at the partition's first entry. |
| Put the committing leaf's index, the outcome and 8 bytes of the key in the result leaf's ID | Chosen. No new byte, one SHA-256 less for each result, and the proof of that leaf now shows the outcome. |

Without an index, finding a result is a scan of the following leaves. A page of 32,768 archived leaves took 0.39 to 0.45 s
from a directory, on the same loaded machine. That is 32 sequential reads of the archive, so at the latency of a remote bucket every attempt
could exceed the 1.4 s request timeout. A page therefore also ends after 350 ms.

A leaf does not name the participants of a transaction. The trace covers the home and the decider, which is where
the claims module emits. Searching every partition for a participant's leaf has no bound short of 262,144 leaves each, and was left out.

## No bundler

Plain modules with JSDoc types are checked by strict `tsc` and embedded unchanged, so no generated file can be stale. The browser
checks a proof's inclusion path only. Verifying signatures with code that the node itself serves would prove nothing, so the page
offers the proof for `quorate audit verify`.

## What the screenshots showed

- With a partition down, the overview said "0 effects to review" with no warning that the sum was incomplete.
- A fixed time axis left the charts nearly empty after sign-in. It now grows a minute at a time.
- The navigation overflowed a narrow window.

## Unknown and verified

A banner above sums that read 0 was not enough: with three nodes dead, "0 pending" stood over a backlog of 2,000. The API now omits the
counts of a partition that did not answer, and the TypeScript type is a union, so `tsc` refuses code that reads them unchecked.

"Verified" covered the receipt only, but stood beside a pasted result. The node now compares the result with the leaf's digest, which
reuses the Go encoder; a third copy of the canonical form in the browser would add no trust, since the node serves that code too.
The leaf binds bytes, and names its handler only through the request's digest. So `{"refunded_cents": 900}` matches the leaf of
`{"paid_cents": 900}` if both are field 1. Without the request, a result counts only if no other handler gives its bytes another meaning.

`audit verify` and both clients already refused an edited result. The command did not say that a valid proof may be that of a rejection.
