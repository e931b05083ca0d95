# A restore lost a gateway, and its payments were made again

`backup/added_gateway_pays_twice`. **Found by** a model tester, on real processes.

**How it showed.** After a backup, a second gateway was added and an effect moved to it. The restored configs had only the first, whose listing was empty. The hold ended, and resubmitted commands paid 100,000 cents for 50,000.

**Cause.** Holds and matching covered only the configured gateways. The archive's records of key scopes named the other one, but nothing read the names.

**Fix.** Matching makes an `open` record for each gateway of the period that the config lacks. The names come from the archive, which covers old disks with old configs, and from `lost_gateways`, which a restore fills from the log too.
A gateway that is configured again gets its lost scopes from there, so a wrong URL's listing is not trusted.
If the archive has no record of the period, such a gateway, a changed URL and an [applied resolution](lost_applied_resolution.md) cannot be excluded, so that is an `open` record too.

Only refusing to release while this node's config lacks the gateway was rejected: in a rolling restart, an edited node would release partitions whose leaders do not hold the added gateway. It would also leave no way to remove a gateway.

**Cost.** One `effects acknowledge` after `--new-archive`, after a loss that spans `archive accept-gap`, and after a cold start that coincides with a gateway's removal. A restore also reports a gateway that was removed long before, if it has an outbox.

**Test.** `TestGatewayThatOnlyLostHistoryHadKeepsPaymentsHeld`, `TestLostPeriodWithoutRecordsKeepsPaymentsHeld` and, on real processes, `TestRestoreReportsAGatewayThatOnlyLostHistoryHad` fail without the fix.
