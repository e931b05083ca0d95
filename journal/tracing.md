# Trace context and handler metrics

A model that tried the product as a new user found that `traceparent` did not reach the gateway, and that no metric named a module or handler.

## Where the context lives

| Option | Verdict |
|---|---|
| In the leader's memory, keyed by command ID | Costs no log bytes, but a leader change loses it, and an intent is often delivered by the leader of another partition. |
| In the caller's bytes, which already travel the whole way | The leaf binds the caller, so a receipt would depend on the trace, and an entry stores each distinct caller once. |
| A field of its own in the item, the attempt, the send and the intent | The caller needed about 20 assignments for that. |
| **A field of `wire.Command`, and one of the intent** | Attempts, holds and queued sends already store the command. Its identity hashes only module, handler and payload. Chosen. |

The field is a message of four numbers, not bytes or the header's text: a stream client cannot put text into it, it aliases no entry's memory, and it adds
8 bytes to a struct where a slice adds 24. Encoded, it has 31 bytes. `tracestate` is dropped, although the standard asks to pass it on, because it is free text.

Clients and forwarding nodes put it in `wire.Request`, and only a leader of protocol 4 copies it into the command. A leader of an earlier release logs the unknown
fields of a command, so new replicas would otherwise have stored a trace that old replicas do not. The core ignores the field below protocol 4 for the same reason.

## The shape of a trace

Nested spans (request, commit, send, commit, gateway call) need span IDs that every replica derives, since the intent stores its parent. The parent is then missing
whenever its leader dies or has no collector. All spans are therefore children of the request's span, and the logged context never changes.

Timers do not inherit it. A weekly timer would keep one trace for years, and every waiting timer would be 31 bytes larger.

In a bulk call the context is a member of the line, if the gateway has `bulk_traceparent` ([why it is off](later-payments-review.md)). Sending traced intents as single calls would have ended bulk calls for any instrumented client,
because such a client sends a `traceparent` with every request, sampled or not.

## The exporter

It reads OpenTelemetry's standard variables. A field in the node's config would have stopped a rollback to the previous binary, which refuses unknown fields.
The library falls back to `localhost:4318` for a missing or malformed endpoint, so the node parses the endpoint first and stays off without a valid one.

## Metrics

The receiving node labels each answer through an immutable map, which it extends only for names in its catalog, up to 512. Sends and timers have no request,
so the core lists their leaves, and the leader counts them at the commit. Callbacks are not counted by handler: the outboxes' counters cover them.

Tests check by counting that an untraced request allocates nothing for the header, the client's context or the labels, and that the leader logs the same command as before.

Allocation counts of untraced work, before and after: `BenchmarkSubmitAsync` has 23 for each command in both. `BenchmarkSimulatedDrain`, with 2 million intents, went from
81.1 to 83.1 million, because the new field took `executor.Call` beyond the 128 bytes that a closure captures by value, in the simulated gateway. With its two bools adjacent, it has 81.1 million again.
The CPU cost of a traced command was not measured.
