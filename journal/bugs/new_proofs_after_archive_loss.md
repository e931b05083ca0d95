# Commands after a gap in the archive lost their proofs

`backup/new_proofs_after_archive_loss`. **Found by:** An independent model tester, on fc25118.

**Symptom.** After `accept-gap` or `--new-archive`, 50 of 100 later commands had no proof once their leaves had left the
nodes.

**Cause.** A sibling hash was sought only in the segment of its last leaf, which was in the gap.

**Fix.** Such a hash is read from the frontier of the first segment after the gap.

**Cost.** One more listing for each such hash. A receipt search past the retention that probes a leaf in the gap still
answers `unavailable`.

**Test.** `TestCommandsAfterAnAcceptedGapKeepTheirProofs` fails without the fix. The script gets 100 of 100 proofs.
