# A command ran on a partition that had lost its session's writes

**Found by** a model developer, by reading, with [the same bug of queries](lost_session_across_partitions.md).

**Cause.** Only the home compared a command's token with its history. Whether a session got `session_lost`, or a result computed without its earlier writes, thus depended on placement.

**Fix.** From protocol 3 the command's item and attempt carry those positions of the token whose epoch is not the one that the home has logged for their partition.
No other can be lost: a partition serves in a new epoch only once every home has logged it, and its fence ends the commands that were passed on earlier.

**Cost.** After a cold start, a session that still names the earlier epoch logs those positions with each command.

**Test.** `TestCommandOverTwoPartitionsDetectsASessionThatTheSecondHasLost` in `internal/protocol/partition` fails without the fix.
