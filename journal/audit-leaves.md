# Cheaper audit leaves

## Problem

SHA-256 and the encoding of leaves took 20 of a claim's 431 µs on five replicas. Counted from the format, a command made 10 calls over
about 30 blocks, and the result of its payout 8 calls over 19 blocks. A result's leaf also had 188 bytes to store, archive and hash again.

## The leaf of a command

| Option | Calls and blocks saved, counted | Verdict |
|---|---|---|
| **Key the change digest with the entry's seed and the leaf's index; take the salt from that digest** | 2 and 2 | Chosen. No verifier knows how a salt is derived, so released verifiers still accept every receipt. |
| Also drop the salt's field, and give the request digest a tag instead of lengths: 172 bytes | 0 and 2 more | Rejected. At about 40 ns a block it saves 0.4 µs a claim, and every deployed verifier would refuse new receipts. |
| One digest for the request and the result, as in the prototype | 1 and 2 more | Rejected. The console confirms a result without its request, and the search for a receipt a request without its result. |
| No code hash, time or position in the leaf, as in the prototype | 0 and 2 more | Rejected. A proof must name them. |
| The unsalted request hash of dedup as the request digest | 1 and 2 more | Rejected. One dictionary would then serve for every leaf. |

## One leaf for a batch of results

The leaf lists 16 bytes for each result: the same ID that a result's own leaf has. So the trace from a command to its payout needs
no second store, and a proof is an ordinary one. One digest covers the bodies and the writes of all of them.

- **Keys are masked.** The ID has 8 bytes of the idempotency key, an unsalted hash of member, provider and claim IDs. A proof of one
  result would have let its holder test guesses of 63 other claims. The mask comes from the change digest of the intent's own leaf, which costs no hash:
  the intent stores it. A digest for each result under a secret salt would hide as much, for one more call each and a proof that needs the archived entry.
- **A result that emits, sends, fails or waits keeps its own leaf.** Its intents name a leaf index, and its sends take their causes from the last leaf.
- **So does every result while the change feed is enabled.** The feed promises one record for each leaf. Several records for one index would
  make a consumer that deduplicates by index drop row changes, and a record with a list would silently hide results from a consumer of `effect_result`.
- **What is lost:** a result's own leaf binds the gateway's body under a disclosed salt. In a shared leaf, only a replay confirms the body. No verifier had that check.

## Measurements

In profiles of five nodes with two partitions on busy cores, `sha256.Sum256` and the encoding of leaves took 20 µs a claim before. With shared leaves and no hash for the salt,
`Sum256` took 12, of which the seeds of commands were 0.8; only a decider or a participant still derives one. The two profiles are of different runs, and their totals were 530 and 371.

About 3 µs of the rest is the library's cost for each call. Assembly of our own, with two interleaved streams, could save that and part
of the blocks. It was not built: it would be a second SHA-256, for 2% of a claim.

[Applying payout results](payout-results.md) has the gain for results.
