# A cut-off node refused valid requests for good

`clients/stale_catalog_refuses_valid_request`. Found by an independent model tester, on real processes.

## How it showed

A node that had missed a deployment answered requests for the new version with 404 or 400.

## Cause

A refresh of the catalog that reached no control replica ended like a successful one.

## Fix

`ConfirmCatalog` asks the control leader for its catalog's position under a read that a majority confirms, and fetches up to it. Concurrent callers share a round.
Commands, queries, feed tables, rollbacks, OpenAPI documents and the module list answer 503 without that confirmation. The gossip refresh was not reused: a deposed leader
answers it too, and its 250 ms would turn a 400 into a 503 on a loaded machine.

## Cost

Without a control leader, an invalid request and `module list` get 503, after up to 1.7 s. Valid requests need no control group.

## Tests

`TestNodeWithAnUnconfirmedCatalogAnswersUnavailable` failed before the fix. `TestIsolatedNodeDoesNotConfirmItsCatalog` covers a deposed control leader.
