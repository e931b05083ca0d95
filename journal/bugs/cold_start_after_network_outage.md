# A network outage ended in a cold start

An independent model tester found it at `fc25118`, with `recovery/cold_start_after_network_outage`. Five running nodes were split for 6 s.
Three rounds gave 19 cold starts of 24 partitions, and `too_old` for 19 of 24 commands.

## Cause

The 4 s that voters get to elect a leader counted from the loss of the leader, so the outage used them up. Polls are more frequent than campaigns, so the cold start won.

## Fix

The poll counts only the ticks at which both a cold start and an election are possible. Counting every tick with a quorum of voters would not suffice: a node that sees
a bare majority and cannot win would still use them up. Only a leader or a change of the replica's identity or machines resets the count, so lost replies cannot postpone a necessary cold start.

The wait for the leader of an older epoch had the same mistake. It now counts the ticks at which that leader is seen.

## Cost

If voters answer polls but cannot elect, the cold start comes up to 4 s later. A node of an earlier release can still begin the needless one.

## Test

`TestNetworkOutageEndsInAnElection` fails without the fix. `TestLostPollRepliesDoNotPostponeANecessaryColdStart` guards the other direction. The script now gives 0 cold starts and 0 `too_old`.
