# The metric of expiry covers only the node's own certificate

**Found by** a model tester.

**How it showed.** An authority, an intermediate or a gateway's certificate could expire without an alert.

**Cause.** The metric read the leaf alone.

**Fix.** It is now the first expiry on the longest-lived path to an authority. The files of each gateway have a metric and an alert of their own.

**Tests.** `TestExpiryIsThatOfAnAuthorityWhichEndsBeforeTheCertificate` in `internal/process/certificate`, and `TestClientCertificateIsPresentedAndPartOfTheScope` in `httpgateway`.
