# cluster.json held the gateway's password

**Found by:** An independent model tester (`access/gateway_password_in_cluster_file`).

**How it showed:** The copy of `cluster.json` without its token, which the manual says to hand out, held the password of the gateway's URL.

**Cause:** `cluster create` copied the whole URL.

**Fix:** It writes only the scheme and the host, since the path and the query may hold a key too. Existing files are not edited: the changelog says
what to replace.

**Test:** `TestClusterFileHasNoSecretOfTheGatewayURL` in `e2e`.
