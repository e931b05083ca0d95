# Transport and request routing

## Problem

Five nodes with 64 groups exchange many small messages. A loopback TCP round trip costs about 17 µs of CPU, and a whole claim may cost 160 µs, so a write per message is too much. Heartbeats must not wait behind a snapshot. Failover is fast only if a dead peer is noticed at once, and a forwarding node may say "not executed" only if it knows.

## Choices

| Question | Choice | Rejected, by reasoning and not by measurement |
|---|---|---|
| Protocol | Own frames on a hijacked HTTP/1.1 connection | gRPC or Connect streams share one TCP connection, so bulk data delays heartbeats, and they cannot say that a message was certainly not sent. A second port complicates every config and test. |
| Direction | A connection carries messages one way | Two-way connections need a tie-break for simultaneous dials, and a proxy could not cut one direction. |
| Batching | The writer takes everything that is queued | A timer adds latency on an idle node. |
| Stuck peer | The acceptor acknowledges bytes read; 3 s without one closes the connection | A write deadline fires only when the socket buffer is full. An echo of ping frames times out behind a large frame on a slow link. |
| Disconnect hint | Only when a redial is refused | A closed connection alone also follows our own timeout or a pause of the peer, and would start needless elections. |
| Authentication | Challenge and response with an HMAC | Sending the secret would give it to whatever listens on a stopped peer's port. |

For mutual TLS, `Config.Dial` returns a `*tls.Conn` and the listener is wrapped; the handshake and the frames stay.

## Measured

`go test ./internal/process/transport -run XXX -bench Send`: 256-byte messages over loopback, on a shared 32-core AMD EPYC VM at a load average of 17. Three runs, wall time.

| Messages in flight | Per message | Messages per flush |
|---|---|---|
| 1 | 23.7, 23.9, 20.8 µs | 1 |
| 256 | 0.73, 0.67, 0.68 µs | 236 to 242 |

The first row is a latency and the second a throughput, so the ratio of 30 is an upper bound on what batching gains.

## Routing

- A request for a local leader calls the partition directly, and its success returns directly. A timer per request would cost a heap operation; no timer would leave requests unanswered behind a stuck apply loop. So each call is pushed on a lock-free stack that a 10 ms scan drains.
- Requests are forwarded in batches. Responses are one message each, because the transport already batches the writes.
- A forwarded request is never forwarded again. Only its first node knows all its attempts, and so whether "not executed" is true.

## Wrong guesses

- The first router returned a local refusal directly too. By then the scan may have resent the command to a new leader, so "overloaded" could be false. Every answer but success now passes through the router's loop.
- It then retried only when no attempt was outstanding. With the old leader paused and the new one answering "not leader" once, the command waited for its timeout. Retries now depend on the last attempt, and the earlier ones only on the choice between `unavailable` and `outcome_unknown`. Both faults were found by reading, and are cases in `router_test.go`.
- vtprotobuf's generated code has a local variable `wire`, which hides the package of that name. Messages in other packages therefore hold `wire` messages as bytes.
