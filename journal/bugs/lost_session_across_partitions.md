# A session read over two partitions went backwards

An independent model tester found it at `fc25118`, with `recovery/lost_session_across_partitions`. After a restore, a query returned count 1 to a session that had seen 5.

## Cause

Only the home compared the token with its history.

## Fix

From protocol 3, a query's log item and its attempt carry the token, also through restarts for undeclared rows. Each partition on the route checks it, and ends the attempt with `session_lost`.

[Commands](command_ignores_lost_session.md) had the same bug.

## Cost

A query over several partitions logs its token on each of them.

## Test

`TestQueryOverTwoPartitionsDetectsASessionThatTheSecondHasLost` fails without the fix. The script now gets 409.
