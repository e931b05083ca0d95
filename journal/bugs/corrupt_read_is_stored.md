# One corrupt response was written over good copies

`outside/rekey_stores_corrupt_read`, `outside/new_locations_get_corrupt_read`. **Found by:** A model tester.

**Symptom.** After one flipped bit in a response, `archive rekey` replaced the only copy of a segment, and a growing
archive gave it to both new locations. Restores then failed.

**Cause.** The rekey authenticated only the header. The repair copied what had failed authentication, as did the listing
that completes a partial write.

**Fix.** All three use `ReadVerified`, which authenticates every block and reads again until two responses agree. The
repair writes nothing else. See [the design](../backup-retention.md).

**Cost.** An object that is damaged everywhere keeps a new location from joining until it is moved away.

**Test.** `TestRekeyStoresNoCorruptResponse` (blobstore), and the first three of quorumstore/unreadable_test.go.
