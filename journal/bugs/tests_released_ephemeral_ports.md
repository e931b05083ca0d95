# Tests released ephemeral ports and bound them later

**Found by** CI on a loaded machine. It has no script.

**How it showed.** In `TestFailedFirstStartKeepsItsBootstrapMarker`, another process's TLS server answered on n2's port, and n2 never became ready.

**Cause.** The daemon tests chose ports by listening on port 0 and closing the listener. Three transport tests restarted a node on such a port.

**Fix.** They use `porttest`, which reserves ports below the ephemeral range until the test ends.

**Test.** No test forces the collision, which depends on the kernel's choice of port.
