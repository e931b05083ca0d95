# A location that held a copy of the archive joined with unreadable objects

**Found by:** A model tester.

**Symptom.** A new location was seeded with a copy that had a truncated segment, or that was taken during `archive rekey`. It became `current`, and `archive repair` then replaced 1 and 6 of its objects.

**Cause.** The copy before a join compared only names.

**Fix.** Its first pass opens each object that a new location and a member both have, and replaces it if the header does not decrypt or the length is wrong.
Authenticating the blocks too was rejected: a join begins again after each error, and would read all that it had copied. A damaged block is left to the scrub, as in a member.

**Cost.** About two short reads for each object that the new location already has.

**Test.** `TestSeededLocationsJoinWithoutAnUnreadableCopy`.
