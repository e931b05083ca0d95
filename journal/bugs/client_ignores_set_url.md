# A running Go client never learned a new URL

`operations/client_ignores_set_url`. Found by an independent model tester, on real processes.

## How it showed

`submit --file` failed once each of three nodes had had `cluster set-url` in turn.

## Cause

The client reloaded the topology only for a leader with an unknown ID.

## Fix

A stream reports when the nodes' URLs change. The client reloads then, and also while a leader is unreachable. The latter alone would miss followers that it has never dialed.

## Cost

None.

## Tests

`TestStreamTellsOfANewURLBeforeTheKnownNodeStops`.
