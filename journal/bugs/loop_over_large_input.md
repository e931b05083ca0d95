# A loop over a large input blocks its partition (open)

**Found** as what the [instruction limit](../instruction-limit.md) leaves of [K29](K29.md).

**Cause.** The limit grows by 4,000 for each byte of input, so from about 475 KB only the fuel limit ends a loop. A valid `set_fees` executes 813 million instructions,
and a count cannot tell those from as many cache misses. K29 has the attempts to price a miss.

**Test.** `TestInstructionLimitEndsALoopOverALargeInput` in `internal/process/sandbox` is the expected failure.
