# Which call a gateway's answer belongs to

## Problem

A model's review had a mock bank repeat a response without a key. The copy arrived during the next call on the connection, and a
declined payout read `applied`. An earlier fix closed a connection that received data while idle, or after a 408 or a 5xx. That only
narrowed the window, and the docs advised echoing the key. The same shift could give a call another's 401 ("not executed"), another's
400, or another page of a listing.

## Options

| Option | Verdict |
|---|---|
| Require the key in every answer | It stops every payout at a bank that works today. |
| A connection for every call | Right, but each TLS call costs about 45 times as much (below), also for banks that echo the key. |
| HTTP/2 streams | Right and cheap where a bank offers it, but the HTTP/1.1 rule is still needed for the others. Not built. It is the next step if a keyless bank needs a higher rate. |
| Trust a connection until it misbehaves | The first fault is already a wrong payment. |
| **The key, or a connection's first response** | Chosen. It needs no setting. |

## Details that the first idea missed

- **A key names an intent, not a call.** A late copy of a look-up's `not_found` or of a send's 401 has the right key for the next call of
  that intent. So no connection carries a key twice. An 8 KiB Bloom filter for each connection decides that, a false positive only selects
  another connection, and a connection ends after 8,192 calls. Bulk calls would fill the filter in 16 calls, so there the executor asks for a
  new connection if a key may have been sent before.
- **Banks echo the key only sometimes,** typically for a success. A keyless decline on a reused connection is unknown, and its retry would meet the same
  fate forever. The intent's later sends therefore get their own connections.
- **Look-ups always have the key.** At a keyless bank with one URL they would leave connections on which each send is lost. Sends reuse connections only
  while the latest successful send had a key.
- **Front ends write 401 and 429 without reading the body.** The response header `Idempotency-Key` counts too, since a proxy can add it. An unattributed 429
  still lowers the rate, which concludes nothing about an intent.
- **Ports.** Closing first leaves a port in `TIME_WAIT` for 60 s: 28,232 ports allow 470 calls a second. A finished connection is reset instead.

## Cost

`go test ./internal/protocol/executor/httpgateway -run '^$' -bench Attribution -benchmem -count 3`, client and server in one process on 3 cores of a
busy machine. The counts are reliable; the times show only the order of magnitude.

| Bank | Connections for 1,000 calls | Allocations a call | µs a call |
|---|---|---|---|
| Echoes the key | 0.4 | 54 | 14 to 19 |
| Echoes the key, TLS | 0.4 | 58 | 15 to 20 |
| Keyless | 1,000 | 123 | 57 to 65 |
| Keyless, TLS | 1,000 | 920 | 831 to 857 |

`BenchmarkPayouts`, against the stub, has 65 allocations a call both in the last release and now. Its times (30 to 44 µs for both) did not differ beyond
the noise. The client now parses each answer once more, for its key.

By arithmetic, not measured: a keyless TLS call takes two more round trips, and the 32 concurrent dials allow a node 320 calls a second at a round trip of 50 ms.

## What remains

A bank that itself gives the wrong outcome in the first response of a connection, or under the right key, cannot be detected. The sends that are in
flight on reused connections when a credential expires get keyless 401s and an unknown outcome, so they need review if the key scope then changes.
