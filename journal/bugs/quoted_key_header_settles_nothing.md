# A quoted `Idempotency-Key` response header settled no send

`quoted_key_header_settles_nothing`. **Found by** an independent model tester, from reading the code.

**How it showed.** Every answer of a mock bank that repeats the key as a quoted string was discarded as another call's. No release had this: earlier ones ignore the header.

**Cause.** The header was compared only with the bare key.

**Fix.** The quoted form counts too.

**Test.** `TestHeaderMayQuoteTheKey` fails without the fix.
