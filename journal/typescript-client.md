# The TypeScript client, OpenAPI, and the time of one request

All timings are from a 32-core machine at a load average of 50 to 110. Only interleaved comparisons mean much.

## HTTP, not the streaming protocol

The streaming protocol saves a forwarding hop and batches requests, but its client must convert JSON, resolve entity
templates and place entities. That would be a second copy of `schema` and `placement` on the write path. The client uses
the HTTP API instead, and stays within 0.3 ms of a bare `node:http` request at p50, or 1.3 ms with a claim of 999 lines.
A streaming variant was not built, and throughput was not measured.

The price is paid in failures. Without heartbeats, a paused node costs a call the whole attempt timeout (the test with a
paused leader took 6.5 s; with a killed one, 1.0 s). Nodes always send `Retry-After: 1`, so a 503 costs a second.

## The clock

`Date` has whole seconds, so an ID could be stamped before a cold start's fence, and a node sends it even when it distrusts
its clock. `/readyz` now sends `Quorate-Time`.

Wrong guess: that the first majority of answers is enough for a median. With five nodes of which two were days off, those
two answered first and outvoted the third. Sampling now ends early only when a majority of all nodes agrees within 250 ms.

## Integers

Node 20's `JSON.parse` has no access to a number's text, so `lossless-json` parses. A `number` beyond 2^53 in a request
may already be rounded. Refusing it in the client would also refuse valid floats, since the client has no manifest. It is
written with an exponent instead, which a node accepts for a float field and refuses for an integer field.

## OpenAPI 3.0

The first documents were 3.1. `openapi-backend` refused `contentEncoding`, the only 3.1 keyword in them, so they are 3.0.3.

## The worst gap: the CLI's start

At d56210f, curl, bare HTTP and the TypeScript client took 1.2 to 10 ms at p50, and the CLI 86 to 101 ms for the same
requests. `--help` alone took 66 ms. The suspect was the initialization of 356 packages, but that is 9 ms. `perf` put 30%
of the samples in building the parser of all commands, half of that in a regular expression over every help text, and 21%
in garbage collection.

| `quorate query` up to reading its cluster file, median of 40, alternating | Wall | CPU |
|---|---|---|
| Parser of every command | 65.6 ms | 84.6 ms |
| Parser of the selected command (64f14de) | 20.4 ms | 21.9 ms |
| The same with `GOGC=off`; not adopted | 20.0 ms | 21.8 ms |

The CLI is still the slowest interface. About half of its time is the process start. The rest was not profiled.
