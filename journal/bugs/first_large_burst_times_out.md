# A burst that precedes its handler's first large run is logged whole (open)

**Found by** a model developer, while testing [the window for large outputs](large_writes_time_out.md).

**How it shows.** One node with 1,024 partitions got 2,048 simultaneous transactions of 3.75 MB each, for a handler that had never run. 1,422 ended as `outcome_unknown`.
The handlers that had run before had 7 such answers in 2,304 commands.

**Cause.** Only a run shows what a command writes. All leaders propose at one tick, before any has run, and a logged command cannot be refused.

| Option | Verdict |
|---|---|
| Count a handler that has not run yet as large | Not built. It refuses the first burst of any small command after a start or a deployment, and misses a handler whose earlier requests were small. |
| Run each command on the leader before its proposal | Not built. It would remove the cause, but ends [execution on append](../execute-on-append.md), and a transaction runs on another partition. |

**Test.** `TestFirstBurstOfLargeWritesIsRefused` is the expected failure.
