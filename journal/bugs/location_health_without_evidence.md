# A location counted as intact without evidence

`outside/full_location_counts_as_intact`, `regions/unwritable_location_counts_as_intact`,
`regions/silent_locations_stay_current`, `regions/rollback_before_rekey_is_current`. **Found by:** A model tester.

**Symptom.** `status` said that the loss of a zone was survivable while a location refused writes, two were silent, or
one had objects under a deleted key.

**Cause.** A successful read erased the failure of a write. The state changed only when a call ended. The repair copied
the retired keys, whose absence was the only sign of the rollback.

**Fix.** A probe also writes, and only a write ends a failure. A short request that is unanswered for 3 s shows at once.
A member that lacks a retired key gets no cursor until `archive repair` has verified it.

**Cost.** An idle node writes one object to each location every 10 s.

**Test.** The tests of quorumstore/health_test.go.
