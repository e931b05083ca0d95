# An empty `effective_date` replaced the fees of all dates

`empty_effective_date_replaces_fees`. **Found by** an independent model tester, from reading the code.

**How it showed.** `set_fees` with `"effective_date": ""`, as a blank cell of a schedule gives, succeeded as an undated change, which removes every dated fee of its codes. No release had this.

**Cause.** A handler cannot tell an empty string from an absent field.

**Fix.** The tag option `nonzero` also applies to strings, so the request is refused before it is logged.

**Test.** `TestClaimsArePricedByServiceDateAfterADeploymentOverTheReleasedModule` sends that request.
