# A copy lost a dropped field that a rollback restored

**Found by:** An independent model tester (`feed/dropped_field_lost_in_copy`).

**How it showed:** 20 of 20 rows that were copied from the feed lacked a field that queries and the export returned after a rollback.

**Cause:** Rows were converted with the fields of their writer and of later versions only, although a version also preserves the fields that it has
dropped.

**Fix:** The feed and exports use the fields of all versions of the module. A dropped field thus stays visible in the rows that still store it. The
script now finds 0 of 20 different.

**Test:** `TestRowKeepsTheFieldsOfLaterVersionsThatItsWriterPreserved` in `internal/library/feed`. Its last case had required the loss, and now requires the
field.
