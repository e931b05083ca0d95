# Two overlapping deployments broke a send

`modules/concurrent_deployments_break_send`. Found by an independent model tester, on real processes.

## How it showed

One added a send, the other removed its command, and both were accepted.

## Cause

Sends were checked only against active versions.

## Fix

A deployment is also checked against the catalog as it will be once every pending one has completed.

## Cost

None.

## Tests

`TestSendIsCheckedAgainstAPendingDeployment`.
