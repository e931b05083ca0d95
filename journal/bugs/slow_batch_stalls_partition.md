# clients/slow_batch_stalls_partition

**Found by** an independent model tester. `submit --file` of commands of 0.35 s stalled their partition for up to a minute. Other writes ended as `outcome_unknown`, and the job stopped.

**Cause.** An entry took 128 commands whatever they cost, and up to four entries were in flight.

**Fix.** The entry budget of `large_entry_crash_loop.md` refuses the rest of an entry, and requests of normal priority come first in it. The refusal is marked as one of capacity, so the Go client holds the call
and sends fewer. While entries spend their budget, the leader keeps only one in flight, which costs such a partition its pipelining.

**Test.** `TestSlowCommandsAreRefusedInsteadOfFillingTheWindow` in `internal/protocol/partition` failed before the fix. The script passes: 110 of 110 other writes got a receipt, at most 0.6 s apart, and the job went on.
