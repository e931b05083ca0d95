# A wrong setting was retried, and reported as an outage

`settings_error_reported_as_outage`. **Found by** a model tester, who ran the clients against growing deployments.

**How it showed.** With a wrong certificate authority, host name or scheme, each call took its whole timeout and ended as `unavailable`. An operator's call with
the wrong scheme ended as `outcome_unknown`. The TypeScript client also could not reach a host name with a trailing dot.

**Cause.** Every failed connection was one class. Node.js sent the dot in the TLS server name, which RFC 6066 forbids.

**Fix.** A call ends as `invalid_config` once each node has last failed in such a way, during that call, and no attempt has an unknown outcome.
Ending at the first such failure was rejected: one node with a bad certificate must cost only a retry. An expired certificate, a refused connection and a name that does not
resolve remain outages, since each can end without a change to the client. A token, URL or authority that can never work is refused when the client is created.
Clients omit the dot from the server name, and new certificates omit it too.

**Test.** `clients/conformance/transcripts/configuration.json`, in every client.
