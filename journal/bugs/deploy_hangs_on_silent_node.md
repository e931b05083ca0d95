# A deployment hung on a silent node

`clients/deploy_hangs_on_silent_node`. Found by an independent model tester, on real processes.

## How it showed

With one particular node paused, `module deploy` ran for 6 minutes and failed, every time.

## Cause

Its one attempt had the whole timeout, and nothing detected silence.

## Fix

During a long attempt the client requests `/healthz` every second, and fails over under the same ID once one has no answer for 5 s.

## Cost

One health check a second during a deployment.

## Tests

`TestDeploymentFailsOverFromASilentNode`.
