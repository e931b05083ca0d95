# Values that JSON cannot carry

## Problem

A binary cursor in a result string became U+FFFD, so page 1 repeated for ever. The same conversion wrote the bodies of effects.

| Other value that changed | Now |
|---|---|
| NaN or infinity became a JSON string, also in a body for a bank | Rejected before the commit |
| 1 MiB of empty list elements expanded past the 64 MiB of JSON: committed, then `outcome_unknown` on every retry | Rejected before the commit |
| `1e-60` in a `float32` request field became 0 | `invalid_request` |
| A rejection's invalid bytes became `?`, and its end was cut without a mark | Escaped and marked by the SDK; an invalid code is an error |
| The Go client rounded an integer beyond 2^53 that it decoded into `any` | An `int64` or `uint64` |
| The TypeScript client sent a lone surrogate in JSON text as U+FFFD, and a `Map` as `{}` | Errors |

## Options for the string

- Escape invalid bytes as lone surrogates. That is lossless on the wire, but Go's `encoding/json` turns them into U+FFFD again.
- Fail when the response is formatted. The command has committed by then.
- Reject in the state machine, while the writes can be discarded. Chosen: it also covers modules that are already deployed.

It changes outcomes, so it applies from protocol version 2. A result that version 1 has committed is answered with its receipt and
`result_error`. A rejection there would have told the client that nothing had changed. An intent of version 1 keeps its body, with U+FFFD, since the
gateway may have seen it under its key.

The workers of parallel execution run on shadow machines, which had no metadata. The version gate needs it there too.
