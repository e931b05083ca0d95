# Four clients with one set of rules

## Problem

Claims processors write Python and Java. Both existing clients had reported executed requests as refused, and each had let one partition take all slots.
Two more clients would have repeated that.

## Transcripts

| Option | Verdict |
|---|---|
| Port the TypeScript client's tests to each language | Not built. Four copies of each assertion would drift. |
| A mock that replies, and assertions in each runner | Not built, for the same reason. |
| **A mock that replies and judges** | Chosen. A runner makes one call and reports its end, in about 30 lines. |

The Go client sends commands over a stream, so the mock speaks both protocols. A load balancer cannot repeat a stream's request, so Go runs those two transcripts through an operator's call.
The first run found one difference: TypeScript let the timeout interrupt a retry after `clock_skew` for the caller's ID, and reported `outcome_unknown`. A derived ID from a fast clock meets that case.
A run on saturated cores found a second: TypeScript gave each sample of the clock 1 s, with its handshake, so it never sent a command. That timeout now doubles after a round without a sample.

## Python and Java

- Python has no HTTP client for asyncio, and a dependency would hide whether a request was written. The package has about 150 lines of HTTP/1.1. Its blocking client runs the asyncio one on a thread.
- A Python call holds a slot only during an attempt, so it needs no second pool for waiting calls. Java has no slots, since each call has a thread.
- Java's `HttpClient` does not say whether it has written a request. The body can be taken once, and a failed attempt that has not taken it was not executed.
- Neither extends the overload timeout after an outage, as Go and TypeScript do. A call that begins just after one can therefore end as `overloaded`, unexecuted.
- Wrong guess: Jackson 2.14 does not apply a naming strategy to records. Every receipt was "malformed" until an introspector named their parameters.

One run each, on a busy machine (load 50 on 32 cores), with the client and three nodes with TLS on the same four cores. The commands are claims that the handler rejects.

| | Python | Java |
|---|---|---|
| Median of one command of 200 bytes; 45 KB; 1 MB | 1.5; 2.4; 20 ms | 2.7; 5.0; 22 ms |
| 20,000 commands, 256 at once | 2,900 a second | 4,500 a second; 2,300 in a new JVM |
| The client's CPU time for each of those | 0.30 ms | 0.58 ms; 1.31 ms in a new JVM |

## Derived IDs

The time must be part of a UUIDv7, since deduplication forgets by it. Replacing a time that is `too_old` or ahead by the present was rejected: a resend would get another ID, and run twice.
The price is that a cold start refuses the unsent lines of a file that is older than it. They need a new time, after a check that they have not run.

## A deep backlog

A batch command ended after `OverloadTimeout`, and its caller repeated it, so a backlog became a loop of timers and encodings. Batch requests are now exempt, in all clients.
In Go and Python they have slots of their own: other requests would otherwise wait behind them for a whole timeout. A retry delay in the error was rejected, since callers would have to obey it.

One Go program starts 200,000 batch commands at once, and repeats each error after 10 ms. Same machine as above, alternately:

| | Before | After |
|---|---|---|
| Time to the last receipt | 19.2, 34.6, 11.8 s | 5.3, 5.2, 5.8 s |
| Errors | 766,000, 1,209,000, 546,000 | 0, 0, 0 |
| The program's CPU time | 48, 82, 28 s | 8.9, 8.5, 9.2 s |

A backlog that outlasts `RequestTimeout` still gets errors, one for each command in that time. In TypeScript both priorities share the slots, and a call beyond `maxInFlight` fails at once.
