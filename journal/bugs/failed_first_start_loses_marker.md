# A failed first start cost a node its bootstrap marker

`backup/failed_first_start_loses_marker`. **Found by:** An independent model tester, in the fixes of this area.

**Symptom.** Two founders first failed on a port in use. At their next start the markers counted as restored, and the
cluster never became ready.

**Cause.** A node's vote for the archive precedes the rest of its start, but was taken as proof that it had founded its
groups.

**Fix.** That proof is a separate record, written after the groups exist.

**Cost.** One more object for each founder.

**Test.** `TestFailedFirstStartKeepsItsBootstrapMarker` fails without the fix. The script passes.
