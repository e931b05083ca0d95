# A control leader of the first release accepted `OnRejection`

`operations/on_rejection_old_control_leader`. Found by an independent model tester, on real processes.

## How it showed

During an upgrade the deployment succeeded, and the module's rejections never reached it.

## Cause

Only the control leader checked the protocol version, and the first release ignores the manifest's field.

## Fix

The node that receives a deployment checks too. The Go client and the command line do not send such a module to a node of the first release.
A raw HTTP request to such a node, under such a leader, meets no code of this release.

## Cost

One status request before the deployment of a module that needs protocol 2.

## Tests

`TestOnRejectionDoesNotReachAControlLeaderUnderProtocolOne`.
