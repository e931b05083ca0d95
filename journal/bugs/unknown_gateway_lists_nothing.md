# An unknown gateway had empty lists

`effects/unknown_gateway_lists_nothing`. Found by: an independent model tester.

**How it showed.** With 10 reviews on the gateway `ach`, `effects list` printed none for its default `bank`, and exited with 0.

**Cause.** Lists did not check the name.

**Fix.** They answer `not_found` unless the gateway is configured or has an outbox on the partition.

**Cost.** None.

**Test.** `TestListsOfAnUnknownGatewayAreRefused` fails without the fix. The script now gets exit code 1.
