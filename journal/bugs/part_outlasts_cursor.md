# A hold after a large loss never ended if the listing's cursors expired

**Found by** a model that read the comparison in parts, and then ran it on three processes. No release had it.

**How it showed.** The bank listed 560,000 lost payments, and refused a cursor after 15 s. Each of five readings ended near payment 500,000. The build before the parts needed one reading.

**Cause.** Between two pages the node compares and records a part, reads all records, and rests. That took 20 to 30 s on a busy machine, and it grows with the records. The next reading began at the first page and repeated that work.

**Fix.** The keys of a part stay in the index when a listing is discarded, and a later reading passes over them unless it lists one twice. Each reading thus gets at least one part further.
Such a reading stores no progress of the scan of all keys, since a successor would apply it to the omitted payments too, and take them for lost.

That left a batch with fewer than 500,000 candidates, as with one key that only the scan of all rows finds: it formed no part, so every reading repeated it. A scripted partition showed that; payments stayed held, and no answer was wrong.
Each batch is now a part, and the keys that it has found to be finished are passed over too, as far as the index of 8 million keys has room.

**Test.** `TestComparisonEndsAlthoughEachPartOutlastsTheCursor` in `internal/protocol/matching`, with the tag `long`, fails without either half of the fix, and `TestComparisonEndsAlthoughABatchWithOldKeysOutlastsTheCursor` without the addition.
