# A session read over two partitions went backwards

An independent model tester found it at `fc25118`, with `recovery/lost_session_across_partitions`. After a restore, a query returned count 1 to a session that had seen 5.

## Cause

Only the home compared the token with its history.

## Fix

From protocol 3, a query's log item and its attempt carry the token, also through restarts for undeclared rows. Each partition on the route checks it, and ends the attempt with `session_lost`.

A command's token is still checked only on its home. A command runs on the current state whatever its session has seen, and its answer's token keeps the lost
position for the next read. Logging a token with each command would add several hundred bytes to each.

## Cost

A query over several partitions logs its token on each of them.

## Test

`TestQueryOverTwoPartitionsDetectsASessionThatTheSecondHasLost` fails without the fix. The script now gets 409.
