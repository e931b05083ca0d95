# A query that scanned an index preceded an earlier strong read

`index_query_time_precedes_read`. **Found by** a model tester, with a checker of `ctx.Now` on real processes. `3cee434d` has it too.

**How it showed.** Two trusted clocks were 200 ms apart. A strong read of an entity on the fast leader returned. A later query with its home on a slow leader scanned an index, read that entity without declaring it, and ran 196 ms earlier.

**Cause.** Every run had the time of the first, which had not used that entity's partition.

**Fix.** A leader's position for a strong query carries the time of its earlier reads. A query that fetches rows takes the latest of all, which its token makes every leader reach.
Taking it for every query would read each scan twice whose range has the time in milliseconds or less. Only one that also fetches rows pays that now. Beside a leader of `3cee434d`, there is no cut, and the time is as before.

**Test.** `TestScanDoesNotPrecedeAnEarlierStrongReadOfItsEntity` in `internal/protocol/partition`.
