# The clients queued excess load for 28 s

`overload_queues_in_client`. **Found by** a model that read the manual, and in a run on 15 machines.

**How it showed.** At 150,000 commands a second, the p99 was 21 to 44 s, although the nodes refused the excess at once.

**Cause.** Both clients retried `overloaded` until the request's timeout, and `quorate bench` then repeated the call.

**Fix.** [A wait for capacity has a timeout of its own](../overload-timeout.md). A program that submits a larger burst than a second's capacity must raise it, or retry.

**Test.** `TestLastingOverloadIsRefusedWithinTwoSecondsAndKeepsGoodput` and `TestExcessLoadEndsAsOverloadedBeforeTheRequestTimeout` in `client`, and those of `overloadTimeoutMs` in `clients/typescript/test/retry.test.ts`.
