# One scanner

## Problem

Expiry, jobs, index builds, the scrub, dedup collection, matching and the count of awaited rows each had a loop that reads keys from a cursor up to a bound. A split adds one more pass, and has to
understand all of them. The loops differed only in details, but the end of a step is replicated state, so those details must stay.

## Choice

`tablescan.Scanner` has the loop, and each caller keeps its bounds as parameters.

| Pass | Its step ends at |
|---|---|
| Expiry | 1,024 keys, 1 MiB of values, or 64 offered rows |
| Awaited rows; dedup collection; pages of matching | A count of keys, or bytes of values |
| Index build; export | A count of keys, bytes of keys and values, or a full output |
| Index deletion | A count of keys |
| Scrub | A count of keys, or once it has exceeded its bytes, and not when it has reached them |
| A job's table | A weighted count that includes seeks |
| A job's markers | Before the key that would exceed its bytes |

One set of bounds from protocol 6 would have left both the old and the new ones in the code, for no gain.

`DeleteObsoleteSegments` was on the list, but is no cursor loop: it counts an index down, with point reads. A scan would read other keys, and each read value's checksum can change the output digest. It stays.

## Verification

Nine combined seeds of the simulator, from 14000000, gave the same digests and counters before and after. Four of them ended early in both builds, at an unrelated invariant.

The first version did not give the same ones. It overwrote the cursor with which a page of pending intents leads to the parked ones, so matching would have skipped those. No test of `internal/core` had noticed;
`TestScanOfIntentsContinuesWithTheParkedOnes` does now.
