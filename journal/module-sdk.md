# The module SDK and the claims module

## Problem

A handler runs in Wasm on five replicas, so each microsecond in the guest costs five. Authors should still write plain
structs and functions, with no codec and no generation step. Every node compiles the whole binary, so its size matters too.

## Codec

| Option | Outcome |
|---|---|
| Reflection on every call | Not built. Allocations and calls are what is slow in Wasm, and it makes several of each per field. |
| Generated code | Not built. It adds a build step, and code for every type. The plan interpreter was about 45% of the guest's time, and later moved to the host ([guest cost](guest-cost.md)). |
| One plan of field offsets per type, built by reflection during initialization | Chosen. The plans are part of the memory image, so no command pays for them. |

Decoded strings alias a 64 KiB bump arena, into which the host copies the request and the rows. Entity names and encoded
values are built in the arena's free part and never allocated.

Unknown fields travel in an embedded `sdk.UnknownFields`. The alternative, merging them at `Put` from the row that was
read, needs no embedded field, but cannot tell which element of a list is which after the handler has changed the list.

## Guest cost

`go test ./internal/command/modulebuild -run xxx -bench .`, which includes metering, host calls and the memory reset. One host
binary ran all variants side by side, in three rounds of eight samples, on a shared 32-core AMD EPYC VM at a load average
of about 15. Samples of one variant differ by 2x or more, so a difference below 1 µs means nothing. Figures are
microseconds: minimum / median / maximum. Each of the first five rows adds one change to the row above.

| Variant | `submit_claim`, 5 lines | Payout callback |
|---|---|---|
| First version | 19.6 / 30.6 / 62.5 | 5.6 / 8.8 / 12.9 |
| Fill the allocator's span cache after the warm-up collection | 12.6 / 22.9 / 35.7 | 5.0 / 7.6 / 12.5 |
| Decode strings and 64-bit integers without a call | 12.0 / 20.6 / 34.4 | 5.1 / 7.3 / 9.9 |
| Encode them without a call or `append` | 9.7 / 16.9 / 40.4 | 4.3 / 6.6 / 10.8 |
| Reserve 16 elements per list in the image (**kept**) | 9.5 / 14.3 / 49.2 | 4.2 / 6.5 / 9.3 |
| That, with branch-free varints and overlapping word copies (dropped) | 8.8 / 13.9 / 31.2 | 4.4 / 6.7 / 9.8 |
| That, with a one-byte varint case in the decoder instead (dropped) | 9.5 / 14.8 / 30.0 | 4.4 / 7.0 / 9.9 |

A 999-line claim went from 415-624 µs to 195-342 µs (seven samples each, in separate runs between which the sandbox also changed).

- Wrong guess: that `runtime.GC()` before the image only helps. It empties the per-P span cache, so the first allocation
  of each size class in every command went through `mcentral` and often `mheap`. Filling the cache afterwards also cut
  the 256-byte blocks that a claim dirties from 55 to 31; reserved list elements cut them to 27. The collection stays,
  because an image captured in the middle of a cycle would make every command assist it.
- Wrong guess: that decoding dominated. The first profiles showed no encoder at all, because `perf` had no symbols for
  about half of the compiled code. With wazero's `perfmap` build tag and `GOMAXPROCS=1`, all symbols were there.
- The last profile of the guest: encoding 31%, decoding 19%, the sandbox's copy and fill helpers 9%, the fee map 5%,
  allocation 4%.

## Binary size

An empty Go program is 1.85 MB, with 1.14 MB of code. The claims module is 2.77 MB, with 1.63 MB of code, of which
`reflect` is 58 KB. The SDK avoids `fmt`, and leaves template checks to the build and to `sdktest`. Linking with `-s` was
dropped: the sandbox finds `runtime.rand` through the name section.

## Claims

**Yearly totals.** A table keyed by year could be declared as `{service_date:4}`, but `reverse_claim` has no date, so
every cross-partition reversal would need a second attempt. The totals are a list in the member's row instead, which
also saves one read per claim. The row grows by about 15 bytes a year. The bank account shares the ledger's row for the
same saving.

**The provider's claim rows** are keyed by member and claim ID. A sequence number would give time order and sequential
writes, but the callback would need it in the payload, where it would differ after a restore and make the bank refuse a
resubmitted claim.

**The key of a reissue** must not pay twice when a restore loses history and clients resubmit it.

| Key | Counter-example |
|---|---|
| Command ID or time | A resubmission has a new one. |
| Hash of the failed payouts | A (100) and B (50) were reissued together. After the restore, A is reissued before B fails: a new key, and A is paid twice. |
| Sequence number | In that history, reissue 1 has another amount and is refused. But reissue 2, for B, has a new key, and B is paid twice. |
| One payout per failed claim | Safe, but the API specifies one payout, and a command has at most 64 intents. |
| Sequence number, with at most one reissue unanswered | Chosen. The restored history either replays the lost payouts one by one, or stops at the first difference until an operator resolves it. The price is the rejection `reissue_pending`. |

A reissue that only nets takes no sequence number, since skipping one would lead past a lost key to a new one.
