# Bulk gateway calls

## Problem

The executor and its HTTP client cost 31 to 45 µs a claim on five nodes, against a budget of 14. In a profile, 59% of that
was the call itself: a write, a read, a wake-up and the HTTP parser. Between machines, its packets also delay claims.

## Design

A bulk call is an envelope of single calls. Each line of the answer has the status and body of a single reply and goes
through the same classifier, so no safety rule exists twice. A permit is still one intent.

| Question | Choice | Rejected |
|---|---|---|
| Where to gather | In the node, over all partitions | In each partition: at 64 partitions and 25,000 claims/s, 25 ms gather under ten intents |
| Format | JSON Lines, used as they arrive | One JSON array: a slow intent delays every result, and one malformed element voids them all |
| Status of the whole call | Says nothing about an intent | Applying it to each: one intent's 400 would move hundreds to review |
| Retries and look-ups | Single calls | In bulk: an intent that fails whole calls would fail its neighbours again |
| A call that fails as a whole | No weight for the node's breaker; single calls for 1 s | A failure for each intent: one call would open the breaker |
| `bulk_url` in the key scope | Yes, if set | Leaving it out: a changed URL could name another account |

Gathering widens the gap between the decision to send and the write from microseconds to 25 ms, so a pause now falls into it
often. The sender therefore reads both clocks again, and returns the sends to their executors after a stall
(`TestGatheredSendIsCancelledByAPause`, with a gateway that forgets keys after 100 ms).

## Less work in the executor

- An answer is read in one pass by a reused decoder, instead of being validated and then decoded into a map.
- The check of the clock made system calls for each run and each call, 8% of the executor. One check now serves 1 ms.
- A success does not wake the apply loop if its result would only wait for the next batch.
- With bulk calls, a released entry starts no run within 25 ms of the last one.
- A reservation that reaches beyond the newest intent joins the next request's entry instead of causing one.

## Measurements

µs a claim in the executor and its client, from profiles of five nodes: 16 partitions, 6,000 claims/s, the variants in turn.
The machine was overloaded, and applying a command cost 120 to 170 µs, so only the ratios carry over. All variants have
the new decoder. The other four changes were measured only together.

| Calls | Without the four changes | With them |
|---|---|---|
| Single | 79, 78, 95 | 79, 67, 80 |
| Bulk | 39, 22, 37 | 28, 20, 21 |
