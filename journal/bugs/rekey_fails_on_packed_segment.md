# A rekey failed on a copy that no repair replaces

**Found by:** A model tester, under load with a rolled-back location.

**Symptom.** One location's copy of a packed segment was damaged, or under a retired key. `archive repair` exited with 0, and each `archive rekey` failed and advised a repair.

**Cause.** The repair skips the segments that a pack has, and these now stay for 12 hours. The rekey required each to be readable.

**Fix.** The rekey skips such a copy once it has read the segment from that location's pack. Repairing it would not help where the other locations have already deleted theirs.

**Cost.** One listing and one read for each unreadable copy.

**Test.** `TestRekeySkipsADamagedSegmentOnlyIfAPackHasIt`.
