# A slow gateway exhausted the file descriptors

`storage/slow_gateway_exhausts_descriptors`. Found by: an independent model tester.

**How it showed.** With `ulimit -n 1024` and a latency of 4 s, all three nodes exited with "too many open files".

**Cause.** Only `max_concurrency` bounded the connections to gateways.

**Fix.** They may take an eighth of the descriptor limit, and at most 16,384, divided equally among gateways and their URLs. Further calls wait for a connection.

**Cost.** A low descriptor limit now bounds a node's calls in flight.

**Test.** `TestSlowGatewayGetsAtMostMaxConnectionCount` fails without the fix. The script now has at most 187 descriptors open.
