# A private OIDC claim replaced a registered one

`oidc_claim_names_ignore_case`. **Found by** a model tester.

**How it showed.** An expired token with `Exp`, or one for another service with `AUD`, was accepted, and `Sub` became the subject.

**Cause.** go-oidc decodes the registered claims with `encoding/json`, which ignores case. The tenant and roles came from a second parser.

**Fix.** One parser reads all claims by their exact names, and refuses repeated names and invalid UTF-8. go-oidc is no longer a dependency. Its exception for one issuer's `iss` without a scheme is gone.

**Test.** `TestClaimNamesKeepTheirCase` in `internal/process/issuer`.
