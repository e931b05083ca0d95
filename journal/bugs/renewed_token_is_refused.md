# A request after SetToken ended as unauthenticated

`renewed_token_is_refused`. **Found by** a model tester, on real processes.

**How it showed.** Twenty Go clients idled until their OIDC token had expired, called `SetToken`, and sent a query. At a round trip of 40 ms, 7 and 5 of them got `unauthenticated` in two runs.

**Cause.** A client reopens a refused stream every 100 ms. `SetToken` replaced a stored refusal, but not that of a handshake in flight, which then ended the calls that waited for the stream.

**Fix.** The refusal of a stream is final only if the client still has the token with which it opened that stream. The same twenty clients then all got their answers.

**Cost.** An invalid new token is reported after the next handshake, about 100 ms later.

**Test.** `TestRefusalOfThePreviousTokenEndsNoLaterRequest` in `client`.
