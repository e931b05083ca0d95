# Claim IDs that differ in letter case

`X1` and `x1` were both paid. The fix has to find claims that the first release stored under their exact IDs, some of
them in several cases, and must not slow the usual claim.

| Option | Usual claim | Why not, or why |
|---|---|---|
| Key rows by the upper-case ID | A key template cannot fold case, so a lower-case ID is an undeclared read: a second attempt across partitions | Does not find `aB1` of the first release, and a rollback would not find the new rows. |
| A second table of folded IDs | One more read and one more write | Needs a migration of every member, and has the same undeclared read. |
| Scan for variants in every claim | One scan, and a second attempt across partitions | Always right, but every claim pays. |
| One flag for each style of ID (upper, lower, mixed) | Nothing, unless IDs are mixed | `Claim-17` is mixed, and would always scan. |
| **Two bit masks on the member's row: the indexes at which its IDs had an upper-case or a lower-case letter** | No further read or write; three varints on a row that is written anyway | Chosen. |

Two variants differ in case at some index, so the masks never miss one. On a hit, one scan covers the keys from the
upper-case to the lower-case form, and each further page starts at the next variant. A member without masks gets them
from its claims; with more than 10,000 claims it scans for every ID that has a letter. That pass also sets a flag
if a stored ID is padded, as `"X1 "` is, and only such a member's claims are compared with every stored ID. The options were
compared by counting reads and writes, not timed. `sdktest` asserts that consistently cased IDs cause no undeclared read.

What remains: the first release's module keeps unknown fields, so after a rollback it stores claims under masks that
still look complete. I looked for a trace that its write must leave on the member's row, and there is none when the
member's share is zero. `ClaimIDCasesGeneration` discards all masks for that case.

A wrong guess: validating each byte of a code seemed free, until the test with 999 codes of 1,000 bytes used 70 million
units of fuel against its bound of 20 million. Codes now have at most 64 bytes.

Stored IDs are validated only after a look-up misses, which keeps `"X1 "` reversible without a second code path.
