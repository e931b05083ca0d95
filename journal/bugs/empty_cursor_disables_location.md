# An empty object counted as an outage

`outside/empty_cursor_disables_location`. **Found by:** A model tester.

**Symptom.** A location with a cursor of length 0 stayed unreachable.

**Cause.** S3 answers a range of such an object with status 416.

**Fix.** That status is an empty result, so the object counts as damaged.

**Cost.** None.

**Test.** `TestEmptyObjectInABucketIsDamaged`.
