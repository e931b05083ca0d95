# A job made up for an outage in a burst

`job_exceeds_rate_after_outage`. **Found by** a model tester.

**How it showed.** After its visits' last partition had been down for 30 s, a job ran far above its `RowsPerSecond`. So did the first second of a slow job on 64 partitions.

**Cause.** The rate was charged when a row was selected, so all visits that had waited ran at once. Every partition's first visit was due when the run arrived.

**Fix.** From protocol 5, a visit that begins over 500 ms after its charge is charged again, and waits in the send queue for its time. The partitions' first visits are spread over one interval.
A partition still scans for its first row at once, so that an empty one passes on its part of the rate.

**Cost.** Retries use the rate too. A visit whose time has come runs however late its own partition is, since a further charge could keep it waiting for good. An outage of that partition, while it works off such a backlog, can thus still cause a burst.

**Test.** `TestVisitsThatHaveWaitedKeepTheRate` and `TestPartitionsDoNotAllVisitTheirFirstRowAtOnce` in `internal/core`.
