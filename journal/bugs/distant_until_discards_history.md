# A distant `--until` rolled nothing forward

`distant_until_discards_history`. **Found by** an independent model tester, with `backup/distant_until_discards_history`.

**How it showed:** `backup restore --until 9999-12-31T23:59:59Z` exited with 0, without 20 of 20 archived claims.

**Cause:** Nanoseconds since 1970 overflow after the year 2262, here to a negative limit.

**Fix:** Such a time is no limit. The only other times that users pass in nanoseconds, the expiries of tokens, are bounded.

**Test:** `TestRestoreUntilADistantTimeKeepsTheWholeArchive` in `e2e` fails without the fix.
