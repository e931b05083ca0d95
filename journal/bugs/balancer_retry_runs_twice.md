# The TypeScript client ran a command twice behind a load balancer

`clients/balancer_retry_runs_twice`. Found by an independent model tester, on real processes.

## How it showed

A load balancer lost a node's response, and repeated the request at another node, which answered 503. One `submit()` of 100 gave a balance of 200.

## Cause

The client took one response for one delivery. It concluded that the command never ran, and renewed its ID.

## Fix

The client sends the URL that it has dialed, and a node answers `Quorate-Direct: true` if that is its own. Any other 425, 429 or 503 counts as
possibly executed: the ID stays, and a final failure is `outcome_unknown`. The Go client's operator calls follow the same rule.
An option such as `urlsAreNodes` was rejected: a copied config with other `urls` would keep it.

## Cost

Behind a load balancer, or against nodes of an earlier release, TypeScript IDs are not renewed after a refusal, so a cold start can end them as `too_old`.

## Tests

`TestOnlyADirectRefusalMeansThatAnOperationWasNotExecuted`, and in TypeScript "a refusal through a load balancer neither renews the ID nor counts as not executed".
