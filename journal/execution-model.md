# Execution model

## Problem

Every replica must compute the same result from a handler written in ordinary Go, also after a restart, and no handler may
stop a node. Five replicas run each claim, so the handler is the largest CPU cost of the system. An earlier prototype
(wazero, fuel, dirty pages found with `PAGEMAP_SCAN`) took 30 µs a claim. The aim was 10 µs.

All figures below are for `submit_claim` with 5 lines, on a shared 32-core AMD EPYC VM with a load average of 7 to 20.
The same binary varied by a factor of 1.8 from one second to the next. Where three values are given, each is the 2nd
percentile of 1,000 batches of 100 calls, and the variants ran at the same time. The medians were 7.5, 9.7 and 12.6 µs for the final code.

## Resetting memory

| Option | Cost | Notes |
|---|---|---|
| Copy the whole 4 MiB image | 127 to 169 µs a claim, handler included | Kept as the reference that tests compare with |
| `MAP_PRIVATE` memfd, `PAGEMAP_SCAN`, copy dirty pages | 17 to 23 µs for the reset alone | A standalone program with 4 MiB and 12 dirty pages, not the sandbox. The prototype had measured 10 µs. Recent Linux only. |
| **Card table written by the guest** | At most 0.7 µs (9% of the profile, counting every `memmove`), plus the marks inside the guest | 28 cards a claim. No system call, and one path for every OS. |

The rewriter had to touch every function anyway, so it also marks a card after each store. The table lies below guest
address 0: the rewriter adds its size to each access's constant offset, which Wasm adds without wrapping, so the guest
cannot reach it and the isolation costs no instruction. The cost of the marks was not measured by itself.

A fixed memory size would make the card scan grow with the limit. Instead memory grows for real, and the reset shrinks it:
wazero adopts the length of the slice that a custom allocator returns. That is undocumented, so the reset checks the size
and discards the instance if it is wrong, and a test fails if that happens.

## Making Go's Wasm cheaper

Each row removes one step from the final code.

| Variant | µs, three runs | Gain of the step |
|---|---|---|
| Final | 7.1, 7.1, 7.2 | |
| No restructuring (which also disables frame pinning) | 8.9, 9.2, 9.3 | about 1.5 µs beyond pinning; fuel 807,000 -> 209,000 |
| No frame pinning | 7.7, 7.7, 12.5 | about 0.5 µs |
| No expansion of short copies and fills | 7.6, 7.9, 12.0 | 0.5 to 0.8 µs |
| No simplification of conditions | 7.2, 7.3, 8.2 | about 0.1 µs, within the noise |
| No fuel or call depth at entries and loops | 6.6, 6.6, 6.7 | metering costs 0.5 µs (7%) |

- **Restructuring.** Go emits a function as one loop around a `br_table`, so every jump is an indirect branch and a loop iteration to meter. Rebuilding direct branches and nested loops leaves fuel charges only on real back edges.
- **Frame pinning.** wazero's bounds check is a taken branch over an inline exit sequence, and Go reloads its stack pointer after each call, so the engine can elide few checks. One frame address for the whole function lets it elide most. I expected this to halve the time. It gained 7%, measured after the SDK's codec had stopped spilling.
- **`br_if` for conditional jumps.** The first version fused `if; br; end` into `br_if`. On a critical edge wazero then emits `setcc; movzx; test; jnz` instead of one compare and branch, so the fusion was removed. The difference was not separable from the noise.

The first working version took 35 µs. Most of the gain was in the guest, and the sandbox's profile pointed to it:

- `runtime.GC()` before capturing the image empties the allocator's span cache, so every command fetched a span for each size class again. Priming the cache after the collection cut the marked cards from 56 to 31 and the fuel from 418,000 to 350,000.
- `append` in the encoder spills every live variable around its possible `growslice` call. With both changes in the SDK the claim took 15 µs.

The profile now: about 80% guest (half of that the codec), 9% reset, 9% host calls and entry, 1% the benchmark's map.
The guest figure includes metering and marks. With all 32 cores the benchmark completes a claim each 0.61 to 0.66 µs.

## Determinism decisions

- **Call depth** is an extra parameter rather than a global, so no exit path has to restore it. The limit of 1,900 is below the 2,000 frames of wazero's interpreter, which lets tests use the interpreter as a second engine.
- **Fuel** charges a body's full length on entry. That overcharges early returns, but it is a true upper bound with one subtraction for each call or iteration.
- **Randomness.** The state of `runtime.rand` is in the image, so `math/rand` would repeat in every command. Reseeding from the guest needs `linkname` access to runtime internals and costs every command a ChaCha8 block. Replacing the function's body with a host call costs nothing until it is used. The price is that modules must keep their name section.
- **NaN** is canonicalized where its bits become visible (store, reinterpret, copysign), not after each operation. Only amd64 was available, so agreement with arm64 is argued, not tested.
- **The compilation cache** has its own checksum, because wazero's CRC covers the code but not the function offsets.

## Checks

- Fresh and reused instances, both resets and both engines agree on outcome, fuel and every byte of memory, for each handler in `internal/process/sandbox/testdata/nondeterministic`.
- Property tests compare rewritten code with the original. The fuzzer ran 558,000 inputs without a finding.
- Once, the short tests of 17 standard library packages ran through the rewriter. After each, the card reset restored memory exactly. The failures seen were file access and `reflect`'s test of NaN payloads. `fmt` and `regexp` stopped at the call depth limit, and `math/big` at a fuel limit of 3 x 10^11.

## Wrong guesses

- `perf record -F 20000` in this VM doubled the time of a claim, which hid the first gains. Use about 1,500 Hz.
- A host error was expected to be nearly free. It costs as much as a claim (9.5 µs); wazero builds a stack trace for every abort. It is rare, so it stays.
