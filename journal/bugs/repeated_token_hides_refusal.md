# Setting one token repeatedly hid its refusal

`repeated_token_hides_refusal`. **Found by** a model tester, by reading, and then on real processes.

**How it showed.** A Go client called `SetToken` before each of 200 queries a second, as a program with a caching token source does. With a token that the node refused, all 600 queries waited for their timeout and ended as `unavailable`.
After a single `SetToken`, all got `unauthenticated`.

**Cause.** Each call counted as a new token, so every refusal seemed to be that of [an earlier one](renewed_token_is_refused.md).

**Fix.** Setting the current token does nothing. An open stream therefore no longer sends it again with each batch either.

**Cost.** None. A program that makes a different invalid token during every handshake still gets `unavailable`.

**Test.** `TestSettingTheSameTokenAgainHidesNoRefusal` in `client`.
