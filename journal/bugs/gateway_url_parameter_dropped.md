# A query parameter with a semicolon was dropped

`effects/gateway_url_parameter_dropped`. Found by: an independent model tester.

**How it showed.** `?funding_account=trust;east&version=2` was sent as `?version=2`.

**Cause.** The query was encoded again from the pairs that Go could parse.

**Fix.** Such a query is sent as written. Its calls reach another URL than before, so it also has another key scope.

**Cost.** With such a URL, the upgrade is a change of scope.

**Test.** `TestQueryThatIsNoFormIsSentAsWritten` fails without the fix. The script passes. Look-ups and listings now also have `Cache-Control: no-cache, no-store`, since a cached `not_found` could authorize a send (`TestLookupBypassesCaches`).
