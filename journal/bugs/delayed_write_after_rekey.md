# A write that outlasts a key rotation replaces an object (open)

`backup/delayed_write_after_rekey`. **Found by:** An independent model tester, on 14e2085.

**Symptom.** A timed-out S3 write completed after the old key's deletion, and its segment became unreadable.

**Cause.** A timed-out write is abandoned, not fenced, and the last write wins.

**Fix.** None was built. Conditional creation would protect a segment's name, but not a lineage, which is rewritten, nor
a late segment with another range, and not every S3 server has it.

**Cost.** Operators must keep an old key for a day, and run `rekey` again before they delete it.

**Test.** `TestWriteThatOutlastsAKeyRotationDoesNoHarm` is an expected failure.
