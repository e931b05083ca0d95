# The simulator's last check raced with a timed-out deployment

Simulator seed 920292 once failed as if a faulty receiver were active in `verifyTransfers`. It passes at `0f41240`, so that execution was not traced.

**Cause.** The fault is the simulator's. Its clients give up after 2 s, but a node resends a deployment every 10 s for 5 minutes. A faulty version could thus follow the correct one that the check deploys.

**Fix.** `verifyTransfers` first waits until every running node has answered its deployments. What it requires is unchanged. In 200 seeds from 920200, none had to wait.

**Test.** `TestTimedOutDeploymentDoesNotReplaceTheVerifiedReceiver` fails without the wait.
