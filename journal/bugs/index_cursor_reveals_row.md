# A cursor showed a row that the handler had omitted

`index_cursor_reveals_row`. **Found by** a model tester, on real processes.

**How it showed.** A handler left sealed visits out of its page. If the last entry was one, the cursor had the patient's ID and diagnosis in base64.

**Cause.** A cursor was a checksum and the position. A client could also forge one, and find a hidden key by bisection.

**Fix.** From protocol 5 the query's node encrypts and authenticates the padded position. The key is replicated state of partition 0. One derived from the cluster's secret would end every cursor at a rotation or restore.
Handlers and attempts see only the ciphertext.

**Cost.** Cursors from before `finalize-upgrade` are invalid, since accepting them would keep the bisection. A cursor has at least 123 characters.

**Test.** `TestCursorHidesItsPositionAndCannotBeChanged` in `indexquery`, and `TestIndexOfProtocolFourGetsACursorKeyAndKeepsItsOversizedRows` in `internal/core`.
