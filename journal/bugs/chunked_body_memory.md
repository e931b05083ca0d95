# A chunked body was charged as 1 MiB

**Found by:** An independent model tester (`access/chunked_body_memory`).

**How it showed:** 100 chunked bodies of 15 MiB held 1,500 MiB, against a limit of 512 MiB.

**Cause:** The reservation guessed the route's limit, and also capped a declared length below a statement's 32 MiB.

**Fix:** `readBody`, which knows the limit, makes the reservation before it allocates.

**Test:** `TestUnfinishedBodiesAreChargedTheLimitOfTheirRoute` in `internal/process/server`.
