# `cluster remove` reported success while the nodes held replicas

`operations/remove_reports_success_early`. Found by an independent model tester, on real processes.

## How it showed

With one node cut off from its peers, the command said to stop two nodes that still held 21 replicas.

## Cause

It returned at the first node list without a replica on those nodes. Any node could answer from its cache, even one that had never heard of them.

## Fix

`GET /v1/nodes?confirmed=true` answers only with a [confirmed catalog](stale_catalog_refuses_valid_request.md). `cluster add`, `drain`, `remove`, `set-url`, `restart` and
`finalize-upgrade` use it. Since earlier releases ignore the parameter, the wait also requires each named node to be listed as draining or removed.

## Cost

`cluster restart` needs a control leader to begin.

## Tests

`TestOutdatedTopologyDoesNotEndTheWaitForADrain` failed before the fix.
