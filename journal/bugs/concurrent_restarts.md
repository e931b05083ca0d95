# Two `cluster restart` runs removed a quorum

`contracts/concurrent_restarts`. Found by an independent model tester, on real processes.

## How it showed

Two of three nodes were down together in 9 of 25 rounds.

## Cause

Each node counted the other as a spare voter.

## Fix

A node marks itself as restarting, polls its groups' replicas by gossip, and counts only those that then reply without that mark. Of two nodes at least one sees the other's.
A lease from the leaders was rejected: it needs an expiry, and is lost with a leader. Nodes of earlier releases never show the mark.

## Cost

One round trip for each restart, or 1 s if a replica has just failed.

## Tests

`TestSecondRestartIsRefusedWhileLeadersStillCountTheFirstNode` and `TestNodesThatRestartAtOnceDoNotCountEachOther`.
