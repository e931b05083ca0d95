# The cost of a command on the apply loop

## Problem

At 22,000 claims/s the apply loops took 57% of the nodes' CPU, and no function outside storage had more than 3%. The question was
whether the loop is slow because it runs cold, on whichever core is free, or because of what it does.

## The machine

A chain of dependent loads over a buffer, on the 32-core AMD EPYC VM (one run each):

| Buffer | Idle machine, ns a load | Load average 40 |
|---|---|---|
| 512 KiB | 8 | 10 |
| 4 MiB | 20 | 188 |
| 64 MiB | 151 | 299 |
| 1 GiB | 203 | 575 |

Once the other cores work, everything beyond the 1 MiB second-level cache costs as much as main memory. One such miss equals
a thousandth of a claim's whole budget on five replicas, which the first roofline did not know.

## Method

`BenchmarkApply` in `internal/verify/bench` runs the standard workload through eight machines on one loop, with the real sandbox and
storage. It prints an output digest, which was the same for every variant. Variants ran side by side, three times.

| Change | Before, µs a command | After | Machine |
|---|---|---|---|
| Reuse decoded commands, resolved accesses and dedup records; resolve each entity's partition and tables once (`bb3fbf2`) | 33.5, 34.0, 37.2 | 31.1, 31.9, 34.7 | Busy |
| Prefetch the dedup keys and declared rows of an entry (`0ad04cd`) | 22.4, 20.6, 22.2 | 22.2, 20.6, 21.9 | Idle |

The prefetch was expected to gain a tenth, and gains 1%. The time moved into the prefetch instruction itself, presumably because
it must wait for a nested page walk. Two changes were not timed by themselves: a request batch is decoded into one buffer, and a
partition speculates only while its loop is busy. Speculation had taken 4% of the CPU at 40,000/s, when no core was free for it.

## What failed

- **One warm worker for all apply loops of a node.** At 14,000/s on 8 busy cores: 535 and 517 µs a claim without it, 549 and 529 with it, and
  a p99 three times as long. A single replica on one worker still took about 50 µs a claim, so a cold core was not the cause.
- **Pinning each node to three cores**, at 40,000/s on the idle machine: 297, 280 and 278 µs against 261, 263 and 264, with a p99 of 1,736, 75 and
  63 ms against 81, 71 and 74. It would help only the benchmark, and was not kept.
- **Profile-guided optimization**: 30.9, 31.9 and 34.1 µs without, 32.6, 33.5 and 35.2 with it.

## What remains

Of the nodes' CPU at 40,000/s (`dd46aa3`, 280 µs a claim): guest code 10%, the rest of a handler's run with its reads 19%, row writes 8%,
audit leaves 5%, decoding and planning 5%, channel messages 7%, table writing 6%, system calls 11% and the scheduler 5%. The apply loop alone, at 21 µs on an idle
machine and five replicas, is 105 µs. The target is a third of PostgreSQL's 320 µs, or 107, so no tuning outside it can reach
the target while every replica executes every handler.
