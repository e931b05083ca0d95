# Peers refused the new process of a distant node

`distant_region_never_returns`. **Found by** a model tester, on real processes.

**How it showed.** Of twelve nodes with TLS, those of a region at 200 ms were restarted. The zone stayed lost, and its ready nodes answered most commands with 504.

**Cause.** A peer accepts a new process only after a probe of its URL, which takes three round trips and had a timeout of 500 ms.

**Fix.** The probe is a handshake, and has a handshake's 2 s. So a peer that is near enough to connect is confirmed. A measured round trip cannot help here: the first probe precedes every heartbeat.

**Cost.** A process whose registered URL is silent waits 2 s for its refusal.

**The same mistake elsewhere.** A model developer read every fixed timeout between nodes against the documented 300 ms.

| Timeout | At 300 ms | Now |
|---|---|---|
| A report to the gateways' coordinator, 300 ms | Each grant arrived after the next report, and was void. A distant leader paid 10 intents a second instead of 1,000. | Plus the measured round trip |
| A refresh of the catalog, 250 ms | It ended before any reply, so a new token or handler could be unknown. | Plus the measured round trip |
| The copies of an operator's action, 1 s | 100 ms remained for the peer's sync. | Plus three measured round trips |
| A first start's question to a peer, 1 s | 100 ms remained. | 2 s, since nothing is measured yet |
| Restart polls, checkpoints and the epoch's age, 1 s | One round trip each | Unchanged |
| Resends of read checks and time floors | A duplicate request, whose first reply still counts | Unchanged |

**Tests.** `TestNewProcessOfADistantPeerIsAccepted` in `internal/process/transport`, `TestLeaderAtADistanceFromTheCoordinatorGetsItsLease` in `internal/protocol/executor` and
`TestRefreshOfTheCatalogAwaitsADistantControlGroup` in `internal/protocol/node` fail without their fixes. The two timeouts of HTTP requests have no test.
