# An orderly stop held up all payouts for the request timeout

`effects/graceful_stop_stalls_payouts`. Found by: an independent model tester.

**How it showed.** After SIGTERM of the node whose calls filled `max_concurrency`, no payout was made for 30.9 s.

**Cause.** A regression of [counting a silent node's calls](concurrency_exceeded_after_cut.md). A stopping node neither finished its calls nor reported their end.

**Fix.** After the handover it starts no call, and waits until it has sent four reports without one. The coordinator has then told the other nodes, so it may itself be the one that stops.

**Cost.** A node with recent calls stops about 0.5 s later, and 2.5 s at most. Calls that last longer still keep their slots until `request_timeout`.

**Test.** `TestDrainedNodeKeepsNoConcurrencyAfterItsStop` fails without the fix, and the script passes.
