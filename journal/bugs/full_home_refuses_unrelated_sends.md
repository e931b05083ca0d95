# One full home refused a module's sends to every other

**Found by** a model that read the fix of [sends_to_remote_failing_receiver](sends_to_remote_failing_receiver.md), and reproduced in a Go test.

**How it showed.** A partition that had forwarded one send to a full home refused every command of the module that sent or set a timer, whatever its target.

**Cause.** The home's report was treated as the size of the partition's own queue.

**Fix** (protocol 3). While a home is reported full, the decider resolves the home of each send and timer, and refuses only those to a full one. An attempt carries the
reports of its route in `full_homes`. A send that no version accepts has no home yet, and is limited by the queue in which it is blocked.

**Cost.** None without a report.

**Test.** `TestFullShareOfAHomeLimitsOnlyTheSendsToIt` in `internal/core` fails without the fix.
