# Redials escaped the bound on gateway dials

`K22`. Found by: the project's journal.

**How it showed.** On three real nodes of `fc25118`, a gateway closed 600 connections and stopped accepting. 615 dials were then in progress, against a bound of 32 a node.

**Cause.** Only a worker's first dial was counted.

**Fix.** A worker dials once, and ends with its connection. The same run now has 96 dials.

**Cost.** None.

**Test.** `TestDialsAfterFailedConnectionsAreBounded` fails without the fix.
