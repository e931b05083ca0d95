# An unreadable pack failed readers that did not need it

`restore/cold_pack_blocks_restore`, `outside/cold_pack_blocks_new_restore`, `restore/damaged_old_pack_stops_payouts`,
`restore/rolled_back_location_hides_pack`. **Found by:** A model tester.

**Symptom.** A cold pack before a backup refused its restore, and a damaged one stopped archiving and payouts. A
rolled-back location's segments under a deleted key hid an intact pack.

**Cause.** Listings failed on the index of any nearby pack, and the fallback to a pack covered only two errors.

**Fix.** A listing returns the other segments with the pack's error, which counts only if those leave a gap. Every
unreadable segment falls back on its pack.

**Cost.** None.

**Test.** `TestUnreadablePackFailsOnlyTheReadersOfItsSegments` and
`TestLooseSegmentsUnderADeletedKeyDoNotHideTheirPack`.
