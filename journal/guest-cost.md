# The cost of a claim inside the guest

## Problem

On a busy machine `submit_claim` took 21 to 26 µs in Wasm, on each of five replicas, against a target of 163 µs for
everything ([host cost](host-cost.md)). The codec was 43% of the profile, and copying entity names and rows another 10%.

The disassembly explained why. wazero emits each bounds check as a taken branch over a 40-byte exit sequence, and a store
has a second check for its card. A function of the guest takes seven branches before its first statement. The samples of
one claim touched 85 KB of code, with a 32 KB instruction cache. So the aim became less guest code, not better guest code.

## Method

`go test ./internal/command/modulebuild -bench ClaimsInSandbox`, one binary for each variant, on a shared 32-core AMD EPYC VM at a
load average of 70 to 150. Side by side on different cores, the medians of variants that differ by 5% came out in any order. So
all variants ran at once on **one** core, and each one's time was scaled by its share of that core. Two processes of one
binary still differed by up to 13%, so each figure is the mean of six such sets, with their range.

## Changes

Each row adds one change to the row above. Figures are times relative to the first row, which took 20.2 and 9.4 µs.

| Variant | `submit_claim`, 5 lines | Payout callback |
|---|---|---|
| Before | 1 | 1 |
| The host encodes and decodes structs in guest memory | 0.635 (0.60–0.66) | 0.683 (0.63–0.74) |
| The frame's bounds survive a join | 0.606 (0.58–0.64) | 0.665 (0.62–0.69) |
| Conditions on 64-bit values fuse with their branch | 0.606 (0.56–0.67) | 0.653 (0.64–0.68) |
| Cards of 512 bytes, which halve the scan | 0.587 (0.53–0.63) | 0.632 (0.57–0.70) |
| `EffectKey` uses the arena and no `strconv` | 0.556 (0.53–0.58) | 0.544 (0.50–0.59) |
| A table passes one pointer; a callback decodes once | 0.541 (0.51–0.58) | 0.504 (0.49–0.53) |
| `Put`, `Emit` and the result inline into the module | 0.545 (0.53–0.57) | 0.494 (0.44–0.54) |
| The host's codec handles common fields without a call | 0.527 (0.50–0.55) | 0.464 (0.43–0.51) |

The next three were measured in another run, relative to the last row above.

| Variant | `submit_claim`, 5 lines | Payout callback |
|---|---|---|
| Calls of `morestack` and `sigpanic` do not rejoin | 0.983 (0.95–1.01) | 0.976 (0.95–1.01) |
| Conditional exits are placed after the code that continues | 0.955 (0.92–1.00) | 0.944 (0.94–0.96) |
| The dispatch lists only segments at which Go can resume | 0.918 (0.89–0.95) | 0.963 (0.92–1.03) |

| All changes | Before, µs | After, µs | Ratio |
|---|---|---|---|
| `submit_claim`, 1 line | 15.3 | 7.4 | 0.48 (0.47–0.51) |
| 5 lines | 17.2 | 8.2 | 0.48 (0.47–0.49) |
| 999 lines | 500 | 278 | 0.55 (0.54–0.57) |
| Payout callback | 8.2 | 3.5 | 0.43 (0.41–0.46) |

The inlining is within the noise in its own row. Removing it from the final code cost 2% and 4%, so it stays.

## The host's codec

Generated codecs were not built. They would remove the interpretation, but still check bounds and mark a card for each
byte written, and would give each type its own code, where the instruction cache is already the limit. They also need a
type checker in the build. The host's codec is shared by all modules and instances.

The price is a second implementation. The SDK's codec defines the format and runs in `sdktest`. Its own fast paths were
deleted, and property tests compare the two. The host's decoder leaves unknown fields and malformed data to the SDK's.

The host cannot allocate in the guest's heap, and list elements in the arena would hide later pointers from the garbage
collector. So each list field has a pool of typed elements, which the guest refills when the host asks. The host stores
pointers without a write barrier; the pool and one barriered store after each decoding keep their targets marked.

## The dispatch

Every basic block was a target of the entry dispatch, which made it a join: wazero reloaded the memory base there, and
often jumped to the next instruction. Go resumes only after a call, or before `deferreturn`. Any other counter now traps
instead of running the wrong block. A one-off check of the test binary of `encoding/json` found all 56,415 resume
addresses among the remaining targets, and no conditional Go call other than those of `morestack` and `sigpanic`.

## One scan of the cards, and short strings

The check of package state and the reset each scanned the card table. They now share one scan, and the encoder copies a string of
under 128 bytes without a call. Both binaries of `BenchmarkSubmitClaim/lines=5` ran at once on one core, 30 times: the medians were 11.2 and 10.7 µs,
so 4% for the two changes together, with equal fuel. The rest of the profile is flat: no guest function has more than 3%.

## What failed

- **One bounds check for all fields behind a pointer.** A pass of 110 lines converted each pointer once in straight-line
  code, and probed its highest offset first: 0.603 against 0.606, and 0.671 against 0.653. Dropped.
- **A two-level card table** was not built. The second mark is another bounds check on every store, to save a scan that is
  now 3% of a claim.
- Wrong guess: that frame pinning already proved the frame's bounds once for each function. At a join, wazero gives the
  second read of a local a new SSA value, so nearly every block checked again. Assigning the local to itself there fixes it.

## What remains

The guest is now 42% of the benchmark: the fee map 10%, the SDK 12%, one allocation 5%, and the handler. Entering the guest
and its host calls are 22%, the host's codec 17%, and the reset with all other copying 12%. Most of the guest's part needs an engine
without inline bounds checks.
