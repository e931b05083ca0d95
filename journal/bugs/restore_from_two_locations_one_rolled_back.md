# Suspected losses with two faulty locations

`restore_from_two_locations_one_rolled_back`, `archive_rollback_during_outage` and `rehearsed_copy_keeps_membership`. **Found by** [a review](../archive-locations-review.md#what-remains), by reading.
They were examined again by reading only, and have no test of their own.

| Case | The harmless twin | Verdict |
|---|---|---|
| One location is lost or down, and another is rolled back | The second has missed nothing, and the cluster was lost at the time of the rollback. | Two faults, and `K5` for the two that answer. If the third has nothing newer than the rolled-back one, both hold the same objects in either case. |
| A copy with `locations/`, on which a restore was started, replaces a member | A real restore has written its marker to two members, of which one was lost since. | The nodes must stop in the twin. They lose nothing by stopping. |
