# HTTP/2 bodies were charged as unfinished headers

**Found by:** An independent model tester (`services/http2_body_counts_as_headers`).

**How it showed:** In a burst of 500 new HTTP/2 connections with bodies of 47 KB, some requests got no status.

**Cause:** The listener charges every byte before a request's authentication, and closes the oldest connections beyond a budget. HTTP/2 reads
a body on another goroutine before the handler starts.

**Fix:** A read that would exceed a budget waits for room, or for its own request's authentication, and closes the oldest connection only after 1 s.
Ending the charge at `http.StateActive` was rejected by reasoning: TLS has read the first record of the body by then, and a second stream's headers would be free.

**Limit:** A node that starts no handler for a whole second still closes connections.

**Test:** `TestBodiesThatAreReadBeforeTheirHandlersRunCloseNoConnection` in `internal/process/connlimit`.
