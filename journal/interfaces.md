# Timing the other interfaces

The later figures are in [Earlier measurements](earlier-measurements.md#time-of-each-interface). The earlier ones came from a machine at a load average of 60 to 140, and were two to
three times too slow: 49 ms for a CLI request, and 9,000 claims/s for `submit --file`. So most of the apparent gaps were the machine.
Four remained, and each was profiled.

| Gap | Profile | Decision |
|---|---|---|
| Loading a module from the cache took 0.3 s, most of an empty node's start | 55% was the rewriter, on one core | Functions are rewritten on up to 8 cores, with identical output. Alternately on a loaded machine: 301, 308 and 349 ms before; 218, 207 and 206 ms after. |
| The CLI's process start is over half of a request | Package initializers 38%, none above 1.2 ms; the rest is the runtime and page faults | Unchanged. Only a second binary without the node's dependencies would remove it. |
| A page of 1,000 claims holds the apply loop for 1 ms | Of all queries' time, 40% is the scan in Pebble; the rest is copies, decoding and the guest | Unchanged. Queries on other cores would need a readable snapshot of the write buffer. |
| `submit --file` uses 56 µs of CPU a line | System calls 27%, formatting answers 13%, garbage collection 13%, encoding requests 7% | Unchanged. It is under two cores at 30,000 claims/s. |

The portable memory reset needed no work: the card table is the only path. With a copy of the whole memory instead, a claim of five
lines takes 180 to 195 µs, against 5.7 to 7.0 µs.

Strong reads miss their target under load. Session reads, which need no round trip, miss it too, so the cause is the wait for the
apply loop and not ReadIndex. Starting the ReadIndex round on arrival would remove one of a strong read's two waits. It was not tried.

Proofs were also measured once at 10 million leaves, on the loaded machine (`f4e9663`). Their p50 was 0.35 ms from the state store,
1.4 ms from a directory and 18 ms from SeaweedFS, much like those at 1 million.

## Against 10794c2

The newer build is `8455b1e` with the three commits up to `ed7ff4f`. Two alternating runs each of `bench/commands 200000`, `npm run latency -- 15` and `bench/ledger` (5 s at 10,000/s), on a machine that ran nothing else.
Steal time in the second `bench/commands` was 15% for 10794c2, and 3% for the newer build. The last three rows are one run of `--scenario interfaces --duration 3s`, with 43 and 67 samples.

| Operation | 10794c2 | Newer |
|---|---|---|
| Claim of 1 line: HTTP; TypeScript; CLI, p50 in ms | 3.1, 3.5; 3.3, 3.6; 30, 33 | 2.4, 2.7; 2.3, 3.0; 26, 32 |
| Claim of 999 lines | 4.7, 5.0; 6.0, 6.7; 33, 39 | 3.2, 4.1; 4.8, 6.1; 30, 37 |
| Strong read | 1.7, 2.0; 1.8, 2.1; 28, 30 | 1.6, 2.0; 1.8, 1.8; 26, 30 |
| Page of 1,000 claims | 4.2, 4.8; 7.9, 10.6; 34, 38 | 5.0, 6.2; 8.2, 11.7; 30, 37 |
| Proof | 2.1, 2.6; 2.6, 2.9; 25, 28 | 2.1, 2.9; 2.4, 2.7; 25, 28 |
| `submit --file`: 100 claims; 200,000, in s | 0.04, 0.06; 7.4, 14.4 | 0.04, 0.04; 7.0, 8.6 |
| Replay of 124,000 to 130,000 leaves, s | 1.06, 1.15 | 1.06, 1.09 |
| Start: cluster; empty node; node with 200,000 claims, in s | 2.0, 1.3; 0.30, 0.34; 1.0, 1.8 | 1.2, 1.3; 0.43, 0.40; 0.8, 1.0 |
| `module build`: empty cache; after an edit; first of claims, in s | 3.9, 6.4; 0.6, 0.8; 1.2, 1.4 | 10.7, 12.7; 1.6, 1.7; 10.5, 12.6 |
| Beside 25,000/s: claim, p50 in ms | 9.9 | 10.7 |
| Strong read; session read | 2.6; 1.8 | 9.5; 5.3 |
| Proof | 4.6 | 7.5 |

Two gaps are new, and neither was closed:

- **Reads under load.** I suspected the pooled apply loops, but a strong read took 7.8 to 8.2 ms with and without them. A read now sees entries that were executed
  before their commit, so it [waits for the next entry](execute-on-append.md). Avoiding that needs a second, committed view of the machine.
- **`module build`** now compiles and runs the module's tests, to [repeat them in the sandbox](module-fidelity.md). Running them beside the Wasm build was not tried: it would run code that the build is about to refuse.
