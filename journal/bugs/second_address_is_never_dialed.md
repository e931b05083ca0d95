# A host's second address is never dialed

**Found by** a model tester.

**How it showed.** A node whose name had two addresses, of which the first dropped packets, stayed unreachable for peers and clients.

**Cause.** `net.Dialer` gives each address at least 2 s, which was the whole timeout of the attempt.

**Fix.** Package `dialer` starts the next address after 250 ms, and every connection of the product uses it.

**Tests.** `TestDialReachesTheLastAddressWhileEarlierOnesDropOrRefuse` in `internal/library/dialer`.
