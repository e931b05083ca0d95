# `quorate check` failed its check of the feed on a correct cluster

**Found by** an independent model tester, on real processes. It was never released.

**How it showed.** `quorate check --faults expiry` reported "command 00000000-… has no decision" on seven of eight partitions. The default faults include `expiry`.

**Cause.** At protocol 6, the record that deletes dependents names their owners' record, which has the kind `expiry` too. The checker accepted only a command or a decision there.
The command enables the feed by default, but no test had both the feed and expiry.

**Fix.** A record of the kind `expiry` must name another of that kind. The rule for all others is unchanged.

**Test.** `TestFaultCatalogueJobsAndExpiry` now checks the feed.
