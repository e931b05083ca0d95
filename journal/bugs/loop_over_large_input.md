# A loop over a large input blocked its partition

`loop_over_large_input`. **Found** as what the [instruction limit](../instruction-limit.md) leaves of [K29](K29.md).

**Cause.** The limit grows by 4,000 for each byte of input, so from about 475 KB only the fuel limit ends a loop. A valid `set_fees` executes 813 million instructions,
and a count cannot tell those from as many cache misses.

**Fix.** From protocol 5 (`CacheMissLimits`), a run also has a limit on modelled misses, which does not grow with its input. A load sets one byte for its line, and the host counts the marked ranges after each slice of fuel.
The loop ends after 1.2 s in the benchmark. On three real nodes with a request of 500 KB, its rejection took 2.3 s instead of 19.1, in one run each. It has 4 million misses by then, and the largest `set_fees` has no miss. K29's two attempts priced each miss as fuel. That needed a new sandbox version, and throttled or rejected valid runs.
A separate limit changes no fuel, so deployed modules keep their results. K29's histogram of 1 MiB cannot have more than the 8,192 ranges that count as hits.

| Option, not built | Why not |
|---|---|
| Cap the allowance at what `set_fees` needs | The loop still takes 6 s. |
| Limit the instructions between two host calls | It rejects the parsing of a large request, and a loop with one `Get` passes. |
| Repeat a long run in a second, instrumented copy of the code | Short runs would pay nothing, but each deployment would compile twice, or the first large request would wait for that. |

**Cost.** In three alternating runs on a busy machine, a claim of 5 lines took 5.3, 7.5 and 8.0 µs in the sandbox before, and 5.7, 6.1 and 8.2 after. One of 999 lines took 114, 164 and 198 µs, and then 166, 194 and 245.
An instance reserves a 64th more address space. A valid run with over 4 million modelled misses is now rejected until its module raises `//quorate:instruction-limit`.

**What the model misses.** Up to 8,192 real misses in each slice, and those within one range. A module that was built without an instruction limit has none on misses either.

**Tests.** `TestInstructionLimitEndsALoopOverALargeInput`, which was the expected failure, `TestCacheMissLimitAppliesFromProtocol5`, `TestCacheMissCountDoesNotDependOnEarlierRuns` and `TestCacheMissLimitIncludesCallees` in `internal/process/sandbox`.

**Open part,** `old_module_loop_blocks_partition`. `TestInstructionLimitNeedsBothItsSectionAndItsProtocol` has the expected failure for a module without an instruction limit.
