# TypeScript calls queued on a silent node

`clients/typescript_queues_on_silent_node`. Found by an independent model tester, on real processes.

## How it showed

With one node of three paused, about 9% of calls ended as `outcome_unknown` after 30 s.

## Cause

A call chose its node before it waited for one of 256 sockets, and each socket was held for a whole attempt timeout.

## Fix

When an attempt fails in transport and another node is reachable, the requests that have no socket yet fail as unsent, and choose again.

## Cost

None.

## Tests

"calls that wait for a socket of a silent node go to another node".
