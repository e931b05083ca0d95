# A late archive hid a lost change of the gateway

`backup/late_archive_hides_gateway_change`. **Found by:** An independent model tester.

**Symptom.** All nodes booted from copies that preceded a change of the gateway's URL, and the archive appeared 25 s later. Ten claims were paid twice.

**Cause.** Matching did not wait for the leader's [comparison with the archive](old_disks_lose_gateway_change.md), and trusted the earlier URL's listing.

**Fix.** A hold reports its scope as unchecked until the archive has answered and any lost change has committed. No pass begins until then.

**Cost.** No hold ends while the archive cannot be read.

**Test.** `TestListingIsNotTrustedUntilTheArchiveHasShownTheLostScopes` fails without the fix.
